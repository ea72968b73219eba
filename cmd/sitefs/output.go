package main

import (
	"encoding/json"
	"fmt"
	"io"
	"strings"
	"text/tabwriter"

	"github.com/spf13/cobra"

	"sitefs/internal/server/admin/display"
)

// isJSON reports whether --json was given.
func isJSON(command *cobra.Command) bool { return command.Flag("json").Value.String() == "true" }

// printJSON writes value to standard output as one line.
func printJSON(command *cobra.Command, value any) error {
	encoder := json.NewEncoder(command.OutOrStdout())
	encoder.SetEscapeHTML(false)
	return encoder.Encode(value)
}

// printResult writes value with --json, and otherwise what printText prints.
func printResult(command *cobra.Command, value any, printText func(*textOutput)) error {
	if isJSON(command) {
		return printJSON(command, value)
	}
	return writeText(command.OutOrStdout(), printText)
}

func writeText(writer io.Writer, printText func(*textOutput)) error {
	output := &textOutput{tabwriter.NewWriter(writer, 0, 0, 2, ' ', 0)}
	printText(output)
	return output.columns.Flush()
}

// textOutput escapes control characters, so that a file name cannot forge a line or drive the terminal.
type textOutput struct{ columns *tabwriter.Writer }

// printLine prints one line, which ends a table.
func (o *textOutput) printLine(format string, arguments ...any) {
	o.printRow(fmt.Sprintf(format, arguments...))
}

// printRow prints cells in columns that are aligned with those of the adjacent rows.
func (o *textOutput) printRow(cells ...any) {
	texts := make([]string, len(cells))
	for index, cell := range cells {
		texts[index] = display.Escape(fmt.Sprint(cell))
	}
	_, _ = fmt.Fprintln(o.columns, strings.Join(texts, "\t")) // Flush returns the error.
}

// escapeLines escapes every control character but the line feed.
func escapeLines(text string) string {
	lines := strings.Split(text, "\n")
	for index, line := range lines {
		lines[index] = display.Escape(strings.ReplaceAll(line, "\t", "  "))
	}
	return strings.Join(lines, "\n")
}

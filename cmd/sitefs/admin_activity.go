package main

import (
	"cmp"
	"strconv"

	"github.com/spf13/cobra"

	"sitefs/internal/server/admin/api"
	"sitefs/internal/server/admin/display"
)

func newOpenFilesCommand() *cobra.Command {
	command := &cobra.Command{
		Use:     "open-files",
		Short:   "List this site's open files, and the documents that any office has open for editing",
		Example: "  sitefs open-files\n  sitefs open-files close 42",
		Args:    cobra.NoArgs,
		RunE:    func(command *cobra.Command, _ []string) error { return runOpenFiles(command) },
	}
	command.AddCommand(&cobra.Command{
		Use:     "close ID",
		Short:   "Close a file by force; its unflushed writes are kept as a cut-off save",
		Example: "  sitefs open-files close 42",
		Args:    cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			return runAction(command, api.CloseOpenFile, api.IDRequest{ID: arguments[0]})
		},
	})
	return command
}

// openFileRow is a handle at this site, or a document that another site has open for editing. That has a Site and no ID.
type openFileRow struct {
	api.OpenFile
	Site          string `json:"site,omitempty"`
	DeniesWriters bool   `json:"denies_writers,omitempty"`
	HasLockFile   bool   `json:"has_lock_file,omitempty"`
}

func runOpenFiles(command *cobra.Command) error {
	files, err := callGateway(command, api.ListOpenFiles, api.Empty{})
	if err != nil {
		return err
	}
	editors, err := callGateway(command, api.ListEditors, api.PathRequest{})
	if err != nil {
		return err
	}
	if err := printWarnings(command, api.Status.ListEditorWarnings); err != nil {
		return err
	}
	rows := []openFileRow{}
	for _, file := range files {
		rows = append(rows, openFileRow{OpenFile: file})
	}
	for _, e := range editors {
		if !e.IsLocal {
			file := api.OpenFile{Path: e.Path, User: e.User, Address: e.Address, IsWriter: e.IsWriter, OpenTime: e.OpenTime}
			rows = append(rows, openFileRow{file, e.Site, e.DeniesWriters, e.HasLockFile})
		}
	}
	return printResult(command, rows, func(output *textOutput) {
		output.printLine("Open for editing in all offices:")
		output.printRow("SITE", "USER", "ADDRESS", "MODE", "OPENED", "PATH")
		for _, editor := range editors {
			output.printRow(editor.Site, editor.User, editor.Address, editor.DescribeMode(), display.FormatTime(editor.OpenTime), editor.Path)
		}
		output.printLine("")
		output.printLine("Handles at this site:")
		printOpenFiles(output, files)
	})
}

func printOpenFiles(output *textOutput, files []api.OpenFile) {
	output.printRow("ID", "USER", "ADDRESS", "MODE", "LOCKS", "OPENED", "PATH")
	for _, file := range files {
		mode := "read"
		if file.IsWriter {
			mode = "write"
		}
		if file.IsDisconnected {
			mode += ", disconnected"
		}
		output.printRow(file.ID, file.User, file.Address, mode, file.LockCount, display.FormatTime(file.OpenTime), cmp.Or(file.Path, "/"))
	}
}

func newAuditCommand() *cobra.Command {
	var request api.AuditRequest
	var limit int
	command := &cobra.Command{
		Use:     "audit [PATH]",
		Short:   "Show who changed what at this site",
		Example: "  sitefs audit projects/tower\n  sitefs audit --user alice --limit 1000",
		Args:    cobra.MaximumNArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			request.Path, request.Limit = cmp.Or(arguments...), strconv.Itoa(limit)
			return runQuery(command, api.SearchAuditLog, request, printAuditRecords)
		},
	}
	command.Flags().StringVar(&request.User, "user", "", "show only the changes of this `name`")
	command.Flags().IntVar(&limit, "limit", 100, "show the newest `count` records")
	return command
}

func printAuditRecords(output *textOutput, records []api.AuditRecord) {
	output.printRow("TIME", "USER", "ADDRESS", "ACTION", "PATH")
	for _, record := range records {
		subject := cmp.Or(record.Path, record.Detail)
		if record.OldPath != "" {
			subject = record.OldPath + " -> " + subject
		}
		output.printRow(display.FormatTime(record.Time), record.User, cmp.Or(record.Address, "-"), record.Action, subject)
	}
}

func newTraceCommand() *cobra.Command {
	return &cobra.Command{
		Use:       "trace on|off",
		Short:     "Log every SMB request, without file content, until the gateway restarts",
		Example:   "  sitefs trace on\n  sitefs trace off",
		ValidArgs: []string{"on", "off"},
		Args:      cobra.MatchAll(cobra.ExactArgs(1), cobra.OnlyValidArgs),
		RunE: func(command *cobra.Command, arguments []string) error {
			return runAction(command, api.SetTrace, api.SwitchRequest{Enabled: new(arguments[0] == "on")})
		},
	}
}

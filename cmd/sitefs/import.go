package main

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"path/filepath"
	"sync"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	"sitefs/internal/server/gateway"
	"sitefs/internal/tools/importer"
)

const importProgressInterval = 5 * time.Second

func newImportCommand() *cobra.Command {
	var options gateway.ImportOptions
	output := &importOutput{}
	command := &cobra.Command{
		Use:   "import",
		Short: "Show the bucket's plain objects as files, without copying them",
		Long: `Adopts every plain object in place. Run it again to resume after an interruption, or to bring in
what other tools have written since. Gateways may keep running.`,
		Example: "  sitefs import --dry-run\n  sitefs import",
		Args:    cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			configuration, err := loadConfig(command)
			if err != nil {
				return err
			}
			output.command, output.start, output.isDryRun = command, time.Now(), options.IsDryRun
			options.WorkDirectory = cmp.Or(options.WorkDirectory, filepath.Join(configuration.StateDirectory, "import"))
			options.OnFinding, options.WatchProgress = output.printFinding, output.watchProgress
			progress, err := gateway.ImportBucket(command.Context(), configuration, options, configuration.NewLogger(command.ErrOrStderr()))
			if progress != nil {
				output.printSummary(*progress)
				if err == nil && progress.ProblemCount > 0 {
					err = fmt.Errorf("%w: %d", errProblems, progress.ProblemCount)
				}
			}
			return errors.Join(err, output.err)
		},
	}
	flags := command.Flags()
	flags.BoolVar(&options.IsDryRun, "dry-run", false, "report names and lifecycle rules that need attention, and change nothing")
	flags.StringVar(&options.WorkDirectory, "work-directory", "", "`directory` for the listing and a copy of the index (default: import in state_directory)")
	flags.BoolVar(&output.asJSON, "json", false, "print one JSON object per line")
	flags.BoolVar(&options.IgnoresMtime, "ignore-mtime", false, "use LastModified even if an object has x-amz-meta-mtime, which saves a request per object")
	return limitRetries(command)
}

// importOutput prints findings and the summary on standard output, and text progress on standard error.
type importOutput struct {
	command          *cobra.Command
	start            time.Time
	asJSON, isDryRun bool

	mu  sync.Mutex
	err error
}

type importMessage struct {
	MessageType string  `json:"message_type"` // finding, progress or summary.
	Seconds     float64 `json:"seconds"`
	*importer.Finding
	*importer.Progress
}

func (o *importOutput) printMessage(message importMessage, text string) {
	o.mu.Lock()
	defer o.mu.Unlock()
	var err error
	if message.Seconds = time.Since(o.start).Seconds(); o.asJSON {
		err = json.NewEncoder(o.command.OutOrStdout()).Encode(message)
	} else if message.MessageType == "progress" {
		o.command.PrintErrln(text)
	} else {
		_, err = fmt.Fprintln(o.command.OutOrStdout(), text)
	}
	o.err = cmp.Or(o.err, err)
}

func (o *importOutput) printFinding(finding importer.Finding) {
	o.printMessage(importMessage{MessageType: "finding", Finding: &finding}, fmt.Sprintf("%s: %q: %s", finding.Kind, finding.Key, finding.Detail))
}

func (o *importOutput) watchProgress(ctx context.Context, getProgress func() importer.Progress) {
	for ticks := time.Tick(importProgressInterval); ; {
		select {
		case <-ctx.Done():
			return
		case <-ticks:
		}
		progress := getProgress()
		o.printMessage(importMessage{MessageType: "progress", Progress: &progress}, fmt.Sprintf("[%s] %s: %s objects listed, %s processed",
			time.Since(o.start).Round(time.Second), progress.Phase, humanize.Comma(progress.ListedCount), humanize.Comma(progress.ProcessedCount)))
	}
}

func (o *importOutput) printSummary(progress importer.Progress) {
	text := fmt.Sprintf("%s objects (%s) in %s; findings: %d.\n", humanize.Comma(progress.ProcessedCount), humanize.IBytes(uint64(progress.ProcessedBytes)),
		time.Since(o.start).Round(100*time.Millisecond), progress.FindingCount)
	if o.isDryRun {
		text += "This was a dry run; nothing was imported."
	} else {
		text += fmt.Sprintf("Files: %d new, %d changed, %d unchanged; conflicts: %d; new directories: %d.",
			progress.NewCount, progress.ChangedCount, progress.UnchangedCount, progress.ConflictCount, progress.NewDirectoryCount)
	}
	o.printMessage(importMessage{MessageType: "summary", Progress: &progress}, text)
}

package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"time"

	"github.com/spf13/cobra"

	"sitefs/internal/server/admin/display"
	"sitefs/internal/server/gateway"
	"sitefs/internal/tools/rollback"
)

func newRebuildIndexCommand() *cobra.Command {
	var outputDirectory string
	var skipsComparison bool
	command := &cobra.Command{
		Use:   "rebuild-index",
		Short: "Discard a stopped gateway's index, so that it is loaded from the bucket again",
		Long: `Repairs a gateway whose index is damaged, or whose digest differs from the other sites'.
Pending saves and the cache are kept.

If the bucket was restored or rolled back, it first names each change that the index has and the
bucket lacks, copies the lost saves that are cached, and exits with code 3.`,
		Example: "  systemctl stop sitefs-gateway && sitefs rebuild-index && systemctl start sitefs-gateway",
		Args:    cobra.NoArgs,
	}
	command.Flags().StringVar(&outputDirectory, "output-directory", "", "`directory` for the lost changes, which the gateway's user can write (default: state_directory)")
	command.Flags().BoolVar(&skipsComparison, "no-compare", false, "do not read the bucket; what a restore has lost is then not named")
	command.RunE = func(*cobra.Command, []string) error {
		configuration, err := loadConfig(command)
		if err != nil {
			return err
		}
		stopped, err := gateway.OpenStoppedGateway(configuration, configuration.NewLogger(command.ErrOrStderr()))
		if err != nil {
			return err
		}
		defer stopped.Close()
		c := &bucketCommand{Command: command, start: time.Now(), bar: &progressBar{output: command.OutOrStdout()}}
		var summary rebuildSummary
		if !skipsComparison {
			summary, err = reportLostChanges(c, stopped, cmp.Or(outputDirectory, configuration.StateDirectory))
		}
		if err != nil && !errors.Is(err, errProblems) {
			command.PrintErrln("The index is kept, since it was not compared with the bucket (see --no-compare).")
			return err
		}
		if err := stopped.DiscardIndex(); err != nil {
			return err
		}
		c.printSummary(summary, func(output *textOutput) {
			output.printLine("The index is discarded. The gateway loads it from the bucket when it starts.")
		})
		return cmp.Or(err, c.outputErr)
	}
	return limitRetries(command)
}

type rebuildSummary struct {
	rollback.Progress
	OutputDirectory string `json:"output_directory,omitempty"`
}

// reportLostChanges returns errProblems if the bucket lacks a change.
func reportLostChanges(c *bucketCommand, stopped *gateway.StoppedGateway, parentDirectory string) (summary rebuildSummary, err error) {
	var report rollback.Report
	var outputDirectory string
	err = c.runWithProgress(func(ctx context.Context) (err error) {
		outputDirectory, err = stopped.ReportLostChanges(ctx, &report, parentDirectory, func(change rollback.Change) {
			c.printMessage(bucketMessage{MessageType: "change", Change: &change}, func(output *textOutput) { output.printLine("%s", describeLostChange(change)) })
		})
		return err
	}, unitItems, func() (any, int64, int64) {
		progress := report.GetProgress()
		return progress, progress.NameCount, 0
	})
	if errors.Is(err, gateway.ErrLossUnknown) {
		return summary, fmt.Errorf("%w: %w; see an earlier lost-changes directory, or run this command at another gateway", errProblems, err)
	}
	if summary.Progress = report.GetProgress(); err != nil || summary.ChangeCount == 0 {
		return summary, err
	}
	summary.OutputDirectory = outputDirectory
	return summary, fmt.Errorf("%w: the bucket lacks %s, listed in %s; %d of its %s are copied beside that list", errProblems,
		display.FormatCount(summary.ChangeCount, "change"), filepath.Join(outputDirectory, rollback.ListName), summary.CopyCount, display.FormatCount(summary.SaveCount, "save"))
}

func describeLostChange(change rollback.Change) string {
	text := fmt.Sprintf("lost %s: %s: by %s", change.Kind, change.Path, cmp.Or(change.User, "an unrecorded user"))
	if change.Site != "" {
		text += " at " + change.Site
	}
	if !change.Time.IsZero() {
		text += ", " + display.FormatTime(change.Time)
	}
	if change.RestoredPath != "" {
		text += "; the bucket has it as " + change.RestoredPath
	}
	if change.CopyPath != "" {
		text += "; copied"
	}
	return text
}

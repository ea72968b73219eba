package main

import (
	"cmp"
	"fmt"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	"sitefs/internal/server/gateway"
	"sitefs/internal/tools/verifier"
)

func newVerifyCommand() *cobra.Command {
	var options verifier.Config
	var repairs bool
	var manifestPath string
	command := &cobra.Command{
		Use:     "verify",
		Short:   "Check that the feed, snapshot, entries and packs agree",
		Long:    "Reads the bucket alone, and changes nothing without --repair. Gateways may keep running.",
		Example: "  sitefs verify\n  sitefs verify --read-content --repair",
		Args:    cobra.NoArgs,
	}
	command.Flags().BoolVar(&options.ReadsContent, "read-content", false, "download and hash every current file")
	command.Flags().BoolVar(&options.ChecksCopyability, "for-copy", false, "also find the imported files that a copy of the bucket would lack")
	command.Flags().TimeVar(&options.BackupInstant, "backup-instant", time.Time{}, []string{time.RFC3339}, "with --for-copy: the `time` that begin-backup has picked")
	command.Flags().StringVar(&manifestPath, "backup-manifest", "", "with --backup-instant: the `file` that copy-manifest wrote before the plain keys were copied")
	command.Flags().BoolVar(&repairs, "repair", false, "report the findings to the gateways, which restore what they have cached")
	getTaskName := func([]string) (string, error) { return "verify", nil }
	return newBucketCommand(command, getTaskName, func(c *bucketCommand, workspace *gateway.Workspace, _ []string) (err error) {
		if manifestPath != "" {
			if options.BackupListing, err = readListing(manifestPath); err != nil {
				return err
			}
		}
		options.OnFinding = c.printFinding
		run, startRepairs, err := workspace.NewVerifier(options)
		if err != nil {
			return err
		}
		err = c.runWithProgress(run.Run, unitItems, func() (any, int64, int64) {
			progress := run.Progress()
			return progress, progress.FileCount, progress.TotalCount
		})
		if err != nil {
			return err
		}
		progress := run.Progress()
		c.printSummary(progress, func(output *textOutput) {
			output.printLine("Checked %d feed batches, %d files and %d packs, and read %s of content, in %s; findings: %d.", progress.BatchCount,
				progress.FileCount, progress.PackCount, humanize.IBytes(uint64(progress.ReadBytes)), c.getDuration(), progress.FindingCount)
		})
		if progress.FindingCount == 0 {
			return nil
		}
		if !repairs {
			return fmt.Errorf("%w: %d", errProblems, progress.FindingCount)
		}
		if deferredCount := run.Repairs().DeferredCount; deferredCount > 0 {
			c.PrintErrf("Damaged files whose repair only a later run requests: %d.\n", deferredCount)
		}
		return cmp.Or(startRepairs(c.Context()), fmt.Errorf("%w: %d; the gateways are asked to repair them, so verify again later", errProblems, progress.FindingCount))
	})
}

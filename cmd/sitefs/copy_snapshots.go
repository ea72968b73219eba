package main

import (
	"fmt"

	"github.com/spf13/cobra"

	"sitefs/internal/server/admin/display"
	"sitefs/internal/server/gateway"
	"sitefs/internal/tools/snapshotcopy"
)

func newCopySnapshotsCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "copy-snapshots",
		Short: "Prepare named snapshots for a backup or move of the bucket",
		Long: `Tools that copy a bucket take only current objects. This stores the earlier versions that named snapshots
show again, as current objects in "named-snapshots/" under store.prefix. Later runs add only what is new.`,
		Example: "  sitefs copy-snapshots && rclone sync s3:firm-files s3:firm-new",
		Args:    cobra.NoArgs,
	}
	getTaskName := func([]string) (string, error) { return "copy-snapshots", nil }
	return newBucketCommand(command, getTaskName, func(c *bucketCommand, workspace *gateway.Workspace, _ []string) error {
		copier, err := workspace.NewSnapshotCopier(snapshotcopy.Config{OnFinding: c.printFinding})
		if err != nil {
			return err
		}
		err = c.runWithProgress(copier.Run, unitItems, func() (any, int64, int64) {
			progress := copier.Progress()
			return progress, progress.FileCount, 0
		})
		if err != nil {
			return err
		}
		progress := copier.Progress()
		c.printSummary(progress, func(output *textOutput) {
			output.printLine("Copied %s (%s) for %s of named snapshots, in %s.", display.FormatCount(progress.CopiedCount, "object"),
				display.FormatBytes(progress.CopiedBytes), display.FormatCount(progress.FileCount, "changed file"), c.getDuration())
		})
		if progress.FindingCount > 0 {
			return fmt.Errorf("%w: %d", errProblems, progress.FindingCount)
		}
		return nil
	})
}

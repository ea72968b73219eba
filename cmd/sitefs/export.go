package main

import (
	"cmp"
	"crypto/sha256"
	"errors"
	"fmt"
	"io/fs"
	"net/http"
	"path/filepath"
	"strings"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	"sitefs/internal/filesystem/namespace"
	"sitefs/internal/server/admin/api"
	"sitefs/internal/server/gateway"
	"sitefs/internal/tools/exporter"
)

func newExportCommand() *cobra.Command {
	var options exporter.Config
	command := &cobra.Command{
		Use:   "export DESTINATION",
		Short: "Write the files as plain files or plain objects",
		Long: `Reads the bucket alone, and verifies every byte. DESTINATION is a directory or s3://BUCKET/PREFIX.
A later run transfers only changes. Nothing that export did not write is replaced or deleted.`,
		Example: "  sitefs export /mnt/archive\n  sitefs export --path projects/tower --delete /mnt/tower\n  sitefs export --sidecars s3://firm-archive/files",
		Args:    cobra.ExactArgs(1),
	}
	flags := command.Flags()
	flags.StringVar(&options.Path, "path", "/", "the file or directory to export")
	flags.BoolVar(&options.Deletes, "delete", false, "delete exported files that the volume no longer has, unless they were changed")
	flags.BoolVar(&options.WritesDescriptors, "sidecars", false, "also write security descriptors, as NAME::security")
	flags.BoolVar(&options.OmitsStreams, "omit-streams", false, "do not write named streams as NAME:STREAM; the exit code is 3 if there are any")
	getTaskName := func(arguments []string) (_ string, err error) {
		options.Path = cmp.Or(options.Path, "/")
		if options.Path, err = parsePathFlag(command, "path"); err != nil {
			return "", err
		}
		return formatExportName(options.Path, arguments[0])
	}
	return newBucketCommand(command, getTaskName, func(c *bucketCommand, workspace *gateway.Workspace, arguments []string) error {
		options.OnFinding = c.printFinding
		run, err := workspace.NewExporter(c.Context(), options, arguments[0])
		if err != nil {
			return err
		}
		err = c.runWithProgress(run.Run, unitBytes, func() (any, int64, int64) {
			progress := run.Progress()
			return progress, progress.ProcessedBytes, progress.TotalBytes
		})
		if errors.Is(err, fs.ErrNotExist) {
			return &api.Error{Status: http.StatusNotFound, Message: err.Error()}
		}
		if err != nil {
			return err
		}
		return printExportSummary(c, run.Progress())
	})
}

// formatExportName names the state of one source and destination, however they are spelled.
func formatExportName(volumePath, destination string) (name string, err error) {
	if destination == "" || destination == gateway.BucketScheme {
		return "", fmt.Errorf("%w: DESTINATION is %q, expected a directory or s3://BUCKET/PREFIX", errUsage, destination)
	}
	if !strings.HasPrefix(destination, gateway.BucketScheme) {
		destination, err = filepath.Abs(destination)
	}
	source := namespace.FoldName("/" + volumePath)
	hash := sha256.Sum256([]byte(source + "\x00" + strings.TrimRight(destination, "/")))
	return fmt.Sprintf("export-%x", hash[:8]), err
}

func printExportSummary(c *bucketCommand, progress exporter.Progress) error {
	c.printSummary(progress, func(output *textOutput) {
		output.printLine("Files: %d written (%s), %d unchanged, %d deleted, in %s.", progress.WrittenCount,
			humanize.IBytes(uint64(progress.WrittenBytes)), progress.UnchangedCount, progress.DeletedCount, c.getDuration())
		if progress.ObsoleteCount > 0 {
			output.printLine("Exported files that the volume no longer has: %d. A run with --delete and without problems removes them.", progress.ObsoleteCount)
		}
	})
	if progress.ProblemCount > 0 {
		return fmt.Errorf("%w: %d; the export is incomplete", errProblems, progress.ProblemCount)
	}
	if progress.OmittedStreamCount > 0 {
		return fmt.Errorf("%w: named streams that --omit-streams has left out: %d", errProblems, progress.OmittedStreamCount)
	}
	return nil
}

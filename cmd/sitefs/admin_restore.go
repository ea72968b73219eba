package main

import (
	"errors"
	"fmt"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"sitefs/internal/server/admin/api"
	"sitefs/internal/server/admin/display"
	"sitefs/internal/server/config"
)

func newVersionsCommand() *cobra.Command {
	return &cobra.Command{
		Use:     "versions PATH",
		Short:   "List the versions of a file, also of a deleted one",
		Long:    "List the last 1,000 saves and deletes of a file and its older retained versions, newest first.\n`sitefs restore --at` accepts each time.",
		Example: "  sitefs versions projects/tower/plan.dwg",
		Args:    cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			return runQuery(command, api.ListVersions, api.PathRequest{Path: arguments[0]}, printVersions)
		},
	}
}

func printVersions(output *textOutput, versions []api.Version) {
	output.printRow("TIME", "USER", "SITE", "SIZE", "NOTES")
	for _, version := range versions {
		size := version.DescribeSize()
		if version.IsPending {
			size += " (unstored)"
		}
		output.printRow(version.RestoreTime, version.User, version.Site, size, strings.Join(version.ListNotes(), ", "))
	}
}

func newRestoreCommand() *cobra.Command {
	var request api.RestoreRequest
	var at string
	command := &cobra.Command{
		Use:   "restore PATH --at TIME",
		Short: "Bring back a file or a directory as it was at an earlier time",
		Long: `Restore a file, or everything in a directory, even a deleted one. A restore is made of ordinary new
saves, so what it replaces stays in history. Files that are newer than TIME are kept, unless
--delete-newer is given. With --user, only that user's changes after TIME are undone, including the
files that they created.

TIME is "2027-03-01 14:30", with optional seconds and offset, or an age such as 90m, 2h or 3d.
The exit code is 3 if a path was skipped. An interrupted restore can be run again.`,
		Example: `  sitefs restore projects/tower/plan.dwg --at 2h
  sitefs restore projects/tower --at "2027-03-01 14:30" --dry-run
  sitefs restore / --at "2027-03-01 09:00" --user mallory`,
		Args: cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) (err error) {
			request.Path = arguments[0]
			if request.At, err = parseTime("--at", at, time.Now()); err != nil {
				return err
			}
			return runRestore(command, request)
		},
	}
	flags := command.Flags()
	flags.StringVar(&at, "at", "", "the `time` to go back to (required)")
	flags.StringVar(&request.User, "user", "", "undo only the changes of this `name`, as sitefs versions prints it")
	flags.BoolVar(&request.DeleteNewer, "delete-newer", false, "also delete the files that did not exist at that time")
	flags.BoolVar(&request.DryRun, "dry-run", false, "print what would change, and change nothing")
	return command
}

// parseTime reads an age, or a date and time in the zone of now unless it has an offset.
func parseTime(flagName, text string, now time.Time) (time.Time, error) {
	var age config.Duration
	if age.UnmarshalText([]byte(text)) == nil {
		return now.Add(-time.Duration(age)), nil
	}
	for _, layout := range []string{time.RFC3339, "2006-01-02T15:04Z07:00", "2006-01-02T15:04:05", "2006-01-02T15:04", time.DateOnly} {
		if instant, err := time.ParseInLocation(layout, strings.Replace(text, " ", "T", 1), now.Location()); err == nil {
			return instant, nil
		}
	}
	return time.Time{}, fmt.Errorf(`%w: %s is %q, expected a time such as "2027-03-01 14:30" or an age such as "2h"`, errUsage, flagName, text)
}

func runRestore(command *cobra.Command, request api.RestoreRequest) error {
	client, err := newAdminClient(command)
	if err != nil {
		return err
	}
	var last api.RestoreUpdate
	progress := startProgress(command, "Restoring", unitItems)
	err = api.Restore.Stream(command.Context(), client, request, func(update api.RestoreUpdate) error {
		switch last = update; {
		case isJSON(command):
			return printJSON(command, update)
		case update.RestoreItem != nil:
			return writeText(progress.output, func(output *textOutput) { printRestoreItem(output, *update.RestoreItem) })
		case update.RestoreCounts != nil:
			progress.update(update.DoneCount, update.TotalCount)
		}
		return nil
	})
	progress.close()
	switch {
	case err != nil:
		return err
	case last.MessageType == api.MessageError:
		return errors.New("the restore is incomplete, and can be run again: " + last.Error)
	case last.MessageType != api.MessageSummary:
		return fmt.Errorf("%w: the restore ended without a summary", api.ErrUnreachable)
	case !isJSON(command):
		err = writeText(command.OutOrStdout(), func(output *textOutput) { printRestoreSummary(output, request, *last.RestoreCounts) })
	}
	if err == nil && last.SkippedCount > 0 {
		err = fmt.Errorf("%w: skipped %s", errProblems, display.FormatCount(last.SkippedCount, "path"))
	}
	return err
}

func printRestoreItem(output *textOutput, item api.RestoreItem) {
	text := item.Path
	if item.Version != nil {
		text += " (" + item.Version.Describe() + ")"
	}
	if item.Detail != "" {
		text += ": " + item.Detail
	}
	output.printLine("%-7s %s", strings.Replace(item.Action, api.ActionMakeDirectory, "mkdir", 1), text)
}

func printRestoreSummary(output *textOutput, request api.RestoreRequest, counts api.RestoreCounts) {
	verb := "Restored"
	if request.DryRun {
		verb = "Dry run: would restore"
	}
	output.printLine("%s %s (%s) as of %s. Directories made: %d, files deleted: %d, newer files kept: %d, skipped: %d.",
		verb, display.FormatCount(counts.RestoredCount, "file"), display.FormatBytes(counts.RestoredBytes), display.FormatTime(request.At),
		counts.DirectoryCount, counts.DeletedCount, counts.KeptCount, counts.SkippedCount)
	if request.User != "" && counts.RestoredCount+counts.DirectoryCount+counts.DeletedCount+counts.SkippedCount == 0 {
		output.printLine("No change by %s is left to undo. `sitefs audit` and `sitefs versions` show how the name is spelled.", request.User)
	}
}

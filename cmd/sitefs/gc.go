package main

import (
	"errors"
	"fmt"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	"sitefs/internal/server/config"
	"sitefs/internal/server/gateway"
	"sitefs/internal/storage/objectstore"
	"sitefs/internal/tools/collector"
)

func newGCCommand() *cobra.Command {
	var options collector.Config
	var retention, handoffRetention, timeout, releaseAge string
	var isForced bool
	command := &cobra.Command{
		Use:   "gc",
		Short: "Delete old versions, deleted files and unused packs past the retention period",
		Long: `Needs credentials that may delete versions, which gateways should not have. Gateways keep running,
and each one that is not retired must answer before anything is deleted. It is safe to interrupt.

A version that another author replaced or deleted is kept for --handoff-retention, and one that is marked
as possibly overwritten for as long as its file exists. --release deletes such versions earlier.`,
		Example: "  sitefs gc --dry-run\n  sitefs gc --retention 90d\n  sitefs gc --release projects/tower --older-than 60d",
		Args:    cobra.NoArgs,
	}
	flags := command.Flags()
	flags.StringVar(&retention, "retention", "30d", "keep a version for this `duration` after it was replaced or deleted")
	flags.StringVar(&handoffRetention, "handoff-retention", "400d", "keep a version for this `duration` if another author replaced or deleted it")
	flags.String("release", "", "also delete the retained versions at or beneath this `path`")
	flags.StringVar(&releaseAge, "older-than", "", "release only the versions that were replaced or deleted this `duration` ago")
	flags.StringVar(&timeout, "timeout", "1h", "wait this `duration` for the gateways to answer")
	flags.BoolVar(&options.IsDryRun, "dry-run", false, "count what is past the retention period, and change nothing")
	flags.BoolVar(&isForced, "force", false, "accept a retention of less than one day")
	parseRetention := func(flagName, text string, result *time.Duration) error {
		err := parsePositiveDuration(flagName, text, result)
		if err == nil && *result < 24*time.Hour && !isForced && !options.IsDryRun {
			err = fmt.Errorf(`%w: %s is %q, expected at least "1d" unless --force is given ("m" means minutes)`, errUsage, flagName, text)
		}
		return err
	}
	getTaskName := func([]string) (string, error) {
		err := errors.Join(parseRetention("--retention", retention, &options.Retention), parsePositiveDuration("--timeout", timeout, &options.WaitTimeout),
			parseRetention("--handoff-retention", handoffRetention, &options.HandoffRetention))
		if err == nil && (flags.Changed("release") || flags.Changed("older-than")) {
			options.Release, err = parseRelease(command, releaseAge, options.Retention)
		}
		return "gc", err
	}
	return newBucketCommand(command, getTaskName, func(c *bucketCommand, workspace *gateway.Workspace, _ []string) error {
		collection, run, err := workspace.NewCollector(command.Context(), options)
		if err != nil {
			return err
		}
		err = c.runWithProgress(run, unitItems, func() (any, int64, int64) {
			progress := collection.Progress()
			return progress, progress.ListedCount, 0
		})
		printGCSummary(c, collection.Progress(), options.IsDryRun)
		switch {
		case errors.Is(err, collector.ErrNotAcknowledged):
			return fmt.Errorf("%w: %w\nLet these gateways store their saves, or see `sitefs retire`", errProblems, err)
		case errors.Is(err, collector.ErrInvalidRelease):
			return fmt.Errorf("%w: %w", errUsage, err)
		case errors.Is(err, objectstore.ErrAccessDenied):
			return fmt.Errorf("%w\ngc needs the permissions in gc-policy.json", err)
		}
		return err
	})
}

func parseRelease(command *cobra.Command, age string, retention time.Duration) (_ *collector.Release, err error) {
	release := &collector.Release{}
	if release.Path, err = parsePathFlag(command, "release"); err != nil {
		return nil, err
	}
	if err = parsePositiveDuration("--older-than", age, &release.MinAge); err == nil && release.MinAge < retention {
		err = fmt.Errorf("%w: --older-than is %q, expected at least --retention, which keeps every version", errUsage, age)
	}
	return release, err
}

func parsePositiveDuration(flagName, text string, result *time.Duration) error {
	var duration config.Duration
	if err := duration.UnmarshalText([]byte(text)); err != nil || duration <= 0 {
		return fmt.Errorf(`%w: %s is %q, expected a positive number and s, m, h or d, such as "30d"`, errUsage, flagName, text)
	}
	*result = time.Duration(duration)
	return nil
}

func printGCSummary(c *bucketCommand, progress collector.Progress, isDryRun bool) {
	c.printSummary(progress, func(output *textOutput) {
		verb := "Deleted"
		if isDryRun {
			verb = "Would delete"
		}
		output.printLine("%s %d versions and %d packs (%s), %d tombstones and %d other objects. Old but in use: %d. Retained: %d. Time: %s.", verb, progress.VersionCount,
			progress.PackCount, humanize.IBytes(uint64(progress.DeletedBytes)), progress.TombstoneCount, progress.OtherCount, progress.HeldCount, progress.RetainedCount, c.getDuration())
		if !progress.BackupTime.IsZero() {
			output.printLine("A backup has been running since %s. What has expired since then stays for a later run.", progress.BackupTime.UTC().Format(time.RFC3339))
		}
	})
}

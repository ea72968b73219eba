package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"sitefs/internal/server/admin/api"
	"sitefs/internal/server/admin/display"
)

func newDrainCommand() *cobra.Command {
	var disconnect bool
	var timeout time.Duration
	command := &cobra.Command{
		Use:   "drain",
		Short: "Wait until everything that was saved at this site is stored",
		Long: `Wait until every change that this gateway has acknowledged so far is stored. Clients can go on
saving, unless --disconnect closes the share first; it then stays closed until "sitefs resume" or a
restart, and the gateway holds no unstored change when the command ends.`,
		Example: "  sitefs drain --timeout 10m\n  sitefs drain --disconnect && systemctl stop sitefs-gateway",
		Args:    cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			if !disconnect {
				return waitForDrain(command, timeout, false)
			}
			if err := closeShare(command, timeout); err != nil {
				return err
			}
			if err := waitForDrain(command, timeout, true); err != nil {
				return err
			}
			return closeShare(command, timeout) // It tells the other sites that the backlog is empty.
		},
	}
	command.Flags().BoolVar(&disconnect, "disconnect", false, "first disconnect all clients and refuse new ones")
	command.Flags().DurationVar(&timeout, "timeout", 0, "stop waiting after this `duration`, with exit code 3")
	return command
}

// closeShare waits for a gateway that is still starting, for at most timeout unless that is 0.
func closeShare(command *cobra.Command, timeout time.Duration) error {
	client, err := newAdminClient(command)
	if err != nil {
		return err
	}
	ctx, cancel := withOptionalTimeout(command.Context(), timeout)
	defer cancel()
	if _, err = api.SetServing.Call(ctx, client, api.SwitchRequest{Enabled: new(false)}); errors.Is(ctx.Err(), context.DeadlineExceeded) {
		return fmt.Errorf("%w: the share is not closed after %s", errProblems, timeout)
	}
	return err
}

// waitForDrain ignores later changes unless needsEmpty is set, since a busy site always has some.
func waitForDrain(command *cobra.Command, timeout time.Duration, needsEmpty bool) error {
	var lastChangeID uint64
	var peakCount int64
	var firstPollTime, previousPollTime time.Time
	wasReachable := true
	progress := startProgress(command, "Storing changes", unitItems)
	last, err := pollGateway(command, api.GetTransfers, timeout, func(transfers api.Transfers) (isDone bool, err error) {
		peakCount = max(peakCount, transfers.PendingCount)
		progress.update(peakCount-transfers.PendingCount, peakCount)
		if wasReachable && !transfers.IsStoreReachable {
			command.PrintErrln("The store is unreachable.")
		}
		wasReachable, transfers.Oldest = transfers.IsStoreReachable, transfers.Oldest[:min(1, len(transfers.Oldest))]
		// An earlier flush gets its change ID when it becomes a version.
		areFlushesStored := transfers.OldestFlushAgeSeconds <= previousPollTime.Sub(firstPollTime).Seconds()
		previousPollTime = time.Now()
		firstPollTime = cmp.Or(firstPollTime, previousPollTime)
		if areFlushesStored {
			lastChangeID = cmp.Or(lastChangeID, transfers.NewestChangeID)
		}
		areChangesStored := transfers.PendingCount == transfers.DraftCount || transfers.OldestChangeID > lastChangeID
		if isDone = transfers.PendingCount == 0 || !needsEmpty && areFlushesStored && areChangesStored; isJSON(command) {
			err = printJSON(command, struct {
				MessageType string `json:"message_type"`
				api.Transfers
			}{getMessageType(isDone), transfers})
		}
		return isDone, err
	})
	progress.close()
	if errors.Is(err, errProblems) {
		return fmt.Errorf("%w; unstored: %s, %s", err, display.FormatCount(last.PendingCount, "change"), display.FormatBytes(last.PendingBytes))
	}
	if err != nil || isJSON(command) {
		return err
	}
	return writeText(command.OutOrStdout(), func(output *textOutput) {
		output.printLine("Every save that was acknowledged before this command is stored.")
		if last.DraftCount > 0 {
			output.printLine("Flushed, but not visible at other sites yet: %s.", display.FormatCount(last.DraftCount, "file"))
		}
		if last.WriterCount > 0 {
			output.printLine("Still open for writing: %s. See `sitefs open-files`.", display.FormatCount(last.WriterCount, "file"))
		}
		if last.CutOffSaveCount > 0 {
			output.printLine("This gateway has %s to recover or dismiss. See `sitefs conflicts`.", display.FormatCount(last.CutOffSaveCount, "cut-off save"))
		}
	})
}

func newResumeCommand() *cobra.Command {
	return &cobra.Command{
		Use:     "resume",
		Short:   "Reopen the share after drain --disconnect",
		Example: "  sitefs resume",
		Args:    cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			return runAction(command, api.SetServing, api.SwitchRequest{Enabled: new(true)})
		},
	}
}

func newRetireCommand() *cobra.Command {
	var force bool
	command := &cobra.Command{
		Use:   "retire SITE",
		Short: "Mark another site as gone for good, so that nothing waits for it",
		Long: `Retire a site whose gateway has been drained and stopped, or is lost. To replace a failed gateway,
do not retire its site: start a new gateway with the same site name. The gateway of a retired site
refuses to run until "sitefs reinstate".`,
		Example: "  sitefs retire lisbon",
		Args:    cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			return runAction(command, api.RetireSite, api.RetireRequest{Site: arguments[0], Force: force})
		},
	}
	command.Flags().BoolVar(&force, "force", false, "retire a site that may still run or hold unstored saves")
	return command
}

func newReinstateCommand() *cobra.Command {
	return &cobra.Command{
		Use:     "reinstate SITE",
		Short:   "Let the gateway of a retired site start again and store its saves",
		Example: "  sitefs reinstate lisbon",
		Args:    cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			return runAction(command, api.ReinstateSite, api.SiteRequest{Site: arguments[0]})
		},
	}
}

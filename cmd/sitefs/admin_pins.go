package main

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"sitefs/internal/server/admin/api"
	"sitefs/internal/server/admin/display"
)

func newPinCommand() *cobra.Command {
	var noWait bool
	var timeout time.Duration
	command := &cobra.Command{
		Use:   "pin [PATH]",
		Short: "Keep a file or directory in this site's cache, or list the pins",
		Long: `Keep PATH, and all present and future files beneath it, in this site's cache, and wait until they
are fetched. Interrupting the command does not stop the gateway. Without PATH, list the pins.`,
		Example: "  sitefs pin projects/tower\n  sitefs pin",
		Args:    cobra.MaximumNArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			if len(arguments) == 0 {
				return runQuery(command, api.ListPins, api.Empty{}, printPins)
			}
			if noWait {
				return runAction(command, api.AddPin, api.PathRequest{Path: arguments[0]})
			}
			result, err := callGateway(command, api.AddPin, api.PathRequest{Path: arguments[0]})
			if err != nil {
				return err
			}
			return waitForPin(command, result.Path, timeout)
		},
	}
	command.Flags().BoolVar(&noWait, "no-wait", false, "return before the files are fetched")
	command.Flags().DurationVar(&timeout, "timeout", 0, "stop waiting after this `duration`, with exit code 3")
	return command
}

func printPins(output *textOutput, pins []api.Pin) {
	output.printRow("CACHED FILES", "CACHED SIZE", "PATH")
	for _, pin := range pins {
		output.printRow(fmt.Sprintf("%d of %d", pin.CachedFileCount, pin.FileCount), display.FormatBytes(pin.CachedBytes)+" of "+display.FormatBytes(pin.TotalBytes), "/"+pin.Path)
	}
}

func waitForPin(command *cobra.Command, path string, timeout time.Duration) error {
	var pin api.Pin
	progress := startProgress(command, "Fetching", unitBytes)
	_, err := pollGateway(command, api.ListPins, timeout, func(pins []api.Pin) (isDone bool, err error) {
		index := slices.IndexFunc(pins, func(pin api.Pin) bool { return api.IsWithin(pin.Path, path) && api.IsWithin(path, pin.Path) })
		if index < 0 {
			return false, errors.New("the path was unpinned or renamed meanwhile")
		}
		if isStalled := pin.CachedBytes == pins[index].CachedBytes && pins[index].CachedFileCount < pins[index].FileCount; isStalled {
			if err := findDamagedContent(command, path); err != nil {
				return false, err
			}
		}
		pin = pins[index]
		progress.update(pin.CachedBytes, pin.TotalBytes)
		if isDone = pin.CachedFileCount == pin.FileCount; isJSON(command) {
			err = printJSON(command, struct {
				MessageType string `json:"message_type"`
				api.Pin
			}{getMessageType(isDone), pin})
		}
		return isDone, err
	})
	progress.close()
	if err != nil || isJSON(command) {
		return err
	}
	return writeText(command.OutOrStdout(), func(output *textOutput) {
		output.printLine("Pinned /%s: %s (%s) in the cache.", pin.Path, display.FormatCount(pin.FileCount, "file"), display.FormatBytes(pin.TotalBytes))
	})
}

// findDamagedContent returns an error if a file within path cannot be fetched until it is repaired.
func findDamagedContent(command *cobra.Command, path string) error {
	conflicts, err := callGateway(command, api.ListConflicts, api.Empty{})
	for _, conflict := range conflicts {
		if conflict.Kind == api.KindDamagedContent && api.IsWithin(conflict.Path, path) {
			return fmt.Errorf("%w: %s is damaged in the bucket; the pin stays, and the gateway goes on fetching", errProblems, conflict.Path)
		}
	}
	return err
}

func newUnpinCommand() *cobra.Command {
	return &cobra.Command{
		Use:     "unpin PATH",
		Short:   "Let the cache evict a pinned path again",
		Example: "  sitefs unpin projects/tower",
		Args:    cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			return runAction(command, api.RemovePin, api.PathRequest{Path: arguments[0]})
		},
	}
}

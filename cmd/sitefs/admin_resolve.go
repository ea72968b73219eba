package main

import (
	"fmt"
	"regexp"

	"github.com/spf13/cobra"

	"sitefs/internal/server/admin/api"
	"sitefs/internal/server/admin/display"
)

var conflictIDPattern = regexp.MustCompile(`^[0-9a-f]{16}$`)

func newResolveCommand() *cobra.Command {
	var request api.ResolveManyRequest
	command := &cobra.Command{
		Use:   "resolve ID|PATH --keep original|copy|both",
		Short: "Keep one content of a conflict and leave the other in history, or keep both files",
		Long: `Resolve the conflict with ID, or every conflict whose file or copy is at or beneath PATH. The content
that is not kept stays in history. Begin a PATH of 16 hexadecimal digits with a slash.`,
		Example: "  sitefs conflicts resolve 5f3a9c0e7b1d2468 --keep copy\n  sitefs conflicts resolve tower/sheets --keep original --dry-run",
		Args:    cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			if conflictIDPattern.MatchString(arguments[0]) {
				request.ID = arguments[0]
			} else {
				request.Path = arguments[0]
			}
			if request.ID != "" && !request.DryRun {
				return runAction(command, api.ResolveConflict, request.ResolveRequest)
			}
			return resolveConflicts(command, request)
		},
	}
	command.Flags().StringVar(&request.Keep, "keep", "", "the `content` to keep: original, copy or both")
	command.Flags().StringVar(&request.OriginalID, "original-id", "", "change nothing unless the original still has this `ID`, as sitefs conflicts prints it")
	command.Flags().BoolVar(&request.DryRun, "dry-run", false, "list what would be kept, and change nothing")
	_ = command.RegisterFlagCompletionFunc("keep", cobra.FixedCompletions([]string{api.KeepOriginal, api.KeepCopy, api.KeepBoth}, cobra.ShellCompDirectiveNoFileComp))
	return command
}

func resolveConflicts(command *cobra.Command, request api.ResolveManyRequest) error {
	resolutions, err := callGateway(command, api.ResolveConflicts, request)
	if err != nil {
		return err
	}
	skippedCount := 0
	for _, resolution := range resolutions {
		if resolution.Error != "" {
			skippedCount++
		}
	}
	err = printResult(command, resolutions, func(output *textOutput) {
		for _, resolution := range resolutions {
			printResolution(output, resolution)
		}
		summary := "Resolved %s."
		if request.DryRun {
			summary = "Would resolve %s. Nothing was changed."
		}
		output.printLine(summary, display.FormatCount(len(resolutions)-skippedCount, "conflict"))
	})
	if err == nil && skippedCount > 0 {
		err = fmt.Errorf("%w: skipped %s", errProblems, display.FormatCount(skippedCount, "conflict"))
	}
	return err
}

func printResolution(output *textOutput, resolution api.Resolution) {
	switch conflict := resolution.Conflict; {
	case resolution.Error != "":
		output.printRow("skip", conflict.CopyPath, resolution.Error)
	case resolution.Keep == api.KeepOriginal:
		output.printRow("keep original", conflict.Path, conflict.Original.Describe())
	case resolution.Keep == api.KeepCopy && resolution.Detail != "":
		output.printRow("keep copy", conflict.Path, conflict.DescribeCopy()+": "+resolution.Detail)
	case resolution.Keep == api.KeepCopy:
		output.printRow("keep copy", conflict.Path, conflict.DescribeCopy())
	default:
		output.printRow("keep both", conflict.Path, conflict.CopyPath)
	}
}

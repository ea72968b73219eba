package main

import (
	"cmp"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"sitefs/internal/server/admin/api"
	"sitefs/internal/server/admin/display"
)

func newConflictsCommand() *cobra.Command {
	var isAuxiliary bool
	command := &cobra.Command{
		Use:   "conflicts",
		Short: "List the unresolved conflicts of all sites",
		Long: `List conflict copies, void directory renames, cut-off saves and damaged saves, and then the notices
of possibly overwritten versions. Resolve a conflict copy; recover or dismiss the others.`,
		Example: "  sitefs conflicts\n  sitefs conflicts resolve 5f3a9c0e7b1d2468 --keep copy",
		Args:    cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			if isAuxiliary {
				return runQuery(command, api.ListAuxiliaryNotices, api.Empty{}, printConflicts)
			}
			return runQuery(command, api.ListConflicts, api.Empty{}, printConflicts)
		},
	}
	command.Flags().BoolVar(&isAuxiliary, "auxiliary", false, "list instead the notices that ordinary work causes: replaced lock files, caches and backups, and unproven saves")
	command.AddCommand(
		newResolveCommand(),
		newRecoverCommand(),
		newDismissCommand(),
	)
	return command
}

func printConflicts(output *textOutput, conflicts []api.Conflict) {
	notices := slices.DeleteFunc(slices.Clone(conflicts), func(conflict api.Conflict) bool { return !conflict.IsNotice })
	if len(conflicts) == len(notices) {
		output.printLine("No conflicts.")
	}
	printConflictList(output, slices.DeleteFunc(slices.Clone(conflicts), func(conflict api.Conflict) bool { return conflict.IsNotice }))
	if len(notices) > 0 {
		output.printLine("")
		output.printLine("Notices (%d). They need action only if an author misses an edit:", len(notices))
		printConflictList(output, notices)
	}
}

func printConflictList(output *textOutput, conflicts []api.Conflict) {
	for _, conflict := range conflicts {
		output.printLine("%s  %s  %s", conflict.ID, strings.ReplaceAll(conflict.Kind, "_", " "), conflict.Path)
		if conflict.Kind != api.KindConflictCopy {
			output.printLine("    %s at %s, %s: %s", conflict.User, conflict.Site, display.FormatTime(conflict.Time), conflict.Detail)
			continue
		}
		if conflict.Original != nil {
			output.printLine("    original: %s (ID %s)", conflict.Original.Describe(), conflict.Original.ID)
		} else if conflict.IsPathReused {
			output.printLine("    original: gone; %s is now another file", conflict.Path)
		}
		output.printLine("    copy:     %s", conflict.DescribeCopy())
		output.printLine("              %s", conflict.CopyPath)
	}
}

func newRecoverCommand() *cobra.Command {
	return &cobra.Command{
		Use:     "recover ID",
		Short:   "Save a cut-off save or a possibly overwritten version as a new file",
		Example: "  sitefs conflicts recover 1c9e44b07a52d3f6",
		Args:    cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			return runAction(command, api.RecoverReport, api.IDRequest{ID: arguments[0]})
		},
	}
}

func newDismissCommand() *cobra.Command {
	var before string
	command := &cobra.Command{
		Use:     "dismiss [ID]",
		Short:   "Remove a report; a cut-off save is discarded",
		Example: "  sitefs conflicts dismiss 1c9e44b07a52d3f6\n  sitefs conflicts dismiss --possibly-overwritten-before 30d",
		Args:    cobra.MaximumNArgs(1),
		RunE: func(command *cobra.Command, arguments []string) (err error) {
			request := api.DismissRequest{ID: cmp.Or(arguments...)}
			if before != "" {
				if request.PossiblyOverwrittenBefore, err = parseTime("--possibly-overwritten-before", before, time.Now()); err != nil {
					return err
				}
			}
			return runAction(command, api.DismissReport, request)
		},
	}
	command.Flags().StringVar(&before, "possibly-overwritten-before", "", "dismiss all reports of that kind that are older than this `time` or age")
	return command
}

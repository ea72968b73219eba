package main

import (
	"github.com/spf13/cobra"

	"sitefs/internal/server/admin/api"
	"sitefs/internal/server/admin/display"
)

func newUnstoredCommand() *cobra.Command {
	return &cobra.Command{
		Use:     "unstored SITE",
		Short:   "List the files that a site, even a lost one, was last known not to have stored",
		Example: "  sitefs unstored paris",
		Args:    cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			return runQuery(command, api.ListUnstoredFiles, api.SiteRequest{Site: arguments[0]}, func(output *textOutput, unstored api.UnstoredFiles) {
				if unstored.Time.IsZero() {
					output.printLine("%s has stored no list.", arguments[0])
					return
				}
				printPendingChanges(output, unstored.Files)
				output.printLine("%s listed its unstored files at %s. Later changes are unknown.", arguments[0], display.FormatTime(unstored.Time))
			})
		},
	}
}

func printPendingChanges(output *textOutput, changes []api.PendingChange) {
	if len(changes) > 0 {
		output.printRow("AGE", "CHANGE", "SIZE", "USER", "PATH")
	}
	for _, change := range changes {
		if age := display.FormatSeconds(change.AgeSeconds); change.OmittedCount > 0 {
			output.printRow(age, "-", "-", change.User, "and "+display.FormatCount(change.OmittedCount, "more file"))
		} else {
			output.printRow(age, change.Kind, display.FormatBytes(change.Size), change.User, change.Path)
		}
	}
}

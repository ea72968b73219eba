package main

import (
	"github.com/spf13/cobra"

	"sitefs/internal/server/admin/api"
	"sitefs/internal/server/admin/display"
)

func newRansomwareCommand() *cobra.Command {
	command := &cobra.Command{
		Use:     "ransomware",
		Short:   "List the accounts that have encrypted files in any office",
		Example: "  sitefs ransomware\n  sitefs settings set directory / --block-ransomware",
		Args:    cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			return printEachVolume(command, func() error { return runQuery(command, api.ListRansomwareAlerts, api.Empty{}, printRansomwareAlerts) })
		},
	}
	command.AddCommand(&cobra.Command{
		Use:     "dismiss ID",
		Short:   "Remove an alert in every office; a block stays",
		Example: "  sitefs ransomware dismiss 5f3a9c0e7b1d2468",
		Args:    cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			return runAction(command, api.DismissRansomwareAlert, api.IDRequest{ID: arguments[0]})
		},
	})
	return command
}

func printRansomwareAlerts(output *textOutput, alerts []api.RansomwareAlert) {
	if len(alerts) == 0 {
		output.printLine("No account is known to encrypt files.")
		return
	}
	output.printRow("ID", "USER", "SITE", "ADDRESS", "FILES", "BLOCKED AUTOMATICALLY", "RESTORE TIME", "FIRST FILE")
	for _, alert := range alerts {
		output.printRow(alert.ID, alert.User, alert.Site, alert.Address, "at least "+display.FormatCount(alert.FileCount, "file"),
			map[bool]string{true: "yes", false: "no"}[alert.WasBlocked], alert.FormatRestoreTime(), "/"+alert.FirstPath)
	}
	output.printLine("Run `sitefs block USER`, `sitefs drain` at SITE, and `sitefs restore / --at RESTORE-TIME --user USER`. Then dismiss the alert.")
}

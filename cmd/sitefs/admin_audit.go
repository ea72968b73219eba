package main

import (
	"cmp"
	"slices"
	"strconv"
	"time"

	"github.com/spf13/cobra"

	"sitefs/internal/server/admin/api"
	"sitefs/internal/server/admin/display"
)

func newAuditCommand() *cobra.Command {
	var request api.AuditRequest
	var limit int
	command := &cobra.Command{
		Use:   "audit [PATH]",
		Short: "Show who changed what, in all offices",
		Long: `Show the newest changes at or beneath PATH, and the deletes and moves of the directories above it.
The output ends with the offices and periods whose records may be missing.`,
		Example: "  sitefs audit projects/tower/plan.dwg --action delete,rename\n  sitefs audit --user alice --limit 1000",
		Args:    cobra.MaximumNArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			request.Path, request.Limit = cmp.Or(arguments...), strconv.Itoa(limit)
			if request.Until != "" {
				until, err := parseTime("--until", request.Until, time.Now())
				if err != nil {
					return err
				}
				request.Until = until.Format(time.RFC3339Nano)
			}
			return runQuery(command, api.SearchAuditLog, request, printAuditRecords)
		},
	}
	flags := command.Flags()
	flags.StringVar(&request.User, "user", "", "show only the changes of this `name`")
	flags.StringVar(&request.Site, "site", "", "show only the changes at the site with this `name`")
	flags.StringVar(&request.Action, "action", "", "show only these comma-separated `actions`, such as create, write, rename and delete")
	flags.StringVar(&request.Until, "until", "", "show only the changes up to this `time`")
	flags.IntVar(&limit, "limit", 100, "show the newest `count` records")
	return command
}

func printAuditRecords(output *textOutput, records []api.AuditRecord) {
	output.printRow("TIME", "SITE", "USER", "ADDRESS", "ACTION", "PATH")
	for _, record := range slices.DeleteFunc(slices.Clone(records), api.AuditRecord.IsGap) {
		output.printRow(display.FormatTime(record.Time), record.Site, record.User, cmp.Or(record.Address, "-"), record.Action, record.DescribeSubject())
	}
	if slices.ContainsFunc(records, api.AuditRecord.IsGap) {
		output.printLine("")
		output.printLine("Missing records:")
	}
	for _, record := range records {
		if record.IsGap() {
			output.printLine("  %s, %s: %s.", cmp.Or(record.Site, "all sites"), display.FormatSaveTime(record.Time), record.Detail)
		}
	}
}

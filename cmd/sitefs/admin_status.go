package main

import (
	"fmt"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"sitefs/internal/server/admin/api"
	"sitefs/internal/server/admin/display"
)

func newStatusCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "status [PATH]",
		Short: "Show every site, or whether a path is stored and which sites have seen it",
		Long: `Without PATH, show this gateway's health and the last report of every site. The exit code is 3 if
a health check fails, or a site is disconnected or has several gateways.

With PATH, the exit code is 3 if this gateway holds unstored changes at or beneath it.`,
		Example: "  sitefs status\n  sitefs status projects/tower/plan.dwg\n  sitefs status --json | jq '.sites[].oldest_pending_age_seconds'",
		Args:    cobra.MaximumNArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			if len(arguments) == 1 {
				return runPathStatus(command, arguments[0])
			}
			status, err := callGateway(command, api.GetStatus, api.Empty{})
			if err == nil {
				err = printResult(command, status, func(output *textOutput) { printStatus(output, status) })
			}
			if err == nil && (slices.ContainsFunc(status.Checks, func(check api.Check) bool { return !check.IsHealthy }) ||
				slices.ContainsFunc(status.Sites, func(site api.Site) bool { return site.State == api.SiteDisconnected || site.HasSeveralGateways })) {
				err = fmt.Errorf("%w: a health check fails, or a site is disconnected or has several gateways", errProblems)
			}
			return err
		},
	}
}

func printStatus(output *textOutput, status api.Status) {
	if len(status.Sites) == 0 && status.Pair != nil {
		output.printLine("%s is %s.", status.Site, status.Pair.Describe())
		output.printLine("Only the primary shows the other sites.")
		return
	}
	output.printRow("SITE", "STATE", "OLDEST UNSTORED", "BACKLOG", "FEED LAG", "JOURNAL", "CACHE", "UP", "DOWN", "RELEASE", "REPORT AGE", "PAIR")
	var notes []string
	for _, site := range status.Sites {
		printSite(output, site)
		switch {
		case site.Name == status.Site:
		case site.HasSeveralGateways:
			notes = append(notes, fmt.Sprintf("Several running gateways are named %s.", site.Name))
		case !site.IsReportCurrent:
			notes = append(notes, fmt.Sprintf("%s %s.", site.Name, site.DescribeLastReport()))
		case len(site.FailedChecks) > 0:
			notes = append(notes, fmt.Sprintf("%s reports failed checks: %s.", site.Name, strings.Join(site.FailedChecks, ", ")))
		}
	}
	output.printLine("")
	output.printLine("Link of %s: %s.", status.Site, status.Link.Describe())
	if prefetch := status.Prefetch; prefetch.PrefetchedBytes > 0 {
		output.printLine("Prefetch at %s: %s requested, %s used, %s wasted.", status.Site,
			display.FormatBytes(prefetch.PrefetchedBytes), display.FormatBytes(prefetch.UsedBytes), display.FormatBytes(prefetch.WastedBytes))
	}
	if status.Pair != nil && status.Pair.GetCheck().IsHealthy {
		output.printLine("%s is %s.", status.Site, status.Pair.Describe())
	}
	isHealthy := true
	for _, check := range status.Checks {
		if !check.IsHealthy {
			isHealthy = false
			output.printLine("Check %s fails: %s.", check.Name, check.Detail)
		}
	}
	if isHealthy {
		output.printLine("All health checks of %s pass.", status.Site)
	}
	if status.ConflictCount > 0 {
		notes = append(notes, fmt.Sprintf("`sitefs conflicts` lists %s.", display.FormatCount(status.ConflictCount, "unresolved conflict")))
	}
	for _, note := range slices.Concat(status.Warnings, notes) {
		output.printLine("%s", note)
	}
}

func printSite(output *textOutput, site api.Site) {
	const unknown = "unknown"
	age, lag := "none", unknown
	if site.PendingCount > 0 {
		age = display.FormatSeconds(site.OldestPendingAgeSeconds)
	}
	if site.IsFeedLagKnown {
		lag = display.FormatSeconds(site.FeedLagSeconds)
	}
	figures := []any{
		age, fmt.Sprintf("%d, %s", site.PendingCount, display.FormatBytes(site.PendingBytes)), lag,
		display.FormatUsage(site.JournalBytes, site.MaxJournalBytes), display.FormatUsage(site.CacheBytes, site.MaxCacheBytes),
		display.FormatRate(site.UploadBytesPerSecond), display.FormatRate(site.DownloadBytesPerSecond),
	}
	reportAge, protection := "-", "-"
	switch {
	case site.IsReportCurrent:
		reportAge = display.FormatSeconds(site.ReportAgeSeconds)
		protection = site.Protection
	case site.State == api.SiteRetired:
		figures = slices.Repeat([]any{"-"}, len(figures))
	default:
		figures = slices.Repeat([]any{unknown}, len(figures))
	}
	output.printRow(slices.Concat([]any{site.Name, site.State}, figures, []any{site.Release, reportAge, protection})...)
}

// printWarnings prints on standard error what the gateway does not know about other sites.
func printWarnings(command *cobra.Command, listWarnings func(api.Status) []string) error {
	status, err := callGateway(command, api.GetStatus, api.Empty{})
	for _, warning := range listWarnings(status) {
		command.PrintErrf("Warning: %s.\n", display.Escape(warning))
	}
	return err
}

func runPathStatus(command *cobra.Command, path string) error {
	if err := printWarnings(command, api.Status.ListSaveWarnings); err != nil {
		return err
	}
	status, err := callGateway(command, api.GetPathStatus, api.PathRequest{Path: path})
	if err != nil {
		return err
	}
	err = printResult(command, status, func(output *textOutput) {
		output.printRow("Path:", "/"+status.Path)
		if status.IsStored {
			output.printRow("Stored:", "yes")
		} else {
			output.printRow("Stored:", "no, only this gateway holds "+display.FormatCount(status.PendingCount, "change"))
		}
		for _, conflict := range status.Conflicts {
			output.printRow("Unresolved:", fmt.Sprintf("%s (ID %s)", conflict.Summarize(), conflict.ID))
		}
		for _, editor := range status.Editors {
			description := fmt.Sprintf("%s since %s: %s", editor.Describe(), display.FormatTime(editor.OpenTime), editor.DescribeMode())
			if status.IsDirectory {
				description += ": /" + editor.Path
			}
			output.printRow("Open for editing:", description)
		}
		if status.Version == nil {
			return
		}
		output.printRow("Version:", status.Version.Describe())
		output.printRow("Cached here:", map[bool]string{true: "yes", false: "no"}[status.IsCached])
		output.printRow(map[bool]string{true: "Removed at:", false: "Seen by:"}[status.Version.IsDeleted], strings.Join(status.SeenBy, ", "))
		if len(status.UnconfirmedSites) > 0 {
			output.printRow("Not yet confirmed by:", strings.Join(status.UnconfirmedSites, ", "))
		}
	})
	if err == nil && !status.IsStored {
		err = fmt.Errorf("%w: the path is not stored yet", errProblems)
	}
	return err
}

func newTransfersCommand() *cobra.Command {
	return &cobra.Command{
		Use:     "transfers",
		Short:   "Show this site's bandwidth and its oldest unstored changes",
		Example: "  sitefs transfers",
		Args:    cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			return runQuery(command, api.GetTransfers, api.Empty{}, func(output *textOutput, transfers api.Transfers) {
				output.printLine("Upload %s, download %s. Unstored: %s, %s.", display.FormatRate(transfers.UploadBytesPerSecond),
					display.FormatRate(transfers.DownloadBytesPerSecond), display.FormatCount(transfers.PendingCount, "change"), display.FormatBytes(transfers.PendingBytes))
				printPendingChanges(output, transfers.Oldest)
			})
		},
	}
}

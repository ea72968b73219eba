package main

import (
	"cmp"
	"fmt"
	"net/http"
	"strings"

	"github.com/spf13/cobra"

	"sitefs/internal/server/admin/api"
	"sitefs/internal/server/admin/display"
)

func newSnapshotCommand() *cobra.Command {
	list := &cobra.Command{
		Use:     "list [PATH]",
		Short:   "List the named snapshots of all directories, or of those within PATH",
		Example: "  sitefs snapshot list projects",
		Args:    cobra.MaximumNArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			return runQuery(command, api.ListSnapshots, api.PathRequest{Path: strings.Join(arguments, "")}, printSnapshots)
		},
	}
	command := &cobra.Command{
		Use:   "snapshot",
		Short: "Keep a directory as it is now, under a name, or list such snapshots",
		Long: `A named snapshot keeps a directory until it is released, whatever the retention periods are. Staff open it
read-only in any office, in the directory's unlisted subdirectory .sitefs-snapshots.`,
		Example: "  sitefs snapshot create projects/tower 'Issued for construction'\n  sitefs snapshot",
		Args:    cobra.NoArgs,
		RunE:    list.RunE,
	}
	command.AddCommand(list, newCreateSnapshotCommand(), &cobra.Command{
		Use:     "release ID",
		Short:   "End a named snapshot at every site",
		Long:    "End a named snapshot at every site. This cannot be undone, and the next gc deletes the versions that only it has kept.",
		Example: "  sitefs snapshot release 3f2a9c1e5b7d0864",
		Args:    cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			return runAction(command, api.ReleaseSnapshot, api.IDRequest{ID: arguments[0]})
		},
	})
	return command
}

func newCreateSnapshotCommand() *cobra.Command {
	var request api.CreateSnapshotRequest
	command := &cobra.Command{
		Use:   "create PATH NAME",
		Short: "Make a named snapshot of a directory",
		Long: `Wait until every site has stored the saves that it has acknowledged beneath PATH, and then make the snapshot.
If a site does not confirm that in time, none is made, and the exit code is 3.`,
		Example: "  sitefs snapshot create projects/tower 'Issued for construction'",
		Args:    cobra.ExactArgs(2),
	}
	timeout := command.Flags().Duration("timeout", api.DefaultSnapshotTimeout, fmt.Sprintf("wait for the sites for this `duration`, at most %v", api.MaxSnapshotTimeout))
	command.Flags().BoolVar(&request.AllowsIncomplete, "allow-incomplete", false, "make the snapshot without the sites that have not confirmed, and mark it as incomplete")
	command.RunE = func(command *cobra.Command, arguments []string) error {
		request.Path, request.Name, request.TimeoutSeconds = arguments[0], arguments[1], timeout.Seconds()
		err := runQuery(command, api.CreateSnapshot, request, func(output *textOutput, snapshot api.Snapshot) {
			output.printLine("%s", snapshot.DescribeCreation())
		})
		if err != nil && api.ConvertError(err).Status == http.StatusFailedDependency {
			return fmt.Errorf("%w: %w with --allow-incomplete", errProblems, err)
		}
		return err
	}
	return command
}

func printSnapshots(output *textOutput, snapshots []api.Snapshot) {
	if len(snapshots) == 0 {
		output.printLine("No named snapshots.")
		return
	}
	output.printRow("ID", "TIME", "MAY LACK SAVES OF", "LOCATION")
	for _, snapshot := range snapshots {
		output.printRow(snapshot.ID, display.FormatTime(snapshot.Time), cmp.Or(strings.Join(snapshot.UnconfirmedSites, ", "), "-"), "/"+snapshot.Location)
	}
}

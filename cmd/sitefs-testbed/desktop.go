package main

import (
	"fmt"
	"os"
	"regexp"

	"github.com/spf13/cobra"

	"sitefs/testbed/desktop"
)

func newDesktopCommand() *cobra.Command {
	var options desktop.Options
	var filter string
	var asJSON bool
	command := &cobra.Command{
		Use:   "desktop",
		Short: "Count lost edits and needless conflict copies under modelled desktop behavior",
		Long: `Starts its own clusters and runs a matrix of behaviors by application by file format over SMB.
Each cell is named behavior/application/format. Exits with status 1 unless every cell
has its expected result.`,
		Example: `  sitefs-testbed desktop --filter '^turns.*/(word|notepad)/'
  sitefs-testbed desktop --sitefs /opt/previous/bin/sitefs --json`,
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) (err error) {
			if options.Filter, err = regexp.Compile(filter); err != nil {
				return fmt.Errorf("--filter: %w", err)
			}
			if options.Cluster.Directory == "" {
				options.Cluster.Directory, err = os.MkdirTemp("", "sitefs-desktop-")
				defer os.RemoveAll(options.Cluster.Directory)
			} else {
				err = os.Mkdir(options.Cluster.Directory, 0o700)
			}
			if err != nil {
				return err
			}
			options.Cluster.Logger = newLogger(command)
			report, err := desktop.Run(command.Context(), options)
			if err != nil {
				return err
			}
			return printVerdict(command.OutOrStdout(), report, asJSON)
		},
	}
	flags := command.Flags()
	flags.StringVar(&filter, "filter", "", "regular expression that selects cells by name")
	flags.StringVar(&options.Cluster.Directory, "dir", "", "new directory that keeps the clusters' data and logs (default: a temporary one)")
	flags.IntVar(&options.Concurrency, "concurrency", 96, "number of cells that send requests at once")
	flags.BoolVar(&asJSON, "json", false, "print the result as JSON")
	addProductFlags(flags, &options.Cluster)
	return command
}

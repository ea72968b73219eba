package main

import (
	"context"
	"fmt"

	"github.com/spf13/cobra"

	"sitefs/testbed/cluster"
	"sitefs/testbed/scale"
)

const uniformUsage = "spread --changes evenly over all files, instead of over 200,000 by popularity"

// countFlag is a flag whose value must be positive.
type countFlag struct {
	value        *int
	name         string
	defaultValue int
	usage        string
}

func newScaleCommand(name, description string, options *cluster.Options, counts []countFlag, measure func(context.Context) (*scale.Report, error)) *cobra.Command {
	var asJSON bool
	command := &cobra.Command{
		Use:   name + " --dir DIRECTORY",
		Short: description,
		Long:  description + ".\nStarts its own cluster of the firm profile under DIRECTORY, and removes it unless a check fails.",
		Args:  cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			for _, count := range counts {
				if *count.value < 1 {
					return fmt.Errorf("--%s is %d, expected at least 1", count.name, *count.value)
				}
			}
			options.Logger = newLogger(command)
			report, err := measure(command.Context())
			if err != nil {
				return err
			}
			if asJSON {
				return writeJSON(command.OutOrStdout(), report)
			}
			report.WriteText(command.OutOrStdout())
			return nil
		},
	}
	flags := command.Flags()
	flags.StringVar(&options.Directory, "dir", "", "directory for the cluster's data and logs")
	flags.BoolVar(&asJSON, "json", false, "print the report as JSON")
	for _, count := range counts {
		flags.IntVar(count.value, count.name, count.defaultValue, count.usage)
	}
	addProductFlags(flags, options)
	_ = command.MarkFlagRequired("dir")
	return command
}

func newScaleNamespaceCommand() *cobra.Command {
	var options scale.NamespaceOptions
	command := newScaleCommand("scale-namespace", "Measure a new site, its lookups and its restart in a large namespace", &options.Cluster, []countFlag{
		{&options.FileCount, "files", 1_000_000, "files in the namespace; needs about 450 bytes of disk each"},
		{&options.BaselineFileCount, "baseline-files", 55_000, "files in the namespace that lookups are compared with"},
		{&options.LookupCount, "lookups", 10_000, "lookups in each of three rounds"},
		{&options.ChangeCount, "changes", 500_000, "saves that the site catches up on"},
	}, func(ctx context.Context) (*scale.Report, error) { return scale.MeasureNamespace(ctx, options) })
	command.Flags().BoolVar(&options.IsUniform, "uniform", false, uniformUsage)
	return command
}

func newScaleCatchUpCommand() *cobra.Command {
	var options scale.CatchUpOptions
	return newScaleCommand("scale-catchup", "Measure sites that reconnect at once, behind an intact and a trimmed feed", &options.Cluster, []countFlag{
		{&options.SiteCount, "sites", 14, "sites that reconnect"},
		{&options.FileCount, "files", 100_000, "files in the namespace at the start"},
		{&options.ChangeCount, "changes", 500_000, "saves during each period offline"},
	}, func(ctx context.Context) (*scale.Report, error) { return scale.MeasureCatchUp(ctx, options) })
}

func newScaleImportCommand() *cobra.Command {
	var options scale.ImportOptions
	return newScaleCommand("scale-import", "Measure the import of a bucket of plain objects", &options.Cluster, []countFlag{
		{&options.ObjectCount, "objects", 100_000, "plain objects in the bucket"},
	}, func(ctx context.Context) (*scale.Report, error) { return scale.MeasureImport(ctx, options) })
}

func newScaleTreeCommand() *cobra.Command {
	var options scale.TreeOptions
	return newScaleCommand("scale-tree", "Copy a tree in, rename it and delete it while other sites edit inside it", &options.Cluster, []countFlag{
		{&options.FileCount, "files", 80_000, "files in the tree; needs about 80 kB of disk each"},
	}, func(ctx context.Context) (*scale.Report, error) { return scale.MeasureTree(ctx, options) })
}

func newScaleCommandsCommand() *cobra.Command {
	var options scale.CommandsOptions
	command := newScaleCommand("scale-commands", "Measure gc, export, verify and the administration commands in a large volume", &options.Cluster, []countFlag{
		{&options.FileCount, "files", 100_000, "files in the volume; needs about 2 kB of disk each, and a block for its exported copy"},
	}, func(ctx context.Context) (*scale.Report, error) { return scale.MeasureCommands(ctx, options) })
	command.Flags().BoolVar(&options.Cluster.NoDelay, "no-delay", false, "remove the links' delays and rate caps, and the store's latency")
	command.Flags().BoolVar(&options.ExportsToBucket, "export-to-bucket", false, "export to plain objects instead of a directory")
	return command
}

package main

import (
	"fmt"

	"github.com/spf13/cobra"

	"sitefs/testbed/cluster"
	"sitefs/testbed/scale"
)

func newPopulateCommand() *cobra.Command {
	var options scale.PopulateOptions
	var storeAddress string
	command := &cobra.Command{
		Use:   "populate --store ADDRESS",
		Short: "Fill a new volume with a generated namespace, for separate machines",
		Long: "Run it after sitefs init and before any gateway or sequencer starts. The files have no content.\n" +
			"With --changes it appends saves to that volume's feed: stop its gateways and sequencers first.",
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			if options.FileCount < 1 {
				return fmt.Errorf("--files is %d, expected at least 1", options.FileCount)
			}
			options.Store.Addresses, options.Logger = []string{storeAddress}, newLogger(command)
			report, err := scale.PopulateVolume(command.Context(), options)
			if err == nil {
				report.WriteText(command.OutOrStdout())
			}
			return err
		},
	}
	flags := command.Flags()
	flags.IntVar(&options.FileCount, "files", 1_000_000, "files in the namespace")
	flags.IntVar(&options.ChangeCount, "changes", 0, "saves to append to a volume that was populated with --files files")
	flags.BoolVar(&options.IsUniform, "uniform", false, uniformUsage)
	flags.StringVar(&storeAddress, "store", "", "host:port of a stand-in store node")
	flags.StringVar(&options.Store.Bucket, "bucket", "sitefs", "bucket of the volume")
	flags.StringVar(&options.Store.AccessKey, "access-key", "", "access key ID")
	flags.StringVar(&options.Store.SecretKey, "secret-key", "", "secret access key")
	for _, name := range []string{"store", "access-key", "secret-key"} {
		_ = command.MarkFlagRequired(name)
	}
	return command
}

func newScaleLookupCommand() *cobra.Command {
	var options scale.LookupOptions
	var clusterPaths [2]string
	command := &cobra.Command{
		Use:   "scale-lookup --cluster FILE --baseline-cluster FILE",
		Short: "Compare lookups in two running clusters whose volumes populate has filled",
		Args:  cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) (err error) {
			if count := min(options.FileCounts[0], options.FileCounts[1], options.LookupCount); count < 1 {
				return fmt.Errorf("one of --files, --baseline-files and --lookups is %d, expected at least 1", count)
			}
			for index, path := range clusterPaths {
				if options.Clusters[index], err = cluster.ReadDescription(path); err != nil {
					return err
				}
			}
			options.Logger = newLogger(command)
			report, err := scale.MeasureLookups(command.Context(), options)
			if err == nil {
				report.WriteText(command.OutOrStdout())
			}
			return err
		},
	}
	flags := command.Flags()
	flags.StringVar(&clusterPaths[0], "baseline-cluster", "", "cluster.json of the small namespace")
	flags.StringVar(&clusterPaths[1], "cluster", "", "cluster.json of the large namespace")
	flags.IntVar(&options.FileCounts[0], "baseline-files", 55_000, "--files with which the small namespace was populated")
	flags.IntVar(&options.FileCounts[1], "files", 1_000_000, "--files with which the large namespace was populated")
	flags.IntVar(&options.LookupCount, "lookups", 10_000, "lookups in each namespace at each site")
	_ = command.MarkFlagRequired("cluster")
	_ = command.MarkFlagRequired("baseline-cluster")
	return command
}

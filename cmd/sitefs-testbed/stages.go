package main

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"text/tabwriter"
	"time"

	"github.com/spf13/cobra"

	"sitefs/testbed/stages"
	"sitefs/testbed/workload"
)

func newStagesCommand() *cobra.Command {
	var directory string
	var window time.Duration
	command := &cobra.Command{
		Use:   "stages --dir DIRECTORY",
		Short: "Break save-to-open into stages, from a cluster's logs",
		Long: `Start the cluster with 'log = {level = "debug", format = "json"}' in both --gateway-config
and --sequencer-config, and run a load first. A negative time means that pushed content arrived
before its outcome.`,
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			traces, err := readTraces(directory)
			if err != nil {
				return err
			}
			table := tabwriter.NewWriter(command.OutOrStdout(), 0, 0, 2, ' ', 0)
			fmt.Fprintln(table, "ms\tcount\tp50\tp90\tp99")
			for _, interval := range stages.ListIntervals() {
				summary := workload.Summarize(traces.ListDurations(interval, window))
				fmt.Fprintf(table, "%s to %s\t%d\t%.1f\t%.1f\t%.1f\n", interval.From, interval.To, summary.Count, summary.P50, summary.P90, summary.P99)
			}
			return table.Flush()
		},
	}
	command.Flags().StringVar(&directory, "dir", "", "directory given to up")
	command.Flags().DurationVar(&window, "last", time.Minute, "use only this much of the end of the logs")
	_ = command.MarkFlagRequired("dir")
	return command
}

func readTraces(directory string) (stages.Traces, error) {
	nodes, err := os.ReadDir(directory)
	if err != nil {
		return nil, err
	}
	traces := stages.Traces{}
	for _, node := range nodes {
		if !node.IsDir() {
			continue
		}
		log, err := os.Open(filepath.Join(directory, node.Name(), "log"))
		if err == nil {
			err = errors.Join(traces.ReadLog(node.Name(), log), log.Close())
		}
		if err != nil && !errors.Is(err, os.ErrNotExist) {
			return nil, err
		}
	}
	if len(traces) == 0 {
		return nil, fmt.Errorf("the logs in %q hold no traces; see --help for the log settings", directory)
	}
	return traces, nil
}

package main

import (
	"encoding/json"
	"errors"
	"fmt"
	"os"

	"github.com/spf13/cobra"

	"sitefs/testbed/bench"
)

func newBenchMergeCommand() *cobra.Command {
	var outputDirectory string
	command := &cobra.Command{
		Use:   "bench-merge BENCH.JSON...",
		Short: "Combine the results of bench runs, such as one of each system or one on each of several machines",
		Args:  cobra.MinimumNArgs(1),
		RunE: func(command *cobra.Command, paths []string) error {
			merged := &bench.Result{}
			for _, path := range paths {
				var result bench.Result
				data, err := os.ReadFile(path)
				if err == nil {
					err = json.Unmarshal(data, &result)
				}
				if err == nil {
					err = merged.AppendRounds(&result)
				}
				if err != nil {
					return fmt.Errorf("%s: %w", path, err)
				}
			}
			if outputDirectory != "" {
				if err := os.MkdirAll(outputDirectory, 0o755); err != nil {
					return err
				}
			}
			return errors.Join(printVerdict(command.OutOrStdout(), merged, false), writeBenchFiles(merged, outputDirectory))
		},
	}
	command.Flags().StringVar(&outputDirectory, "output", "", "directory for bench.txt, bench.json and bench.svg")
	return command
}

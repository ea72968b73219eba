package main

import (
	"context"
	"fmt"
	"os"
	"runtime"
	"runtime/debug"
	"time"

	"github.com/spf13/cobra"

	"sitefs/testbed/simulation"
)

// workerMemoryBytes is the share of each worker in the soft memory limit.
const workerMemoryBytes = 512 << 20

func newSimulateCommand() *cobra.Command {
	var options simulation.Options
	var seedCount uint64
	var workerCount, maxFailureCount int
	var shouldTrace bool
	command := &cobra.Command{
		Use:     "simulate",
		Short:   "Run the deterministic simulation of several sites under faults",
		Example: "  sitefs-testbed simulate --count 1000000\n  sitefs-testbed simulate --seed 4711 --trace",
		Args:    cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			output := command.OutOrStdout()
			if shouldTrace {
				options.Trace = output
				_, err := simulation.Run(options)
				return err
			}
			if os.Getenv("GOGC") == "" {
				debug.SetGCPercent(1000) // Runs keep little, so collections would dominate.
			}
			if os.Getenv("GOMEMLIMIT") == "" { // What is allocated during a collection counts as live, so each goal can exceed the last.
				debug.SetMemoryLimit(int64(workerCount+1) * workerMemoryBytes)
			}
			ctx, cancel := context.WithCancel(command.Context())
			defer cancel()
			var total simulation.Result
			start, runCount, failureCount := time.Now(), 0, 0
			simulation.RunSeeds(ctx, options, seedCount, workerCount, func(result simulation.Result, err error) {
				total.Add(result)
				runCount++
				if err != nil {
					fmt.Fprintln(output, err)
					if failureCount++; failureCount == maxFailureCount {
						cancel()
					}
				}
			})
			fmt.Fprintf(output, "%d seeds in %v: %+v\n", runCount, time.Since(start).Round(time.Second), total)
			if failureCount > 0 {
				return fmt.Errorf("%d of %d seeds failed", failureCount, runCount)
			}
			return command.Context().Err()
		},
	}
	command.Flags().BoolVar(&options.HasPairs, "pairs", false, "give offices two gateways, with splits between them and takeovers")
	command.Flags().BoolVar(&options.HasSMBClients, "smb", false, "work through SMB clients with leases, deferred closes and reconnects")
	command.Flags().BoolVar(&options.HasExtendedWorkload, "extended", false, "add lock files to turns, and byte-range locks, named streams and deletes to SMB clients")
	command.Flags().Uint64Var(&options.Seed, "seed", 1, "first seed")
	command.Flags().Uint64Var(&seedCount, "count", 10_000, "number of seeds")
	command.Flags().IntVar(&workerCount, "workers", runtime.GOMAXPROCS(0), "seeds to run at once")
	command.Flags().IntVar(&maxFailureCount, "max-failures", 20, "stop after this many failed seeds")
	command.Flags().BoolVar(&shouldTrace, "trace", false, "print the operations, faults and logs of one seed")
	return command
}

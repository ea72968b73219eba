package main

import (
	"fmt"
	"math/rand/v2"

	"github.com/spf13/cobra"

	"sitefs/testbed/checker"
)

type checkFlags struct {
	load                                loadFlags
	options                             checker.Options
	outputPath, inputPath, faultLogPath string
	largeMebibytes                      uint32
	asJSON                              bool
}

func newCheckCommand() *cobra.Command {
	var f checkFlags
	command := &cobra.Command{
		Use:   "check (--cluster FILE | --history FILE)",
		Short: "Record clients under random faults and check the five promises",
		Long: `Runs the profile's load with colliding and stale editors while gateways, store nodes,
sequencers and links fail at random, then checks the clients' history. Exits with status 1
on a violation. With --faults 0 it injects nothing and runs for --duration, so that another
tool can inject the faults.`,
		Example: `  sitefs-testbed check --cluster /tmp/firm/cluster.json --faults 1000 --save-history history.json
  sitefs-testbed check --history history.json --fault-log faults.jsonl`,
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			history, err := f.obtainHistory(command)
			if err == nil && f.faultLogPath != "" {
				err = history.AddFaultLog(f.faultLogPath)
			}
			if err != nil {
				return err
			}
			return printVerdict(command.OutOrStdout(), checker.Check(history), f.asJSON)
		},
	}
	flags := command.Flags()
	f.load.register(flags)
	flags.IntVar(&f.options.FaultCount, "faults", 100, "number of faults to inject")
	flags.Float64Var(&f.options.FaultsPerSecond, "fault-rate", 2, "faults started per second; they overlap")
	flags.StringSliceVar(&f.options.OverloadActions, "overload", nil, fmt.Sprintf("inject only these `faults`, for 20 to 60 s each: any of %v", checker.ListOverloadActions()))
	flags.Float64Var(&f.options.ProbesPerSecond, "probe-rate", 1, "directed sequences of renames, tags and flushes started per second")
	flags.Uint32Var(&f.largeMebibytes, "large-size", 48, "with --edits: MiB of the largest of the large files, which are a fifth of all")
	flags.Uint64Var(&f.options.Seed, "seed", 0, "seed of the fault choices (default: random)")
	flags.StringVar(&f.outputPath, "save-history", "", "write the recorded history to this file")
	flags.StringVar(&f.inputPath, "history", "", "check a saved history instead of recording one")
	flags.StringVar(&f.faultLogPath, "fault-log", "", "faults that another tool injected, as JSON lines; read after the run")
	flags.BoolVar(&f.asJSON, "json", false, "print the result as JSON")
	command.MarkFlagsOneRequired("cluster", "history")
	command.MarkFlagsMutuallyExclusive("cluster", "history")
	return command
}

func (f *checkFlags) obtainHistory(command *cobra.Command) (*checker.History, error) {
	if f.inputPath != "" {
		return checker.ReadHistory(f.inputPath)
	}
	description, load, err := f.load.resolve(command)
	if err != nil {
		return nil, err
	}
	f.options.Load, f.options.MaxLargeFileBytes = load, int64(f.largeMebibytes)<<20
	if !command.Flags().Changed("seed") {
		f.options.Seed = rand.Uint64()
	}
	history, err := checker.Record(command.Context(), description, f.options)
	if err == nil && f.outputPath != "" {
		err = history.WriteFile(f.outputPath)
	}
	return history, err
}

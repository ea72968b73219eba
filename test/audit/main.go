// Command audit records what SMB clients send to a sitefs cluster and get back, and checks the record
// against the documented promises. It shares no code with the product or the testbed.
package main

import (
	"encoding/json"
	"fmt"
	"io"
	"os"
	"os/signal"
	"syscall"
	"time"

	"github.com/spf13/cobra"
)

func main() {
	root := &cobra.Command{Use: "audit", Short: "Check a running cluster against the promises", SilenceUsage: true}
	root.AddCommand(newRecordCommand(), newCheckCommand())
	if root.Execute() != nil {
		os.Exit(1)
	}
}

func newRecordCommand() *cobra.Command {
	var options workloadOptions
	var waitsForSignal bool
	command := &cobra.Command{
		Use: "record CLUSTER_JSON HISTORY", Short: "Send the load and write its history", Args: cobra.ExactArgs(2),
		RunE: func(command *cobra.Command, arguments []string) error {
			return recordHistory(arguments[0], arguments[1], options, waitsForSignal, command.ErrOrStderr())
		},
	}
	flags := command.Flags()
	flags.DurationVar(&options.duration, "duration", 5*time.Minute, "time for which operations arrive; end every fault before it")
	flags.DurationVar(&options.maxEditTime, "max-edit-time", 45*time.Second, "longest time between a stale editor's load and save")
	flags.DurationVar(&options.settleTimeout, "settle-timeout", time.Minute, "time after the load in which all sites must agree")
	flags.Float64Var(&options.saveRate, "rate", 100, "saves per second, each with 10 reads or listings")
	flags.IntVar(&options.sessionCount, "sessions", 150, "SMB sessions per site")
	flags.StringVar(&options.userPrefix, "user-prefix", "", "log session N on as this prefix and N, with the cluster's password")
	flags.IntVar(&options.meanSize, "mean-size", 64<<10, "mean file size in bytes")
	flags.IntVar(&options.bulkCount, "large-directory-files", 20000, "files in the directory that is renamed halfway")
	flags.StringVar(&options.fillSite, "fill-site", "", "site whose journal is filled; cut it off for that interval")
	flags.DurationVar(&options.fillAfter, "fill-after", time.Minute, "start of the filling, from the start of the load")
	flags.DurationVar(&options.fillFor, "fill-for", 20*time.Second, "duration of the filling")
	flags.IntVar(&options.journalBytes, "journal-size", 256<<20, "journal.max_size of --fill-site in bytes")
	flags.BoolVar(&waitsForSignal, "wait-for-signal", false, "after creating the files, start the load on SIGHUP")
	return command
}

func recordHistory(clusterPath, historyPath string, options workloadOptions, waitsForSignal bool, progress io.Writer) error {
	encoded, err := os.ReadFile(clusterPath)
	if err != nil {
		return err
	}
	var cluster clusterDescription
	if err := json.Unmarshal(encoded, &cluster); err != nil {
		return fmt.Errorf("read %s: %w", clusterPath, err)
	}
	if len(cluster.Sites) < 3 || options.saveRate <= 0 || options.sessionCount < 2 || options.meanSize < headerBytes || options.maxEditTime <= 0 {
		return fmt.Errorf("expected at least 3 sites and 2 sessions, a --mean-size of at least %d, and a positive --rate and --max-edit-time", headerBytes)
	}
	startSignal := make(chan os.Signal, 1)
	if waitsForSignal {
		signal.Notify(startSignal, syscall.SIGHUP)
	}
	load := newWorkload(&cluster, options)
	if err := load.populate(); err != nil {
		return err
	}
	fmt.Fprintln(progress, "created the files in", load.rootDirectory)
	if waitsForSignal {
		<-startSignal
	}
	load.run()
	fmt.Fprintln(progress, "load ended; reading the final state")
	trees := load.readFinalTrees(options.settleTimeout)
	return writeHistory(historyPath, &history{
		FormatVersion: historyFormatVersion, Operations: load.operations, FinalTrees: trees,
		FillSite: options.fillSite, JournalBytes: options.journalBytes, SkippedArrivals: load.skippedArrivals.Load(),
	})
}

func newCheckCommand() *cobra.Command {
	return &cobra.Command{
		Use: "check HISTORY [FAULT_LOG]", Short: "Check a history; exit with status 1 on a violation", Args: cobra.RangeArgs(1, 2),
		RunE: func(command *cobra.Command, arguments []string) error {
			recorded, err := readHistory(arguments[0])
			var faults []fault
			if err == nil && len(arguments) == 2 {
				faults, err = readFaults(arguments[1])
			}
			if err != nil {
				return err
			}
			return checkHistory(recorded, faults).write(command.OutOrStdout())
		},
	}
}

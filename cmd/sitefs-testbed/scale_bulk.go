package main

import (
	"context"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"sitefs/testbed/scale"
)

func newScaleBulkCommand() *cobra.Command {
	var options scale.BulkOptions
	command := newScaleCommand("scale-bulk", "Measure one device's work on many files of a directory, until another site shows it", &options.Cluster, []countFlag{
		{&options.FileCount, "files", 500, "files in the directory"},
		{&options.WriterCount, "writers", 1, "sites that do the work at once, each in its own directory; at most 3"},
	}, func(ctx context.Context) (*scale.Report, error) { return scale.MeasureBulk(ctx, options) })
	flags := command.Flags()
	flags.StringVar(&options.Case, "case", "renumber", "one of "+strings.Join(scale.ListBulkCases(), ", "))
	flags.BoolVar(&options.IsBacklog, "backlog", false, "do the work in a partition, and time it from the partition's end")
	flags.BoolVar(&options.HasCollision, "collision", false, "renumber: another site edits one sheet meanwhile; implies --backlog")
	flags.DurationVar(&options.StoreLatency, "store-latency", 0, "added to the profile's 30 ms for each store request")
	flags.DurationVar(&options.Timeout, "timeout", 10*time.Minute, "longest wait for the other site")
	return command
}

package main

import (
	"context"

	"github.com/spf13/cobra"

	"sitefs/testbed/scale"
)

func newScaleBacklogCommand() *cobra.Command {
	var options scale.BacklogOptions
	command := newScaleCommand("scale-backlog", "Save a backlog at a partitioned site, kill its gateway, and measure recovery and drain", &options.Cluster, []countFlag{
		{&options.SizeMebibytes, "size", 2048, "MiB of saves; needs 1.7 times as much disk with one store node"},
		{&options.SmallFileCount, "small-files", 2500, "files of up to 128 KiB; five huge files take the rest of the size"},
		{&options.Cluster.StoreNodeCount, "store-nodes", 1, "store nodes, 1 or 3"},
	}, func(ctx context.Context) (*scale.Report, error) { return scale.MeasureBacklog(ctx, options) })
	command.Flags().BoolVar(&options.Cluster.NoDelay, "no-delay", false, "remove the links' delays and rate caps")
	return command
}

func newScaleCacheCommand() *cobra.Command {
	var options scale.CacheOptions
	command := newScaleCommand("scale-cache", "Measure cold and cached reads, delta transfer, a scan, and the start with a large cache", &options.Cluster, []countFlag{
		{&options.FileMebibytes, "file-size", 512, "MiB of the file that is read; needs 25 times as much disk"},
		{&options.DeltaMebibytes, "delta-size", 100, "MiB of the file that is rewritten with 1% inserted"},
		{&options.CacheGibibytes, "size", 64, "GiB of synthetic cached chunks; needs 3 MiB of disk each"},
	}, func(ctx context.Context) (*scale.Report, error) { return scale.MeasureCache(ctx, options) })
	command.Flags().BoolVar(&options.SkipScan, "skip-scan", false, "omit the eviction check, which takes over a minute")
	return command
}

func newScaleSaveCommand() *cobra.Command {
	var options scale.LargeSaveOptions
	command := newScaleCommand("scale-save", "Measure save-to-open of large new files", &options.Cluster, nil,
		func(ctx context.Context) (*scale.Report, error) { return scale.MeasureLargeSaves(ctx, options) })
	command.Flags().IntSliceVar(&options.SizesMebibytes, "sizes", []int{20, 100, 300}, "MiB of the files")
	command.Flags().IntSliceVar(&options.MebibytesPerSecond, "write-rates", []int{30, 110, 0}, "MiB/s at which the client writes each size; 0 is unlimited")
	return command
}

package scale

import (
	"context"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"time"

	"sitefs/internal/platform"
	"sitefs/testbed/cluster"
	"sitefs/testbed/smbclient"
	"sitefs/testbed/workload"
)

// LookupOptions configures MeasureLookups. Index 0 is the baseline, and index 1 the large namespace.
type LookupOptions struct {
	// Clusters have the same sites, and volumes that PopulateVolume filled with FileCounts files.
	Clusters   [2]cluster.Description
	FileCounts [2]int
	// LookupCount is the number of lookups in each namespace at each site.
	LookupCount int
	Logger      *slog.Logger
}

// lookupTarget is one gateway and the namespace that it holds.
type lookupTarget struct {
	client *smbclient.Client
	tree   *generator
}

// MeasureLookups compares lookups in two running clusters, at all sites at once.
func MeasureLookups(ctx context.Context, options LookupOptions) (*Report, error) {
	sites := options.Clusters[1].Sites
	if count := len(options.Clusters[0].Sites); count != len(sites) {
		return nil, fmt.Errorf("the baseline cluster has %d sites, expected %d", count, len(sites))
	}
	trees := [2]*generator{regenerateSamples(ctx, options.FileCounts[0]), regenerateSamples(ctx, options.FileCounts[1])}
	siteReports := make([]Report, len(sites))
	if err := ctx.Err(); err != nil {
		return nil, err
	}
	err := platform.ForEach(ctx, platform.System{}, len(sites), len(sites), func(ctx context.Context, siteIndex int) error {
		var targets [2]lookupTarget
		for index, description := range options.Clusters {
			targets[index] = lookupTarget{description.NewClient(siteIndex), trees[index]}
			defer targets[index].client.Close()
		}
		siteReports[siteIndex].logger = options.Logger
		return compareLookups(ctx, targets, options.LookupCount, sites[siteIndex].Name, &siteReports[siteIndex])
	})
	report := new(Report)
	for _, siteReport := range siteReports {
		report.Measurements = append(report.Measurements, siteReport.Measurements...)
	}
	return report, err
}

// regenerateSamples returns the samples of the namespace that storeNamespace makes for fileCount.
func regenerateSamples(ctx context.Context, fileCount int) *generator {
	tree := newGenerator(namespaceSeed)
	tree.visitDirectory, tree.visitFile = func(*treeDirectory) {}, func(treeFile) {}
	tree.generateFiles(ctx, fileCount)
	return tree
}

// sampleFiles returns a uniform sample of sampleCount files of that namespace, or all of them.
func sampleFiles(ctx context.Context, fileCount, sampleCount int) (samples []treeFile) {
	tree := newGenerator(namespaceSeed)
	tree.visitDirectory = func(*treeDirectory) {}
	tree.visitFile = func(file treeFile) {
		if rand.IntN(fileCount-tree.fileCount+1) < sampleCount-len(samples) {
			samples = append(samples, file)
		}
	}
	tree.generateFiles(ctx, fileCount)
	return samples
}

// compareLookups alternates between the namespaces. Files are drawn uniformly, the worst case for caches.
func compareLookups(ctx context.Context, targets [2]lookupTarget, lookupCount int, prefix string, report *Report) error {
	var durations [2][]time.Duration
	for range lookupCount {
		for index, target := range targets {
			file, start := target.tree.samples[rand.IntN(len(target.tree.samples))], time.Now()
			if err := checkFile(ctx, target.client, file); err != nil {
				return err
			}
			durations[index] = append(durations[index], time.Since(start))
		}
	}
	for index, target := range targets {
		name, summary := fmt.Sprintf("%s, %d files", prefix, target.tree.fileCount), workload.Summarize(durations[index])
		report.add(name+": p50", summary.P50*1000, "µs")
		report.add(name+": p99", summary.P99*1000, "µs")
	}
	return nil
}

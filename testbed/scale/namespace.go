package scale

import (
	"context"
	"fmt"
	"time"

	"github.com/cloudsoda/go-smb2"

	"sitefs/testbed/cluster"
	"sitefs/testbed/workload"
)

const (
	// farSiteIndex is the second of two sites, 250 ms from the store. The first stays down.
	farSiteIndex     = 1
	lookupRoundCount = 3
)

// NamespaceOptions configures MeasureNamespace.
type NamespaceOptions struct {
	Cluster cluster.Options
	// FileCount is compared with BaselineFileCount.
	FileCount, BaselineFileCount int
	// LookupCount is the number of lookups in each round.
	LookupCount int
	// ChangeCount is the number of saves that the site then catches up on.
	ChangeCount int
	// IsUniform spreads those saves evenly over the namespace.
	IsUniform bool
}

// MeasureNamespace starts a new site from the snapshot of a generated namespace, and measures it.
func MeasureNamespace(ctx context.Context, options NamespaceOptions) (report *Report, err error) {
	report = &Report{logger: options.Cluster.Logger}
	small, err := launchDeployment(ctx, options.Cluster, "baseline", 2)
	if err != nil {
		return nil, err
	}
	defer small.stop(&err)
	smallTree, err := small.startNewSite(ctx, options.BaselineFileCount, &Report{logger: report.logger.With("namespace", "baseline")})
	if err != nil {
		return nil, err
	}
	large, err := launchDeployment(ctx, options.Cluster, "namespace", 2)
	if err != nil {
		return nil, err
	}
	defer large.stop(&err)
	tree, err := large.startNewSite(ctx, options.FileCount, report)
	if err != nil {
		return nil, err
	}
	targets := [2]lookupTarget{{small.clients[farSiteIndex], smallTree}, {large.clients[farSiteIndex], tree}}
	for round := 1; round <= lookupRoundCount; round++ {
		if err := compareLookups(ctx, targets, options.LookupCount, fmt.Sprintf("lookup round %d", round), report); err != nil {
			return nil, err
		}
	}
	if err := large.measureListing(ctx, tree, report); err != nil {
		return nil, err
	}
	if err := large.measureFootprint("after lookups", report); err != nil {
		return nil, err
	}
	if err := large.measureRestart(ctx, tree.samples[0], report); err != nil {
		return nil, err
	}
	catchUp := catchUp{deployment: large, name: "catch-up", siteIndexes: []int{farSiteIndex}, tree: tree, changeCount: options.ChangeCount, isUniform: options.IsUniform}
	if err := catchUp.measure(ctx, report); err != nil {
		return nil, err
	}
	return report, large.measureFootprint("after catch-up", report)
}

func (d *deployment) startNewSite(ctx context.Context, fileCount int, report *Report) (*generator, error) {
	builder, tree, err := d.storeNamespace(ctx, fileCount, report)
	if err == nil {
		err = builder.close()
	}
	if err != nil {
		return nil, err
	}
	meter := workload.StartUsageMeter(ctx, d.Description())
	duration, err := d.startSite(ctx, farSiteIndex, cluster.EmptyDisk, tree.samples[0])
	if err != nil {
		return nil, err
	}
	report.add("new site: time to ready", duration.Seconds(), "s")
	report.addRequests("new site", meter.Finish(ctx))
	return tree, d.measureFootprint("new site", report)
}

func (d *deployment) measureFootprint(name string, report *Report) error {
	indexBytes, err := d.measureIndexBytes(farSiteIndex)
	if err != nil {
		return err
	}
	residentBytes, err := d.readPeakResidentBytes(farSiteIndex)
	report.add(name+": index size", float64(indexBytes)/1e6, "MB")
	report.add(name+": peak resident memory", float64(residentBytes)/(1<<20), "MiB")
	return err
}

func (d *deployment) measureListing(ctx context.Context, tree *generator, report *Report) error {
	return d.clients[farSiteIndex].Run(ctx, operationTimeout, func(share *smb2.Share) error {
		start := time.Now()
		entries, err := share.ReadDir(tree.largestDirectory.path)
		duration, fileCount := time.Since(start), 0
		for _, entry := range entries {
			if !entry.IsDir() {
				fileCount++
			}
		}
		if err == nil && fileCount != tree.largestFileCount {
			return fmt.Errorf("%s lists %d files, expected %d", tree.largestDirectory.path, fileCount, tree.largestFileCount)
		}
		report.add(fmt.Sprintf("listing of %d files", fileCount), duration.Seconds()*1000, "ms")
		return err
	})
}

func (d *deployment) measureRestart(ctx context.Context, file treeFile, report *Report) error {
	if err := d.ApplyFault(ctx, cluster.Kill, cluster.FormatSiteName(farSiteIndex)); err != nil {
		return err
	}
	duration, err := d.startSite(ctx, farSiteIndex, cluster.Start, file)
	report.add("restart after SIGKILL: time to ready", duration.Seconds(), "s")
	return err
}

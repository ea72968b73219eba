package scale

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/cloudsoda/go-smb2"

	"sitefs/internal/filesystem/namespace"
	"sitefs/internal/platform"
	"sitefs/internal/replication/feed"
	"sitefs/internal/storage/record"
	"sitefs/testbed/cluster"
	"sitefs/testbed/workload"
)

const (
	// changesPerBatch saves, each an intent and an outcome, are what a sequencer batches at 100 saves/s.
	changesPerBatch   = 3
	batchesPerAppend  = 32_768
	checkedFileCount  = 200
	newFilePercentage = 50
)

// CatchUpOptions configures MeasureCatchUp.
type CatchUpOptions struct {
	Cluster                           cluster.Options
	SiteCount, FileCount, ChangeCount int
}

// MeasureCatchUp cuts off every site, gives each a pending save, appends changes to the feed and
// reconnects all sites at once. It does so with the feed intact, then with it trimmed.
func MeasureCatchUp(ctx context.Context, options CatchUpOptions) (report *Report, err error) {
	report = &Report{logger: options.Cluster.Logger}
	d, err := launchDeployment(ctx, options.Cluster, "catch-up", options.SiteCount)
	if err != nil {
		return nil, err
	}
	defer d.stop(&err)
	builder, tree, err := d.storeNamespace(ctx, options.FileCount, report)
	if err != nil {
		return nil, err
	}
	defer func() { err = errors.Join(err, builder.close()) }()
	run := catchUp{deployment: d, name: "intact feed", tree: tree, changeCount: options.ChangeCount}
	for siteIndex := range options.SiteCount {
		run.siteIndexes = append(run.siteIndexes, siteIndex)
	}
	err = run.runAtSites(ctx, func(ctx context.Context, position int) error {
		_, err := d.startSite(ctx, position, cluster.Start, tree.samples[0])
		return err
	})
	if err == nil {
		err = run.measure(ctx, report)
	}
	if err != nil {
		return nil, err
	}
	run.name, run.trimmer = "trimmed feed", builder
	return report, run.measure(ctx, report)
}

// catchUp is one period offline.
type catchUp struct {
	*deployment
	name        string
	siteIndexes []int
	tree        *generator
	changeCount int
	isUniform   bool
	// trimmer, if set, replaces the changes by a snapshot before the sites return.
	trimmer *builder
}

func (c catchUp) runAtSites(ctx context.Context, task func(ctx context.Context, position int) error) error {
	return platform.ForEach(ctx, platform.System{}, len(c.siteIndexes), len(c.siteIndexes), task)
}

func (c catchUp) formatPendingSave(position int) (path string, content []byte) {
	path = fmt.Sprintf("pending at site %d during %s.txt", c.siteIndexes[position], c.name)
	return path, []byte("content of " + path)
}

func (c catchUp) measure(ctx context.Context, report *Report) error {
	sites, sequencers := c.listSiteNames(), c.listSequencerNames()
	if err := errors.Join(c.applyToAll(ctx, cluster.Partition, sites), c.applyToAll(ctx, cluster.Kill, sequencers)); err != nil {
		return err
	}
	err := c.runAtSites(ctx, func(ctx context.Context, position int) error {
		path, content := c.formatPendingSave(position)
		return c.clients[c.siteIndexes[position]].Run(ctx, operationTimeout, func(share *smb2.Share) error { return share.WriteFile(path, content, 0o644) })
	})
	if err != nil {
		return err
	}
	changedFiles, err := appendChanges(ctx, feed.NewLog(platform.System{}, c.store, c.options.Logger, feed.Tuning{}), c.tree, c.changeCount, c.isUniform)
	if err == nil && c.trimmer != nil {
		if err = c.trimmer.followFeed(ctx); err == nil {
			err = c.trimmer.storeSnapshot(ctx, report)
		}
	}
	if err == nil {
		err = c.applyToAll(ctx, cluster.Start, sequencers)
	}
	if err != nil {
		return err
	}
	meter, start := workload.StartUsageMeter(ctx, c.Description()), time.Now()
	if err := c.applyToAll(ctx, cluster.Heal, sites); err != nil {
		return err
	}
	seconds := make([]float64, len(c.siteIndexes))
	err = c.runAtSites(ctx, func(ctx context.Context, position int) error {
		err := c.waitForFile(ctx, c.siteIndexes[position], changedFiles[len(changedFiles)-1])
		seconds[position] = time.Since(start).Seconds()
		return err
	})
	if err != nil {
		return err
	}
	report.add(c.name+": changes", float64(c.changeCount), "")
	report.add(c.name+": time at the slowest site", slices.Max(seconds), "s")
	report.add(c.name+": rate at the slowest site", float64(c.changeCount)/slices.Max(seconds), "changes/s")
	report.add(c.name+": rate at the fastest site", float64(c.changeCount)/slices.Min(seconds), "changes/s")
	report.addRequests(c.name, meter.Finish(ctx))
	return c.runAtSites(ctx, func(ctx context.Context, position int) error { return c.checkSite(ctx, position, changedFiles) })
}

// checkSite checks the changed files and every site's pending save at one site.
func (c catchUp) checkSite(ctx context.Context, position int, changedFiles []treeFile) error {
	siteIndex := c.siteIndexes[position]
	for _, file := range changedFiles {
		if err := checkFile(ctx, c.clients[siteIndex], file); err != nil {
			return err
		}
	}
	for other := range c.siteIndexes {
		path, content := c.formatPendingSave(other)
		if err := workload.WaitForContent(ctx, c.clients[siteIndex], path, content, readyTimeout); err != nil {
			return err
		}
	}
	return nil
}

// appendChanges saves over files and creates new ones, all over the namespace. It returns some of
// them with their final sizes, ending with the last change.
//
// The saves go to the samples of tree, by a Zipf distribution. If isUniform is set, they go to as
// many files as there are changes instead, each as likely as any other: the worst case for caches.
func appendChanges(ctx context.Context, log *feed.Log, tree *generator, changeCount int, isUniform bool) (changedFiles []treeFile, err error) {
	samples, drawIndex := tree.samples, workload.NewZipf(len(tree.samples)).DrawIndex
	if isUniform {
		samples = sampleFiles(ctx, tree.fileCount, changeCount)
		drawIndex = func() int { return rand.IntN(len(samples)) }
	}
	cursor, err := log.FindEnd(ctx)
	maker := newRecordMaker(rand.Uint64())
	// A generation that follows the feed position exceeds all earlier ones.
	firstGeneration := (cursor.Position + 1) * changesPerBatch
	var batches []*record.Batch
	var records []*record.Record
	var file treeFile
	for number := 0; number < changeCount && err == nil; number++ {
		generation, isLast := firstGeneration+uint64(number), number == changeCount-1
		if isLast || rand.IntN(100) < newFilePercentage {
			file = samples[rand.IntN(len(samples))]
			file.name = namespace.InsertSuffix(file.name, fmt.Sprintf(" %d", generation))
		} else {
			sample := &samples[drawIndex()]
			sample.size++
			file = *sample
		}
		records = append(records, maker.makeSaveRecords(file, generation)...)
		if len(records) == 2*changesPerBatch || isLast {
			batches, records = append(batches, &record.Batch{Submissions: []*record.Submission{{Site: generatorSite, Records: records}}}), nil
		}
		if len(batches) == batchesPerAppend || isLast {
			cursor, err = log.AppendBulk(ctx, cursor, batches)
			batches = nil
		}
	}
	return append(slices.Clone(samples[:min(len(samples), checkedFileCount)]), file), err
}

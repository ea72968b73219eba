package scale

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"sitefs/internal/platform"
	"sitefs/internal/storage/objectstore"
	"sitefs/internal/tools/importer"
	"sitefs/testbed/cluster"
	"sitefs/testbed/workload"
)

const (
	putConcurrency     = 768
	maxOverwriteCount  = 1000
	progressObjectStep = 500_000
)

// ImportOptions configures MeasureImport.
type ImportOptions struct {
	Cluster     cluster.Options
	ObjectCount int
}

// MeasureImport fills a bucket with plain objects, imports them while two gateways run, overwrites
// some and imports again. It reads a sample through the far gateway after each import.
func MeasureImport(ctx context.Context, options ImportOptions) (report *Report, err error) {
	report = &Report{logger: options.Cluster.Logger}
	d, err := launchDeployment(ctx, options.Cluster, "import", 2)
	if err != nil {
		return nil, err
	}
	defer d.stop(&err)
	tree, err := d.putObjects(ctx, options.ObjectCount)
	if err != nil {
		return nil, err
	}
	expected := importer.Progress{NewCount: int64(options.ObjectCount)}
	samples := tree.samples[:min(len(tree.samples), maxOverwriteCount)]
	if err := d.measureImport(ctx, "first import", expected, samples, 1, report); err != nil {
		return nil, err
	}
	err = platform.ForEach(ctx, platform.System{}, len(samples), putConcurrency, func(ctx context.Context, index int) error {
		return d.putObject(ctx, samples[index], 2)
	})
	if err != nil {
		return nil, err
	}
	expected = importer.Progress{ChangedCount: int64(len(samples)), UnchangedCount: int64(options.ObjectCount - len(samples))}
	return report, d.measureImport(ctx, "second import", expected, samples, 2, report)
}

// formatObjectContent returns a few bytes that differ, in length too, between revisions.
func formatObjectContent(file treeFile, revision int) []byte {
	return bytes.Repeat(fmt.Appendf(nil, "%d;", file.size), revision)
}

func (d *deployment) putObject(ctx context.Context, file treeFile, revision int) error {
	return objectstore.Retry(ctx, platform.System{}, func(ctx context.Context) error {
		_, err := d.bucket.Put(ctx, file.getPath(), formatObjectContent(file, revision), objectstore.Condition{})
		return err
	})
}

func (d *deployment) putObjects(ctx context.Context, objectCount int) (*generator, error) {
	group, groupContext := errgroup.WithContext(ctx)
	group.SetLimit(putConcurrency)
	tree := newGenerator(1)
	var storedCount atomic.Int64
	tree.visitDirectory = func(*treeDirectory) {}
	tree.visitFile = func(file treeFile) {
		group.Go(func() error {
			if count := storedCount.Add(1); count%progressObjectStep == 0 {
				d.options.Logger.Info("filling the bucket", "objects", count)
			}
			return d.putObject(groupContext, file, 1)
		})
	}
	tree.generateFiles(groupContext, objectCount)
	return tree, cmp.Or(group.Wait(), ctx.Err())
}

func (d *deployment) measureImport(ctx context.Context, name string, expected importer.Progress, samples []treeFile, revision int, report *Report) error {
	meter, start := workload.StartUsageMeter(ctx, d.Description()), time.Now()
	progress, err := d.runImport(ctx)
	if err != nil {
		return err
	}
	seconds := time.Since(start).Seconds()
	if progress.NewCount != expected.NewCount || progress.ChangedCount != expected.ChangedCount || progress.UnchangedCount != expected.UnchangedCount ||
		progress.ConflictCount+progress.FindingCount > 0 {
		return fmt.Errorf("%s: counts are %+v, expected %+v", name, progress, expected)
	}
	report.add(name+": objects", float64(progress.ProcessedCount), "")
	report.add(name+": time", seconds, "s")
	report.add(name+": rate", float64(progress.ProcessedCount)/seconds, "objects/s")
	report.add(name+": list requests", float64(progress.ListRequestCount), "requests")
	report.add(name+": put requests", float64(meter.Finish(ctx).CountStoreRequests("put")), "requests")
	err = platform.ForEach(ctx, platform.System{}, len(samples), 64, func(ctx context.Context, index int) error {
		return workload.WaitForContent(ctx, d.clients[farSiteIndex], samples[index].getPath(), formatObjectContent(samples[index], revision), readyTimeout)
	})
	report.add(name+": time until the sample was read at the far site", time.Since(start).Seconds(), "s")
	return cmp.Or(err, d.measureFootprint(name, report))
}

// runImport runs `sitefs import` at the first site and returns its summary.
func (d *deployment) runImport(ctx context.Context) (progress importer.Progress, err error) {
	command := d.NewProductCommand(ctx, "import", "--ignore-mtime", "--json", "--config", d.Description().Sites[0].ConfigFile)
	var diagnostics bytes.Buffer
	command.Stderr = &diagnostics
	output, err := command.Output()
	if err != nil {
		return progress, fmt.Errorf("sitefs import: %w\n%s", err, &diagnostics)
	}
	d.options.Logger.Debug("sitefs import", "output", string(output))
	lines := bytes.Split(bytes.TrimSpace(output), []byte("\n"))
	return progress, json.Unmarshal(lines[len(lines)-1], &progress)
}

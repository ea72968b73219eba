package scale

import (
	"context"
	"errors"
	"fmt"
	"path"
	"time"

	"golang.org/x/sync/errgroup"

	"sitefs/internal/platform"
	"sitefs/testbed/cluster"
	"sitefs/testbed/store"
	"sitefs/testbed/workload"
)

const (
	// The three sites are 10, 60 and 250 ms from the store. The last does the bulk work, and the first is timed.
	bulkSiteCount                  = 3
	bulkReaderSite, bulkWriterSite = 0, 2
	lightUserDirectory             = "light"
	lightUserInterval              = 250 * time.Millisecond
)

// BulkOptions configures MeasureBulk.
type BulkOptions struct {
	Cluster cluster.Options
	// Case is one of ListBulkCases.
	Case      string
	FileCount int
	// WriterCount sites do the work at once, each in its own directory.
	WriterCount int
	// IsBacklog does the work in a partition, whose end starts the clock.
	IsBacklog bool
	// HasCollision adds one edit by the first site. It implies IsBacklog.
	HasCollision bool
	// StoreLatency is added to each store request once the sheets are stored.
	StoreLatency time.Duration
	Timeout      time.Duration
}

type bulkRun struct {
	*deployment
	options     BulkOptions
	work        bulkCase
	report      *Report
	directories []*bulkDirectory
	writerNames []string
}

// MeasureBulk times one device's work on thousands of files until another site shows all of it, beside a light user's saves.
func MeasureBulk(ctx context.Context, options BulkOptions) (report *Report, err error) {
	work, isKnown := bulkCases[options.Case]
	switch {
	case !isKnown:
		return nil, fmt.Errorf("the case is %q, expected one of %q", options.Case, ListBulkCases())
	case options.WriterCount > bulkSiteCount:
		return nil, fmt.Errorf("%d sites write, expected at most %d", options.WriterCount, bulkSiteCount)
	case options.HasCollision && (options.Case != "renumber" || options.WriterCount > 1):
		return nil, errors.New("a collision needs the case renumber and one writer")
	}
	options.IsBacklog = options.IsBacklog || options.HasCollision
	b := &bulkRun{options: options, work: work, report: &Report{logger: options.Cluster.Logger}}
	if b.deployment, err = launchDeployment(ctx, options.Cluster, "bulk", bulkSiteCount); err != nil {
		return nil, err
	}
	defer b.stop(&err)
	for siteIndex := bulkWriterSite; siteIndex > bulkWriterSite-options.WriterCount; siteIndex-- {
		name := cluster.FormatSiteName(siteIndex)
		b.writerNames = append(b.writerNames, name)
		b.directories = append(b.directories, &bulkDirectory{root: "sheets of " + name, client: b.clients[siteIndex], expected: map[string]workload.Version{}})
	}
	if err := b.createSheets(ctx); err != nil {
		return nil, err
	}
	if options.IsBacklog {
		if err := b.makeBacklog(ctx); err != nil {
			return nil, err
		}
	}
	if err := b.measureWithLightUser(ctx); err != nil {
		return nil, err
	}
	if err := b.SetStoreFaults(ctx, store.Faults{}); err != nil {
		return nil, err
	}
	return b.report, b.visitDirectories(ctx, func(ctx context.Context, d *bulkDirectory) error {
		return d.verifyContents(ctx, b.clients[bulkReaderSite])
	})
}

func (b *bulkRun) visitDirectories(ctx context.Context, visit func(context.Context, *bulkDirectory) error) error {
	return platform.ForEach(ctx, platform.System{}, len(b.directories), len(b.directories), func(ctx context.Context, index int) error {
		return visit(ctx, b.directories[index])
	})
}

func (b *bulkRun) changeSheets(ctx context.Context, work bulkCase) error {
	return b.visitDirectories(ctx, func(ctx context.Context, d *bulkDirectory) error {
		return platform.ForEach(ctx, platform.System{}, b.options.FileCount, work.programCount, func(ctx context.Context, index int) error {
			return work.change(ctx, d, b.options.FileCount-1-index)
		})
	})
}

func (b *bulkRun) waitUntilShown(ctx context.Context) error {
	return b.visitDirectories(ctx, func(ctx context.Context, d *bulkDirectory) error {
		return workload.WaitUntil(ctx, b.options.Timeout, func() error {
			_, err := d.checkListing(ctx, b.clients[bulkReaderSite])
			return err
		})
	})
}

func (b *bulkRun) createSheets(ctx context.Context) error {
	err := errors.Join(workload.CreateDirectories(ctx, b.clients[bulkWriterSite], lightUserDirectory), b.visitDirectories(ctx, func(ctx context.Context, d *bulkDirectory) error {
		return workload.CreateDirectories(ctx, d.client, d.root, path.Join(d.root, archiveDirectory))
	}))
	if err == nil && b.work.hasSheets {
		err = b.changeSheets(ctx, bulkCases["copy"])
	}
	if err == nil {
		err = b.waitUntilShown(ctx)
	}
	if err != nil {
		return err
	}
	return b.SetStoreFaults(ctx, store.Faults{LatencyMilliseconds: int(b.options.StoreLatency.Milliseconds())})
}

func (b *bulkRun) runWork(ctx context.Context) error {
	start := time.Now()
	err := b.changeSheets(ctx, b.work)
	b.report.add("acknowledged", time.Since(start).Seconds(), "s")
	return err
}

func (b *bulkRun) makeBacklog(ctx context.Context) error {
	err := b.applyToAll(ctx, cluster.Partition, b.writerNames)
	if err == nil && b.options.HasCollision {
		err = b.directories[0].editSheet(ctx, b.clients[bulkReaderSite], formatSheetName(b.options.FileCount*9/10))
	}
	if err == nil {
		err = b.runWork(ctx)
	}
	if err != nil {
		return err
	}
	return b.applyToAll(ctx, cluster.Heal, b.writerNames)
}

func (b *bulkRun) measureWithLightUser(ctx context.Context) error {
	tasks, ctx := errgroup.WithContext(ctx)
	workContext, finishWork := context.WithCancel(ctx)
	defer finishWork()
	tasks.Go(func() error { return b.runLightUser(ctx, workContext) })
	tasks.Go(func() error {
		defer finishWork()
		if !b.options.IsBacklog {
			if err := b.runWork(ctx); err != nil {
				return err
			}
		}
		start := time.Now()
		err := b.waitUntilShown(ctx)
		b.report.add("shown at another site", time.Since(start).Seconds(), "s")
		return err
	})
	return tasks.Wait()
}

// runLightUser saves new files from another device of the writer's site until workContext ends, and reads each at the first site.
func (b *bulkRun) runLightUser(ctx, workContext context.Context) error {
	writer, reader := b.Description().NewClient(bulkWriterSite), b.Description().NewClient(bulkReaderSite)
	defer writer.Close()
	defer reader.Close()
	var reads errgroup.Group
	var acknowledgements []time.Duration
	var appearances []*time.Duration
	for isWorking := true; isWorking; isWorking = workload.Sleep(workContext, lightUserInterval) {
		filePath, content := path.Join(lightUserDirectory, formatSheetName(len(appearances))), workload.NewVersion(minSheetBytes).GenerateContent()
		start := time.Now()
		if err := workload.Write(ctx, writer, filePath, workload.StyleInPlace, content); err != nil {
			return errors.Join(fmt.Errorf("the light user's save: %w", err), reads.Wait())
		}
		acknowledgedAt, appearance := time.Now(), new(time.Duration)
		acknowledgements, appearances = append(acknowledgements, acknowledgedAt.Sub(start)), append(appearances, appearance)
		reads.Go(func() error {
			defer func() { *appearance = time.Since(acknowledgedAt) }()
			return workload.WaitForContent(ctx, reader, filePath, content, b.options.Timeout)
		})
	}
	err := reads.Wait()
	var latencies []time.Duration
	for _, appearance := range appearances {
		latencies = append(latencies, *appearance)
	}
	b.report.addLatencies("light user's acknowledgement", acknowledgements)
	b.report.addLatencies("light user's save-to-open", latencies)
	return err
}

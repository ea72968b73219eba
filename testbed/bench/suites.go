package bench

import (
	"context"
	"fmt"
	"path"
	"strings"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"sitefs/testbed/smbclient"
	"sitefs/testbed/workload"
)

// Metrics that the plot shows.
const (
	metricStartToOpenP50 = "start-to-open p50, ms"
	metricStartToOpenP99 = "start-to-open p99, ms"
	metricFloorP99       = "floor p99, ms"
)

const mebibyte = 1 << 20

// loadDirectory holds the projects of SuiteSaveToOpen.
const loadDirectory = "load"

func (o Options) buildLoadOptions() workload.Options {
	options := workload.NewOptions(o.Profile, o.Profile.SiteCount)
	options.RootDirectory = loadDirectory
	options.Duration, options.Styles, options.PollImmediately = o.LoadDuration, []workload.SaveStyle{workload.StyleRename}, true
	if count := o.ProjectCount; count != 0 {
		options.ProjectCount, options.FilesPerProject = count, max(1, options.ProjectCount*options.FilesPerProject/count)
	}
	return options
}

// measureSaveToOpen compares from the start of a save, because some peers upload before they acknowledge.
func (t *trial) measureSaveToOpen(ctx context.Context) error {
	options := t.options.buildLoadOptions()
	options.OnSeeded = t.keepCachesFresh(ctx)
	defer options.OnSeeded()
	report, err := workload.Run(ctx, t.Description, options)
	if err != nil {
		return err
	}
	t.result.LoadReports[t.system.Name] = append(t.result.LoadReports[t.system.Name], report)
	if err := report.Err(); err != nil {
		t.addNote(err, false)
	}
	for _, row := range []struct{ label, metric string }{
		{"start-to-open", workload.MetricStartToOpen},
		{"small warm start-to-open", workload.MetricStartToOpen + "_warm_small"},
		{"small cold start-to-open", workload.MetricStartToOpen + "_cold_small"},
		{"save-to-open", workload.MetricSaveToOpen},
		{"small acknowledgement", workload.MetricAcknowledgement + "_small"},
		{"floor", workload.MetricFloor},
	} {
		if summary := report.Latencies[row.metric]; summary.Count > 0 {
			isProbe, timeout := strings.HasSuffix(row.label, "open"), float64(workload.VisibilityTimeout.Milliseconds())
			t.addBoundedValue(row.label+" p50, ms", summary.P50, isProbe && summary.P50 >= timeout)
			t.addBoundedValue(row.label+" p99, ms", summary.P99, isProbe && summary.P99 >= timeout)
		}
	}
	t.addValue("start-to-open samples", float64(report.Latencies[workload.MetricStartToOpen].Count))
	t.addValue("edits that failed to open or save", float64(report.Latencies[workload.MetricArrivalLag].Count-report.SaveCount))
	saveCount := float64(max(report.SaveCount, 1))
	t.addValue("sent per save, KiB", float64(report.Usage.SumLinks().SentBytes)/saveCount/1024)
	t.addValue("received per save, KiB", float64(report.Usage.SumLinks().ReceivedBytes)/saveCount/1024)
	if len(report.Usage.StoreRequests) > 0 {
		t.addValue("store requests per save", float64(report.Usage.CountStoreRequests(""))/saveCount)
		t.addValue("store puts per save", float64(report.Usage.CountStoreRequests("put"))/saveCount)
	}
	return nil
}

// distributeContent saves content at the first client and loads it at all others.
func distributeContent(ctx context.Context, clients []*smbclient.Client, filePath string, content []byte) error {
	if err := workload.CreateDirectories(ctx, clients[0], path.Dir(filePath)); err != nil {
		return err
	}
	if err := workload.Write(ctx, clients[0], filePath, workload.StyleRename, content); err != nil {
		return err
	}
	group, ctx := errgroup.WithContext(ctx)
	for _, client := range clients[1:] {
		group.Go(func() error { return workload.WaitForContent(ctx, client, filePath, content, startTimeout) })
	}
	return group.Wait()
}

// countLostEdits runs trials in which two sites save edits of one version, at once or one after the other.
func (t *trial) countLostEdits(ctx context.Context) error {
	const trialCount = 12
	defer t.keepCachesFresh(ctx)()
	var lostCounts [2]atomic.Int64
	var incompleteCount atomic.Int64
	var group errgroup.Group
	for index := range 2 * trialCount {
		group.Go(func() error {
			isKept, err := t.runEditTrial(ctx, index, index >= trialCount)
			if err != nil {
				incompleteCount.Add(1)
			} else if !isKept {
				lostCounts[index/trialCount].Add(1)
			}
			return err
		})
	}
	if err := group.Wait(); ctx.Err() != nil {
		return ctx.Err()
	} else if err != nil {
		t.addNote(fmt.Errorf("%d trials did not complete and are not counted as lost: %w", incompleteCount.Load(), err), false)
	}
	if incompleteCount.Load() == 2*trialCount {
		return nil // A count of 0 would read as a pass.
	}
	t.addValue(fmt.Sprintf("collisions that lost an edit, of %d", trialCount), float64(lostCounts[0].Load()))
	t.addValue(fmt.Sprintf("stale editors that lost an edit, of %d", trialCount), float64(lostCounts[1].Load()))
	if lostCount := lostCounts[0].Load() + lostCounts[1].Load(); lostCount > 0 && t.system.IsSitefs {
		return fmt.Errorf("%d edits were lost", lostCount)
	}
	return nil
}

// runEditTrial reports whether both edits end up at every site. With
// isStale, the second editor saves after the first edit has reached its site.
func (t *trial) runEditTrial(ctx context.Context, index int, isStale bool) (isKept bool, err error) {
	const settleTimeout = 45 * time.Second
	siteCount := len(t.Description.Sites)
	var clients []*smbclient.Client
	for offset := range siteCount {
		client := t.Description.NewClient((index + offset) % siteCount)
		defer client.Close()
		clients = append(clients, client)
	}
	first, second := clients[0], clients[1+index/siteCount%(siteCount-1)]
	directory := fmt.Sprintf("edits%02d", index)
	filePath := path.Join(directory, "plan.dwg")
	if err := distributeContent(ctx, clients, filePath, workload.NewVersion(64<<10).GenerateContent()); err != nil {
		return false, err
	}
	edits := [][]byte{workload.NewVersion(65 << 10).GenerateContent(), workload.NewVersion(66 << 10).GenerateContent()}
	var editors errgroup.Group
	editors.Go(func() error { return workload.Write(ctx, first, filePath, workload.StyleRename, edits[0]) })
	editors.Go(func() error {
		if isStale {
			if err := workload.WaitForSize(ctx, second, filePath, int64(len(edits[0])), startTimeout); err != nil {
				return err
			}
		}
		return workload.Write(ctx, second, filePath, workload.StyleRename, edits[1])
	})
	if err := editors.Wait(); err != nil {
		return false, err
	}
	err = workload.WaitUntil(ctx, settleTimeout, func() error {
		for _, client := range clients {
			if _, err := workload.FindContents(ctx, client, directory, edits...); err != nil {
				return err
			}
		}
		return nil
	})
	return err == nil, ctx.Err()
}

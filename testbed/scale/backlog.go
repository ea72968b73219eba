package scale

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"sitefs/testbed/cluster"
	"sitefs/testbed/smbclient"
	"sitefs/testbed/workload"
)

const (
	// In a cluster of three firm sites, the near one is 10 ms and the far one 250 ms from the store.
	nearSite, middleSite, farSite = 0, 1, 2

	hugeFileCount      = 5
	smallFileMeanBytes = 64 << 10
	filesPerDirectory  = 1000
	probeInterval      = 100 * time.Millisecond
	idleProbeCount     = 10
	smallCacheConfig   = "[cache]\nmax_size = \"512MiB\"\n"
)

// BacklogOptions configures MeasureBacklog.
type BacklogOptions struct {
	Cluster                       cluster.Options
	SizeMebibytes, SmallFileCount int
}

type backlog struct {
	*deployment
	report      *Report
	huge, small []payloadFile
	totalBytes  int64
}

// MeasureBacklog saves a backlog at a partitioned site, kills its gateway (holding the backlog,
// during recovery and during the drain), and checks every byte at another site.
func MeasureBacklog(ctx context.Context, options BacklogOptions) (report *Report, err error) {
	b := &backlog{report: &Report{logger: options.Cluster.Logger}}
	directories, err := b.planFiles(options)
	if err != nil {
		return nil, err
	}
	journalConfig := fmt.Sprintf("[journal]\nmax_size = \"%dMiB\"\n", 2*options.SizeMebibytes+64)
	options.Cluster.GatewayConfig = append([]string{smallCacheConfig + journalConfig}, options.Cluster.GatewayConfig...)
	if b.deployment, err = launchDeployment(ctx, options.Cluster, "backlog", 3); err != nil {
		return nil, err
	}
	defer b.stop(&err)
	if err := workload.CreateDirectories(ctx, b.clients[farSite], directories...); err != nil {
		return nil, err
	}
	probeCount := 0
	latencies, err := b.probeSaves(ctx, farSite, middleSite, func() bool { probeCount++; return probeCount > idleProbeCount })
	if err != nil {
		return nil, err
	}
	b.report.addLatencies("small save-to-open, idle", latencies)
	for _, step := range []func(context.Context) error{b.saveFiles, b.killAndRecover, b.drainAndVerify} {
		if err := step(ctx); err != nil {
			return nil, err
		}
	}
	return b.report, nil
}

func (b *backlog) planFiles(options BacklogOptions) (directories []string, err error) {
	for index := range options.SmallFileCount {
		if index%filesPerDirectory == 0 {
			directories = append(directories, fmt.Sprintf("small%03d", len(directories)))
		}
		file := newPayloadFile(fmt.Sprintf("%s/%06d.dwg", directories[len(directories)-1], index), 1+rand.Int64N(2*smallFileMeanBytes))
		b.small, b.totalBytes = append(b.small, file), b.totalBytes+file.size
	}
	hugeBytes := (int64(options.SizeMebibytes)*mebibyte - b.totalBytes) / hugeFileCount
	if hugeBytes <= 0 {
		return nil, fmt.Errorf("%d small files take %d MiB, expected less than the size of %d MiB", options.SmallFileCount, b.totalBytes/mebibyte, options.SizeMebibytes)
	}
	for index := range hugeFileCount {
		b.huge, b.totalBytes = append(b.huge, newPayloadFile(fmt.Sprintf("scan%d.e57", index), hugeBytes)), b.totalBytes+hugeBytes
	}
	return directories, nil
}

func (b *backlog) saveFiles(ctx context.Context) error {
	if err := b.ApplyFault(ctx, cluster.Partition, cluster.FormatSiteName(farSite)); err != nil {
		return err
	}
	start := time.Now()
	if err := visitItems(ctx, b.deployment, farSite, hugeFileCount, b.huge, payloadFile.write); err != nil {
		return err
	}
	b.report.add("save huge files", float64(hugeFileCount*b.huge[0].size)/mebibyte/time.Since(start).Seconds(), "MiB/s")
	start = time.Now()
	if err := visitItems(ctx, b.deployment, farSite, 16, b.small, payloadFile.write); err != nil {
		return err
	}
	b.report.add("save small files", float64(len(b.small))/time.Since(start).Seconds(), "files/s")
	return b.reportMemory("while saving")
}

func (b *backlog) reportMemory(phase string) error {
	residentBytes, err := b.readPeakResidentBytes(farSite)
	b.report.add("peak resident memory "+phase, float64(residentBytes)/mebibyte, "MiB")
	return err
}

// restart kills the gateway and reports the time until it serves the last saved file.
func (b *backlog) restart(ctx context.Context, name string) (time.Duration, error) {
	last := b.small[len(b.small)-1]
	elapsed, err := b.restartSite(ctx, farSite, last)
	b.report.add("serving after "+name, elapsed.Seconds(), "s")
	return elapsed, err
}

func (d *deployment) restartSite(ctx context.Context, siteIndex int, file payloadFile) (time.Duration, error) {
	name := cluster.FormatSiteName(siteIndex)
	if err := d.ApplyFault(ctx, cluster.Kill, name); err != nil {
		return 0, err
	}
	d.clients[siteIndex].Close()
	start := time.Now()
	if err := d.ApplyFault(ctx, cluster.Start, name); err != nil {
		return 0, err
	}
	err := file.verify(ctx, d.clients[siteIndex])
	return time.Since(start), err
}

func (b *backlog) killAndRecover(ctx context.Context) error {
	elapsed, err := b.restart(ctx, "a kill")
	if err != nil {
		return err
	}
	name := cluster.FormatSiteName(farSite)
	for uptime := 20 * time.Millisecond; uptime < elapsed; uptime *= 2 {
		if err := b.ApplyFault(ctx, cluster.Kill, name); err != nil {
			return err
		}
		startCtx, cancel := context.WithTimeout(ctx, uptime)
		_ = b.ApplyFault(startCtx, cluster.Start, name) // The timeout is expected to interrupt the start.
		cancel()
	}
	_, err = b.restart(ctx, "kills during recovery")
	return err
}

func (b *backlog) drainAndVerify(ctx context.Context) error {
	meter, err := b.startLinkMeter(ctx, farSite)
	if err = errors.Join(err, b.ApplyFault(ctx, cluster.Heal, cluster.FormatSiteName(farSite))); err != nil {
		return err
	}
	tasks, ctx := errgroup.WithContext(ctx)
	// The near site reads the huge files as they appear, so that the run takes one transfer time and not two.
	tasks.Go(func() error { return visitItems(ctx, b.deployment, nearSite, hugeFileCount, b.huge, verifyOnceVisible) })
	tasks.Go(func() error {
		if err := b.measureDrain(ctx, meter); err != nil {
			return err
		}
		return visitItems(ctx, b.deployment, nearSite, 32, b.small, verifyOnceVisible)
	})
	if err := tasks.Wait(); err != nil {
		return err
	}
	b.report.add("verified at another site", float64(b.totalBytes)/mebibyte, "MiB")
	b.report.add("verified at another site", float64(len(b.huge)+len(b.small)), "files")
	return nil
}

func verifyOnceVisible(file payloadFile, ctx context.Context, client *smbclient.Client) error {
	if err := workload.WaitForSize(ctx, client, file.path, file.size, readyTimeout); err != nil {
		return err
	}
	return file.verify(ctx, client)
}

func (b *backlog) measureDrain(ctx context.Context, meter *linkMeter) error {
	drained := make(chan error, 1)
	var sentPercent float64
	go func() {
		err := visitItems(ctx, b.deployment, middleSite, 4, slices.Concat(b.small, b.huge), func(file payloadFile, ctx context.Context, client *smbclient.Client) error {
			return workload.WaitForSize(ctx, client, file.path, file.size, readyTimeout)
		})
		sentPercent = meter.computeUsePercent(b.totalBytes)
		drained <- err
	}()
	var steady *linkMeter
	var resumption errgroup.Group
	resumption.Go(func() (err error) {
		steady, err = b.waitForUploads(ctx, meter)
		return err
	})
	before, err := b.probeSaves(ctx, farSite, middleSite, func() bool {
		counters, err := meter.readCounters(ctx)
		return err != nil || counters.SentBytes > b.totalBytes/2 || len(drained) > 0
	})
	if err = errors.Join(err, resumption.Wait()); err != nil {
		return err
	}
	if len(before) > 0 {
		b.report.add("first small save-to-open after the partition", float64(before[0].Milliseconds()), "ms")
	}
	if err := b.reportMemory("in the first half of the drain"); err != nil {
		return err
	}
	if !b.options.NoDelay {
		counters, err := steady.readCounters(ctx)
		if err != nil {
			return err
		}
		b.report.add("bytes sent as a share of the link's capacity, from then until the kill", steady.computeUsePercent(counters.SentBytes), "%")
	}
	if _, err := b.restart(ctx, "a kill during the drain"); err != nil {
		return err
	}
	after, err := b.probeSaves(ctx, farSite, middleSite, func() bool { return len(drained) > 0 })
	if err != nil {
		return err
	}
	counters, err := meter.readCounters(ctx)
	b.report.addLatencies("small save-to-open, draining", append(before, after...))
	err = errors.Join(err, <-drained, b.reportMemory("in the second half of the drain"))
	b.report.add("drain, restart included", time.Since(meter.startTime).Seconds(), "s")
	if !b.options.NoDelay {
		b.report.add("file bytes as a share of the link's capacity", sentPercent, "%")
	}
	b.report.add("bytes sent per file byte, probes included", float64(counters.SentBytes)/float64(b.totalBytes), "")
	return err
}

// waitForUploads returns a new meter once the site sends at half the link's rate. What killed processes
// sent into the partition arrives within staleDataTimeout and does not count.
func (b *backlog) waitForUploads(ctx context.Context, meter *linkMeter) (*linkMeter, error) {
	const staleDataTimeout, sampleInterval = 750 * time.Millisecond, 50 * time.Millisecond
	workload.Sleep(ctx, staleDataTimeout)
	for {
		sample, err := b.startLinkMeter(ctx, farSite)
		if err != nil || b.options.NoDelay || time.Since(meter.startTime) > workload.VisibilityTimeout {
			return sample, err
		}
		workload.Sleep(ctx, sampleInterval)
		counters, err := sample.readCounters(ctx)
		if err == nil && sample.computeUsePercent(counters.SentBytes) > 50 {
			b.report.add("from the end of the partition until the link is in use", time.Since(meter.startTime).Seconds(), "s")
			return sample, nil
		}
	}
}

// probeSaves saves a small file at savingSite and waits for it at readingSite, until isDone.
func (d *deployment) probeSaves(ctx context.Context, savingSite, readingSite int, isDone func() bool) (latencies []time.Duration, err error) {
	for !isDone() && workload.Sleep(ctx, probeInterval) {
		content := workload.NewVersion(smallFileMeanBytes + rand.Int64N(4096)).GenerateContent()
		if err := workload.Write(ctx, d.clients[savingSite], "probe.dwg", workload.StyleRename, content); err != nil {
			return nil, err
		}
		start := time.Now()
		if err := workload.WaitForContent(ctx, d.clients[readingSite], "probe.dwg", content, workload.VisibilityTimeout); err != nil {
			return nil, err
		}
		latencies = append(latencies, time.Since(start))
	}
	return latencies, ctx.Err()
}

func (r *Report) addLatencies(name string, latencies []time.Duration) {
	summary := workload.Summarize(latencies)
	r.add(name+", samples", float64(summary.Count), "")
	r.add(name+", p50", summary.P50, "ms")
	r.add(name+", p99", summary.P99, "ms")
	r.add(name+", maximum", summary.Max, "ms")
}

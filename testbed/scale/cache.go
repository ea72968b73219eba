package scale

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/cloudsoda/go-smb2"
	"golang.org/x/sync/errgroup"

	"sitefs/testbed/cluster"
	"sitefs/testbed/workload"
)

const (
	concurrentReaderCount = 4
	randomReadCount       = 10
	deltaRoundCount       = 3
	// reuseInterval exceeds the time within which the gateway counts reads of a file as one use.
	reuseInterval = 62 * time.Second
)

// CacheOptions configures MeasureCache.
type CacheOptions struct {
	Cluster                                       cluster.Options
	FileMebibytes, DeltaMebibytes, CacheGibibytes int
	SkipScan                                      bool
}

type cacheRun struct {
	*deployment
	CacheOptions
	report *Report
	file   payloadFile
}

// MeasureCache measures reads and delta transfer at the far site, checks that a scan does not evict
// a file in use, and restarts a gateway whose cache index has CacheGibibytes of chunks.
func MeasureCache(ctx context.Context, options CacheOptions) (*Report, error) {
	run := &cacheRun{CacheOptions: options, report: &Report{logger: options.Cluster.Logger}}
	run.file = newPayloadFile("model.rvt", int64(options.FileMebibytes)*mebibyte)
	err := run.runSteps(ctx, "cache", int64(2*options.CacheGibibytes+1)<<10+int64(4*options.FileMebibytes), run.measureReads, run.measureDeltas, run.measureLargeCache)
	if err == nil && !options.SkipScan {
		err = run.runSteps(ctx, "scan", int64(2*options.FileMebibytes), run.checkScan)
	}
	return run.report, err
}

func (r *cacheRun) runSteps(ctx context.Context, name string, cacheMebibytes int64, steps ...func(context.Context) error) (err error) {
	options := r.CacheOptions.Cluster
	options.GatewayConfig = append([]string{fmt.Sprintf("[cache]\nmax_size = \"%dMiB\"\n", cacheMebibytes)}, options.GatewayConfig...)
	if r.deployment, err = launchDeployment(ctx, options, name, 3); err != nil {
		return err
	}
	defer r.stop(&err)
	for _, step := range steps {
		if err := step(ctx); err != nil {
			return err
		}
	}
	return nil
}

// publishFile saves file at the near site and waits until the far site lists it.
func (r *cacheRun) publishFile(ctx context.Context, file payloadFile) error {
	if err := file.write(ctx, r.clients[nearSite]); err != nil {
		return err
	}
	return workload.WaitForSize(ctx, r.clients[farSite], file.path, file.size, readyTimeout)
}

func (r *cacheRun) measureReads(ctx context.Context) error {
	if err := r.publishFile(ctx, r.file); err != nil {
		return err
	}
	if err := r.measureRandomReads(ctx); err != nil {
		return err
	}
	meter, err := r.startLinkMeter(ctx, farSite)
	if err = errors.Join(err, r.file.verify(ctx, r.clients[farSite])); err != nil {
		return err
	}
	r.report.add("cold sequential read, share of the link", meter.computeUsePercent(r.file.size), "%")

	meter, err = r.startLinkMeter(ctx, middleSite)
	files := slices.Repeat([]payloadFile{r.file}, concurrentReaderCount)
	if err = errors.Join(err, visitItems(ctx, r.deployment, middleSite, len(files), files, verifyOnceVisible)); err != nil {
		return err
	}
	counters, err := meter.readCounters(ctx)
	r.report.add(fmt.Sprintf("%d concurrent cold readers, bytes received per file byte", len(files)), float64(counters.ReceivedBytes)/float64(r.file.size), "")
	return err
}

func (r *cacheRun) measureRandomReads(ctx context.Context) error {
	meter, err := r.startLinkMeter(ctx, farSite)
	if err != nil {
		return err
	}
	var latencies []time.Duration
	err = r.clients[farSite].Run(ctx, operationTimeout, func(share *smb2.Share) error {
		file, err := share.Open(r.file.path)
		if err != nil {
			return err
		}
		buffer, scratch := make([]byte, mebibyte), make([]byte, 4096)
		for index := 0; index <= randomReadCount && err == nil; index++ {
			blockIndex := rand.Int64N(r.file.size / mebibyte)
			expected, start := r.file.generateBlock(buffer, blockIndex)[mebibyte/2:][:len(scratch)], time.Now()
			err = compareRange(file, expected, scratch, blockIndex*mebibyte+mebibyte/2)
			latencies = append(latencies, time.Since(start))
		}
		return errors.Join(err, file.Close())
	})
	if err != nil {
		return err
	}
	counters, err := meter.readCounters(ctx)
	r.report.add("cold 4 KiB read, first of the file", latencies[0].Seconds()*1000, "ms")
	r.report.addLatencies("cold 4 KiB read, later ones", latencies[1:])
	r.report.add("cold 4 KiB reads, received for each", float64(counters.ReceivedBytes)/1024/float64(len(latencies)), "KiB")
	return err
}

// measureDeltas rewrites a file at the far site and times it from the acknowledgement until the near
// site has served the inserted bytes. Every byte is checked afterwards.
func (r *cacheRun) measureDeltas(ctx context.Context) error {
	const path = "delta.rvt"
	content := workload.NewVersion(int64(r.DeltaMebibytes) * mebibyte).GenerateContent()
	if err := workload.Write(ctx, r.clients[nearSite], path, workload.StyleRename, content); err != nil {
		return err
	}
	if err := workload.WaitForContent(ctx, r.clients[farSite], path, content, readyTimeout); err != nil {
		return err
	}
	for round := range deltaRoundCount {
		offset, inserted := rand.IntN(len(content)), newPayloadFile("", int64(len(content)/100))
		insertion := inserted.generateAll()
		content = slices.Insert(content, offset, insertion...)
		meter, err := r.startLinkMeter(ctx, farSite)
		if err = errors.Join(err, workload.Write(ctx, r.clients[farSite], path, workload.StyleRename, content)); err != nil {
			return err
		}
		start := time.Now()
		if err := workload.WaitForSize(ctx, r.clients[nearSite], path, int64(len(content)), readyTimeout); err != nil {
			return err
		}
		if err := r.checkRange(ctx, path, insertion, int64(offset)); err != nil {
			return err
		}
		r.report.add(fmt.Sprintf("delta %d, acknowledgement to inserted bytes read", round+1), time.Since(start).Seconds()*1000, "ms")
		counters, err := meter.readCounters(ctx)
		if err = errors.Join(err, r.checkRange(ctx, path, content, 0)); err != nil {
			return err
		}
		r.report.add(fmt.Sprintf("delta %d, acknowledgement to whole file read", round+1), time.Since(start).Seconds()*1000, "ms")
		r.report.add(fmt.Sprintf("delta %d, sent", round+1), float64(counters.SentBytes)/mebibyte, "MiB")
	}
	return nil
}

func (r *cacheRun) checkRange(ctx context.Context, path string, expected []byte, offset int64) error {
	return r.clients[nearSite].Run(ctx, operationTimeout, func(share *smb2.Share) error {
		file, err := share.Open(path)
		if err != nil {
			return err
		}
		var readers errgroup.Group
		readers.SetLimit(requestDepth)
		for block := range slices.Chunk(expected, mebibyte) {
			blockOffset := offset
			readers.Go(func() error { return compareRange(file, block, make([]byte, len(block)), blockOffset) })
			offset += int64(len(block))
		}
		return errors.Join(readers.Wait(), file.Close())
	})
}

// checkScan uses a file twice, reads twice the cache's size, and reads the file while partitioned.
func (r *cacheRun) checkScan(ctx context.Context) error {
	used := newPayloadFile("used.rvt", r.file.size/2)
	if err := errors.Join(r.publishFile(ctx, used), used.verify(ctx, r.clients[farSite])); err != nil {
		return err
	}
	firstUse := time.Now()
	var scanned []payloadFile
	for index := range 16 {
		scanned = append(scanned, newPayloadFile(fmt.Sprintf("archive%d.rvt", index), r.file.size/4))
		if err := r.publishFile(ctx, scanned[index]); err != nil {
			return err
		}
	}
	workload.Sleep(ctx, reuseInterval-time.Since(firstUse))
	if err := visitItems(ctx, r.deployment, farSite, 1, append([]payloadFile{used}, scanned...), payloadFile.verify); err != nil {
		return err
	}
	if err := r.ApplyFault(ctx, cluster.Partition, cluster.FormatSiteName(farSite)); err != nil {
		return err
	}
	if err := used.verify(ctx, r.clients[farSite]); err != nil {
		return fmt.Errorf("the scan evicted a file in use: %w", err)
	}
	if scanned[0].verify(ctx, r.clients[farSite]) == nil {
		return errors.New("the first scanned file is still cached, so the cache exceeds its size")
	}
	r.report.add("file in use still cached after a scan of", float64(4*r.file.size)/mebibyte, "MiB")
	return nil
}

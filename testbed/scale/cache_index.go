package scale

import (
	"context"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"path/filepath"
	"time"

	"sitefs/internal/platform"
	"sitefs/internal/storage/cache/blockfile"
	"sitefs/internal/storage/cache/chunker"
	"sitefs/internal/storage/cache/slab"
	"sitefs/internal/storage/kv"
	"sitefs/testbed/cluster"
	"sitefs/testbed/workload"
)

const (
	syntheticFileBytes = 64 * mebibyte
	// linksPerFile stays below the hard-link limit of common file systems.
	linksPerFile = 1000
	restartCount = 3
)

// measureLargeCache compares the far site before and after its cache grows by synthetic chunks.
func (r *cacheRun) measureLargeCache(ctx context.Context) error {
	if err := r.measureRestart(ctx, "small cache", 0); err != nil {
		return err
	}
	name := cluster.FormatSiteName(farSite)
	if err := r.ApplyFault(ctx, cluster.Kill, name); err != nil {
		return err
	}
	if err := r.addSyntheticChunks(ctx, filepath.Join(r.options.Directory, name, "data")); err != nil {
		return err
	}
	// The index was filled hundreds of times faster than a link can fill it, so its compactions are behind.
	return r.measureRestart(ctx, fmt.Sprintf("%d GiB cache", r.CacheGibibytes), time.Duration(r.CacheGibibytes)*20*time.Millisecond)
}

func (r *cacheRun) measureRestart(ctx context.Context, label string, compactionTime time.Duration) error {
	head := r.file
	head.size = 4096
	for round := range restartCount {
		elapsed, err := r.restartSite(ctx, farSite, head)
		if err != nil {
			return err
		}
		r.report.add(fmt.Sprintf("%s, serving after kill %d", label, round+1), elapsed.Seconds(), "s")
		if round == 0 {
			workload.Sleep(ctx, compactionTime)
		}
	}
	// A meter of the link would also count the download that verifies a save whose confirmation a kill has lost.
	name := cluster.FormatSiteName(farSite)
	if err := r.ApplyFault(ctx, cluster.Partition, name); err != nil {
		return err
	}
	startTime := time.Now()
	if err := r.file.verify(ctx, r.clients[farSite]); err != nil {
		return fmt.Errorf("read a cached file after a restart, without the link: %w", err)
	}
	r.report.add(label+", cached read", float64(r.FileMebibytes)/time.Since(startTime).Seconds(), "MiB/s")
	residentBytes, err := r.readPeakResidentBytes(farSite)
	r.report.add(label+", peak resident memory", float64(residentBytes)/mebibyte, "MiB")
	return errors.Join(err, r.ApplyFault(ctx, cluster.Heal, name))
}

// addSyntheticChunks adds index records and files through the cache's own code. The files are sparse
// and the keys random, so the chunks take no disk space and are never read.
func (r *cacheRun) addSyntheticChunks(ctx context.Context, stateDirectory string) (err error) {
	index, err := kv.OpenPebble(filepath.Join(stateDirectory, "cache-index"), kv.Options{CacheBytes: 64 * mebibyte, Logger: r.options.Logger})
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, index.Close()) }()
	disk, err := platform.OpenDirectory(stateDirectory)
	if err != nil {
		return err
	}
	store, err := slab.Open(slab.Config{Runtime: platform.System{}, Disk: disk, KV: index, Logger: r.options.Logger, Directory: "cache", MaxBytes: math.MaxInt64})
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, store.Close()) }()
	random, checksums := rand.NewChaCha8([32]byte{}), blockfile.Compute(make([]byte, chunker.DefaultAverageBytes))
	items, fileCount := make([]slab.FileItem, syntheticFileBytes/checksums.Size), r.CacheGibibytes<<30/syntheticFileBytes
	for fileIndex := 0; fileIndex < fileCount && err == nil; fileIndex++ {
		for position := range items {
			items[position] = slab.FileItem{Offset: int64(position) * checksums.Size, Checksums: checksums}
			_, _ = random.Read(items[position].Key[:]) // It cannot fail.
		}
		source := fmt.Sprint("synthetic", fileIndex/linksPerFile)
		if fileIndex%linksPerFile == 0 {
			err = createSparseFile(disk, source)
		}
		err = errors.Join(err, ctx.Err(), store.Adopt(source, syntheticFileBytes, items))
	}
	r.report.add("synthetic chunks", float64(fileCount*len(items)), "")
	r.report.add("cache index on disk", float64(index.SizeBytes())/mebibyte, "MiB")
	return err
}

func createSparseFile(disk platform.Disk, name string) error {
	file, err := disk.Create(name)
	if err != nil {
		return err
	}
	return errors.Join(file.Truncate(syntheticFileBytes), file.Close())
}

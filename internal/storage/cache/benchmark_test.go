package cache

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"syscall"
	"testing"
	"time"

	"sitefs/internal/platform"
	"sitefs/internal/storage/journal"
	"sitefs/internal/storage/kv"
	"sitefs/internal/storage/objectstore"
	"sitefs/internal/storage/record"
)

const benchmarkFileBytes = 100 << 20

// openBenchmarkCache returns a running Cache with default sizes on the real disk.
func openBenchmarkCache(b *testing.B) *Cache {
	directory, store := b.TempDir(), newTestStore()
	disk, err := platform.OpenDirectory(directory)
	requireNoError(b, err)
	index, err := kv.OpenPebble(directory+"/index", kv.Options{})
	requireNoError(b, err)
	log, err := journal.Open(journal.Config{Runtime: platform.System{}, Disk: disk})
	requireNoError(b, err)
	c, err := Open(Config{Runtime: platform.System{}, Disk: disk, Journal: log, KV: index, Store: store, MaxCacheBytes: 1 << 30})
	requireNoError(b, err)
	c.FinishRecovery()
	result := make(chan error)
	go func() { result <- c.Run(b.Context()) }()
	b.Cleanup(func() { requireNoError(b, errors.Join(<-result, c.Close(), log.Close(), index.Close())) })
	return c
}

// reportProcessorTime adds a figure that other load on the machine changes less than elapsed time.
func reportProcessorTime(b *testing.B) (stop func()) {
	read := func() time.Duration {
		var usage syscall.Rusage
		requireNoError(b, syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
		return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
	}
	start := read()
	b.ReportAllocs()
	b.ResetTimer()
	return func() { b.ReportMetric(float64((read()-start).Microseconds())/float64(b.N), "cpu-µs/op") }
}

func saveDurably(b *testing.B, c *Cache, data []byte) *record.Content {
	working := c.NewWorkingCopy(nil)
	defer working.Close()
	for offset := 0; offset < len(data); offset += 1 << 20 {
		requireNoError(b, working.WriteAt(context.Background(), data[offset:min(len(data), offset+1<<20)], int64(offset)))
	}
	content, err := working.Seal(context.Background())
	requireNoError(b, errors.Join(err, c.config.Journal.Sync(context.Background())))
	return content
}

func storeContent(b *testing.B, c *Cache, content *record.Content) *record.Content {
	manifest, payload, err := c.Prepare(b.Context(), content, nil, nil)
	requireNoError(b, err)
	location := &record.Location{Key: fmt.Sprintf("entries/%x", manifest.Hash)}
	if len(payload) == 0 {
		_, err = c.config.Store.Put(b.Context(), location.Key, record.EncodeEntryObject(&record.EntryHeader{Head: &record.Version{}, Manifests: []*record.Manifest{manifest}}, nil), objectstore.Condition{})
	}
	requireNoError(b, errors.Join(err, c.Promote(content, manifest, location)))
	c.Release(content)
	return &record.Content{Size: manifest.Size, Hash: manifest.Hash, Location: location}
}

func BenchmarkSave(b *testing.B) {
	for _, size := range []int{64 << 10, benchmarkFileBytes} {
		b.Run(fmt.Sprint(size>>10, "KiB"), func(b *testing.B) {
			c, data := openBenchmarkCache(b), makeData(1, size)
			b.SetBytes(int64(size))
			defer reportProcessorTime(b)()
			for range b.N {
				c.Release(saveDurably(b, c, data))
			}
		})
	}
}

func BenchmarkSaveAndStoreConcurrently(b *testing.B) {
	c := openBenchmarkCache(b)
	b.SetBytes(64 << 10)
	defer reportProcessorTime(b)()
	b.RunParallel(func(iterations *testing.PB) {
		for data := makeData(1, 64<<10); iterations.Next(); {
			binary.LittleEndian.PutUint64(data, rand.Uint64())
			storeContent(b, c, saveDurably(b, c, data))
		}
	})
}

func BenchmarkPrepareDelta(b *testing.B) {
	c, data := openBenchmarkCache(b), makeData(1, benchmarkFileBytes)
	base := storeContent(b, c, saveDurably(b, c, data))
	edited := saveDurably(b, c, slices.Insert(data, 1<<20, makeData(2, 1<<20)...))
	b.SetBytes(edited.Size)
	defer reportProcessorTime(b)()
	for range b.N {
		_, _, err := c.Prepare(b.Context(), edited, base, nil)
		requireNoError(b, err)
	}
}

func BenchmarkCachedRead(b *testing.B) {
	for _, size := range []int64{4 << 10, 64 << 10, 1 << 20} {
		b.Run(fmt.Sprint(size>>10, "KiB"), func(b *testing.B) {
			c, buffer := openBenchmarkCache(b), make([]byte, size)
			stored := storeContent(b, c, saveDurably(b, c, makeData(1, benchmarkFileBytes)))
			b.SetBytes(size)
			defer reportProcessorTime(b)()
			for range b.N {
				_, err := c.ReadAt(b.Context(), stored, buffer, rand.Int64N(stored.Size/size)*size)
				requireNoError(b, err)
			}
		})
	}
}

// BenchmarkWriteLog saves files with and without a log entry for each write.
func BenchmarkWriteLog(b *testing.B) {
	for _, file := range []struct{ writeBytes, writeCount int }{{64 << 10, 1}, {64 << 10, 8}, {4 << 10, 64}, {4 << 10, 4096}, {1 << 20, 64}} {
		for _, isLogged := range []bool{false, true} {
			b.Run(fmt.Sprintf("%dx%dKiB/logged=%t", file.writeCount, file.writeBytes>>10, isLogged), func(b *testing.B) {
				c, data := openBenchmarkCache(b), makeData(1, file.writeBytes)
				var writeDuration time.Duration
				defer reportProcessorTime(b)()
				for range b.N {
					working, startTime := c.NewWorkingCopy(nil), time.Now()
					for index := range file.writeCount {
						requireNoError(b, working.WriteAt(b.Context(), data, int64(index*len(data))))
						if isLogged {
							_, err := working.AppendToLog(b.Context(), data[:500], startTime)
							requireNoError(b, errors.Join(err, c.config.Journal.Flush()))
						}
					}
					writeDuration += time.Since(startTime)
					content, err := working.Seal(b.Context())
					working.Close()
					requireNoError(b, errors.Join(err, c.config.Journal.Sync(b.Context())))
					c.Release(content)
				}
				b.ReportMetric(float64(writeDuration.Microseconds())/float64(b.N*file.writeCount), "µs/write")
			})
		}
	}
}

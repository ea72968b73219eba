package scenarios

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"path/filepath"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"sitefs/internal/filesystem/vfs"
	"sitefs/internal/platform"
	"sitefs/internal/server/site"
	"sitefs/internal/storage/kv"
	"sitefs/internal/storage/objectstore/memstore"
)

const benchmarkDirectory = "projects/2027/drawings"

// startBenchmarkSite runs one site on the real disk, with a bucket in memory.
func startBenchmarkSite(b *testing.B) *site.Site {
	directory, logger := b.TempDir(), slog.New(slog.DiscardHandler)
	openStore := func(name string) kv.Store {
		store, err := kv.OpenPebble(filepath.Join(directory, name), kv.Options{Logger: logger})
		if err != nil {
			b.Fatal(err)
		}
		b.Cleanup(func() { _ = store.Close() })
		return store
	}
	disk, err := platform.OpenDirectory(directory)
	if err != nil {
		b.Fatal(err)
	}
	config := site.Config{Runtime: platform.System{}, Logger: logger, Name: "A", Bucket: memstore.New(time.Now), Prefix: bucketPrefix, State: openStore("state")}
	config.Journal.Disk, config.Cache.Disk, config.Cache.KV, config.Index.KV = disk, disk, openStore("items"), openStore("index")
	s, err := site.Open(config)
	if err != nil {
		b.Fatal(err)
	}
	ctx, cancel := context.WithCancel(context.Background())
	var tasks sync.WaitGroup
	tasks.Go(func() { _ = s.Run(ctx) })
	b.Cleanup(func() {
		cancel()
		tasks.Wait()
		_ = errors.Join(s.Cache.Close(), s.Index.Close(), s.Journal.Close())
	})
	return s
}

func BenchmarkVolume(b *testing.B) {
	const fileCount = 200
	s := startBenchmarkSite(b)
	data := make([]byte, 4096)
	owner := client{b.Context(), s.Volume, vfs.Client{User: "owner"}}
	err := errors.Join(owner.makeDirectory("projects", nil), owner.makeDirectory("projects/2027", nil), owner.makeDirectory(benchmarkDirectory, nil))
	names := make([]string, fileCount)
	for index := range names {
		names[index] = fmt.Sprintf("%s/plan %d.dwg", benchmarkDirectory, index)
		err = errors.Join(err, owner.write(names[index], fmt.Appendf(data[:4090:4090], "%06d", index)))
	}
	if err != nil {
		b.Fatal(err)
	}
	for s.Replica.Statistics().PendingCount > 0 {
		time.Sleep(100 * time.Millisecond)
	}
	var lastID atomic.Int64
	run := func(name string, operation func(id int64) error) {
		b.Run(name, func(b *testing.B) {
			b.ReportAllocs()
			b.RunParallel(func(iterations *testing.PB) {
				for iterations.Next() {
					if err := operation(lastID.Add(1)); err != nil {
						b.Error(err)
					}
				}
			})
		})
	}
	run("stat", func(id int64) error {
		_, err := s.Volume.Stat(owner.identity, names[id%fileCount])
		return err
	})
	run("read", func(id int64) error {
		_, err := owner.read(names[id%fileCount])
		return err
	})
	run("first-read", func(id int64) error {
		_, err := client{owner.ctx, s.Volume, vfs.Client{User: fmt.Sprint(id)}}.read(names[id%fileCount])
		return err
	})
	run("save", func(id int64) error {
		temporaryName := fmt.Sprintf("%s/%d.tmp", benchmarkDirectory, id)
		return errors.Join(owner.write(temporaryName, fmt.Appendf(data[:4090:4090], "%06d", id)), owner.rename(temporaryName, names[id%fileCount]))
	})
}

// BenchmarkStoredSave measures uncontended saves. Each client has a directory, and waits until its save is stored.
func BenchmarkStoredSave(b *testing.B) {
	s := startBenchmarkSite(b)
	var lastID atomic.Int64
	for _, style := range []string{"truncate", "word", "autocad"} {
		b.Run(style, func(b *testing.B) {
			b.ReportAllocs()
			b.SetParallelism(32)
			b.RunParallel(func(iterations *testing.PB) {
				directory := fmt.Sprint(lastID.Add(1))
				user, name := client{b.Context(), s.Volume, vfs.Client{User: directory}}, directory+"/plan.dwg"
				err := errors.Join(user.makeDirectory(directory, nil), user.write(name, nil))
				for err == nil && iterations.Next() {
					for start := time.Now(); s.Replica.Statistics().OldestPendingAge > time.Since(start); {
						time.Sleep(50 * time.Millisecond)
					}
					err = user.save(style, name, fmt.Appendf(make([]byte, 4090, 4096), "%06d", lastID.Add(1)))
				}
				if err != nil {
					b.Error(err)
				}
			})
		})
	}
}

package cache

import (
	"bytes"
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"sitefs/internal/platform/memdisk"
	"sitefs/internal/storage/kv"
	"sitefs/internal/storage/objectstore"
	"sitefs/internal/storage/record"
)

// corruptData flips a bit of data wherever a file under prefix holds it.
func corruptData(t *testing.T, disk *memdisk.Disk, prefix string, data []byte) {
	t.Helper()
	isFound := false
	for _, name := range disk.FileNames() {
		file, err := disk.Open(name)
		requireNoError(t, err)
		content := make([]byte, 1<<20)
		count, _ := file.ReadAt(content, 0)
		if offset := bytes.Index(content[:count], data); offset >= 0 && strings.HasPrefix(name, prefix) {
			_, err = file.WriteAt([]byte{data[0] ^ 1}, int64(offset))
			requireNoError(t, errors.Join(err, file.Sync()))
			isFound = true
		}
	}
	if !isFound {
		t.Fatalf("no file under %q holds the data", prefix)
	}
}

func TestDamagedLocalContentIsNeitherServedNorUploaded(t *testing.T) {
	for _, size := range []int{1000, 100_000} {
		site, data, otherData := newTestSite(t, newTestStore(), Config{}), makeData(1, size), makeData(2, size)
		content, other := site.save(nil, data, 0), site.save(nil, otherData, 0)
		corruptData(t, site.disk, "", data[500:532])
		site = site.restart(content, other)
		_, err := site.read(content)
		requireError(t, err, ErrDamaged)
		_, _, err = site.Prepare(t.Context(), content, nil, nil)
		requireError(t, err, ErrDamaged)
		site.assertContent(other, otherData)
	}
}

func TestDamagedCachedContentIsFetchedAgain(t *testing.T) {
	for _, size := range []int{1000, 100_000} {
		site, data := newTestSite(t, newTestStore(), Config{}), makeData(1, size)
		stored := site.publish(data)
		corruptData(t, site.disk, "cache/", data[500:508])
		site.assertContent(stored, data)
		if site.Statistics().DamagedCount != 1 || !site.IsCached(stored) {
			t.Fatalf("statistics are %+v, expected one damaged item that is cached again", site.Statistics())
		}
	}
}

func TestCorruptResponsesAreRetriedAndNeverServed(t *testing.T) {
	for _, size := range []int{1000, 10_000} {
		store, data := newTestStore(), makeData(1, size)
		stored := newTestSite(t, store, Config{}).publish(data)
		var remaining atomic.Int64
		store.afterGet = func(object *objectstore.Object) {
			if remaining.Add(-1) >= 0 && len(object.Body) != int(object.Size) || remaining.Load() >= 0 && size == 1000 {
				object.Body = bytes.Clone(object.Body)
				object.Body[len(object.Body)-1] ^= 1
			}
		}
		remaining.Store(2)
		newTestSite(t, store, Config{}).assertContent(stored, data)
		remaining.Store(1000)
		_, err := newTestSite(t, store, Config{}).read(stored)
		requireError(t, err, ErrUnavailable)
	}
}

func TestSyncContentCachesAManifestThatAFullDiskRefused(t *testing.T) {
	store, data := newTestStore(), makeData(1, 10_000)
	stored := newTestSite(t, store, Config{}).publish(data)
	site := newTestSite(t, store, Config{})
	site.disk.SetCapacity(site.disk.UsedBytes())
	site.assertContent(stored, data)
	site.disk.SetCapacity(1 << 30)
	site.assertContent(stored, data)
	site.SyncContent(t.Context(), stored)
	store.isUnreachable.Store(true)
	site.restart().assertContent(stored, data)
}

func TestReadFailsInTimeOnAFlappingLink(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store := newTestStore()
		stored := newTestSite(t, store, Config{}).publish(makeData(1, 1000))
		store.afterGet = func(*objectstore.Object) { <-t.Context().Done() }
		// Other requests get responses often enough that the store never counts as unreachable.
		site := newTestSite(t, store, Config{GetStoreSilence: func() time.Duration { return 2 * time.Second }})
		startTime := time.Now()
		_, err := site.read(stored)
		requireError(t, err, ErrUnavailable)
		if elapsed := time.Since(startTime); elapsed > 5*time.Second {
			t.Fatalf("read failed after %v, expected at most 5s", elapsed)
		}
	})
}

func TestReadFailsInTimeOnAThrottlingStore(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store := newTestStore()
		stored, site := newTestSite(t, store, Config{}).publish(makeData(1, 1000)), newTestSite(t, store, Config{})
		store.isThrottling.Store(true)
		startTime := time.Now()
		_, err := site.read(stored)
		requireError(t, err, ErrUnavailable)
		assertAtMost(t, "seconds until the read failed", int64(time.Since(startTime).Seconds()), 4)

		store.isThrottling.Store(false)
		time.Sleep(time.Second)
		if !site.IsCached(stored) {
			t.Fatal("the content is not cached, expected the fetch to continue without its reader")
		}
	})
}

func TestReadFailsInTimeIfOnlyItsRequestIsUnanswered(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store := newTestStore()
		stored, site := newTestSite(t, store, Config{}).publish(makeData(1, 1000)), newTestSite(t, store, Config{})
		store.delayGet = func(ctx context.Context) error {
			<-ctx.Done()
			return ctx.Err()
		}
		startTime := time.Now()
		_, err := site.read(stored)
		requireError(t, err, ErrUnavailable)
		assertAtMost(t, "seconds until the read failed", int64(time.Since(startTime).Seconds()), 21)
		time.Sleep(5 * time.Minute) // The fetch ends without its reader.
	})
}

func TestReadWaitsForASlowResponse(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store, data := newTestStore(), makeData(1, 1000)
		stored, site := newTestSite(t, store, Config{}).publish(data), newTestSite(t, store, Config{})
		store.delayGet = func(ctx context.Context) error {
			for range 4 {
				time.Sleep(10 * time.Second)
				objectstore.ReportReceived(ctx)
			}
			return nil
		}
		site.assertContent(stored, data)
	})
}

func TestSealedContentSurvivesEveryFailedOperation(t *testing.T) {
	for index, operationCount := int64(1), int64(1); index <= operationCount; index++ {
		site := newTestSite(t, newTestStore(), Config{})
		var count atomic.Int64
		site.disk.SetHook(func(memdisk.Operation, string) error {
			if count.Add(1) == index {
				return syscall.EIO
			}
			return nil
		})
		var acknowledged []sealedState
		working, model := site.NewWorkingCopy(nil), []byte(nil)
		for step, size := range []int{100, 900, 3000, 40_000, 10, 17_000} {
			if data := makeData(uint64(step), size); working.WriteAt(t.Context(), data, int64(step*700)) == nil {
				model = writeModel(model, data, step*700)
			}
			if content, err := working.Seal(t.Context()); err == nil && site.config.Journal.Sync(t.Context()) == nil {
				acknowledged = append(acknowledged, sealedState{content, bytes.Clone(model)})
			}
		}
		operationCount = count.Load()
		recovered := openTestSite(t, site.store, site.config, site.disk.CloneAfterPowerLoss(rand.NewPCG(uint64(index), 0)), kv.NewMemory())
		for _, state := range acknowledged {
			recovered.assertContent(state.content, state.data)
		}
	}
}

func TestOutage(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store, data := newTestStore(), makeData(1, 50_000)
		writer, site := newTestSite(t, store, Config{}), newTestSite(t, store, Config{MaxJournalBytes: 100_000})
		fetched, uncached := writer.publish(data), writer.publish(makeData(2, 50_000))
		requireNoError(t, site.Fetch(t.Context(), fetched))
		own := site.save(nil, data[:1000], 0)
		site.upload(own, nil)

		store.isUnreachable.Store(true)
		site = site.restart()
		site.assertContent(fetched, data)
		site.assertContent(own, data[:1000])
		startTime := time.Now()
		_, err := site.read(uncached)
		requireError(t, err, ErrUnavailable)
		assertAtMost(t, "seconds until the read failed", int64(time.Since(startTime).Seconds()), 4)

		pending, working := site.save(nil, data, 0), site.NewWorkingCopy(nil)
		requireNoError(t, working.WriteAt(t.Context(), data[:40_000], 0))
		requireError(t, working.WriteAt(t.Context(), data, 40_000), ErrJournalFull)
		site.assertContent(site.seal(working), data[:40_000])
		site.assertContent(pending, data)
	})
}

func TestSmallFilesFillTheJournalByRecordCount(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store, data := newTestStore(), makeData(1, 10)
		site := newTestSite(t, store, Config{MaxJournalRecords: 40})
		store.isUnreachable.Store(true)
		var pending []*record.Content
		for site.CheckSpace() == nil {
			pending = append(pending, site.save(nil, data, 0))
			assertAtMost(t, "accepted saves", int64(len(pending)), 40)
		}
		requireError(t, site.NewWorkingCopy(nil).WriteAt(t.Context(), data, 0), ErrJournalFull)

		store.isUnreachable.Store(false)
		for _, content := range pending {
			site.upload(content, nil)
		}
		site.assertContent(site.save(nil, data, 0), data)
	})
}

func TestBulkWriterWaitsWhileTheJournalDrains(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		site, data := newTestSite(t, newTestStore(), Config{MaxJournalBytes: 100_000}), makeData(1, 70_000)
		pending := site.save(nil, data, 0)
		var bulk atomic.Pointer[record.Content]
		go func() { bulk.Store(site.save(nil, data, 0)) }()
		synctest.Wait()
		site.assertContent(site.save(nil, data[:1000], 0), data[:1000])
		if bulk.Load() != nil {
			t.Fatal("the bulk write overfilled the journal")
		}
		site.upload(pending, nil)
		synctest.Wait()
		site.assertContent(bulk.Load(), data)
	})
}

func TestFullDiskEvictsTheCacheBeforeItRefusesASave(t *testing.T) {
	site, data := newTestSite(t, newTestStore(), Config{}), makeData(1, 200_000)
	cached := site.publish(makeData(2, 200_000))
	site.disk.SetCapacity(site.disk.UsedBytes() + 50_000)
	site.store.isUnreachable.Store(true)
	pending := site.save(nil, data, 0)
	if site.IsCached(cached) {
		t.Fatal("the content is still cached")
	}
	requireError(t, site.NewWorkingCopy(nil).WriteAt(t.Context(), data, 0), ErrJournalFull)
	site.restart(pending).assertContent(pending, data)
}

func TestOverwritesDoNotFillTheJournal(t *testing.T) {
	site := newTestSite(t, newTestStore(), Config{MaxJournalBytes: 300_000})
	working, model := site.NewWorkingCopy(nil), []byte(nil)
	for step := range 2000 {
		data, offset := makeData(uint64(step), 1000), step%7*900
		requireNoError(t, working.WriteAt(t.Context(), data, int64(offset)))
		model = writeModel(model, data, offset)
	}
	site.assertContent(site.seal(working), model)
}

func TestRunRemovesReleasedFiles(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		site := newTestSite(t, newTestStore(), Config{})
		ctx, cancel := context.WithCancel(t.Context())
		result := make(chan error)
		go func() { result <- site.Run(ctx) }()
		site.Release(site.save(nil, makeData(1, 200_000), 0))
		time.Sleep(time.Second)
		assertAtMost(t, "disk bytes", site.disk.UsedBytes(), 20_000)
		cancel()
		requireNoError(t, errors.Join(<-result, site.Close()))
	})
}

func TestBaseOfAnUnstoredEditIsNotEvicted(t *testing.T) {
	store, data := newTestStore(), makeData(1, 2000)
	site := newTestSite(t, store, Config{MaxCacheBytes: 50_000})
	base := site.publish(data)
	edit := site.save(base, []byte("edit"), 2000)
	site = site.restart(edit)
	for seed := range uint64(20) {
		site.publish(makeData(2+seed, 20_000))
	}
	// A lifecycle rule removes the base's version.
	requireNoError(t, store.Delete(t.Context(), base.Location.Key, base.Location.VersionId))
	newTestSite(t, store, Config{}).assertContent(site.upload(edit, base), append(data, "edit"...))
}

func TestEvictionForAWriteKeepsPinnedContentDurable(t *testing.T) {
	store := newTestStore()
	writer, site := newTestSite(t, store, Config{}), newTestSite(t, store, Config{})
	pinned := writer.publish(makeData(1, 10_000))
	requireNoError(t, errors.Join(site.Pin(t.Context(), "name", pinned), site.Fetch(t.Context(), writer.publish(makeData(2, 200_000)))))
	site.maintain()
	site.disk.SetCapacity(site.disk.UsedBytes() + 50_000)
	site.save(nil, makeData(3, 100_000), 0)
	// The removal of the evicted file reaches the disk, and no unsynced data does.
	requireNoError(t, site.disk.SyncDirectory("cache"))
	store.isUnreachable.Store(true)
	site.restart().assertContent(pinned, makeData(1, 10_000))
}

func TestStartVerifiesTheCacheOnlyIfItWasNotSynced(t *testing.T) {
	store := newTestStore()
	writer, site := newTestSite(t, store, Config{}), newTestSite(t, store, Config{})
	countReadsAtStart := func() (readCount int) {
		disk := site.disk.Clone()
		disk.SetHook(func(operation memdisk.Operation, name string) error {
			if operation == memdisk.OperationRead && strings.HasPrefix(name, "cache/") {
				readCount++
			}
			return nil
		})
		openTestSite(t, store, site.config, disk, site.index.Clone())
		return readCount
	}
	for seed := range uint64(2) {
		requireNoError(t, site.Fetch(t.Context(), writer.publish(makeData(seed, 10_000))))
		if countReadsAtStart() == 0 {
			t.Fatal("a start did not verify unsynced items")
		}
		site.maintain()
		assertAtMost(t, "reads of a synced cache", int64(countReadsAtStart()), 0)
	}
}

func TestPinFetchesDamagedItemsAgain(t *testing.T) {
	for seed := range 16 {
		site, data := newTestSite(t, newTestStore(), Config{}), makeData(1, []int{1500, 100_000}[seed%2])
		stored := site.publish(data)
		requireNoError(t, site.items.Close())
		for _, name := range slices.DeleteFunc(site.disk.FileNames(), func(name string) bool { return !strings.HasPrefix(name, "cache/") }) {
			file, err := site.disk.Open(name)
			requireNoError(t, err)
			fileBytes, _ := file.Size()
			_, err = file.WriteAt([]byte("corrupt"), fileBytes*int64(seed)/16)
			requireNoError(t, errors.Join(err, file.Sync()))
		}
		site = site.restart()
		requireNoError(t, site.Pin(t.Context(), "pin", stored))
		site.store.isUnreachable.Store(true)
		site.assertContent(stored, data)
	}
}

func TestContentIsCachedAgainAfterTheLossOfItsFiles(t *testing.T) {
	for _, damage := range []string{"remove", "truncate", "zero"} {
		for _, size := range []int{1500, 100_000} {
			site, data := newTestSite(t, newTestStore(), Config{}), makeData(1, size)
			stored := site.publish(data)
			requireNoError(t, site.items.Close())
			for _, name := range slices.DeleteFunc(site.disk.FileNames(), func(name string) bool { return !strings.HasPrefix(name, "cache/") }) {
				file, err := site.disk.Open(name)
				requireNoError(t, err)
				fileBytes, _ := file.Size()
				requireNoError(t, file.Truncate(0))
				if damage == "zero" {
					requireNoError(t, file.Truncate(fileBytes))
				}
				if requireNoError(t, file.Sync()); damage == "remove" {
					requireNoError(t, errors.Join(site.disk.Remove(name), site.disk.SyncDirectory("cache")))
				}
			}
			site = site.restart()
			_, err := site.ReadAt(t.Context(), stored, make([]byte, 1), 0)
			requireNoError(t, errors.Join(err, site.Fetch(t.Context(), stored)))
			site.maintain()
			site = site.restart()
			site.store.isUnreachable.Store(true)
			site.assertContent(stored, data)
		}
	}
}

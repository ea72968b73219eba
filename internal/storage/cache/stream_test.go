package cache

import (
	"context"
	"errors"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"

	"sitefs/internal/storage/objectstore"
	"sitefs/internal/storage/record"
)

const streamedFileBytes = 200_000

func newStreamingSite(t *testing.T, store *testStore) *testSite {
	site := newTestSite(t, store, Config{})
	site.EnableStreaming()
	return site
}

func listBases(bases ...*record.Content) BaseLister {
	return func() ([]*record.Content, bool) { return bases, true }
}

// writeSlowly writes data in order, and lets the cache's tasks finish or block after each write.
func (s *testSite) writeSlowly(data []byte, bases BaseLister) *WorkingCopy {
	working := s.NewWorkingCopy(nil)
	working.AllowStreaming(bases, ignorePack)
	s.overwriteSlowly(working, data)
	return working
}

func (s *testSite) overwriteSlowly(working *WorkingCopy, data []byte) {
	for offset := 0; offset < len(data); offset += 5000 {
		requireNoError(s.t, working.WriteAt(s.t.Context(), data[offset:min(len(data), offset+5000)], int64(offset)))
		synctest.Wait()
	}
}

func (s *testSite) sealAndClose(working *WorkingCopy) *record.Content {
	defer working.Close()
	return s.seal(working)
}

func (s *testSite) assertUploadedBytes(minimum, maximum int64) {
	s.t.Helper()
	if actual := s.Statistics().UploadedBytes; actual < minimum || actual > maximum {
		s.t.Fatalf("%d bytes were uploaded, expected %d to %d", actual, minimum, maximum)
	}
}

// collectUnheldPacks deletes what a collector may delete before any entry names a pack.
func (s *testSite) collectUnheldPacks() (deletedCount int) {
	holds := s.ListHolds()
	page, err := s.store.ListVersions(s.t.Context(), objectstore.ListOptions{Prefix: record.PackPrefix})
	requireNoError(s.t, err)
	for _, object := range page.Objects {
		if !slices.Contains(holds, record.HashHold(object.Key, "")) {
			requireNoError(s.t, s.store.Delete(s.t.Context(), object.Key, object.VersionID))
			deletedCount++
		}
	}
	return deletedCount
}

func TestStreamedChunksAreSentOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store, expected := newTestStore(), makeData(1, streamedFileBytes)
		site := newStreamingSite(t, store)
		working := site.writeSlowly(expected, listBases())
		site.assertUploadedBytes(streamedFileBytes-2*site.config.PackBytes-1024, streamedFileBytes)
		expected[10]++ // A header that is written last.
		requireNoError(t, working.WriteAt(t.Context(), expected[10:11], 10))
		stored := site.upload(site.sealAndClose(working), nil)
		site.assertUploadedBytes(streamedFileBytes, streamedFileBytes+2048)
		newTestSite(t, store, Config{}).assertContent(stored, expected)
	})
}

func TestStreamingPassesHolesAndReturnsToThem(t *testing.T) {
	for name, hole := range map[string][2]int{"header": {0, 100}, "middle": {50_000, 60_000}, "first half": {0, 100_000}} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				store, expected := newTestStore(), makeData(1, streamedFileBytes)
				site := newStreamingSite(t, store)
				working := site.writeSlowly(expected[:hole[0]], listBases())
				for _, part := range [][2]int{{hole[1], len(expected)}, hole} {
					for offset := part[0]; offset < part[1]; offset += 5000 {
						requireNoError(t, working.WriteAt(t.Context(), expected[offset:min(part[1], offset+5000)], int64(offset)))
						synctest.Wait()
					}
				}
				site.assertUploadedBytes(streamedFileBytes-2*site.config.PackBytes, streamedFileBytes+2048)
				stored := site.upload(site.sealAndClose(working), nil)
				site.assertUploadedBytes(streamedFileBytes, streamedFileBytes+2048)
				newTestSite(t, store, Config{}).assertContent(stored, expected)
				assert.Equal(t, newTestSite(t, newTestStore(), Config{}).publish(expected).Hash, stored.Hash)
			})
		})
	}
}

func TestStreamResumesOnceItsBaseIsStored(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		site, data := newStreamingSite(t, newTestStore()), makeData(1, streamedFileBytes)
		base := site.save(nil, makeData(2, 10_000), 0)
		working := site.writeSlowly(data, listBases(base))
		defer working.Close()
		site.assertUploadedBytes(0, 0)
		site.upload(base, nil)
		requireNoError(t, working.WriteAt(t.Context(), makeData(3, 5000), streamedFileBytes))
		synctest.Wait()
		site.assertUploadedBytes(streamedFileBytes, streamedFileBytes+16_000)
	})
}

func TestPacksStaySmallWhileTheLinkKeepsUp(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		site := newTestSite(t, newTestStore(), Config{ArePacksForwarded: func() bool { return true }})
		site.EnableStreaming()
		site.writeSlowly(makeData(1, streamedFileBytes), listBases()).Close()
		site.assertUploadedBytes(streamedFileBytes-site.config.PackBytes/smallPacksPerPack, streamedFileBytes+1024)
	})
}

func TestNothingIsStreamedThatTheStoreMayHave(t *testing.T) {
	original := makeData(1, streamedFileBytes)
	edited := slices.Insert(slices.Clone(original), 90_001, makeData(2, 2000)...)
	for _, name := range []string{"cached base", "listed base", "unknown bases", "unstored base", "unchecked volume"} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				store := newTestStore()
				base, site, bases := newTestSite(t, store, Config{}).publish(original), newStreamingSite(t, store), listBases()
				switch name {
				case "cached base":
					site.assertContent(base, original)
				case "listed base":
					bases = listBases(nil, base)
				case "unknown bases":
					bases = func() ([]*record.Content, bool) { return nil, false }
				case "unstored base":
					bases = listBases(site.save(nil, original, 0))
				case "unchecked volume":
					site = newTestSite(t, store, Config{})
				}
				stored := site.upload(site.sealAndClose(site.writeSlowly(edited, bases)), base)
				site.assertUploadedBytes(2000, 5000)
				newTestSite(t, store, Config{}).assertContent(stored, edited)
			})
		})
	}
}

func TestRewritingAFileStreamsEachOffsetOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		site := newStreamingSite(t, newTestStore())
		working := site.writeSlowly(makeData(1, streamedFileBytes), listBases())
		for seed := range uint64(4) {
			site.overwriteSlowly(working, makeData(2+seed, streamedFileBytes))
		}
		working.Close()
		site.assertUploadedBytes(1, streamedFileBytes)
		if holds := site.ListHolds(); len(holds) > 0 || site.getJournalBytes() > 0 {
			t.Fatalf("an abandoned file leaves %d holds and %d journal bytes, expected none", len(holds), site.getJournalBytes())
		}
	})
}

func TestSaveDoesNotNameStreamedPacksThatWereCollected(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store, expected := newTestStore(), makeData(1, streamedFileBytes)
		site := newStreamingSite(t, store)
		content := site.sealAndClose(site.writeSlowly(expected, listBases()))
		if site.collectUnheldPacks() == 0 {
			t.Fatal("no pack was streamed")
		}
		newTestSite(t, store, Config{}).assertContent(site.upload(content, nil), expected)
	})
}

func TestAdoptedPacksAreHeldAndSurviveARestart(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store, expected := newTestStore(), makeData(1, streamedFileBytes)
		site := newStreamingSite(t, store)
		content := site.sealAndClose(site.writeSlowly(expected, listBases()))
		_, _, err := site.Prepare(t.Context(), content, nil, nil)
		requireNoError(t, errors.Join(err, site.config.Journal.Sync(t.Context())))
		if count := site.collectUnheldPacks(); count > 0 {
			t.Fatalf("%d packs of a prepared save are not held", count)
		}
		site = site.restart(content)
		newTestSite(t, store, Config{}).assertContent(site.upload(content, nil), expected)
		site.assertUploadedBytes(0, 0)
	})
}

func TestPrepareWaitsForStreamedPacksInFlight(t *testing.T) {
	for name, expectedErr := range map[string]error{"stored": nil, "refused": objectstore.ErrAccessDenied, "collected": nil} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				store, expected, released := newTestStore(), makeData(1, streamedFileBytes), make(chan struct{})
				var putErr error
				store.beforePut = func() error {
					<-released
					return putErr
				}
				site, result := newStreamingSite(t, store), make(chan error, 1)
				content := site.sealAndClose(site.writeSlowly(expected, listBases()))
				go func() {
					_, _, err := site.Prepare(t.Context(), content, nil, nil)
					result <- err
				}()
				synctest.Wait()
				switch name {
				case "refused":
					putErr = expectedErr
				case "collected":
					site.ListHolds()
				}
				close(released)
				requireError(t, <-result, expectedErr)
				synctest.Wait()
				if store.beforePut = nil; name == "collected" {
					site.collectUnheldPacks()
				}
				newTestSite(t, store, Config{}).assertContent(site.upload(content, nil), expected)
				if expectedErr == nil {
					site.assertUploadedBytes(streamedFileBytes, streamedFileBytes+1024)
				}
			})
		})
	}
}

func TestRecoveredContentIsStreamedUntilPrepare(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store, expected := newTestStore(), makeData(1, streamedFileBytes)
		site := newTestSite(t, store, Config{})
		content := site.save(nil, expected, 0)
		var putCount atomic.Int32
		store.beforePut = func() error {
			if putCount.Add(1) > 3 {
				time.Sleep(time.Second) // The first three are recorded meanwhile.
				return objectstore.ErrAccessDenied
			}
			return nil
		}
		_, _, err := site.Prepare(t.Context(), content, nil, nil)
		requireError(t, err, objectstore.ErrAccessDenied)
		requireNoError(t, site.config.Journal.Sync(t.Context()))
		site, store.beforePut = site.restart(content), nil
		unsentBytes := site.GetUnsentBytes(content)
		assertAtMost(t, "unsent bytes", unsentBytes, streamedFileBytes-2*site.config.PackBytes)
		site.EnableStreaming()
		stop := site.StreamContent(content, listBases())
		synctest.Wait()
		stop()
		site.assertUploadedBytes(unsentBytes/2, unsentBytes+1024)
		newTestSite(t, store, Config{}).assertContent(site.upload(content, nil), expected)
		site.assertUploadedBytes(unsentBytes, unsentBytes+1024)
	})
}

func TestReadWaitsForAnAnnouncedPack(t *testing.T) {
	const expectedWait = time.Second
	for _, name := range []string{"pushed", "corrupt", "lost"} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				store, expected := newTestStore(), makeData(1, 6000)
				stored, reader := newTestSite(t, store, Config{}).publish(expected), newTestSite(t, store, Config{})
				v, err := reader.loadView(t.Context(), stored)
				requireNoError(t, err)
				packID := v.chunks[0].PackId
				object, err := store.Get(t.Context(), record.FormatPackKey(packID), objectstore.GetOptions{})
				requireNoError(t, err)
				if name == "corrupt" {
					object.Body = makeData(2, len(object.Body))
				}
				time.AfterFunc(expectedWait, reader.ExpectPack(packID))
				if name != "lost" {
					time.AfterFunc(expectedWait/2, func() {
						if err := reader.AcceptPack(object.Body, v.chunks); (err != nil) != (name == "corrupt") {
							t.Errorf("AcceptPack returned %v", err)
						}
					})
				}
				getCount, startTime := store.getCount.Load(), time.Now()
				reader.assertContent(stored, expected)
				if isFetched := store.getCount.Load() > getCount; time.Since(startTime) != expectedWait || isFetched == (name == "pushed") {
					t.Fatalf("the read waited %v, expected %v; the pack was fetched: %t", time.Since(startTime), expectedWait, isFetched)
				}
			})
		})
	}
}
func TestPrepareUntilSentNamesEveryUnstoredPack(t *testing.T) {
	for name, expectedErr := range map[string]error{"stored": nil, "refused": objectstore.ErrAccessDenied} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				store, released := newTestStore(), make(chan struct{})
				store.beforePut = func() error {
					<-released
					return expectedErr
				}
				site := newStreamingSite(t, store)
				content := site.sealAndClose(site.writeSlowly(makeData(1, streamedFileBytes), listBases()))
				var announced []*record.Chunk
				ctx := WithPackObserver(t.Context(), func(_ context.Context, chunks []*record.Chunk, _ int64, isStored bool) {
					assert.False(t, isStored)
					announced = append(announced, chunks...)
				})
				manifest, _, pending, err := site.PrepareUntilSent(ctx, content, nil, nil)
				requireNoError(t, err)
				assert.Equal(t, manifest.Chunks, announced)
				for _, chunk := range manifest.Chunks {
					assert.Contains(t, pending.IDs, chunk.PackId)
				}
				close(released)
				requireError(t, pending.Wait(t.Context()), expectedErr)
			})
		})
	}
}

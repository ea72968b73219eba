package cache

import (
	"bytes"
	"slices"
	"sync/atomic"
	"testing"

	"sitefs/internal/storage/objectstore"
	"sitefs/internal/storage/record"
)

const largeBytes = 400 << 10

func assertAtMost(t *testing.T, name string, actual, limit int64) {
	t.Helper()
	if actual > limit {
		t.Fatalf("%s is %d, expected at most %d", name, actual, limit)
	}
}

func deletePacks(t *testing.T, store *testStore, packs []objectstore.ObjectInfo) {
	for _, pack := range packs {
		requireNoError(t, store.Delete(t.Context(), pack.Key, ""))
	}
}

func listPacks(t *testing.T, store *testStore) []objectstore.ObjectInfo {
	page, err := store.List(t.Context(), objectstore.ListOptions{Prefix: "packs/"})
	requireNoError(t, err)
	return page.Objects
}

func TestRewriteWithInsertionTransfersOnlyTheDifference(t *testing.T) {
	store := newTestStore()
	writer, reader := newTestSite(t, store, Config{}), newTestSite(t, store, Config{})
	original := makeData(1, largeBytes)
	base := writer.publish(original)
	reader.assertContent(base, original)
	uploaded, fetched := writer.Statistics().UploadedBytes, reader.Statistics().FetchedBytes

	edited := slices.Insert(original, largeBytes/3, makeData(2, 4<<10)...)
	stored := writer.upload(writer.save(nil, edited, 0), base)
	reader.assertContent(stored, edited)
	if expected := newTestSite(t, newTestStore(), Config{}).publish(edited).Hash; !bytes.Equal(stored.Hash, expected) {
		t.Fatalf("hash is %x with a delta base, expected %x", stored.Hash, expected)
	}
	entry, err := store.Get(t.Context(), stored.Location.Key, objectstore.GetOptions{})
	requireNoError(t, err)
	assertAtMost(t, "uploaded bytes", writer.Statistics().UploadedBytes-uploaded, 6<<10)
	assertAtMost(t, "fetched chunk bytes", reader.Statistics().FetchedBytes-fetched-entry.Size, 6<<10)
}

func TestInPlaceEditOfUncachedFileFetchesOnlyItsSurroundings(t *testing.T) {
	store, expected := newTestStore(), makeData(1, largeBytes)
	base := newTestSite(t, store, Config{}).publish(expected)
	site := newTestSite(t, store, Config{MaxCacheBytes: 1 << 20})
	edited := site.save(base, []byte("edit"), 100_000)
	if store.getCount.Load() != 0 {
		t.Fatal("the save read from the store")
	}
	stored := site.upload(edited, nil)
	assertAtMost(t, "bytes read from the base", site.Statistics().MissBytes+site.Statistics().HitBytes, 8<<10)
	assertAtMost(t, "uploaded bytes", site.Statistics().UploadedBytes, 3<<10)
	copy(expected[100_000:], "edit")
	newTestSite(t, store, Config{}).assertContent(stored, expected)
}

func TestPendingSavesOfOneFileShareChunks(t *testing.T) {
	site, data := newTestSite(t, newTestStore(), Config{}), makeData(1, largeBytes)
	first, second := site.save(nil, data, 0), site.save(nil, append(data, 1), 0)
	for _, content := range []*record.Content{first, second} {
		_, _, err := site.Prepare(t.Context(), content, nil, nil)
		requireNoError(t, err)
	}
	assertAtMost(t, "uploaded bytes", site.Statistics().UploadedBytes, largeBytes+4<<10)
}

func TestSparseFileTakesNoSpace(t *testing.T) {
	store := newTestStore()
	site := newTestSite(t, store, Config{MaxJournalBytes: 4 << 10})
	stored := site.upload(site.save(nil, []byte("end"), 200<<20), nil)
	assertAtMost(t, "uploaded bytes", site.Statistics().UploadedBytes, 4<<10)
	actual := make([]byte, 5)
	_, err := newTestSite(t, store, Config{}).ReadAt(t.Context(), stored, actual, 200<<20-2)
	if err != nil || string(actual) != "\x00\x00end" {
		t.Fatalf("read %q, %v", actual, err)
	}
	requireError(t, site.NewWorkingCopy(nil).Truncate(t.Context(), MaxContentBytes+1), ErrTooLarge)
}

func TestUploadResumesAfterRestart(t *testing.T) {
	t.Run("power loss", func(t *testing.T) {
		testResumedUpload(t, func(site *testSite, content *record.Content) *testSite {
			if site.isSyncNeeded.Load() {
				site.maintain()
			}
			return site.restart(content)
		})
	})
	t.Run("kill", func(t *testing.T) {
		testResumedUpload(t, func(site *testSite, content *record.Content) *testSite {
			site = openTestSite(t, site.store, site.config, site.disk.Clone(), site.index.Clone())
			site.Retain(content)
			site.FinishRecovery()
			return site
		})
	})
}

func testResumedUpload(t *testing.T, restart func(*testSite, *record.Content) *testSite) {
	store, data := newTestStore(), makeData(1, largeBytes)
	site := newTestSite(t, store, Config{TransferWindowBytes: 1})
	content := site.save(nil, data, 0)
	site.isSyncNeeded.Store(false)
	var putCount atomic.Int64
	store.beforePut = func() error {
		if putCount.Add(1) > 40 {
			return objectstore.ErrAccessDenied
		}
		return nil
	}
	_, _, err := site.Prepare(t.Context(), content, nil, nil)
	requireError(t, err, objectstore.ErrAccessDenied)

	store.beforePut, site = nil, restart(site, content)
	stored := site.upload(content, nil)
	assertAtMost(t, "bytes uploaded after the restart", site.Statistics().UploadedBytes, largeBytes-40*8000)
	newTestSite(t, store, Config{}).assertContent(stored, data)
	store.isUnreachable.Store(true)
	site.assertContent(stored, data)
}

// A site has the manifest of an old version whose packs are gone, and equal bytes were stored again.
func TestCollectedPacksAreNeitherReusedNorRead(t *testing.T) {
	store, data := newTestStore(), makeData(1, largeBytes)
	writer, reader := newTestSite(t, store, Config{}), newTestSite(t, store, Config{})
	_, err := reader.ReadAt(t.Context(), writer.publish(data), make([]byte, 1), 5000)
	requireNoError(t, err)
	deletePacks(t, store, listPacks(t, store))
	current := newTestSite(t, store, Config{}).publish(data)

	reader.assertContent(current, data)
	edited := writer.upload(writer.save(current, []byte("edit"), largeBytes), current)
	newTestSite(t, store, Config{}).assertContent(edited, append(data, "edit"...))
}

func TestRenameUploadsNoPacksAndCopiesInlineContent(t *testing.T) {
	store := newTestStore()
	for _, data := range [][]byte{makeData(1, 100), makeData(2, largeBytes)} {
		original, site := newTestSite(t, store, Config{}).publish(data), newTestSite(t, store, Config{})
		renamed := site.upload(original, nil)
		assertAtMost(t, "uploaded bytes", site.Statistics().UploadedBytes, 0)
		requireNoError(t, store.Delete(t.Context(), original.Location.Key, original.Location.VersionId))
		newTestSite(t, store, Config{}).assertContent(renamed, data)
		// The version of original is gone, but the current version of its key has the same hash.
		newTestSite(t, store, Config{}).assertContent(original, data)
	}
}

func TestCompressibleContentIsCompressed(t *testing.T) {
	site := newTestSite(t, newTestStore(), Config{})
	_, payload, err := site.Prepare(t.Context(), site.save(nil, bytes.Repeat([]byte("text "), 200), 0), nil, nil)
	requireNoError(t, err)
	assertAtMost(t, "payload bytes", int64(len(payload)), 100)
}

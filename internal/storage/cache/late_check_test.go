package cache

import (
	"context"
	"fmt"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"sitefs/internal/storage/objectstore"
	"sitefs/internal/storage/record"
)

func TestRewrittenChunksAreNotTakenFromDamagedPacks(t *testing.T) {
	for _, fault := range []string{"missing pack", "damaged pack"} {
		for _, hasRelay := range []bool{false, true} {
			for seed, size := range []int{6000, 30_000, 100_000} {
				t.Run(fmt.Sprintf("%s, relay %t, seed %d", fault, hasRelay, seed), func(t *testing.T) {
					store, config, data := newTestStore(), Config{}, makeData(uint64(seed), size)
					if hasRelay {
						config.Checker = &testChecker{store: store}
					}
					site := newTestSite(t, store, config)
					base := site.publish(data)
					sourceFaults[fault](site, base)
					edited := append(slices.Clone(data), "one more sheet"...)
					stored := site.upload(site.save(nil, edited, 0), base)
					site.waitForLateChecks()
					newTestSite(t, store, Config{}).assertContent(stored, edited)
				})
			}
		}
	}
}

func (s *testSite) waitForLateChecks() {
	require.Eventually(s.t, func() bool { return !s.HasLateCheck() }, time.Minute, time.Millisecond)
}

func TestSaveIsStoredBeforeItsCheckAndKeptUntilIt(t *testing.T) {
	data, isReleased := makeData(1, 30_000), make(chan struct{})
	site, checker, base := newSiteWithSource(t, data)
	checker.beforeCheck = func() { <-isReleased }
	site.upload(site.save(nil, append(slices.Clone(data), 1), 0), base)
	require.Greater(t, site.Statistics().JournalBytes, int64(len(data)))
	close(isReleased)
	site.waitForLateChecks()
	site.maintain()
	require.Less(t, site.Statistics().JournalBytes, int64(len(data)))
}

func TestCheckWithoutARelayDownloadsNothingThatWasPutOrFetched(t *testing.T) {
	store, data := newTestStore(), makeData(1, 200_000)
	author, editor := newTestSite(t, store, Config{}), newTestSite(t, store, Config{})
	base := author.publish(data)
	editor.assertContent(base, data)
	for _, site := range []*testSite{author, editor} {
		site.maintain()
		site = site.restart()
		_, err := site.FetchManifest(t.Context(), base)
		require.NoError(t, err)
		fetchedBytes := site.Statistics().FetchedBytes
		site.upload(site.save(nil, append(slices.Clone(data), 1), 0), base)
		site.waitForLateChecks()
		require.Less(t, site.Statistics().FetchedBytes-fetchedBytes, int64(len(data)/100))
	}
}

// archivingStore refuses to read archivedKey.
type archivingStore struct {
	objectstore.Store
	archivedKey atomic.Value
}

func (s *archivingStore) Get(ctx context.Context, key string, options objectstore.GetOptions) (objectstore.Object, error) {
	if s.archivedKey.Load() == key {
		return objectstore.Object{}, objectstore.ErrArchived
	}
	return s.Store.Get(ctx, key, options)
}

func TestUnreadablePackKeepsTheSaveInTheJournalAndIsNotReusedAgain(t *testing.T) {
	store, data := newTestStore(), makeData(1, 30_000)
	archive := &archivingStore{Store: store.Store}
	store.Store = archive
	site := newTestSite(t, store, Config{})
	base := site.publish(data)
	archive.archivedKey.Store(site.getFirstPackKey(base))
	first := site.upload(site.save(nil, append(slices.Clone(data), 1), 0), base)
	require.Eventually(t, func() bool { return len(site.collectUnusablePacks()) > 0 }, time.Minute, time.Millisecond)

	edited := append(slices.Clone(data), 2)
	newTestSite(t, store, Config{}).assertContent(site.upload(site.save(nil, edited, 0), first), edited)
	require.True(t, site.HasLateCheck())
	archive.archivedKey.Store("")
	site.waitForLateChecks()
}

func TestCheckReportsTheDamageThatItCannotRepairInTheBase(t *testing.T) {
	store, data := newTestStore(), makeData(1, 6000)
	author := newTestSite(t, store, Config{})
	base := author.publish(data)
	var reported atomic.Pointer[record.Content]
	site := newTestSite(t, store, Config{OnStoredDamage: func(content *record.Content, _ error) { reported.Store(content) }})
	sourceFaults["missing pack"](author, base)
	edited := slices.Concat(data[:4000], makeData(2, 2000))
	stored := site.upload(site.save(nil, edited, 0), base)
	site.waitForLateChecks()
	newTestSite(t, store, Config{}).assertContent(stored, edited)
	require.Same(t, base, reported.Load())
}

func TestEditOfAPushedVersionThatWasReadWaitsForNoFetch(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store, data := newTestStore(), makeData(1, 30_000)
		base, site := newTestSite(t, store, Config{}).publish(data), newTestSite(t, store, Config{})
		entry, err := store.Get(t.Context(), base.Location.Key, objectstore.GetOptions{})
		require.NoError(t, err)
		require.NoError(t, site.AcceptEntryObject(entry.Body))
		site.assertContent(base, data)
		synctest.Wait()
		store.isUnreachable.Store(true)
		site.upload(site.save(nil, append(slices.Clone(data), 1), 0), base)
	})
}

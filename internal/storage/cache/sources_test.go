package cache

import (
	"context"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"sitefs/internal/platform"
	"sitefs/internal/storage/objectstore"
	"sitefs/internal/storage/record"
)

// testChecker runs checks on the store without counting its requests.
type testChecker struct {
	store        *testStore
	checkCount   int
	checkedBytes int64
	beforeCheck  func()
}

func (*testChecker) CanCheckContent() bool { return true }

func (c *testChecker) CheckContent(ctx context.Context, check *record.ContentCheck) error {
	if c.checkCount++; c.beforeCheck != nil {
		c.beforeCheck()
	}
	for _, part := range check.Ranges {
		c.checkedBytes += part.End - part.Start
	}
	return NewPackVerifier(platform.System{}).RunContentCheck(ctx, c.store.Store, c.store.Store, check)
}

// newSiteWithSource returns a site that has read data, which another site has stored.
func newSiteWithSource(t *testing.T, data []byte) (*testSite, *testChecker, *record.Content) {
	store := newTestStore()
	checker := &testChecker{store: store}
	stored, site := newTestSite(t, store, Config{}).publish(data), newTestSite(t, store, Config{Checker: checker})
	site.assertContent(stored, data)
	return site, checker, stored
}

func (s *testSite) getFirstPackKey(stored *record.Content) string {
	manifest, err := s.FetchManifest(s.t.Context(), stored)
	require.NoError(s.t, err)
	return record.FormatPackKey(manifest.Chunks[0].PackId)
}

var sourceFaults = map[string]func(site *testSite, stored *record.Content){
	"collected version": func(site *testSite, stored *record.Content) {
		require.NoError(site.t, site.store.Delete(site.t.Context(), stored.Location.Key, stored.Location.VersionId))
	},
	"missing pack": func(site *testSite, stored *record.Content) {
		key := site.getFirstPackKey(stored)
		pack, err := site.store.Get(site.t.Context(), key, objectstore.GetOptions{})
		require.NoError(site.t, err)
		require.NoError(site.t, site.store.Delete(site.t.Context(), key, pack.VersionID))
	},
	"damaged pack": func(site *testSite, stored *record.Content) {
		key := site.getFirstPackKey(stored)
		pack, err := site.store.Get(site.t.Context(), key, objectstore.GetOptions{})
		require.NoError(site.t, err)
		damaged := slices.Clone(pack.Body)
		damaged[len(damaged)/2]++
		_, err = site.store.Put(site.t.Context(), key, damaged, objectstore.Condition{})
		require.NoError(site.t, err)
	},
}

func TestSaveAsUploadsOnlyItsEdit(t *testing.T) {
	for _, size := range []int{6000, 100_000} {
		data := makeData(1, size)
		site, checker, _ := newSiteWithSource(t, data)
		edited := slices.Insert(slices.Clone(data), size/2, makeData(2, 50)...)
		saved := site.publish(edited)
		require.Less(t, site.Statistics().UploadedBytes, int64(2000))
		require.Equal(t, 1, checker.checkCount)
		newTestSite(t, site.store, Config{}).assertContent(saved, edited)
	}
}

func TestRepeatedChunkOfASourceIsCheckedOnce(t *testing.T) {
	const repeatCount = 20
	block, store := makeData(1, 30_000), newTestStore()
	checker := &testChecker{store: store}
	site := newTestSite(t, store, Config{Checker: checker})
	data := slices.Repeat(block, repeatCount)
	site.publish(data)
	edited := append(slices.Clone(data), 1)
	saved := site.publish(edited)
	require.Positive(t, checker.checkedBytes)
	require.Less(t, checker.checkedBytes, int64(len(data)/4))
	newTestSite(t, store, Config{}).assertContent(saved, edited)
}

func TestSaveOfMostlyNewDataIsNotChecked(t *testing.T) {
	data := makeData(1, 6000)
	site, checker, _ := newSiteWithSource(t, data)
	site.publish(makeData(2, 6000))
	site.publish(slices.Concat(data[:1500], makeData(3, 4500)))
	require.Zero(t, checker.checkCount)
}

func TestSaveAsOfAnUnusableSourceUploadsEverything(t *testing.T) {
	for name, injectFault := range sourceFaults {
		t.Run(name, func(t *testing.T) {
			data := makeData(1, 30_000)
			site, _, stored := newSiteWithSource(t, data)
			injectFault(site, stored)
			edited := append(slices.Clone(data), 1)
			saved := site.publish(edited)
			require.Greater(t, site.Statistics().UploadedBytes, int64(len(data)))
			newTestSite(t, site.store, Config{}).assertContent(saved, edited)
		})
	}
}

// The manifest in the cache is found by hash, so it may be that of equal bytes in collected packs.
func TestSaveAsUsesOnlyThePacksOfTheCheckedVersion(t *testing.T) {
	data := makeData(1, 30_000)
	site, _, first := newSiteWithSource(t, data)
	sourceFaults["missing pack"](site, first)
	site.assertContent(newTestSite(t, site.store, Config{}).publish(data), data)
	edited := append(slices.Clone(data), 1)
	newTestSite(t, site.store, Config{}).assertContent(site.publish(edited), edited)
}

func TestPacksOfASourceAreHeldBeforeTheirCheck(t *testing.T) {
	data := makeData(1, 30_000)
	site, checker, stored := newSiteWithSource(t, data)
	expectedHold := record.HashHold(site.getFirstPackKey(stored), "")
	var holdsAtCheck []uint64
	checker.beforeCheck = func() { holdsAtCheck = site.ListHolds() }
	content := site.save(nil, append(slices.Clone(data), 1), 0)
	_, _, err := site.PrepareDraft(t.Context(), content)
	require.NoError(t, err)
	require.Contains(t, holdsAtCheck, expectedHold)
	site.upload(content, nil)
	require.Equal(t, 1, checker.checkCount)
	require.Empty(t, site.ListHolds())
}

func TestContentCheckRefusesInvalidRanges(t *testing.T) {
	_, checker, stored := newSiteWithSource(t, makeData(1, 30_000))
	for _, part := range []*record.ByteRange{{Start: -1, End: 1}, {Start: 5, End: 5}, {End: stored.Size + 1}} {
		require.ErrorContains(t, checker.CheckContent(t.Context(), &record.ContentCheck{Content: stored, Ranges: []*record.ByteRange{part}}), "range is")
	}
	require.Error(t, checker.CheckContent(t.Context(), &record.ContentCheck{}))
}

func TestSmallContentFindsItsSourceUnderAnyName(t *testing.T) {
	const size = 100_000
	data := makeData(1, size)
	site := newTestSite(t, newTestStore(), Config{})
	site.config.InlineBytes, site.sizes.AverageBytes = DefaultInlineBytes, 64<<10
	stored := site.publish(data)
	site.sources = sourceIndex{} // As after a restart, or if another site had saved it.
	_, err := site.ReadAt(t.Context(), stored, make([]byte, size), 0)
	require.NoError(t, err)
	findBase := func(saved []byte) *record.Content {
		manifest, _, err := site.Prepare(t.Context(), site.save(nil, saved, 0), nil, nil)
		require.NoError(t, err)
		return site.FindDeltaBase(manifest)
	}
	require.Same(t, stored, findBase(data))
	require.Nil(t, findBase(makeData(2, size)))
	require.Same(t, stored, findBase(slices.Concat(data[:size-5000], makeData(3, 6000))))
}

package references

import (
	"bytes"
	"context"
	"fmt"
	"log/slog"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"sitefs/internal/filesystem/namespace"
	"sitefs/internal/platform"
	"sitefs/internal/storage/objectstore"
	"sitefs/internal/storage/objectstore/memstore"
	"sitefs/internal/storage/record"
)

const (
	documentID     = 1
	fileBytes      = 1 << 20
	maxWindowBytes = 64 << 20
)

// testSite is a Tracker with its Files and its store. A file is named by its document ID.
type testSite struct {
	objectstore.Store
	tracker *Tracker
	// sizes has the files that do not have fileBytes.
	sizes              map[uint64]int64
	isCached           bool
	isUnreachable      atomic.Bool
	getCount, putCount atomic.Int64

	mu         sync.Mutex
	fetchedIDs []uint64
}

func startSite(t *testing.T, bucket objectstore.Store) *testSite {
	s := &testSite{Store: bucket, sizes: map[uint64]int64{}}
	s.tracker = NewTracker(Config{
		Runtime: platform.System{}, Logger: slog.New(slog.DiscardHandler), Store: s, MaxWindowBytes: maxWindowBytes,
		MayPrefetch: func() bool { return !s.isUnreachable.Load() },
	})
	var tasks sync.WaitGroup
	tasks.Go(func() { assert.NoError(t, s.tracker.Run(t.Context(), s)) })
	t.Cleanup(tasks.Wait)
	return s
}

func runWithSites(t *testing.T, test func(t *testing.T, first, second *testSite)) {
	synctest.Test(t, func(t *testing.T) {
		bucket := memstore.New(time.Now)
		test(t, startSite(t, bucket), startSite(t, bucket))
	})
}

func (s *testSite) Get(ctx context.Context, key string, options objectstore.GetOptions) (objectstore.Object, error) {
	s.getCount.Add(1)
	return s.Store.Get(ctx, key, options)
}

func (s *testSite) Put(ctx context.Context, key string, body []byte, condition objectstore.Condition) (objectstore.Version, error) {
	s.putCount.Add(1)
	return s.Store.Put(ctx, key, body, condition)
}

func (s *testSite) getSize(id uint64) int64 {
	if sizeBytes, isSet := s.sizes[id]; isSet {
		return sizeBytes
	}
	return fileBytes
}

func (s *testSite) LocateReference(reference *record.Reference, _ ReadCheck) File {
	return File{Key: getReferenceKey(reference), Content: &record.Content{LocalId: reference.DocumentId}, MissingBytes: s.getSize(reference.DocumentId)}
}

func (s *testSite) ReserveFetch(_ context.Context, file File, _ time.Duration) (func() error, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.fetchedIDs = append(s.fetchedIDs, file.Content.LocalId)
	return func() error { return nil }, nil
}

func (s *testSite) takeFetchedIDs() (ids []uint64) {
	s.mu.Lock()
	defer s.mu.Unlock()
	ids, s.fetchedIDs = s.fetchedIDs, nil
	slices.Sort(ids)
	return ids
}

func makeKey(id uint64) namespace.Key {
	return namespace.Key{DirectoryID: namespace.RootID, Name: fmt.Sprint(id)}
}

func (s *testSite) readPart(id uint64, lengthBytes int64) (isListed bool) {
	defer synctest.Wait()
	return s.tracker.ObserveRead(Read{Key: makeKey(id), DocumentID: id, LengthBytes: lengthBytes, SizeBytes: s.getSize(id), IsMiss: !s.isCached})
}

func (s *testSite) readFiles(ids ...uint64) {
	for _, id := range ids {
		s.readPart(id, s.getSize(id))
	}
}

func (s *testSite) readAndEndTrace(ids ...uint64) {
	s.readFiles(ids...)
	time.Sleep(idleTimeout + sweepInterval + putInterval)
	synctest.Wait()
}

// listIDs returns the IDs from first to last.
func listIDs(first, last uint64) (ids []uint64) {
	for id := first; id <= last; id++ {
		ids = append(ids, id)
	}
	return ids
}

func TestWindowGrowsWithReadsOfListedFiles(t *testing.T) {
	runWithSites(t, func(t *testing.T, first, second *testSite) {
		first.readAndEndTrace(listIDs(documentID, 200)...)
		second.readFiles(documentID)
		assert.Equal(t, listIDs(2, 9), second.takeFetchedIDs())
		assert.False(t, second.readPart(999, fileBytes))
		assert.Empty(t, second.takeFetchedIDs())
		assert.True(t, second.readPart(2, fileBytes))
		assert.Equal(t, listIDs(10, 14), second.takeFetchedIDs())
		second.readAndEndTrace(listIDs(3, 50)...)
		assert.Equal(t, listIDs(15, 50+maxWindowBytes/fileBytes), second.takeFetchedIDs())
		assert.EqualValues(t, 1, second.getCount.Load())
	})
}

func TestFileLargerThanWindowDelaysNoOther(t *testing.T) {
	runWithSites(t, func(t *testing.T, first, second *testSite) {
		first.readAndEndTrace(listIDs(documentID, 10)...)
		second.sizes[5] = 9 << 20
		second.readFiles(documentID)
		assert.Equal(t, []uint64{2, 3, 4, 6, 7, 8, 9, 10}, second.takeFetchedIDs())
		second.readFiles(2, 3)
		assert.Equal(t, []uint64{5}, second.takeFetchedIDs())
	})
}

func TestListIsStoredOnlyIfExtendedOrOld(t *testing.T) {
	runWithSites(t, func(t *testing.T, first, second *testSite) {
		first.readAndEndTrace(listIDs(documentID, 20)...)
		reordered := listIDs(documentID, 20)
		slices.Reverse(reordered[1:])
		second.readAndEndTrace(reordered...)
		second.readAndEndTrace(listIDs(documentID, 12)...)
		assert.Zero(t, second.putCount.Load())
		second.readAndEndTrace(listIDs(documentID, 21)...)
		second.readAndEndTrace(listIDs(documentID, 21)...)
		assert.EqualValues(t, 1, second.putCount.Load())
		time.Sleep(renewalAge)
		second.readAndEndTrace(listIDs(documentID, 21)...)
		assert.EqualValues(t, 2, second.putCount.Load())
	})
}

func TestRequestCounts(t *testing.T) {
	for name, test := range map[string]struct {
		fileCount                          uint64
		lengthBytes                        int64
		isCached                           bool
		expectedGetCount, expectedPutCount int64
	}{
		"one cached file":    {1, fileBytes, true, 0, 0},
		"one uncached file":  {1, fileBytes, false, 1, 0},
		"too few references": {minReferenceCount, fileBytes, true, 0, 0},
		"cached document":    {minReferenceCount + 1, fileBytes, true, 1, 1},
		"tree copy":          {2000, fileBytes, false, maxCandidateCount, 1},
		"crawler":            {3 * maxReferenceCount, fileBytes, false, maxCandidateCount, 0},
		"thumbnailer":        {100, maxHeaderBytes, false, 0, 0},
		"partial reads":      {100, fileBytes / 4, false, maxCandidateCount, 0},
	} {
		t.Run(name, func(t *testing.T) {
			runWithSites(t, func(t *testing.T, s, _ *testSite) {
				s.isCached = test.isCached
				for range 2 { // The repetition must add no request.
					for _, id := range listIDs(documentID, test.fileCount) {
						s.readPart(id, test.lengthBytes)
					}
					s.readAndEndTrace()
				}
				assert.Equal(t, test.expectedGetCount, s.getCount.Load(), "GETs")
				assert.Equal(t, test.expectedPutCount, s.putCount.Load(), "puts")
				assert.Zero(t, s.tracker.tracedFileCount)
			})
		})
	}
}

func TestSmallFileBeforeDocumentIsSkipped(t *testing.T) {
	runWithSites(t, func(t *testing.T, first, second *testSite) {
		first.sizes[100], second.sizes[101] = 200, 200
		first.readFiles(100)
		first.readAndEndTrace(listIDs(documentID, 9)...)
		second.readFiles(101, documentID)
		assert.Equal(t, listIDs(2, 9), second.takeFetchedIDs())
	})
}

func TestInvalidListIsIgnoredAndReplaced(t *testing.T) {
	references := []*record.Reference{{DirectoryId: namespace.RootID, Name: "2", DocumentId: 2}}
	valid := record.Encode(&record.ReferenceList{References: references})
	for name, body := range map[string][]byte{
		"empty":               {},
		"truncated":           valid[:len(valid)-1],
		"too many bytes":      bytes.Repeat(valid, maxListBytes/8),
		"too many references": record.Encode(&record.ReferenceList{References: slices.Repeat(references, maxReferenceCount+1)}),
	} {
		t.Run(name, func(t *testing.T) {
			runWithSites(t, func(t *testing.T, first, second *testSite) {
				_, err := first.Store.Put(t.Context(), formatKey(makeKey(documentID)), body, objectstore.Condition{})
				require.NoError(t, err)
				first.readAndEndTrace(listIDs(documentID, 9)...)
				assert.Empty(t, first.takeFetchedIDs())
				second.readFiles(documentID)
				assert.Equal(t, listIDs(2, 9), second.takeFetchedIDs())
			})
		})
	}
}

func TestRepeatedReferenceIsFetchedOnce(t *testing.T) {
	runWithSites(t, func(t *testing.T, s, _ *testSite) {
		list := &record.ReferenceList{References: slices.Repeat([]*record.Reference{{Name: "2", DocumentId: 2}}, 100)}
		_, err := s.Store.Put(t.Context(), formatKey(makeKey(documentID)), record.Encode(list), objectstore.Condition{})
		require.NoError(t, err)
		s.readFiles(documentID)
		assert.Equal(t, []uint64{2}, s.takeFetchedIDs())
	})
}

func TestListOfLongNamesIsTruncated(t *testing.T) {
	list := &record.ReferenceList{References: slices.Repeat([]*record.Reference{{Name: strings.Repeat("n", 255)}}, maxReferenceCount)}
	decoded, err := decodeList(truncateAndEncode(list))
	require.NoError(t, err)
	assert.Greater(t, len(decoded.References), 1000)
	assert.LessOrEqual(t, len(record.Encode(decoded)), maxListBytes)
}

func TestOutageStopsRequests(t *testing.T) {
	runWithSites(t, func(t *testing.T, first, second *testSite) {
		first.readAndEndTrace(listIDs(documentID, 50)...)
		second.readFiles(documentID)
		require.NotEmpty(t, second.takeFetchedIDs())
		second.isUnreachable.Store(true)
		second.readAndEndTrace(listIDs(2, 60)...)
		second.readAndEndTrace(listIDs(100, 120)...)
		assert.Empty(t, second.takeFetchedIDs())
		assert.EqualValues(t, 1, second.getCount.Load())
		assert.Zero(t, second.putCount.Load())
	})
}

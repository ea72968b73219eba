package audit

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"sitefs/internal/server/admin/api"
	"sitefs/internal/storage/objectstore"
	"sitefs/internal/storage/objectstore/memstore"
	"sitefs/internal/storage/record"
)

// observedStore counts the reads of whole segments, and can lose the replies to puts.
type observedStore struct {
	objectstore.Store
	wholeReadCount atomic.Int64
	losesReplies   bool
}

func (s *observedStore) Get(ctx context.Context, key string, options objectstore.GetOptions) (objectstore.Object, error) {
	if options.Length == 0 {
		s.wholeReadCount.Add(1)
	}
	return s.Store.Get(ctx, key, options)
}

func (s *observedStore) Put(ctx context.Context, key string, body []byte, condition objectstore.Condition) (objectstore.Version, error) {
	version, err := s.Store.Put(ctx, key, body, condition)
	if s.losesReplies {
		err = errors.New("connection reset")
	}
	return version, err
}

func newStore() *observedStore { return &observedStore{Store: memstore.New(time.Now)} }

func openTrail(t testing.TB, store objectstore.Store, site, directory string) *Trail {
	log := New(directory, 10<<20, slog.New(slog.DiscardHandler))
	t.Cleanup(func() { require.NoError(t, log.Close()) })
	return NewTrail(log, site, store)
}

func (t *Trail) addWrites(paths ...string) {
	for _, path := range paths {
		t.log.Add(api.AuditRecord{User: "ana", Action: "write", Path: path})
	}
}

// searchAfter returns the result of query once confirming have stored their records.
func searchAfter(t testing.TB, asking *Trail, query Query, confirming ...*Trail) []api.AuditRecord {
	coverage := Coverage{IsStoreReachable: true}
	for _, trail := range confirming {
		logID, err := trail.StoreRecords(t.Context())
		require.NoError(t, err)
		coverage.LogIDs = append(coverage.LogIDs, logID)
	}
	records, err := asking.Search(t.Context(), query, coverage)
	require.NoError(t, err)
	return records
}

// summarize returns the site and path of each record, or for a gap its site and "gap".
func summarize(records []api.AuditRecord) (summaries []string) {
	for _, record := range records {
		if record.IsGap() {
			record.Path = api.ActionGap
		}
		summaries = append(summaries, record.Site+" "+record.Path)
	}
	return summaries
}

func TestSearchOfManySegmentsEqualsAScanOfAllRecords(t *testing.T) {
	store, random := newStore(), rand.New(rand.NewPCG(1, 1))
	var trails []*Trail
	for _, site := range []string{"london", "oslo", "paris"} {
		trails = append(trails, openTrail(t, store, site, t.TempDir()))
	}
	generatePath := func() (path string) {
		for range 1 + random.IntN(3) {
			path += fmt.Sprint("/Ä", random.IntN(6))
		}
		return path[1:]
	}
	users, actions := []string{"ana", `CORP\Ana`, "ben", "ben" + api.PortalSuffix, "eve"}, []string{"write", "create", actionDelete, actionRename}
	var added []api.AuditRecord
	for number := range 1200 {
		trail := trails[random.IntN(len(trails))]
		change := api.AuditRecord{User: users[random.IntN(len(users))], Action: actions[random.IntN(len(actions))], Path: generatePath(), Address: fmt.Sprint(number)}
		if change.Action == actionRename {
			change.OldPath = generatePath()
		}
		if random.IntN(4) == 0 {
			change.Detail = directoryDetail
		}
		trail.log.Add(change)
		change.Time, change.Site = trail.log.queued[len(trail.log.queued)-1].Time, trail.site
		if added = append(added, change); random.IntN(10) == 0 {
			store.losesReplies = random.IntN(4) == 0
			_, err := trail.StoreRecords(t.Context())
			require.Equal(t, store.losesReplies, err != nil)
			store.losesReplies = false
			if random.IntN(2) == 0 {
				trail.segment = nil // As after a restart.
			}
		}
	}
	listAddresses := func(records []api.AuditRecord) (addresses []string) {
		for _, record := range records {
			addresses = append(addresses, record.Site+record.Address)
		}
		return addresses
	}
	for range 60 {
		query := Query{Limit: 1 + random.IntN(40)}
		options := []func(){
			func() { query.Path = strings.ToLower(generatePath()) }, func() { query.User = []string{"ANA", `corp\ana`, "ben"}[random.IntN(3)] },
			func() { query.Actions = actions[2:] }, func() { query.Until = added[random.IntN(len(added))].Time }, func() { query.Site = "Oslo" },
		}
		for _, option := range options {
			if random.IntN(2) == 0 {
				option()
			}
		}
		expected := slices.DeleteFunc(slices.Clone(added), func(record api.AuditRecord) bool { return !query.matches(&record) || !query.IncludesSite(record.Site) })
		require.Equal(t, listAddresses(expected[max(0, len(expected)-query.Limit):]), listAddresses(searchAfter(t, trails[0], query, trails[1:]...)), "%+v", query)
	}
}

func TestSearchFindsTheMoveOfAnAncestorAndSkipsOtherSegments(t *testing.T) {
	store := newStore()
	london, oslo := openTrail(t, store, "london", t.TempDir()), openTrail(t, store, "oslo", t.TempDir())
	oslo.log.Add(api.AuditRecord{Action: actionRename, OldPath: "tower", Path: "archive/tower", Detail: directoryDetail})
	oslo.log.Add(api.AuditRecord{Action: actionDelete, Path: "tower"})
	oslo.log.Add(api.AuditRecord{Action: "set_metadata", Path: "tower", Detail: directoryDetail})
	for range 3 * maxSegmentBytes / 2000 {
		oslo.log.Add(api.AuditRecord{Path: "towers", Detail: fmt.Sprintf("%016x%2000d", rand.Uint64(), rand.Uint64()), Address: fmt.Sprint(rand.Uint64(), rand.Uint64())})
	}
	require.Equal(t, []string{"oslo archive/tower"}, summarize(searchAfter(t, london, Query{Path: "Tower/sub/plan.dwg", Limit: 10}, oslo)))
	segments, err := store.List(t.Context(), objectstore.ListOptions{Prefix: record.AuditPrefix})
	require.NoError(t, err)
	require.Len(t, segments.Objects, 4)
	require.EqualValues(t, 1, store.wholeReadCount.Load())
}

func TestRecordsAreStoredOnceThroughLostRepliesAndRestarts(t *testing.T) {
	store, directory := newStore(), t.TempDir()
	london, oslo := openTrail(t, store, "london", t.TempDir()), openTrail(t, store, "oslo", directory)
	oslo.addWrites("a")
	require.Len(t, searchAfter(t, london, Query{Limit: 10}, oslo), 1)
	oslo.addWrites("b")
	store.losesReplies = true
	_, err := oslo.StoreRecords(t.Context())
	require.Error(t, err)
	store.losesReplies = false
	oslo.addWrites("c")
	require.NoError(t, oslo.log.Close())

	oslo = openTrail(t, store, "oslo", directory)
	oslo.addWrites("d")
	require.Equal(t, []string{"oslo a", "oslo b", "oslo c", "oslo d"}, summarize(searchAfter(t, london, Query{Limit: 10}, oslo)))
	require.NoError(t, os.Truncate(filepath.Join(directory, fileName), 0)) // A power loss.
	oslo = openTrail(t, store, "oslo", directory)
	oslo.addWrites("e")
	expected := []string{"oslo a", "oslo b", "oslo c", "oslo d", "oslo e"}
	require.Equal(t, expected, summarize(searchAfter(t, oslo, Query{Limit: 10})))
	require.Equal(t, expected, summarize(searchAfter(t, london, Query{Limit: 10}, oslo)))
}

func TestSegmentsWithOneStartAreBothSearched(t *testing.T) {
	store := newStore()
	london, start := openTrail(t, store, "london", t.TempDir()), time.Now().Add(-time.Hour)
	putSegment := func(site string, logID, nonce uint64, offsets ...time.Duration) {
		segment := &openSegment{segmentName: segmentName{site, start.Add(offsets[0]), logID, nonce}, keys: filterKeys{}}
		for _, offset := range offsets {
			segment.addLine(line{uint64(offset), api.AuditRecord{Time: start.Add(offset), Path: offset.String()}})
		}
		_, err := store.Put(t.Context(), segment.formatKey(), segment.encode(), objectstore.Condition{})
		require.NoError(t, err)
	}
	putSegment("oslo", 1, 1, time.Second)
	putSegment("oslo", 1, 2, time.Second, time.Minute)
	for number := range time.Duration(minParallelCount) {
		putSegment("paris", 2, 1, (2+number)*time.Second)
	}
	records, err := london.Search(t.Context(), Query{Limit: 1}, Coverage{LogIDs: []uint64{1, 2}, IsStoreReachable: true})
	require.NoError(t, err)
	require.Equal(t, []string{"oslo 1m0s"}, summarize(records))
}

func TestMissingRecordsAreGaps(t *testing.T) {
	query := Query{Path: "plan", Limit: 10}
	for name, test := range map[string]struct {
		// prepare returns the gateway of oslo that confirms.
		prepare  func(t *testing.T, oslo *Trail) *Trail
		expected []string
	}{
		"replaced disk": {func(t *testing.T, oslo *Trail) *Trail {
			oslo.addWrites("plan")
			return openTrail(t, oslo.store, "oslo", t.TempDir())
		}, []string{"oslo plan", "oslo gap"}},
		"rotation during an outage": {func(t *testing.T, oslo *Trail) *Trail {
			oslo.addWrites("plan")
			oslo.log.flush()
			require.NoError(t, oslo.log.file.Close())
			require.NoError(t, os.Remove(oslo.log.file.Filename))
			oslo.addWrites("other")
			return oslo
		}, []string{"oslo plan", "oslo gap"}},
		"damaged segment": {func(t *testing.T, oslo *Trail) *Trail {
			object, err := oslo.store.Get(t.Context(), oslo.segment.formatKey(), objectstore.GetOptions{})
			require.NoError(t, err)
			object.Body[len(object.Body)-8] ^= 1
			_, err = oslo.store.Put(t.Context(), oslo.segment.formatKey(), object.Body, objectstore.Condition{})
			require.NoError(t, err)
			return oslo
		}, []string{"oslo gap"}},
	} {
		t.Run(name, func(t *testing.T) {
			store := newStore()
			london, oslo := openTrail(t, store, "london", t.TempDir()), openTrail(t, store, "oslo", t.TempDir())
			oslo.addWrites("plan")
			require.Equal(t, []string{"oslo plan"}, summarize(searchAfter(t, london, query, oslo)))
			require.Equal(t, test.expected, summarize(searchAfter(t, london, query, test.prepare(t, oslo))))
		})
	}
}

func TestRecordsOfAnEarlierReleaseStayAtTheirSite(t *testing.T) {
	store, directory := newStore(), t.TempDir()
	earlier := `{"time":"2026-01-07T09:00:00Z","user":"ana","action":"delete","path":"earlier"}` + "\n"
	require.NoError(t, os.WriteFile(filepath.Join(directory, "audit-2026-01-07T10-00-00.000.log"), []byte(earlier), 0o600))
	london, oslo := openTrail(t, store, "london", t.TempDir()), openTrail(t, store, "oslo", directory)
	oslo.addWrites("later")
	require.Equal(t, []string{"oslo gap", "oslo later"}, summarize(searchAfter(t, london, Query{Limit: 10}, oslo)))
	require.Equal(t, []string{"oslo earlier", "oslo gap", "oslo later"}, summarize(searchAfter(t, oslo, Query{Limit: 10})))
}

func TestSearchThatEndsEarlyCanBeContinued(t *testing.T) {
	store := newStore()
	london, start := openTrail(t, store, "london", t.TempDir()), time.Now().Add(-time.Hour)
	for number := range maxSegmentCount + 2*maxParallelCount {
		change := api.AuditRecord{Time: start.Add(time.Duration(number) * time.Millisecond), Path: fmt.Sprint(number)}
		segment := &openSegment{segmentName: segmentName{site: "oslo", startTime: change.Time, logID: 1}, keys: filterKeys{}}
		segment.addLine(line{uint64(number) + 1, change})
		_, err := store.Put(t.Context(), segment.formatKey(), segment.encode(), objectstore.Condition{})
		require.NoError(t, err)
	}
	query, coverage := Query{Path: "0", Limit: 10}, Coverage{LogIDs: []uint64{1}, IsStoreReachable: true}
	records, err := london.Search(t.Context(), query, coverage)
	require.NoError(t, err)
	require.Equal(t, []string{" gap"}, summarize(records))
	require.Equal(t, api.DetailSearchEnded, records[0].Detail)
	query.Until = records[0].Time
	records, err = london.Search(t.Context(), query, coverage)
	require.NoError(t, err)
	require.Equal(t, []string{"oslo 0"}, summarize(records))
}

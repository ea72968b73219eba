package audit

import (
	"context"
	"flag"
	"fmt"
	"math/rand/v2"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"sitefs/internal/server/admin/api"
	"sitefs/internal/storage/objectstore"
)

var benchmarkRecordCount = flag.Int("audit-records", 1_000_000, "records of 14 sites in BenchmarkSearch")

// distantStore delays each read, and counts its bytes. It does not limit the bandwidth.
type distantStore struct {
	objectstore.Store
	readBytes atomic.Int64
}

const distantRoundTrip = 100 * time.Millisecond

func (s *distantStore) Get(ctx context.Context, key string, options objectstore.GetOptions) (objectstore.Object, error) {
	time.Sleep(distantRoundTrip)
	object, err := s.Store.Get(ctx, key, options)
	s.readBytes.Add(int64(len(object.Body)))
	return object, err
}

func (s *distantStore) List(ctx context.Context, options objectstore.ListOptions) (objectstore.Page, error) {
	time.Sleep(distantRoundTrip)
	return s.Store.List(ctx, options)
}

// storeGeneratedRecords stores 30 days of saves by temporary file, after the delete of the directory "deleted".
func storeGeneratedRecords(b *testing.B, store objectstore.Store, site string, logID uint64, recordCount int) (storedBytes int) {
	const period = 30 * 24 * time.Hour
	var segment *openSegment
	putSegment := func() {
		body := segment.encode()
		_, err := store.Put(b.Context(), segment.formatKey(), body, objectstore.Condition{})
		require.NoError(b, err)
		storedBytes += len(body)
	}
	start, changes := time.Now().Add(-period), []api.AuditRecord{{Action: actionDelete, Path: "deleted", Detail: directoryDetail}}
	for number := range recordCount {
		if len(changes) == 0 {
			user := rand.IntN(150)
			directory := fmt.Sprintf("Projects 2027/%05d Riverside Tower/%02d Structural Drawings/", rand.IntN(20)+20*int(logID), rand.IntN(30))
			name, temporary := fmt.Sprintf("%sS-%03d Foundation Plan.dwg", directory, rand.IntN(200)), fmt.Sprintf("%ssav%04X.tmp", directory, rand.IntN(1<<16))
			changes = []api.AuditRecord{{Action: "create", Path: temporary}, {Action: "write", Path: temporary}, {Action: actionDelete, Path: name}, {Action: actionRename, OldPath: temporary, Path: name}}
			for index := range changes {
				changes[index].User, changes[index].Address = fmt.Sprint(`CORP\`, site, user), fmt.Sprint("10.0.0.", user)
			}
		}
		added := line{uint64(number) + 1, changes[0]}
		added.Time, changes = start.Add(period/time.Duration(recordCount)*time.Duration(number)+rand.N(time.Millisecond)), changes[1:]
		if segment == nil || !segment.hasCapacityFor(added) {
			if segment != nil {
				putSegment()
			}
			segment = &openSegment{segmentName: segmentName{site: site, startTime: added.Time, logID: logID}, keys: filterKeys{}}
		}
		segment.addLine(added)
	}
	putSegment()
	return storedBytes
}

func BenchmarkSearch(b *testing.B) {
	const siteCount = 14
	store, coverage, storedBytes := &distantStore{Store: newStore()}, Coverage{IsStoreReachable: true}, 0
	for logID := uint64(1); logID <= siteCount; logID++ {
		storedBytes += storeGeneratedRecords(b, store, fmt.Sprint("site", logID), logID, *benchmarkRecordCount/siteCount)
		coverage.LogIDs = append(coverage.LogIDs, logID)
	}
	b.Logf("%d stored bytes for each record", storedBytes / *benchmarkRecordCount)
	trail := openTrail(b, store, "asking", b.TempDir())
	for _, test := range []struct {
		name          string
		query         Query
		expectedCount int
	}{
		{"latest", Query{Limit: 100}, 100},
		{"user", Query{User: "site37", Limit: 100}, 100},
		{"oldest delete", Query{Path: "deleted/plan.dwg", Limit: 100}, siteCount},
	} {
		b.Run(test.name, func(b *testing.B) {
			store.readBytes.Store(0)
			for b.Loop() {
				records, err := trail.Search(b.Context(), test.query, coverage)
				require.NoError(b, err)
				require.Len(b, records, test.expectedCount)
			}
			b.ReportMetric(float64(store.readBytes.Load())/1e6/float64(b.N), "MB/op")
		})
	}
}

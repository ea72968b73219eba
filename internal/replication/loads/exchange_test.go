package loads

import (
	"context"
	"log/slog"
	"strconv"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"sitefs/internal/platform"
	"sitefs/internal/storage/objectstore"
	"sitefs/internal/storage/objectstore/memstore"
	"sitefs/internal/storage/record"
)

type gateway struct {
	*Exchange
	stop func()
	// imported holds the site of each fetched record, by name.
	imported sync.Map
}

func startGateway(t *testing.T, store objectstore.Store, site string) *gateway {
	ctx, cancel := context.WithCancel(t.Context())
	config := Config{Runtime: platform.System{}, Logger: slog.New(slog.DiscardHandler), Site: site, Store: store, SyncJournal: func(context.Context) error { return nil }}
	g := &gateway{Exchange: NewExchange(config), stop: cancel}
	go func() {
		assert.NoError(t, g.Run(ctx, func(_, site string, records []*record.LocatedLoadRecord) error {
			for _, located := range records {
				assert.Zero(t, located.Record.Content.LocalId)
				g.imported.Store(located.Name, site)
			}
			return nil
		}))
	}()
	return g
}

func (g *gateway) addRecords(user string, first, count int) {
	for number := first; number < first+count; number++ {
		g.Add(user, &record.LocatedLoadRecord{Name: strconv.Itoa(number), Record: &record.LoadRecord{Content: &record.Content{LocalId: 1}}})
	}
}

func (g *gateway) fetchRecords(t *testing.T, user string) map[any]any {
	require.True(t, g.RequestFetch(user))
	require.NoError(t, g.WaitFetched(t.Context(), user))
	require.False(t, g.RequestFetch(user))
	sites := map[any]any{}
	for name, site := range g.imported.Range {
		sites[name] = site
	}
	g.imported.Clear()
	return sites
}

func TestRecordsOutliveRestartsAndAreFetchedOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store := memstore.New(time.Now)
		const restartCount, recordCount = 2 * ringBatchCount, 20
		for index := range restartCount {
			london := startGateway(t, store, "london")
			london.addRecords("ana", index*recordCount, recordCount)
			time.Sleep(time.Minute)
			london.stop()
		}
		paris := startGateway(t, store, "paris")
		sites := paris.fetchRecords(t, "ana")
		assert.Len(t, sites, restartCount*recordCount)
		assert.Equal(t, "london", sites["0"])
		assert.Empty(t, paris.fetchRecords(t, "bo"))
		time.Sleep(fetchInterval)
		assert.Empty(t, paris.fetchRecords(t, "ana"))
	})
}

func TestOldestRecordsAreOverwritten(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store := memstore.New(time.Now)
		london := startGateway(t, store, "london")
		for index := range ringBatchCount + 1 {
			london.addRecords("ana", index*maxBatchRecordCount, maxBatchRecordCount)
			time.Sleep(time.Minute)
		}
		sites := startGateway(t, store, "paris").fetchRecords(t, "ana")
		assert.Len(t, sites, ringBatchCount*maxBatchRecordCount)
		assert.Nil(t, sites["0"])
	})
}

func TestPutRateDoesNotGrowWithUsers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store := memstore.New(time.Now)
		london := startGateway(t, store, "london")
		for user := range 150 {
			london.addRecords(strconv.Itoa(user), 0, 1)
		}
		countPutsAfter := func(delay time.Duration) int {
			time.Sleep(delay)
			page, err := store.ListVersions(t.Context(), objectstore.ListOptions{Prefix: Prefix})
			require.NoError(t, err)
			return len(page.Objects)
		}
		assert.LessOrEqual(t, countPutsAfter(time.Minute), 12)
		assert.Equal(t, 150, countPutsAfter(time.Hour))
	})
}

package loads

import (
	"context"
	"log/slog"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"

	"sitefs/internal/platform"
	"sitefs/internal/storage/objectstore"
	"sitefs/internal/storage/objectstore/memstore"
	"sitefs/internal/storage/record"
)

func TestJournalIsSyncedBeforeABatchIsStored(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store := memstore.New(time.Now)
		countBatches := func() int {
			page, err := store.ListVersions(t.Context(), objectstore.ListOptions{Prefix: Prefix})
			assert.NoError(t, err)
			return len(page.Objects)
		}
		batchCountsAtSyncs := make(chan int, 16)
		syncJournal := func(context.Context) error {
			batchCountsAtSyncs <- countBatches()
			return nil
		}
		g := &gateway{Exchange: NewExchange(Config{Runtime: platform.System{}, Logger: slog.New(slog.DiscardHandler), Site: "london", Store: store, SyncJournal: syncJournal})}
		go func() {
			assert.NoError(t, g.Run(t.Context(), func(string, string, []*record.LocatedLoadRecord) error { return nil }))
		}()
		g.addRecords("ana", 0, 1)
		time.Sleep(time.Minute)
		assert.Equal(t, 1, countBatches())
		if assert.Len(t, batchCountsAtSyncs, 1) {
			assert.Zero(t, <-batchCountsAtSyncs)
		}
	})
}

package feed

import (
	"testing"

	"github.com/stretchr/testify/require"

	"sitefs/internal/platform"
	"sitefs/internal/storage/objectstore"
	"sitefs/internal/storage/record"
)

func TestCursorIsLostUnlessItsBatchesAreCurrentOrDisplaced(t *testing.T) {
	for name, test := range map[string]struct {
		removed, deleteMarked []uint64
		// replaced is overwritten by a batch with another hash, and snapshot is the position of the latest snapshot.
		replaced, snapshot uint64
		// laterCount batches follow the first six.
		laterCount int
		isLost     bool
	}{
		"intact":                 {},
		"end is lost":            {removed: []uint64{5, 6}, isLost: true},
		"gap":                    {removed: []uint64{4}, isLost: true},
		"displaced":              {deleteMarked: []uint64{4, 5, 6}},
		"displaced beyond a gap": {removed: []uint64{4}, deleteMarked: []uint64{5, 6}, isLost: true},
		"current batch between a gap and displaced ones": {removed: []uint64{3}, deleteMarked: []uint64{5, 6}, isLost: true},
		"gap before more batches than are listed":        {removed: []uint64{3}, laterCount: maxListedBatchCount, isLost: true},
		"gap before the snapshot":                        {removed: []uint64{3}, snapshot: 5, isLost: true},
		"refilled gap":                                   {removed: []uint64{3}, replaced: 3, isLost: true},
		"intact after the snapshot":                      {snapshot: 3},
	} {
		t.Run(name, func(t *testing.T) {
			runCluster(t, func(c *cluster) {
				c.appendMarkers(6 + test.laterCount)
				log := NewLog(platform.System{}, c.store, nil, c.tuning)
				cursor, err := log.FindEnd(c.ctx)
				c.check(err)
				readCursor := func(sequence uint64) Cursor {
					if sequence == 0 {
						return Cursor{}
					}
					batch, err := log.readBatch(c.ctx, sequence)
					c.check(err)
					return batch.getCursor()
				}
				snapshot := readCursor(test.snapshot)
				for _, sequence := range test.removed {
					object, err := c.store.Get(c.ctx, formatBatchKey(sequence), objectstore.GetOptions{})
					c.check(err)
					c.check(c.store.Delete(c.ctx, formatBatchKey(sequence), object.VersionID))
				}
				for _, sequence := range test.deleteMarked {
					c.check(c.store.Delete(c.ctx, formatBatchKey(sequence), ""))
				}
				if test.replaced != 0 {
					batch := log.encodeBatch(readCursor(test.replaced-1), &record.Batch{SequencerId: 1})
					_, err := c.store.Put(c.ctx, formatBatchKey(test.replaced), batch.object, objectstore.Condition{})
					c.check(err)
				}
				isLost, err := log.IsCursorLost(c.ctx, cursor, snapshot)
				c.check(err)
				require.Equal(c, test.isLost, isLost)
			})
		})
	}
}

func TestCursorIsLostIfItsDisplacedBatchWasPipelinedAfterLostOne(t *testing.T) {
	runCluster(t, func(c *cluster) {
		c.appendMarkers(3)
		log := NewLog(platform.System{}, c.store, nil, c.tuning)
		anchor, err := log.FindEnd(c.ctx)
		c.check(err)
		skipped := log.encodeBatch(anchor, &record.Batch{})
		last := log.encodeBatch(skipped.getCursor(), &record.Batch{AnchorDistance: 2, AnchorHash: anchor.Hash})
		for _, batch := range []*storedBatch{last, skipped} {
			_, err := c.store.Put(c.ctx, formatBatchKey(batch.Sequence), batch.object, objectstore.Condition{})
			c.check(err)
			c.check(c.store.Delete(c.ctx, formatBatchKey(batch.Sequence), ""))
			isLost, err := log.IsCursorLost(c.ctx, last.getCursor(), Cursor{})
			c.check(err)
			require.Equal(c, batch == last, isLost)
		}
	})
}

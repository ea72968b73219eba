package feed

import (
	"testing"

	"github.com/stretchr/testify/require"

	"sitefs/internal/platform"
	"sitefs/internal/storage/objectstore"
)

func TestCursorIsLostUnlessItsBatchesAreCurrentOrDisplaced(t *testing.T) {
	for name, test := range map[string]struct {
		removed, deleteMarked []uint64
		isLost                bool
	}{
		"intact":                 {},
		"end is lost":            {removed: []uint64{5, 6}, isLost: true},
		"gap":                    {removed: []uint64{4}, isLost: true},
		"displaced":              {deleteMarked: []uint64{4, 5, 6}},
		"displaced beyond a gap": {removed: []uint64{4}, deleteMarked: []uint64{5, 6}, isLost: true},
	} {
		t.Run(name, func(t *testing.T) {
			runCluster(t, func(c *cluster) {
				c.appendMarkers(6)
				log := NewLog(platform.System{}, c.store, nil, c.tuning)
				cursor, err := log.FindEnd(c.ctx)
				c.check(err)
				for _, sequence := range test.removed {
					object, err := c.store.Get(c.ctx, formatBatchKey(sequence), objectstore.GetOptions{})
					c.check(err)
					c.check(c.store.Delete(c.ctx, formatBatchKey(sequence), object.VersionID))
				}
				for _, sequence := range test.deleteMarked {
					c.check(c.store.Delete(c.ctx, formatBatchKey(sequence), ""))
				}
				isLost, err := log.IsCursorLost(c.ctx, cursor)
				c.check(err)
				require.Equal(c, test.isLost, isLost)
			})
		})
	}
}

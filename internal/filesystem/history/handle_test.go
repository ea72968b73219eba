package history

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"sitefs/internal/filesystem/vfs"
	"sitefs/internal/platform"
)

func TestListingsOfManyHandlesAreBounded(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const handleCount, childCount = 3 * maxListingCount, cachedNameCount / 10
		reader := NewReader(Config{Runtime: platform.System{}})
		var runningCount atomic.Int32
		listChildren := func(context.Context) ([]vfs.Info, error) {
			assert.LessOrEqual(t, int(runningCount.Add(1)), maxListingCount)
			defer runningCount.Add(-1)
			time.Sleep(time.Second)
			children := make([]vfs.Info, childCount)
			for index := range children {
				children[index].Name = fmt.Sprintf("%05d", index)
			}
			return children, nil
		}
		handles := make([]*handle, handleCount)
		for _, names := range [][2]string{{"", "00000"}, {"00000", "00001"}} {
			var group sync.WaitGroup
			for index := range handles {
				if handles[index] == nil {
					handles[index] = &handle{reader: reader, list: listChildren}
				}
				group.Go(func() {
					page, err := handles[index].List(names[0], 1)
					assert.NoError(t, err)
					assert.Equal(t, []vfs.Info{{Name: names[1]}}, page)
				})
			}
			group.Wait()
		}
		keptCount := 0
		for _, listed := range handles {
			if children := reader.listings.Get(listed); children != nil {
				keptCount += len(*children)
			}
			require.NoError(t, listed.Close(t.Context()))
			require.Nil(t, reader.listings.Get(listed))
		}
		require.Positive(t, keptCount)
		require.LessOrEqual(t, keptCount, cachedNameCount)
	})
}

package site

import (
	"testing"

	"github.com/stretchr/testify/require"

	"sitefs/internal/platform"
	"sitefs/internal/platform/memdisk"
	"sitefs/internal/storage/kv"
	"sitefs/internal/storage/record"
)

func TestIndexPositionSurvivesAPowerLoss(t *testing.T) {
	disk := memdisk.New()
	for _, position := range []uint64{7, 300} {
		recordIndexPosition(disk, position)
		require.Equal(t, position, ReadIndexPosition(disk.CloneAfterPowerLoss(nil)))
	}
}

func TestIndexPositionIsDurableBeforeItsBatchesAreVisible(t *testing.T) {
	disk, config := memdisk.New(), Config{Runtime: platform.System{}}
	config.Cache.Disk, config.Index.KV = disk, kv.NewMemory()
	opened, err := openServedIndex(config, nil)
	require.NoError(t, err)
	update, err := opened.Prepare([]*record.Batch{{Sequence: 1}, {Sequence: 2}}, nil)
	require.NoError(t, err)
	require.Zero(t, opened.Position())
	require.EqualValues(t, 2, ReadIndexPosition(disk.CloneAfterPowerLoss(nil)))
	update.Publish()
	require.NoError(t, opened.Close())
}

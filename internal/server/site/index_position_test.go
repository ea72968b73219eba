package site

import (
	"testing"

	"github.com/stretchr/testify/require"

	"sitefs/internal/platform/memdisk"
)

func TestIndexPositionSurvivesAPowerLoss(t *testing.T) {
	disk := memdisk.New()
	for _, position := range []uint64{7, 300} {
		recordIndexPosition(disk, position)
		require.Equal(t, position, readIndexPosition(disk.CloneAfterPowerLoss(nil)))
	}
}

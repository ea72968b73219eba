package journal

import (
	"strconv"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"sitefs/internal/platform/memdisk"
)

func TestStalledAllocationDelaysNoRecord(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		disk, expected, resumed := memdisk.New(), map[ID]string{}, make(chan struct{})
		opened := mustOpen(t, disk)
		disk.SetHook(func(operation memdisk.Operation, _ string) error {
			if operation == memdisk.OperationAllocate {
				<-resumed // synctest reports a deadlock if a commit waits for this.
			}
			return nil
		})
		fillSegments := func(segmentCount int) {
			for range segmentCount {
				for filled := opened.active; opened.active == filled; synctest.Wait() {
					label := strconv.Itoa(len(expected))
					expected[commitRecord(t, opened, label)] = label
				}
			}
		}
		fillSegments(3)
		assertRecovered(t, disk.CloneAfterPowerLoss(nil), []map[ID]string{expected})
		close(resumed)
		fillSegments(2)
		require.True(t, opened.active.isAllocated())
		assertRecovered(t, disk.CloneAfterPowerLoss(nil), []map[ID]string{expected})
	})
}

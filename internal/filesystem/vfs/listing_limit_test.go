package vfs

import (
	"runtime"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"sitefs/internal/platform"
)

func TestOnlyPagesOfALargeBusyDirectoryWaitForEachOther(t *testing.T) {
	pageCount := 4 + runtime.GOMAXPROCS(0)
	for _, test := range []struct {
		entryCount    int
		changeAge     time.Duration
		expectedCount int
	}{
		{minLargePageSize - 1, 0, pageCount},
		{minLargePageSize, time.Hour, pageCount},
		{minLargePageSize, 0, max(2, runtime.GOMAXPROCS(0)/processorsPerPage)},
	} {
		synctest.Test(t, func(t *testing.T) {
			var limit listingLimit
			page := make([]Info, test.entryCount)
			volume := &Volume{config: Config{Runtime: platform.System{}}}
			page[0] = describeMetadata("plan.dwg", volume.newMetadata(OpenOptions{}))
			time.Sleep(test.changeAge)
			limit.recordPage(platform.System{}, page)
			var admittedCount atomic.Int64
			for range pageCount {
				go func() {
					defer limit.admitPage()()
					admittedCount.Add(1)
					time.Sleep(time.Second)
				}()
			}
			synctest.Wait()
			require.EqualValues(t, test.expectedCount, admittedCount.Load(), "running pages for %+v", test)
			time.Sleep(time.Hour)
			require.EqualValues(t, pageCount, admittedCount.Load(), "ended pages for %+v", test)
		})
	}
}

package journal

import (
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"sitefs/internal/platform"
	"sitefs/internal/platform/memdisk"
)

func TestNextStepOnSlowDiskDoesNotWaitBehindBackgroundSync(t *testing.T) {
	const syncDuration = 500 * time.Millisecond
	synctest.Test(t, func(t *testing.T) {
		disk := memdisk.New()
		opened, err := Open(Config{Runtime: platform.System{}, Disk: disk})
		require.NoError(t, err)
		disk.SetHook(func(operation memdisk.Operation, name string) error {
			if operation == memdisk.OperationSync && strings.HasPrefix(name, "journal/") {
				time.Sleep(syncDuration)
			}
			return nil
		})
		commitRecord(t, opened, "first")
		var background sync.WaitGroup
		defer background.Wait()
		for range 3 {
			background.Go(func() {
				time.Sleep(syncDuration / 2)
				_, err := opened.Append(makeRecord("background"))
				assert.NoError(t, err)
				assert.NoError(t, opened.SyncInBackground(t.Context()))
			})
			startTime := time.Now()
			commitRecord(t, opened, "step")
			require.Equal(t, syncDuration, time.Since(startTime))
			time.Sleep(10 * time.Millisecond)
		}
	})
}

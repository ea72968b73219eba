package smb

import (
	"context"
	"runtime"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/semaphore"
)

func TestBulkPermitsAreLimitedAndExpire(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		server := &Server{bulkPermits: semaphore.NewWeighted(bulkCapacity)}
		acquirePermit := func() (bulkPermit, time.Duration) {
			x, start := &exchange{connection: &connection{server: server, openContext: context.Background()}}, time.Now()
			x.AcquireBulkPermit()
			return x.bulk, time.Since(start)
		}
		var last bulkPermit
		for range max(1, runtime.GOMAXPROCS(0)*bulkProcessorPercent/100) {
			last, _ = acquirePermit()
		}
		last.release()
		last.release()
		_, waitDuration := acquirePermit()
		require.Zero(t, waitDuration)
		_, waitDuration = acquirePermit()
		require.Equal(t, maxBulkPermitDuration, waitDuration)
		time.Sleep(2 * maxBulkPermitDuration)
		require.True(t, server.bulkPermits.TryAcquire(bulkCapacity))
	})
}

package feed

import (
	"context"
	"crypto/rand"
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"sitefs/internal/platform"
	"sitefs/internal/storage/objectstore"
)

// sharedUplink divides bytesPerSecond equally between the running puts.
type sharedUplink struct {
	objectstore.Store
	bytesPerSecond          int64
	runningCount, sentBytes atomic.Int64
}

func (l *sharedUplink) Put(ctx context.Context, key string, body []byte, condition objectstore.Condition) (objectstore.Version, error) {
	const stepsPerSecond = 10
	l.runningCount.Add(1)
	for remainingBytes := int64(len(body)); remainingBytes > 0 && platform.Sleep(ctx, platform.System{}, time.Second/stepsPerSecond) == nil; {
		stepBytes := min(remainingBytes, l.bytesPerSecond/stepsPerSecond/l.runningCount.Load())
		remainingBytes -= stepBytes
		l.sentBytes.Add(stepBytes)
		objectstore.ReportTransfer(ctx)
	}
	l.runningCount.Add(-1)
	return l.Store.Put(ctx, key, body, condition)
}

func TestDirectPutsAreSentOnceOverASlowUplink(t *testing.T) {
	const fileCount, fileBytes = 64, 500 << 10
	for _, bytesPerSecond := range []int64{32 << 10, 1 << 20} {
		runCluster(t, func(c *cluster) {
			uplink := &sharedUplink{bytesPerSecond: bytesPerSecond}
			s := c.addSite(40, func(config *ClientConfig) { uplink.Store, config.Store = config.Store, uplink })
			time.Sleep(time.Minute)
			var storedCount atomic.Int64
			for index := range fileCount {
				data := make([]byte, fileBytes)
				_, _ = rand.Read(data)
				c.tasks.Go(func() {
					if s.save(fmt.Sprint(index), string(data)) == nil {
						storedCount.Add(1)
					}
				})
			}
			time.Sleep(time.Duration(fileCount*fileBytes/bytesPerSecond) * time.Second * 3 / 2)
			require.EqualValues(c, fileCount, storedCount.Load())
			require.Less(c, uplink.sentBytes.Load(), int64(fileCount*fileBytes*11/10))
		})
	}
}

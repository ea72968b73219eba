package smb

import (
	"runtime"
	"time"

	"golang.org/x/sync/semaphore"
)

// Go's scheduler has no priorities. If large reads kept every processor busy, each wake-up of a small
// request would wait behind dozens of them. So they queue here instead (journal/reads-and-locks.md).

const (
	// bulkCapacity is divided among the permits, whose number follows GOMAXPROCS.
	bulkCapacity = 1 << 20
	// bulkProcessorPercent of the processors run large reads at most.
	bulkProcessorPercent = 75
	// maxBulkPermitDuration ends the permit of a read that waits for the disk, the store or its client.
	maxBulkPermitDuration = 5 * time.Millisecond
)

// bulkPermit entitles an exchange to a processor. The zero value is released.
type bulkPermit struct {
	permits *semaphore.Weighted
	weight  int64
	expiry  *time.Timer
}

// AcquireBulkPermit implements files.Exchange.
func (x *exchange) AcquireBulkPermit() {
	c := x.connection
	permits, weight := c.server.bulkPermits, int64(bulkCapacity/max(1, runtime.GOMAXPROCS(0)*bulkProcessorPercent/100))
	if permits.Acquire(c.openContext, weight) != nil {
		return
	}
	acquired := bulkPermit{permits, weight, time.AfterFunc(maxBulkPermitDuration, func() { permits.Release(weight) })}
	x.mu.Lock()
	defer x.mu.Unlock()
	x.bulk.release() // That of an earlier member.
	x.bulk = acquired
}

// release is idempotent.
func (p bulkPermit) release() {
	if p.expiry != nil && p.expiry.Stop() {
		p.permits.Release(p.weight)
	}
}

package simulation

import (
	"context"

	"sitefs/internal/platform"
	"sitefs/internal/storage/cache"
	"sitefs/internal/storage/objectstore"
	"sitefs/internal/storage/record"
)

// contentChecker stands in for a relay's checks, with the delays and faults of the gateway's own requests.
type contentChecker struct {
	process  *process
	verifier *cache.PackVerifier
}

func (c contentChecker) CanCheckContent() bool { return len(c.process.machine.sequencers) > 0 }

func (c contentChecker) CheckContent(ctx context.Context, check *record.ContentCheck) error {
	bucket := storeClient{c.process}
	if err := c.verifier.RunContentCheck(ctx, objectstore.WithPrefix(bucket, storePrefix), bucket, check); err != nil {
		return err
	}
	return platform.Sleep(ctx, c.process, c.process.machine.drawDelay())
}

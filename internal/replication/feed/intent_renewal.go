package feed

import (
	"context"

	"sitefs/internal/platform"
	"sitefs/internal/storage/record"
)

// On a slow link a put can outlast Tuning.FenceDelay, and would be fenced at every attempt. Its gateway therefore
// repeats the intent, which changes no state, and each resolver then starts the delay again.

// minRenewedBytes is the size from which the transfer of a commit can take a large part of that delay.
const minRenewedBytes = 256 << 10

// startIntentRenewal repeats the intents of puts until stop is called.
func (c *Client) startIntentRenewal(ctx context.Context, puts []EntryPut) (stop func()) {
	if sumObjectBytes(puts) < minRenewedBytes {
		return func() {}
	}
	var intents []*record.Record
	for _, put := range puts {
		intents = append(intents, newIntentRecord(put.Intent))
	}
	ctx, cancel := c.runtime.WithCancel(ctx)
	c.runtime.Go(func() {
		for platform.Sleep(ctx, c.runtime, c.tuning.FenceDelay/3) == nil && c.Publish(ctx, intents...) == nil {
		}
	})
	return cancel
}

// markRenewedIntents marks the watched intents that batches repeat.
func (c *Client) markRenewedIntents(batches []*record.Batch) {
	watched := c.watchedIntents.Load()
	if watched == nil || len(*watched) == 0 {
		return
	}
	for _, batch := range batches {
		for _, submission := range batch.Submissions {
			for _, change := range submission.Records {
				if watch := (*watched)[getIntentID(change.GetIntent())]; watch != nil {
					watch.isRenewed.Store(true)
				}
			}
		}
	}
}

package feed

import (
	"bytes"
	"context"
	"fmt"
	"slices"
	"time"

	"sitefs/internal/platform"
	"sitefs/internal/storage/objectstore"
	"sitefs/internal/storage/record"
)

// A collector does not wait for a retired site, so it may delete the packs that the site's pending saves name.

// packCheckPeriod outlasts the saves that were open when a site returned.
const packCheckPeriod = 24 * time.Hour

// PackCheckStart is when a site learned that a collector may not have waited for it.
type PackCheckStart struct {
	Time     int64 // Unix nanoseconds, or 0 if that has never happened.
	Position uint64
}

// observeRetirement starts the checks of packs if batches, which are not applied yet, retire this site.
func (c *Client) observeRetirement(ctx context.Context, batches []*record.Batch) error {
	if !record.RetiresSite(batches, c.config.Site) {
		return nil
	}
	return c.StartPackChecks(ctx, batches[len(batches)-1].Sequence)
}

// StartPackChecks makes commits check their packs for packCheckPeriod, and until the changes that were accepted up to
// position are stored.
func (c *Client) StartPackChecks(ctx context.Context, position uint64) error {
	start := PackCheckStart{Time: c.runtime.Now().UnixNano(), Position: position}
	if previous := c.packCheckStart.Load(); previous != nil {
		start.Position = max(position, previous.Position)
	}
	c.packCheckStart.Store(&start)
	return c.config.Recovery.SavePackCheckStart(ctx, start)
}

func (c *Client) mustCheckPacks() bool {
	start := c.packCheckStart.Load()
	if start == nil {
		return false
	}
	if isWithin(c.runtime, time.Unix(0, start.Time), packCheckPeriod) || c.config.Recovery.GetDrainedSequence() <= start.Position {
		return true
	}
	c.packCheckStart.CompareAndSwap(start, nil)
	return false
}

// checkPacks fails if a collection may have passed over this site or the bucket was rolled back, and a pack that pending
// names is missing. The uploads of those packs must have ended.
func (c *Client) checkPacks(ctx context.Context, pending *chain) error {
	start := c.packCheckStart.Load()
	if pending.checkedPacksSince == start || !c.mustCheckPacks() {
		return nil
	}
	var packIDs [][]byte
	for _, header := range pending.headers {
		for _, manifest := range header.Manifests {
			for _, chunk := range manifest.Chunks {
				if len(chunk.PackId) > 0 {
					packIDs = append(packIDs, chunk.PackId)
				}
			}
		}
	}
	slices.SortFunc(packIDs, bytes.Compare)
	packIDs = slices.CompactFunc(packIDs, bytes.Equal)
	err := platform.ForEach(ctx, c.runtime, len(packIDs), resolveConcurrency, func(ctx context.Context, index int) error {
		if _, err := c.get(ctx, record.FormatPackKey(packIDs[index]), objectstore.GetOptions{Length: 1}); err == nil {
			packIDs[index] = nil
		}
		return ctx.Err()
	})
	if err != nil {
		return err
	}
	missingIDs := slices.DeleteFunc(packIDs, func(id []byte) bool { return id == nil })
	if len(missingIDs) == 0 {
		pending.checkedPacksSince = start
		return nil
	}
	if c.config.OnMissingPacks != nil {
		c.config.OnMissingPacks(missingIDs)
	}
	// The error has no class: the content is not damaged, and the caller prepares it again.
	return fmt.Errorf("a pack was collected while this site was retired, or lost in a rollback of the bucket: %s is missing", record.FormatPackKey(missingIDs[0]))
}

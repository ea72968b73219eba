package feed

import (
	"context"
	"fmt"
	"slices"
	"time"

	"sitefs/internal/objectstore"
	"sitefs/internal/platform"
	"sitefs/internal/record"
)

// A collector does not wait for a retired site, so it may delete the packs that the site's pending saves name.

// packCheckPeriod outlasts the backlog of a site that returns.
const packCheckPeriod = 24 * time.Hour

// observeRetirement starts the checks of packs if batches retire this site.
func (c *Client) observeRetirement(batches []*record.Batch) {
	for _, batch := range batches {
		for _, submission := range batch.Submissions {
			for _, change := range submission.Records {
				if status := change.GetSiteStatus(); status.GetIsRetired() && status.Site == c.config.Site {
					c.startPackChecks()
				}
			}
		}
	}
}

func (c *Client) startPackChecks() { c.packCheckStart.Store(new(c.runtime.Now())) }

// checkPacks fails if a collection may have passed over this site, and a stored pack that pending names is missing.
func (c *Client) checkPacks(ctx context.Context, pending *chain) error {
	if start := c.packCheckStart.Load(); start == nil || !isWithin(c.runtime, *start, packCheckPeriod) || pending.hasCheckedPacks {
		return nil
	}
	var keys []string
	for index, header := range pending.headers {
		for _, manifest := range header.Manifests {
			for _, chunk := range manifest.Chunks {
				isPending := slices.ContainsFunc(pending.puts[index].PendingPackIDs, func(id []byte) bool { return slices.Equal(id, chunk.PackId) })
				if len(chunk.PackId) > 0 && !isPending {
					keys = append(keys, record.FormatPackKey(chunk.PackId))
				}
			}
		}
	}
	slices.Sort(keys)
	keys = slices.Compact(keys)
	err := platform.ForEach(ctx, c.runtime, len(keys), resolveConcurrency, func(ctx context.Context, index int) error {
		_, err := c.get(ctx, keys[index], objectstore.GetOptions{Length: 1})
		return err
	})
	if pending.hasCheckedPacks = err == nil; err == nil || ctx.Err() != nil {
		return err
	}
	if c.config.OnMissingPack != nil {
		c.config.OnMissingPack()
	}
	// The class of err is dropped: the content is not damaged, and the caller prepares it again.
	return fmt.Errorf("a pack was collected while this site was retired: %s", err.Error())
}

package feed

import (
	"context"
	"fmt"
	"time"

	"sitefs/internal/platform"
	"sitefs/internal/storage/objectstore"
	"sitefs/internal/storage/record"
)

// StatusPrefix and a site's name are the key of its status object.
const StatusPrefix = "sites/"

// statusReadTimeout, plus a multiple of the store latency, bounds how long unreadable status objects delay the first append.
const statusReadTimeout = 2 * time.Second

// readSitePositions returns the keys of the status objects and their positions, which are 0 for unreadable ones.
// isListed is false if the listing has failed.
func (l *Log) readSitePositions(ctx context.Context) (keys []string, positions []uint64, isListed bool) {
	ctx, cancel := l.runtime.WithTimeout(ctx, statusReadTimeout+4*l.getLatency())
	defer cancel()
	err := l.listPages(ctx, l.store.List, StatusPrefix, func(objects []objectstore.ObjectInfo) (bool, error) {
		for _, object := range objects {
			keys = append(keys, object.Key)
		}
		return true, nil
	})
	positions = make([]uint64, len(keys))
	_ = platform.ForEach(ctx, l.runtime, len(keys), resolveConcurrency, func(ctx context.Context, index int) error {
		object, err := l.get(ctx, keys[index], objectstore.GetOptions{})
		if status := (&record.SiteStatus{}); err == nil && record.Decode(object.Body, status) == nil && !status.IsRetired {
			positions[index] = status.Sequence
		}
		return nil
	})
	return keys, positions, err == nil
}

// checkSitePositions returns ErrBrokenChain if a status object has a position after position that the feed does not
// reach. Nothing in the feed itself shows that its last batches are lost.
func (c *Client) checkSitePositions(ctx context.Context, position uint64) error {
	l := c.log
	keys, positions, isListed := l.readSitePositions(ctx)
	if !isListed { // The gateway may have started in an outage.
		if err := c.WaitCaughtUp(ctx); err != nil {
			return err
		}
		keys, positions, _ = l.readSitePositions(ctx)
	}
	lastKey := ""
	for index, sitePosition := range positions {
		if sitePosition > position {
			lastKey, position = keys[index], sitePosition
		}
	}
	if lastKey == "" {
		return nil
	}
	if last, err := l.findLastSequence(ctx, position-1); err != nil || last.sequence != 0 {
		return ctx.Err()
	}
	if floor, err := l.ReadFloor(ctx); err != nil || floor.Position >= position {
		return err
	}
	return fmt.Errorf("%w: %s says that batch %d was applied, but the feed ends before it; copy the lost batches back, or delete that object to go on without them",
		ErrBrokenChain, lastKey, position)
}

package feed

import (
	"context"
	"fmt"

	"sitefs/internal/platform"
	"sitefs/internal/storage/objectstore"
	"sitefs/internal/storage/record"
)

// StatusPrefix and a site's name are the key of its status object.
const StatusPrefix = "sites/"

// checkSitePositions returns ErrBrokenChain if a status object has a position after position that the feed does not
// reach. Nothing in the feed itself shows that its last batches are lost.
func (l *Log) checkSitePositions(ctx context.Context, position uint64) error {
	var keys []string
	err := l.listPages(ctx, l.store.List, StatusPrefix, func(objects []objectstore.ObjectInfo) (bool, error) {
		for _, object := range objects {
			keys = append(keys, object.Key)
		}
		return true, nil
	})
	if err != nil {
		return ctx.Err() // The check of the end needs a listing too, and handles its errors.
	}
	positions := make([]uint64, len(keys))
	err = platform.ForEach(ctx, l.runtime, len(keys), resolveConcurrency, func(ctx context.Context, index int) error {
		object, err := l.get(ctx, keys[index], objectstore.GetOptions{})
		if status := (&record.SiteStatus{}); err == nil && record.Decode(object.Body, status) == nil && !status.IsRetired {
			positions[index] = status.Sequence
		}
		return ctx.Err()
	})
	lastKey := ""
	for index, sitePosition := range positions {
		if sitePosition > position {
			lastKey, position = keys[index], sitePosition
		}
	}
	if err != nil || lastKey == "" {
		return err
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

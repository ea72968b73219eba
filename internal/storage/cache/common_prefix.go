package cache

import (
	"context"
	"fmt"

	"sitefs/internal/storage/record"
)

// CountCommonPrefixBytes returns the size of the leading chunks that the manifests of a and b share. It may fetch those
// manifests, and fails unless both contents are stored. An imported object shares no chunk.
func (c *Cache) CountCommonPrefixBytes(ctx context.Context, a, b *record.Content) (int64, error) {
	var views []*view
	for _, content := range []*record.Content{a, b} {
		stored := c.findStored(content)
		if stored == nil {
			return 0, fmt.Errorf("content %016x is not stored yet: %w", content.GetLocalId(), ErrUnavailable)
		} else if stored.Size == 0 || stored.Location.GetIsAdopted() {
			return 0, nil
		}
		v, err := c.loadView(ctx, stored)
		if err != nil || v.manifest.Adopted != nil {
			return 0, err
		}
		views = append(views, v)
	}
	index := 0
	for index < min(len(views[0].chunks), len(views[1].chunks)) && views[0].getChunkKey(index) == views[1].getChunkKey(index) {
		index++
	}
	return views[0].offsets[index], nil
}

package importer

import (
	"context"
	"fmt"

	"sitefs/internal/platform"
	"sitefs/internal/replication/feed"
	"sitefs/internal/storage/kv"
	"sitefs/internal/storage/objectstore"
)

// listOtherVolumes returns and reports the prefixes of the bucket's other volumes. The inventory must be complete.
func (m *Importer) listOtherVolumes(ctx context.Context) (prefixes []string, err error) {
	var candidates []string
	err = m.config.Inventory.Scan([]byte(volumePrefix), kv.PrefixEnd([]byte(volumePrefix)), func(key, _ []byte) bool {
		candidates = append(candidates, string(key[len(volumePrefix):]))
		return true
	})
	if err != nil {
		return nil, err
	}
	bucket := objectstore.WithRetries(m.config.Bucket, platform.System{})
	for _, prefix := range candidates {
		if hasVolume, err := feed.HasVolume(ctx, bucket, prefix); err != nil {
			return nil, fmt.Errorf("check whether %q is a volume: %w", prefix, err)
		} else if hasVolume {
			m.reportFinding(FindingOtherVolume, prefix, "it holds another volume, whose objects are not imported")
			prefixes = append(prefixes, prefix)
		}
	}
	return prefixes, nil
}

package drafts

import (
	"context"
	"sync"

	"sitefs/internal/filesystem/namespace"
	"sitefs/internal/storage/objectstore"
	"sitefs/internal/storage/record"
)

// ListStored returns the headers of the live drafts that site has in the bucket.
func (s *Store) ListStored(ctx context.Context, site string) (headers []*record.EntryHeader, err error) {
	var mu sync.Mutex
	err = objectstore.VisitKeys(ctx, s.config.Runtime, s.config.Store, formatSitePrefix(site), scanConcurrency, func(ctx context.Context, versions []objectstore.ObjectInfo) error {
		stored, err := s.readObject(ctx, versions[0].Key)
		if err == nil && namespace.IsLive(stored.Header.GetHead()) {
			mu.Lock()
			defer mu.Unlock()
			headers = append(headers, stored.Header)
		}
		return err
	})
	return headers, err
}

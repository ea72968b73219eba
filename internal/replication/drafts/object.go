package drafts

import (
	"cmp"
	"context"
	"errors"
	"time"

	"sitefs/internal/filesystem/history"
	"sitefs/internal/filesystem/namespace"
	"sitefs/internal/replication/replica"
	"sitefs/internal/storage/cache"
	"sitefs/internal/storage/objectstore"
	"sitefs/internal/storage/record"
)

const requestTimeout = time.Minute

// errNewerObject means that the bucket has a later state of the draft than this disk, which is an old copy.
var errNewerObject = errors.New("the stored draft is newer than this disk")

// storeObject uploads draft, whose content the caller retains.
func (s *Store) storeObject(ctx context.Context, d *trackedDraft, draft *record.Draft, onStored func(*record.Content) error) error {
	manifest, payload, err := s.config.Cache.PrepareDraft(ctx, draft.Version.Content)
	s.setPrepared(d, draft.Version.Content)
	if onStored != nil && (cache.IsStoredDamage(err) || errors.Is(err, cache.ErrDamaged)) && s.config.SalvageCutOffSave != nil {
		now := s.config.Runtime.Now()
		if d.damagedSince = cmp.Or(d.damagedSince, now); now.Sub(d.damagedSince) >= repairTimeout {
			err = errors.Join(err, s.config.SalvageCutOffSave(ctx, draft.Id)) // The retry stores the result.
		}
	}
	if err != nil {
		return err
	}
	head := namespace.CopyVersion(draft.Version)
	head.Site = s.config.Replica.Site()
	head.Content = &record.Content{Size: manifest.Size, Hash: manifest.Hash}
	header := &record.EntryHeader{Head: head, ParentSaveId: draft.Base.GetSaveId(), Manifests: []*record.Manifest{manifest}}
	_ = s.config.Replica.Read(func(view *replica.View) error {
		header.DirectoryId = view.ResolveDirectoryID(draft.DirectoryId)
		header.Path = view.GetChildPath(header.DirectoryId, head.Name)
		return nil
	})
	if err := s.recordOwnership(ctx, d.key, d.generation+1); err != nil {
		return err
	}
	d.generation++
	versionID, err := s.putObject(ctx, d, header, payload)
	if err != nil || onStored == nil {
		return err
	}
	if err := onStored(&record.Content{Size: manifest.Size, Hash: manifest.Hash, Location: &record.Location{Key: d.key, VersionId: versionID}}); err != nil {
		return err
	}
	s.setPrepared(d, nil)
	return nil
}

func (s *Store) setPrepared(d *trackedDraft, content *record.Content) {
	s.config.Cache.Retain(content)
	s.config.Cache.Release(d.prepared)
	d.prepared = content
}

// removeObject replaces the object by a tombstone, since a gateway may lack the permission to delete. The
// collector deletes both.
func (s *Store) removeObject(ctx context.Context, d *trackedDraft) error {
	s.setPrepared(d, nil)
	if d.generation == 0 { // No put has begun.
		return nil
	}
	// A crash must not bring back a cut-off save whose only content is the object.
	if err := s.config.Replica.Sync(ctx); err != nil {
		return err
	}
	_, err := s.putObject(ctx, d, &record.EntryHeader{Head: &record.Version{IsTombstone: true}}, nil)
	if errors.Is(err, errNewerObject) {
		err = s.reportObject(ctx, d.key)
	}
	if err != nil {
		return err
	}
	return s.recordOwnership(ctx, d.key, 0)
}

// putObject is conditional, so that a delayed put cannot replace a later one.
func (s *Store) putObject(ctx context.Context, d *trackedDraft, header *record.EntryHeader, payload []byte) (versionID string, err error) {
	header.Generation = d.generation
	header.Nonce = s.config.Runtime.Uint64()
	object := record.EncodeEntryObject(header, payload)
	for {
		var version objectstore.Version
		err := s.retryRequest(ctx, func(ctx context.Context) (err error) {
			version, err = s.config.Store.Put(ctx, d.key, object, objectstore.ExpectETag(d.etag))
			return err
		})
		if err == nil {
			d.etag = version.ETag
		}
		if !errors.Is(err, objectstore.ErrPreconditionFailed) && (d.etag == "" || !errors.Is(err, objectstore.ErrNotFound)) {
			return version.VersionID, err
		}
		stored, err := s.readObject(ctx, d.key)
		if err != nil {
			return "", err
		}
		if namespace.IsLive(stored.Header.GetHead()) && stored.Header.Generation > d.generation {
			return "", errNewerObject
		}
		d.etag = stored.ETag
	}
}

// readObject returns the zero value if key is absent, and only the ETag if its object is damaged.
func (s *Store) readObject(ctx context.Context, key string) (stored history.StoredEntry, err error) {
	err = s.retryRequest(ctx, func(ctx context.Context) (err error) {
		if stored, err = history.ReadEntry(ctx, s.config.Store, key, ""); errors.Is(err, record.ErrCorrupt) {
			s.config.Logger.Error("a stored draft is damaged", "error", err)
			var object objectstore.Object
			object, err = s.config.Store.Get(ctx, key, objectstore.GetOptions{})
			stored.Version = object.Version
		}
		return err
	})
	if errors.Is(err, objectstore.ErrNotFound) {
		err = nil
	}
	return stored, err
}

func (s *Store) retryRequest(ctx context.Context, request func(context.Context) error) error {
	return objectstore.Retry(ctx, s.config.Runtime, func(ctx context.Context) error {
		ctx, cancel := s.config.Runtime.WithTimeout(ctx, requestTimeout)
		defer cancel()
		return request(ctx)
	})
}

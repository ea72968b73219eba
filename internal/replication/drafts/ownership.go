package drafts

import (
	"context"
	"encoding/binary"
	"fmt"
	"math"
	"path"
	"strconv"

	"sitefs/internal/filesystem/namespace"
	"sitefs/internal/replication/replica"
	"sitefs/internal/storage/objectstore"
	"sitefs/internal/storage/record"
)

// A disk owns the objects that it must remove some day, and records each before it writes it. A live
// object of a site that the site's disk does not own was left by a lost disk. It becomes a report, from
// which an administrator recovers it at any site.

// ownershipTable starts a key of the local state. The object key follows, and the value is a generation.
const ownershipTable = "d"

// scanConcurrency is low enough for objectstore.VisitKeys to make one listing.
const scanConcurrency = 32

// recordOwnership is durable on return. Generation 0 ends the ownership.
func (s *Store) recordOwnership(ctx context.Context, key string, generation uint64) error {
	var value []byte
	if generation > 0 {
		value = binary.AppendUvarint(nil, generation)
	}
	return s.commit(ctx, func(t *replica.Transaction) { t.PutLocal([]byte(ownershipTable+key), value) })
}

func (s *Store) commit(ctx context.Context, change func(*replica.Transaction)) error {
	err := s.config.Replica.Update(replica.AllDirectories, func(t *replica.Transaction) error {
		change(t)
		return nil
	})
	if err != nil {
		return err
	}
	return s.config.Replica.SyncInBackground(ctx)
}

func (s *Store) loadOwnership() error {
	return s.config.Replica.Read(func(view *replica.View) error {
		return view.ScanLocal([]byte(ownershipTable), func(localKey, value []byte) bool {
			d := s.trackKey(string(localKey[len(ownershipTable):]))
			d.generation, _ = binary.Uvarint(value)
			d.mayExist = true
			return true
		})
	})
}

// ReportOrphans reports the stored drafts of site that this disk does not own. site is this gateway's
// own, or one whose gateway is gone.
func (s *Store) ReportOrphans(ctx context.Context, site string) error {
	return objectstore.VisitKeys(ctx, s.config.Runtime, s.config.Store, formatSitePrefix(site), scanConcurrency, func(ctx context.Context, versions []objectstore.ObjectInfo) error {
		s.mu.Lock()
		d := s.tracked[versions[0].Key]
		isOwned := d != nil && (d.mayExist || d.onStored != nil)
		s.mu.Unlock()
		if isOwned {
			return nil
		}
		return s.reportObject(ctx, versions[0].Key)
	})
}

// reportObject does nothing if the draft has been removed.
func (s *Store) reportObject(ctx context.Context, key string) error {
	stored, err := s.readObject(ctx, key)
	if err != nil || !namespace.IsLive(stored.Header.GetHead()) {
		return err
	}
	id, err := strconv.ParseUint(path.Base(key), 16, 64)
	if err != nil {
		return fmt.Errorf("parse the ID of draft %q: %w", key, err)
	}
	version := stored.Header.Head
	version.Content.Location = &record.Location{Key: key, VersionId: stored.VersionID}
	return s.commit(ctx, func(t *replica.Transaction) {
		t.Report(&record.Report{
			Id: id, Kind: record.Report_KIND_DRAFT, User: version.User, DirectoryId: stored.Header.DirectoryId, Name: version.Name, Version: version,
			Detail: fmt.Sprintf("the gateway of site %q was lost during this update, which may be incomplete; the file has its last version", version.Site),
		})
	})
}

// RemoveReported removes the object of a draft's report once the changes that are pending now are stored.
func (s *Store) RemoveReported(ctx context.Context, report *record.Report) error {
	key := report.Version.GetContent().GetLocation().GetKey()
	if err := s.recordOwnership(ctx, key, math.MaxUint64); err != nil {
		return err
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if d := s.trackKey(key); d.cancel == nil {
		d.generation = math.MaxUint64
		d.mayExist = true
	}
	return nil
}

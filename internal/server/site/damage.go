package site

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"time"

	"sitefs/internal/replication/maintenance"
	"sitefs/internal/replication/replica"
	"sitefs/internal/storage/cache"
	"sitefs/internal/storage/kv"
	"sitefs/internal/storage/objectstore"
	"sitefs/internal/storage/record"
)

// hasJournalKey is in Config.State once the journal exists. It must outlive the journal, so it bypasses it.
const hasJournalKey = "\x00has-journal"

// isIrreplaceable reports whether a key of the local state is in a table of cut-off saves (c) or drafts
// (d, f, r). The loss of the other tables is handled as that of a disk.
func isIrreplaceable(key []byte) bool { return strings.IndexByte("cdfr", key[0]) >= 0 }

// ReportDamagedState durably tells every site that path, in the state directory, was damaged or missing.
func (s *Site) ReportDamagedState(ctx context.Context, path, consequence string) error {
	s.config.Logger.Error("the state directory is damaged", "path", path, "consequence", consequence)
	err := s.Replica.Update(replica.AllDirectories, func(transaction *replica.Transaction) error {
		transaction.Report(&record.Report{
			Id: record.HashHold(s.config.Name, path), Kind: record.Report_KIND_DAMAGED_STATE,
			Detail: fmt.Sprintf("%s in state_directory was damaged or missing: %s", path, consequence),
		})
		return nil
	})
	if err != nil {
		return err
	}
	return s.Replica.Sync(ctx)
}

// reportJournalDamage reports damaged files. The uploader reports each save whose bytes they held.
func (s *Site) reportJournalDamage(ctx context.Context) error {
	const consequence = "each save that is lost with it is reported as a damaged save, unless its mirror is damaged too; `sitefs audit` lists the site's last changes"
	for _, path := range s.Journal.DamagedSegments() {
		if err := s.ReportDamagedState(ctx, path, consequence); err != nil {
			return err
		}
	}
	switch marker, err := s.config.State.Get([]byte(hasJournalKey)); {
	case err != nil:
		return err
	case marker == nil:
		var batch kv.Batch
		batch.Set([]byte(hasJournalKey), []byte{1})
		return errors.Join(s.config.State.Write(&batch), s.config.State.Sync())
	case s.Journal.IsNew():
		return s.ReportDamagedState(ctx, "journal", "its unstored saves are lost; `sitefs audit` lists the site's last changes")
	}
	return nil
}

func (r observedReplica) LoadSnapshot(ctx context.Context) error {
	err := r.Replica.LoadSnapshot(ctx)
	if s := r.site; cache.IsStoredDamage(err) {
		ctx, cancel := s.config.Runtime.WithTimeout(ctx, time.Minute)
		defer cancel()
		err = errors.Join(err, maintenance.RequestFullSnapshot(ctx, s.Index, s.Store))
		s.config.Logger.Error("the snapshot is damaged; the other gateways are asked to replace it", "error", err)
	}
	return err
}

// recordOrigin lets readers tell this bucket from a copy of it.
func (s *Site) recordOrigin(ctx context.Context) error {
	if err := s.Feed.WaitCaughtUp(ctx); err != nil {
		return err
	}
	if err := objectstore.Retry(ctx, s.config.Runtime, s.plainObjects.RecordOrigin); err != nil && ctx.Err() == nil {
		s.config.Logger.Warn("cannot record whether the bucket is a copy, until the next start", "error", err)
	}
	return nil
}

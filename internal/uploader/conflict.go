package uploader

import (
	"context"
	"errors"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"sitefs/internal/history"
	"sitefs/internal/namespace"
	"sitefs/internal/objectstore"
	"sitefs/internal/platform"
	"sitefs/internal/record"
	"sitefs/internal/replica"
)

const (
	// hashTimeout bounds how long a remote version stays hidden while equal content is ruled out.
	hashTimeout = 10 * time.Second
	// A conflict copy waits for those with earlier names, which may be large, for a bounded time.
	copyNameWait         = 100 * time.Millisecond
	maxCopyNameWaitCount = 150
)

// relocate turns changes into a conflict copy.
func (u *upload) relocate(r *replica.Reconciliation, changes []*record.Change) (step, error) {
	u.lastVerifiedID = 0
	return replan, r.Relocate(changes)
}

// planConflict resolves changes, which end with a live version, against a head that another gateway
// stored. It does so whether or not they are ready, so that both contents become visible in time.
func (u *upload) planConflict(r *replica.Reconciliation, changes []*record.Change, isReady bool, entry *record.Entry) (step, error) {
	first, local, head := changes[0], getLastVersion(changes), namespace.LocateVersion(entry)
	// Equal bytes count as one file only if the local ones directly replace the head and then stay.
	// A conflict copy never merges, because the competing copy may be about to go away.
	isLive := func(change *record.Change) bool { return !getVersion(change).IsTombstone }
	isNextPut := isReady || !slices.ContainsFunc(changes[:len(changes)-1], isLive)
	if !first.GetFile().IsConflictCopy && isNextPut {
		hashed, next := u.addHash(local, head)
		if next != nil {
			return next, nil
		}
		if namespace.HaveSameContent(hashed, head) {
			return replan, r.Rebase(first, head, false)
		}
	}
	localWins := !first.GetFile().IsConflictCopy && namespace.IsLater(local, head)
	winner, loser := head, local
	if localWins {
		winner, loser = local, head
	}
	keepLoser := !namespace.IsEphemeral(local.Name)
	if loser.WasStoredWhenRenamed && loser.RenamedFrom == winner.RenamedFrom {
		// They are backups, rather than plain renames, only if the source name was saved again.
		source, err := r.Lookup(namespace.Key{DirectoryID: entry.DirectoryId, Name: loser.RenamedFrom})
		if err != nil || !namespace.IsLive(source.Version) && u.hold(changes[len(changes)-1], tombstoneHold) {
			return nil, err
		}
		keepLoser = keepLoser && !namespace.IsLive(source.Version)
	}
	if keepLoser && !u.isHeadConfirmed {
		return u.newConfirmStep(entry), nil
	}
	u.isHeadConfirmed = false
	if keepLoser && !first.GetFile().IsConflictCopy {
		u.conflictCount.Add(1)
		u.config.Logger.Info("conflict", "name", local.Name, "winning_site", winner.Site, "losing_site", loser.Site)
	}
	switch {
	case localWins:
		return replan, r.Rebase(first, head, keepLoser)
	case keepLoser || !isReady:
		return u.relocate(r, changes)
	}
	r.Retire(changes...)
	return replan, nil
}

// hidesBackup reports whether head is what another site's unfinished save left of a version that the
// saves of queue were not based on.
func hidesBackup(head *record.Version, queue []*record.Change) bool {
	first := queue[0].GetFile()
	if !namespace.IsBackupTombstone(head) || head.SaveId == first.BaseSaveId || first.IsConflictCopy || namespace.IsEphemeral(head.Name) {
		return false
	}
	return slices.ContainsFunc(queue, isSave) && replica.IsConflictingHead(head.Replaced, queue)
}

// planBackupConflict keeps the version that hidesBackup has found as a conflict copy.
func (u *upload) planBackupConflict(r *replica.Reconciliation, first *record.Change, entry *record.Entry) (step, error) {
	if !u.isHeadConfirmed {
		return u.newConfirmStep(entry), nil
	}
	u.isHeadConfirmed = false
	u.conflictCount.Add(1)
	return replan, r.Rebase(first, namespace.LocateVersion(entry), true)
}

// planCopyName reports whether queue may be stored at its name. A conflict copy may not if its save
// has a copy already, nor for a while if an earlier name could still turn out to hold one.
func (u *upload) planCopyName(r *replica.Reconciliation, queue []*record.Change, readyCount int) (next step, mayClaim bool, err error) {
	last := queue[len(queue)-1]
	if !queue[0].GetFile().IsConflictCopy || getVersion(last).ConflictOf == "" || getVersion(last).IsTombstone || last.GetFile().IsMetadataOnly {
		return nil, true, nil
	}
	competing, err := r.FindCompetingCopies(u.task.key, getVersion(last))
	switch {
	case err != nil:
		return nil, false, err
	case competing.HasSameSave && readyCount == len(queue):
		r.Retire(queue...)
		return replan, false, nil
	case competing.HasEarlierUnused:
		next, err = u.relocate(r, queue)
		return next, false, err
	case competing.HasEarlierPending && u.copyNameWaitCount < maxCopyNameWaitCount:
		if u.copyNameWaitCount++; !u.config.Feed.IsCurrent() { // An outage does not count.
			u.copyNameWaitCount = 0
		}
		return func(ctx context.Context) error { return platform.Sleep(ctx, u.config.Runtime, copyNameWait) }, false, nil
	}
	return nil, true, nil
}

// newConfirmStep returns the step that brings the index up to the bucket's head of the key. A site that is
// catching up passes through versions that have been replaced since, and those need no conflict copy.
func (u *upload) newConfirmStep(entry *record.Entry) step {
	return func(context.Context) error {
		stored, err := history.ReadEntry(u.runContext, u.config.Store, u.task.key.ObjectKey(), "")
		if err == nil && stored.Header.Generation > entry.Generation {
			err = u.publish(&record.Record{Kind: &record.Record_Outcome{Outcome: namespace.NewEntry(stored.Header, stored.ETag, stored.VersionID)}})
		}
		if errors.Is(err, objectstore.ErrNotFound) || errors.Is(err, record.ErrCorrupt) {
			err = nil // An adopted file has no entry object, and a damaged one has no better head to offer.
		}
		u.isHeadConfirmed = err == nil
		return err
	}
}

// addHash returns local with its content hash if it could equal head, or the step that computes it.
func (u *upload) addHash(local, head *record.Version) (*record.Version, step) {
	content := local.Content
	if len(content.Hash) > 0 || content.Size != head.Content.GetSize() {
		return local, nil
	}
	if manifest, ok := u.manifests[content.LocalId]; ok {
		local = proto.CloneOf(local)
		local.Content.Hash = manifest.GetHash()
		return local, nil
	}
	return nil, func(context.Context) error {
		ctx, cancel := u.config.Runtime.WithTimeout(u.runContext, hashTimeout)
		defer cancel()
		// Equal content shares every chunk with head, so this uploads nothing. Content that fails here
		// counts as different, which keeps both.
		if _, _, err := u.prepare(ctx, content, head.Content, nil); err != nil {
			u.recordManifest(content, nil)
		}
		return nil
	}
}

package uploader

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"

	"sitefs/internal/filesystem/merge"
	"sitefs/internal/filesystem/namespace"
	"sitefs/internal/replication/replica"
	"sitefs/internal/storage/record"
)

// newCombineStep returns the step that saves the combination of queue and head, in one transaction with resolve.
func (u *upload) newCombineStep(queue []*record.Change, head *record.Version, result merge.Result, resolve func(*replica.Reconciliation) error) step {
	return func(ctx context.Context) error {
		return u.combine(ctx, getLastVersion(queue), head, result, func(combined *record.Version) error {
			return u.reconcile(func(r *replica.Reconciliation) error {
				entry, err := r.GetEntry(u.task.key)
				if err != nil || entry.GetVersion().GetSaveId() != head.SaveId || !slices.Equal(r.GetQueue(u.task.key), queue) {
					return err
				}
				if err := resolve(r); err != nil {
					return err
				}
				if result.Data == merge.Local {
					return r.SaveOverShown(u.task.key, combined)
				}
				return r.SaveOverEntry(entry, combined)
			})
		})
	}
}

// planStreamTransfer handles a race in which one side took the file from its name and the other wrote named streams.
// It returns the step that gives those to the file under its new name, or nil if it has them. If no live file takes them,
// it stages a conflict copy of written. localChange is a change of this site's side.
func (u *upload) planStreamTransfer(r *replica.Reconciliation, localChange *record.Change, base merge.State, written, winner *record.Version) (step, error) {
	if !namespace.IsLive(written) || merge.IsSameDocument(winner.Metadata, written.Metadata) {
		return nil, nil
	}
	race := replica.NewRace(nil, written, nil)
	if race.Base = base; !merge.WritesStreams(race) {
		return nil, nil
	}
	if localChange.GetFile().IsRenameSource && !u.hasReachedFeedEnd() { // The next batch may delete the new name.
		return u.awaitFeedEnd, nil
	}
	r.FreezeOtherDirectories() // The file may have been moved to one.
	key, renamed, isUndecided, err := u.findStreamTarget(r, written, winner, localChange.AcceptSequence)
	if isUndecided && u.streamTargetWaitCount < maxCopyNameWaitCount {
		return u.newWaitStep(&u.streamTargetWaitCount), nil
	}
	if err != nil {
		return nil, err
	}
	if !namespace.IsLive(renamed.Version) {
		if !merge.WritesUserStream(race) || isTransient(written.Name) || namespace.HaveSameContent(written, winner) {
			return nil, nil
		}
		return nil, u.copyOrphanedStreams(r, localChange, written)
	}
	if key == u.task.key && !localChange.GetFile().IsSuperseded {
		return nil, nil
	}
	race = replica.NewRace(nil, written, renamed.Version)
	race.Base = base
	if isCopy := race.Remote.DocumentID != race.Local.DocumentID; isCopy { // It gets the writes of streams, but not their removals.
		race.Remote.DocumentID, race.Base.Streams = race.Local.DocumentID, maps.Clone(base.Streams)
		maps.DeleteFunc(race.Base.Streams, func(name string, _ *record.Stream) bool { return race.Local.Streams[name] == nil })
		// A copy with another data ID may exist only to keep a stream, even one that is in base.
		if race.Remote.DataID != race.Local.DataID && replacesUserStream(race) && !isTransient(written.Name) {
			return nil, u.copyOrphanedStreams(r, localChange, written)
		}
	}
	result := merge.Streams(race, merge.Remote)
	needsCopy := merge.HasStreamConflict(race) && !isTransient(written.Name)
	if result.Outcome != merge.Combine {
		if needsCopy {
			_, err = r.AddStreamConflictCopy(u.task.key.DirectoryID, written)
		}
		return nil, err
	}
	runIfUnchanged := func(run func(*replica.Reconciliation) error) error {
		return u.config.Replica.ReconcileIn(key.DirectoryID, func(r *replica.Reconciliation) error {
			current, err := r.Lookup(key)
			if err != nil || current.Version.GetSaveId() != renamed.Version.SaveId || current.IsPending != renamed.IsPending {
				return err
			}
			return run(r)
		})
	}
	return func(ctx context.Context) error {
		var retained *record.Content
		err := runIfUnchanged(func(*replica.Reconciliation) error {
			retained = renamed.Version.Content
			u.config.Cache.Retain(retained)
			return nil
		})
		if retained == nil {
			return err
		}
		defer u.config.Cache.Release(retained)
		return u.combine(ctx, written, renamed.Version, result, func(combined *record.Version) error {
			// A backup or a conflict copy stays one.
			combined.ConflictOf = renamed.Version.ConflictOf
			combined.RenamedFrom = renamed.Version.RenamedFrom
			combined.WasStoredWhenRenamed = renamed.Version.WasStoredWhenRenamed
			combined.MovedFrom = renamed.Version.MovedFrom
			return runIfUnchanged(func(r *replica.Reconciliation) error {
				if needsCopy && race.IsLocalLater {
					if _, err := r.AddStreamConflictCopy(key.DirectoryID, renamed.Version); err != nil {
						return err
					}
				}
				return r.SaveOverShown(key, combined)
			})
		})
	}, nil
}

// replacesUserStream reports whether race.Local has written a user's named stream that race.Remote has with other bytes.
func replacesUserStream(race merge.Race) bool {
	race.Base.Streams = maps.Clone(race.Base.Streams)
	maps.DeleteFunc(race.Base.Streams, func(name string, base *record.Stream) bool {
		return race.Local.Streams[name].GetWriteId() != base.WriteId
	})
	return merge.HasStreamConflict(race)
}

// copyOrphanedStreams stages a conflict copy of written, unless localChange is a rename that will be undone.
func (u *upload) copyOrphanedStreams(r *replica.Reconciliation, localChange *record.Change, written *record.Version) error {
	if localChange.GetFile().IsRenameSource && !localChange.GetFile().IsSuperseded && written.Site != u.config.Replica.Site() {
		if isRestored, err := r.MustRestoreRenameSource(localChange, &record.Entry{Version: written}); isRestored || err != nil {
			return err
		}
	}
	_, err := r.AddStreamConflictCopy(u.task.key.DirectoryID, written)
	return err
}

// findStreamTarget returns the file or the conflict copy that written has become, now that winner has its name.
// isUndecided means that a race may still change the result.
func (u *upload) findStreamTarget(r *replica.Reconciliation, written, winner *record.Version, seenSequence uint64) (key namespace.Key, target replica.Node, isUndecided bool, err error) {
	// If the other site has renamed the file too, its name has the streams already, but can be undone in favour of this site's.
	for _, change := range r.GetQueue(u.task.key) {
		removal := getVersion(change)
		if written.Site == u.config.Replica.Site() || removal.MovedTo == nil || !merge.IsSameDocument(removal.Replaced.GetMetadata(), written.Metadata) {
			continue
		}
		if key, target, err = r.FindRenamedFile(removal.Replaced.Metadata, removal.MovedTo); err != nil || target.IsLive() && key != u.task.key {
			return key, target, false, err
		}
	}
	isReplaced := namespace.GetLastLive(winner) != nil && !merge.IsSameDocument(namespace.GetLastLive(winner).Metadata, written.Metadata)
	if winner.MovedTo != nil || isReplaced {
		if key, target, isUndecided, err = u.findRenameTarget(r, written, winner); err != nil || isUndecided || target.IsLive() {
			return key, target, isUndecided, err
		}
	}
	key, target, err = r.FindDocumentCopy(u.task.key.DirectoryID, written, seenSequence)
	return key, target, isUnstoredCopy(r, key, target), err
}

func isUnstoredCopy(r *replica.Reconciliation, key namespace.Key, node replica.Node) bool {
	queue := r.GetQueue(key)
	return node.IsPending && len(queue) > 0 && queue[0].GetFile().IsConflictCopy
}

// findRenameTarget returns the file that written has become by the rename behind winner, or its conflict copy if that
// rename has lost a race. isUndecided means that this race has not been resolved yet.
func (u *upload) findRenameTarget(r *replica.Reconciliation, written, winner *record.Version) (key namespace.Key, target replica.Node, isUndecided bool, err error) {
	key, target, err = r.FindRenamedFile(written.Metadata, winner.MovedTo)
	if err != nil || target.IsLive() {
		return key, target, false, err
	}
	key, hidden, err := r.FindRacingRename(written.Metadata, winner.MovedTo)
	if hidden.IsLive() && key != u.task.key {
		u.racingRenameKey, u.racingRename = key, hidden.Version
	}
	destination, renamed := u.racingRenameKey, u.racingRename
	if renamed == nil && winner.MovedTo != nil && winner.Replaced != nil {
		destination, renamed = namespace.GetNameKey(winner.MovedTo), namespace.CopyVersion(winner.Replaced)
		renamed.Site, renamed.DataId = winner.Site, 0 // The copy is named after the site that renamed the file.
	}
	if err != nil || renamed == nil {
		return key, target, false, err
	}
	key, target, err = r.FindCopy(destination, renamed)
	if !target.IsLive() {
		return key, target, hidden.IsLive() && r.HasRace(r.GetQueue(destination)), err
	}
	return key, target, isUnstoredCopy(r, key, target), err
}

// combine calls save with the version that result, a merge of local and remote, asks for.
func (u *upload) combine(ctx context.Context, local, remote *record.Version, result merge.Result, save func(*record.Version) error) error {
	combined, err := u.config.Replica.Combine(ctx, local, remote, result)
	if err != nil {
		return fmt.Errorf("combine the streams of %q: %w", remote.Name, err)
	}
	defer u.config.Cache.Release(combined.Content)
	return save(combined)
}

// moveStreamsToHeadData lets the superseded save saveID reach the history without its lost base, if it wrote only
// named streams. It then has those streams and the data of the head.
func (u *upload) moveStreamsToHeadData(ctx context.Context, saveID uint64) (isMoved bool, err error) {
	var change *record.Change
	var head *record.Version
	err = u.config.Replica.Read(func(view *replica.View) error {
		superseded := view.GetSuperseded(u.task.key)
		if count := countThroughSave(superseded, saveID); count > 0 {
			change = superseded[count-1]
		}
		entry, err := view.GetEntry(u.task.key)
		head = namespace.LocateVersion(entry)
		return err
	})
	if err != nil || change == nil {
		return false, err
	}
	file := change.GetFile()
	hasBaseData := namespace.GetDataID(file.Version) == cmp.Or(file.BaseDataId, file.BaseSaveId)
	if !hasBaseData || !merge.IsSameDocument(file.Version.Metadata, head.GetMetadata()) || file.BaseSaveId == head.SaveId {
		return false, nil
	}
	result := merge.Result{Outcome: merge.Combine, Data: merge.Remote, Streams: map[string]merge.Side{}}
	for _, stream := range file.Version.Streams {
		// Streams with equal bytes have one write ID, whatever their names.
		isUnchanged := func(base *record.Stream) bool { return base.Name == stream.Name && base.WriteId == stream.WriteId }
		if !slices.ContainsFunc(file.BaseStreams, isUnchanged) {
			result.Streams[namespace.FoldName(stream.Name)] = merge.Local
		}
	}
	return true, u.combine(ctx, file.Version, head, result, func(combined *record.Version) error {
		return u.reconcile(func(r *replica.Reconciliation) error {
			combined.SaveId = saveID
			combined.Site = file.Version.Site
			modified := r.Modify(change).GetFile()
			modified.BaseSaveId = head.SaveId
			modified.Version = combined
			return nil
		})
	})
}

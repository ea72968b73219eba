package replica

import (
	"context"
	"maps"
	"slices"

	"sitefs/internal/filesystem/merge"
	"sitefs/internal/filesystem/namespace"
	"sitefs/internal/storage/record"
)

// A name's queue holds its pending changes, oldest first.
//
// Invariant: each change of a queue is based on the one before. When the merge lets a remote version keep
// the name, the view shows that version, and the next transaction on the name supersedes the whole queue.

// FindRace describes the race between queue and entry, the stored head of its name. It returns false if
// no other gateway has changed the name's content since the base of queue.
func FindRace(queue []*record.Change, entry *record.Entry) (race merge.Race, exists bool) {
	if !isNewHead(entry, queue) {
		return race, false
	}
	head, local := entry.Version, queue[len(queue)-1].GetFile().Version
	first := queue[0].GetFile()
	race = NewRace(&record.Version{SaveId: first.BaseSaveId, DataId: first.BaseDataId, Streams: first.BaseStreams}, local, head)
	race.Local.KeepsRenameSource = EndsWithRenameSource(queue)
	if shared := FindSharedDraft(queue, head); shared != nil {
		race.Base = describeState(shared)
	} else if dataID := FindSharedDraftData(queue, head); dataID != 0 {
		race.Base.DataID = dataID
	}
	// The remote change may build on a save of queue whose put this gateway has not seen succeed.
	for _, change := range queue {
		if file := change.GetFile(); !file.IsMetadataOnly && !file.IsConflictCopy && file.Version.SaveId == race.Remote.DataID {
			race.Base = describeState(file.Version)
		}
	}
	for _, change := range queue {
		for _, stream := range change.GetFile().Version.Streams {
			if name := namespace.FoldName(stream.Name); stream.WriteId != 0 && stream.WriteId == race.Remote.Streams[name].GetWriteId() {
				race.Base.Streams[name] = stream
			}
		}
	}
	return race, true
}

// NewRace describes two changes of base. Each version may be a tombstone.
func NewRace(base, local, remote *record.Version) merge.Race {
	return merge.Race{Base: describeState(base), Local: describeState(local), Remote: describeState(remote), IsLocalLater: namespace.IsLater(local, remote)}
}

func describeState(version *record.Version) merge.State {
	live := namespace.GetLastLive(version)
	state := merge.State{
		IsDeleted: !namespace.IsLive(version), IsBackedUp: namespace.IsBackupTombstone(version) && live != nil,
		DocumentID: merge.GetDocumentID(live.GetMetadata()), DataID: namespace.GetDataID(live), UneditedDataIDs: live.GetUneditedDataIds(),
		IsRenamed: version.GetIsRenamed(), KeepsRenameSource: keepsRenameSource(version), IsConfirmation: version.GetIsConfirmation(),
		Streams: map[string]*record.Stream{},
	}
	for _, stream := range live.GetStreams() {
		state.Streams[namespace.FoldName(stream.Name)] = stream
	}
	return state
}

// isNewHead reports whether entry is a save or a delete that is neither the base of queue nor part of it.
func isNewHead(entry *record.Entry, queue []*record.Change) bool {
	head, first := entry.GetVersion(), queue[0].GetFile()
	if head == nil || head.SaveId == first.BaseSaveId {
		return false
	}
	// The fence of an absent key is a tombstone without a time, and a conflict copy has no base.
	isCollected := head.Replaced == nil && entry.Sequence == 0 && !first.BaseWasLive
	wasShown := entry.Generation <= first.SeenGeneration && !first.BaseWasLive
	if head.IsTombstone && (head.SaveTime == 0 || isCollected || wasShown) {
		return false
	}
	return !slices.ContainsFunc(queue, func(change *record.Change) bool { return change.GetFile().Version.SaveId == head.SaveId })
}

// IsOverridden reports whether the name of queue keeps entry, so that no change of queue may become its head.
func IsOverridden(queue []*record.Change, entry *record.Entry) bool {
	race, exists := FindRace(queue, entry)
	if !exists {
		return false
	}
	if IsMetadataOnly(queue) {
		return true
	}
	mayStillBeStored := func(change *record.Change) bool {
		attempt := change.GetFile().Attempt
		return attempt != nil && attempt.BaseGeneration >= entry.Generation
	}
	// The uploader must first make the copy that a conflict of streams needs.
	return merge.Content(race).Outcome == merge.KeepRemote && !merge.HasStreamConflict(race) && !slices.ContainsFunc(queue, mayStillBeStored)
}

// IsMetadataOnly reports whether changes hold no save and no delete.
func IsMetadataOnly(changes []*record.Change) bool {
	return !slices.ContainsFunc(changes, func(change *record.Change) bool { return !change.GetFile().IsMetadataOnly })
}

// GetSuperseded returns the changes of key that lost a race and have yet to reach its history, oldest
// first. The caller must not modify the slice.
func (v *View) GetSuperseded(key namespace.Key) []*record.Change {
	return slices.Clip(v.replica.pending.superseded.get(key))
}

// Supersede takes queue out of the view.
func (t *Transaction) Supersede(queue []*record.Change) {
	for _, change := range queue {
		markSuperseded(t.Modify(change).GetFile())
	}
}

// supersedeOverridden is Supersede for a queue, possibly empty, whose race with entry the uploader has not finished.
func (t *Transaction) supersedeOverridden(queue []*record.Change, entry *record.Entry) {
	if len(queue) == 0 {
		return
	}
	t.Supersede(queue[:len(queue)-1])
	last := t.Modify(queue[len(queue)-1]).GetFile()
	markSuperseded(last)
	hasLeftName := !merge.IsSameDocument(entry.GetVersion().GetMetadata(), last.Version.Metadata)
	if race, exists := FindRace(queue, entry); exists && hasLeftName && !race.Local.IsDeleted && merge.WritesStreams(race) {
		last.AwaitsStreamTransfer, last.BaseStreams = true, nil
		for _, name := range slices.Sorted(maps.Keys(race.Base.Streams)) {
			last.BaseStreams = append(last.BaseStreams, race.Base.Streams[name])
		}
	}
}

func markSuperseded(file *record.FileChange) {
	file.IsSuperseded = true
	file.ClientId = 0
}

// restoreQueueInvariant runs before file, a replayed change, joins its queue. Release 1 left overridden
// changes in the queue, and a crash can bring back retired ones.
func (p *pendingChanges) restoreQueueInvariant(file *record.FileChange) {
	queue := p.queues.get(GetKey(file))
	if len(queue) == 0 || file.IsSuperseded {
		return
	}
	previous := queue[len(queue)-1].GetFile().Version
	hasAttempt := slices.ContainsFunc(queue, func(change *record.Change) bool { return change.GetFile().Attempt != nil })
	if !previous.IsTombstone || previous.SaveId == file.BaseSaveId || hasAttempt && !file.BaseWasLive {
		return
	}
	for _, change := range queue {
		overridden, _ := p.get(change.Id)
		p.remove(overridden)
		markSuperseded(change.GetFile())
		p.add(overridden)
	}
}

// Combine builds the draft for SaveFile that result, a merge of local and remote, asks for. It moves no
// bytes. The caller retains both contents, and releases that of the draft.
func (r *Replica) Combine(ctx context.Context, local, remote *record.Version, result merge.Result) (*record.Version, error) {
	versions := map[merge.Side]*record.Version{merge.Local: local, merge.Remote: remote}
	data := versions[result.Data]
	combined := &record.Version{
		Name: data.Name, User: local.User, SaveTime: local.SaveTime, Metadata: merge.CopyMetadata(data.Metadata),
		Author: namespace.GetAuthor(data), DataId: namespace.GetDataID(data), LineId: data.LineId,
	}
	if namespace.ChangesSpelling(local) && namespace.FoldName(local.Name) == namespace.FoldName(data.Name) {
		combined.Name = local.Name
	}
	content := r.config.Cache.NewWorkingCopy(data.Content)
	defer content.Close()
	err := content.Truncate(ctx, namespace.DataSize(data))
	for _, side := range []merge.Side{merge.Remote, merge.Local} {
		offset := namespace.DataSize(versions[side])
		for _, stream := range versions[side].Streams {
			if err == nil && result.Streams[namespace.FoldName(stream.Name)] == side {
				combined.Streams = append(combined.Streams, stream)
				err = content.CopyFrom(ctx, versions[side].Content, offset, content.Size(), stream.Size)
			}
			offset += stream.Size
		}
	}
	if err == nil {
		combined.Content, err = content.Seal(ctx)
	}
	return combined, err
}

// ListUneditedDataIDs returns the Version.unedited_data_ids of file, given the hash of its content.
func ListUneditedDataIDs(file *record.FileChange, hash []byte) []uint64 {
	if len(hash) == 0 || !slices.Equal(hash, file.OpenedHash) {
		return nil
	}
	return []uint64{file.OpenedDataId} // If its base is another version, it undoes that, which is an edit.
}

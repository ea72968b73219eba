package vfs

import (
	"context"
	"errors"
	"maps"
	"slices"

	"sitefs/internal/filesystem/localstate"
	"sitefs/internal/filesystem/namespace"
	"sitefs/internal/filesystem/openfile"
	"sitefs/internal/replication/replica"
	"sitefs/internal/storage/record"
)

// This file reopens the handles and sessions of one file. It loads their state, and derives none of it from the bytes.
// Then it applies what has happened since by the ordinary rules: a flush or version that the process had made durable,
// and the end of the sessions that no handle can continue.

// reopening is the progress of reopenFile. It holds the node's operationLock.
type reopening struct {
	*recoveredFile
	volume *Volume
	node   *node
	// current is what the file's name shows, and may have no version.
	current *localstate.Snapshot
	// branches and sessions each have a reference that ends with reopenFile.
	branches []*branch
	sessions []*session
}

func (h *recoveredHandle) getFileHandle() *fileHandle { return h.handle.(*fileHandle) }

// reopenFile sets the handle of each element of recovered.handles that can go on, and reports whether there is one.
func (v *Volume) reopenFile(recovered *recoveredFile) (isReopened bool) {
	r, resumable := &reopening{recoveredFile: recovered, volume: v}, recovered.resumable
	if len(resumable) == 0 {
		return false
	}
	err := v.read(func(view *replica.View) error { return r.openHandles(view, resumable) })
	if r.node == nil {
		return false
	}
	defer v.releaseNode(r.node)
	_ = r.node.operationLock.Acquire(context.Background())
	if err == nil {
		err = r.resumeBranches(resumable)
	}
	if err == nil {
		err = r.checkRecreations()
	}
	r.endAbandonedSessions()
	if err == nil {
		err = r.checkNewFiles()
	}
	if err == nil {
		err = r.abandonOtherHeldVersions()
	}
	if err == nil {
		r.adoptRecords(resumable)
	}
	r.node.operationLock.Release()
	if err != nil {
		v.config.Logger.Warn("cannot reopen the handles of a file", "name", r.Name, "error", err)
		r.closeHandles(resumable)
	}
	for _, b := range r.branches {
		b.release()
	}
	return err == nil
}

// planRecovery selects the handles that can go on, and returns the save IDs of the drafts that their branches continue.
func (v *Volume) planRecovery() (continuedSaveIDs map[uint64]bool) {
	continuedSaveIDs = map[uint64]bool{}
	for _, id := range slices.Sorted(maps.Keys(v.recovery.files)) {
		file := v.recovery.files[id]
		file.decoded = &fileState{}
		file.resumable = (&reopening{recoveredFile: file, volume: v}).listResumableHandles()
		for _, b := range file.decoded.branches {
			isResumed := func(h *recoveredHandle) bool { return b.findRecoveredSession(h.SessionId) != nil }
			if b.draft != nil && slices.ContainsFunc(file.resumable, isResumed) {
				continuedSaveIDs[b.draft.SaveId] = true
			}
		}
	}
	return continuedSaveIDs
}

// listResumableHandles also sets r.decoded.
func (r *reopening) listResumableHandles() []*recoveredHandle {
	intact := slices.DeleteFunc(slices.Clone(r.handles), func(h *recoveredHandle) bool { return !r.isIntact(h) })
	hasSession := func(h *recoveredHandle) bool { return h.SessionId != 0 }
	if !slices.ContainsFunc(intact, hasSession) {
		return intact
	}
	decoded, err := r.volume.decodeState(r.recoveredFile)
	if err != nil {
		r.volume.config.Logger.Warn("cannot reopen the write handles of a file", "name", r.Name, "error", err)
		return slices.DeleteFunc(intact, hasSession)
	}
	// A close must not save what a lost handle has begun.
	isLost := func(writer *fileHandle) bool {
		return !slices.ContainsFunc(intact, func(h *recoveredHandle) bool { return h.Id == writer.recoveryID })
	}
	resumable := slices.DeleteFunc(slices.Clone(intact), func(h *recoveredHandle) bool {
		s := decoded.findSession(h.SessionId)
		return hasSession(h) && (s == nil || s.hasUnrecordedRefusal() || s.isDirty() && r.findLog(s.recoveryID) == nil || slices.ContainsFunc(s.writers, isLost))
	})
	if slices.ContainsFunc(resumable, hasSession) {
		r.decoded = decoded
	}
	return resumable
}

// findSession may return nil.
func (f *fileState) findSession(id uint64) *session {
	for _, b := range f.branches {
		if s := b.findRecoveredSession(id); s != nil {
			return s
		}
	}
	return nil
}

// findRecoveredSession may return nil.
func (b *branch) findRecoveredSession(id uint64) *session {
	for _, stream := range b.streams {
		if index := slices.IndexFunc(stream.sessions, func(s *session) bool { return s.recoveryID == id }); index >= 0 {
			return stream.sessions[index]
		}
	}
	return nil
}

func (r *reopening) isIntact(h *recoveredHandle) bool {
	config := r.volume.config
	return r.journalID != 0 && h.Epoch == config.Recovery.Continuity.GetEpoch() && !h.IsLost && config.Cache.IsAvailable(h.Pinned.GetContent())
}

// openHandles makes the node and the handles, but no branch or session.
func (r *reopening) openHandles(view *replica.View, resumable []*recoveredHandle) error {
	v := r.volume
	target := location{child: child{key: namespace.NewKey(view.ResolveDirectoryID(r.DirectoryId), r.Name), name: r.Name}}
	if err := view.LockDirectory(target.key.DirectoryID); err != nil {
		return err
	}
	state, err := localstate.GetNameState(view, target.key)
	if err != nil {
		return err
	}
	r.node = v.acquireFile(nil, target.key, r.Name, r.Known)
	r.node.hasRemoteStreamWrite.Store(r.HasRemoteStreamWrite)
	shown, err := r.node.lookup(view)
	if r.current = (&localstate.Snapshot{}); namespace.IsLive(shown.Version) && !r.IsDetached {
		shown.Version = v.usePendingContent(view, target.key, shown.Version)
		r.current = v.localState.NewSnapshot(state, shown)
	}
	for _, recovered := range resumable {
		h := v.newFileHandle(localstate.DecodeClient(recovered.Client), target, recovered.Stream, r.node, r.current.Version)
		recovered.handle = h
		h.restoreFields(recovered)
	}
	if r.current.Version != nil {
		r.restoreAliases(resumable)
		if r.hasMissedRemoteChange() {
			v.recordRemoteChange(r.node, r.current.Version)
		}
		r.node.setKnownVersion(r.current.Version)
	}
	for _, former := range r.FormerPaths {
		key := namespace.Key{DirectoryID: former.Name.GetDirectoryId(), Name: former.Name.GetName()}
		r.node.formerPaths = append(r.node.formerPaths, formerPath{former.DirectoryId, key})
	}
	if moved := r.MovedAside; moved != nil {
		r.node.setMovedAside(&movedAsideState{localstate.DecodeClient(moved.Client), moved.DirectoryId, moved.Name, moved.Unchanged})
	}
	if r.IsDetached {
		v.detachFile(r.node, nil)
	}
	return err
}

// restoreAliases lets HaveSameData recognize the local content of a recorded version after a rename, which changes its save ID
// and data ID.
func (r *reopening) restoreAliases(resumable []*recoveredHandle) {
	restoreAlias := func(recorded *record.Version) {
		if shown := r.current.Version; recorded.GetSaveId() == shown.SaveId {
			r.volume.config.Cache.RestoreAlias(recorded.GetContent(), shown.Content)
		}
	}
	for _, h := range resumable {
		restoreAlias(h.Pinned)
	}
	for _, b := range r.decoded.branches {
		restoreAlias(b.base.Version)
	}
}

func (h *fileHandle) restoreFields(recovered *recoveredHandle) {
	h.node.mu.Lock()
	defer h.node.mu.Unlock()
	copy(h.cacheKey[:], recovered.CacheKey)
	h.record = recovered.getRecord()
	h.openedKey = namespace.Key{DirectoryID: recovered.OpenedName.GetDirectoryId(), Name: recovered.OpenedName.GetName()}
	h.recoveryID, h.joinedSaveID = recovered.Id, recovered.JoinedSaveId
	h.hasLocked, h.keepWriteTime = recovered.HasLocked, recovered.KeepsWriteTime
	h.followsAllWrites, h.repeatsTruncation = recovered.FollowsAllWrites, recovered.RepeatsTruncation
	if recovered.Pinned != nil {
		h.volume.config.Cache.Retain(recovered.Pinned.Content)
		h.pinned, h.reads.hasStarted = &localstate.Snapshot{Version: recovered.Pinned}, true
	}
}

// resumeBranches gives the node the decoded branches, and the handles their sessions.
func (r *reopening) resumeBranches(resumable []*recoveredHandle) error {
	sealed := map[uint64]*record.Content{}
	for _, tag := range r.decoded.logTags {
		content, err := r.findTaggedLog(tag).copy.Seal(context.Background())
		if err != nil {
			return err
		}
		r.retained, sealed[tag] = append(r.retained, content), content
	}
	for _, b := range r.decoded.branches {
		r.attachBranch(b, sealed)
	}
	r.joinSessions(resumable)
	for _, b := range r.decoded.branches {
		if err := r.settleDraft(b); err != nil {
			return err
		}
	}
	return nil
}

// attachBranch adds b to the node. sealed has the content of each log by its tag.
func (r *reopening) attachBranch(b branchState, sealed map[uint64]*record.Content) {
	v, file := r.volume, r.node
	v.retainNode(file)
	file.mu.Lock()
	defer file.mu.Unlock()
	if b.volume, b.node, b.referenceCount = v, file, 1; !b.isNew {
		v.config.Cache.Retain(b.base.Version.Content)
	}
	file.branches, r.branches = append(file.branches, b.branch), append(r.branches, b.branch)
	for _, stream := range b.streams {
		stream.branch, stream.contents = b.branch, map[openfile.ContentID]*streamContent{}
		for _, content := range b.contents[stream] {
			source := content
			if index := slices.IndexFunc(b.contents[stream], func(other contentState) bool { return other.id == content.aliasID }); index >= 0 {
				source = b.contents[stream][index]
			} else if content.logTag != 0 {
				source.sealed, source.segment = sealed[content.logTag], segment{index: -1, size: sealed[content.logTag].GetSize()}
			}
			v.config.Cache.Retain(source.sealed)
			stream.contents[content.id] = &streamContent{sealed: source.sealed, segment: source.segment}
		}
		for _, s := range stream.sessions {
			s.stream, s.handleCount, r.sessions = stream, 1, append(r.sessions, s)
			if log := r.findLog(s.recoveryID); s.isDirty() && log != nil {
				s.times, s.hasEmptied, s.removedStreams = withContentTimes(nil, log.Metadata), log.HasEmptied, log.RemovedStreams
			}
		}
	}
}

// joinSessions gives each handle its session, and replaces the decoded handles in the state by the reopened ones.
func (r *reopening) joinSessions(resumable []*recoveredHandle) {
	file := r.node
	file.mu.Lock()
	defer file.mu.Unlock()
	reopened := map[uint64]*fileHandle{}
	for _, recovered := range resumable {
		if h, s := recovered.getFileHandle(), r.decoded.findSession(recovered.SessionId); recovered.SessionId != 0 {
			h.branch, h.session, reopened[recovered.Id] = s.stream.branch, s, h
			h.canWrite, h.hasWritten, h.hasAdvancedCache = recovered.CanWrite, recovered.HasWritten, true
			h.branch.referenceCount++
			s.handleCount++
		}
	}
	// A handle that is not reopened has lost its writes.
	resolve := func(decoded *fileHandle) *fileHandle {
		if decoded != nil && reopened[decoded.recoveryID] != nil {
			return reopened[decoded.recoveryID]
		} else if decoded != nil {
			decoded.volume, decoded.node, decoded.isClosed = r.volume, file, true
		}
		return decoded
	}
	for _, decoded := range r.decoded.handles {
		if h := reopened[decoded.recoveryID]; h != nil {
			h.reads, h.hasOwnChanges, h.cacheWriter = decoded.reads, decoded.hasOwnChanges, resolve(decoded.cacheWriter)
		}
	}
	for _, s := range r.sessions {
		for index, writer := range s.writers {
			s.writers[index] = resolve(writer)
		}
		s.unfinished.writer = resolve(s.unfinished.writer)
	}
	if start := r.decoded.overwriteStart; start != nil && reopened[start.handle.recoveryID] != nil {
		start.handle, file.overwriteStart = resolve(start.handle), start
	}
	for _, b := range r.decoded.branches {
		if b.flushedBy = resolve(b.flushedBy); b.flushedBy != nil && b.flushedBy.isClosed {
			b.flushedBy.branch = b.branch
		}
	}
	for _, e := range r.decoded.exclusions {
		if holder := reopened[e.holder.recoveryID]; holder != nil {
			e.holder, e.isUnclaimed, file.exclusions = holder, true, append(file.exclusions, e)
		}
	}
	file.hasZeroHeader, file.hasJournalMagic = r.decoded.hasZeroHeader, r.decoded.hasJournalMagic
}

// settleDraft gives b its last draft, which may be later than the state. If that is a version by now, b continues that.
func (r *reopening) settleDraft(b branchState) error {
	v, saved, unpublished := r.volume, r.current, r.findUnpublishedDraft(b)
	if unpublished != nil {
		saved = &localstate.Snapshot{Version: unpublished.Version}
	}
	c := &commit{draft: &record.Draft{Base: b.base.Version, Version: b.draft, IsDataModified: b.isDataModified}, isConfirmed: true}
	for _, plan := range r.PlannedSaves {
		isSaved := saved.Version != nil && (saved.Version.SaveId == plan.SaveId || namespace.GetDataID(saved.Version) == plan.SaveId)
		if plan.BranchId == b.recoveryID && plan.SaveId != b.plannedSaveID && isSaved {
			if err := r.repeatFlush(b, r.decoded.findSession(plan.SessionId), saved.Version, c); err != nil {
				return err
			}
		}
	}
	switch draft := c.draft.Version; {
	case draft == nil:
	case unpublished != nil:
		b.resumeDraft(unpublished)
		return nil
	case saved.Version != nil && v.haveSameData(draft, saved.Version) && b.hasSameOpenStreams(draft, saved.Version, nil):
		b.recordVersion(c, saved, c.draft.IsDataModified)
	default: // The branch keeps its own data, which its next save will contest.
		b.recordVersion(c, &localstate.Snapshot{Version: draft, IsConflictCopy: true}, c.draft.IsDataModified)
	}
	b.forgetDraft()
	return nil
}

// forgetDraft removes what the state has about a draft that is a version by now.
func (b *branch) forgetDraft() {
	b.node.mu.Lock()
	defer b.node.mu.Unlock()
	b.flushedOverwriter, b.hasDelayedAppend = nil, false
	for _, e := range b.node.exclusions {
		e.isFlushed = e.isFlushed && e.guarded != b
	}
	b.deferredMetadata = slices.DeleteFunc(b.deferredMetadata, func(deferred deferredMetadata) bool {
		return b.getOverwriteStage(deferred.client) == overwriteNone
	})
	for index := range b.deferredMetadata {
		b.deferredMetadata[index].draftDescriptor = nil
	}
}

// repeatFlush makes saved the draft of c, as a flush of s, which is nil if no session has made it.
func (r *reopening) repeatFlush(b branchState, s *session, saved *record.Version, c *commit) error {
	previous, flushed := c.draft.Version, (*openStream)(nil)
	if previous == nil && !b.isNew {
		previous = b.base.Version
	}
	if s != nil {
		flushed = s.stream
	}
	if !b.hasSameOpenStreams(previous, saved, flushed) || s != nil && (!s.isDirty() || r.findLog(s.recoveryID) == nil) {
		return errors.New("the last save has changed a stream other than through its sessions")
	}
	if c.draft.Version = saved; s == nil {
		return nil
	}
	r.node.mu.Lock()
	defer r.node.mu.Unlock()
	flush, effects, err := s.state.PlanFlush()
	if err != nil {
		return err
	}
	flushed.performEffects(effects)
	c.session, c.flush, c.author, c.draft.IsDataModified = s, flush, s.writers[0], c.draft.IsDataModified || flushed.name == ""
	c.confirm()
	b.metadata = withContentTimes(b.metadata, saved.Metadata)
	r.findLog(s.recoveryID).isResumed = true
	return nil
}

// hasSameOpenStreams reports whether previous and next have the same bytes in the open streams of b other than excepted.
func (b *branch) hasSameOpenStreams(previous, next *record.Version, excepted *openStream) bool {
	return !slices.ContainsFunc(b.streams, func(stream *openStream) bool {
		isEmptyData := stream.name == "" && namespace.DataSize(previous) == 0 && namespace.DataSize(next) == 0
		return stream != excepted && !isEmptyData && !b.volume.haveSameStreamData(previous, next, stream.name)
	})
}

// findUnpublishedDraft returns the draft of the state, or any of a file that is being recreated, or nil.
func (r *reopening) findUnpublishedDraft(b branchState) *record.Draft {
	for _, draft := range r.volume.loadedDrafts {
		if draft.Version.SaveId == b.draft.GetSaveId() || b.isNew && draft.Version.Metadata.GetFileId() == b.metadata.FileId {
			return draft
		}
	}
	return nil
}

// resumeDraft makes draft that of b. adoptDrafts completes it.
func (b branchState) resumeDraft(draft *record.Draft) {
	b.node.mu.Lock()
	defer b.node.mu.Unlock()
	if b.flushed = draft; draft.Version.SaveId == b.draft.GetSaveId() {
		return
	}
	b.flushedBy = &fileHandle{volume: b.volume, node: b.node, client: localstate.DecodeClient(draft.Client), openedKey: b.node.key, branch: b.branch, isClosed: true}
	if len(draft.Version.Streams) > 0 { // Until its data is flushed, a recreated file has only those.
		b.flushedBy.stream = draft.Version.Streams[0].Name
	}
	b.firstFlushTime, b.useTime = b.volume.now(), b.volume.now()
}

// endAbandonedSessions ends the sessions without a handle, as a lost connection does. abandonLogs keeps their unflushed changes.
func (r *reopening) endAbandonedSessions() {
	r.node.mu.Lock()
	defer r.node.mu.Unlock()
	for _, s := range r.sessions {
		if s.handleCount == 1 && s.isOverwriter() {
			s.stream.branch.discardDeferredMetadata(s.client)
		}
		s.releaseHandle()
		s.stream.performEffects(nil)
		s.stream.closeIfUnused()
	}
}

// checkRecreations fails if only abandoned sessions have written the data of a file that replaces a deleted one. Recovery
// then undoes that delete.
func (r *reopening) checkRecreations() error {
	r.node.mu.Lock()
	defer r.node.mu.Unlock()
	for _, b := range r.branches {
		isResumedWriter := func(s *session) bool { return s.isDirty() && s.handleCount > 1 }
		if isUsed := b.referenceCount > 1; isUsed && r.findDeleteIndex(b) >= 0 && b.hasWriter("") && b.findSession("", isResumedWriter) == nil {
			return errors.New("the handle that was recreating the file is lost")
		}
	}
	return nil
}

// findDeleteIndex returns the index in Volume.loadedDeletes of the delete that preceded b, or -1.
func (r *reopening) findDeleteIndex(b *branch) int {
	return slices.IndexFunc(r.volume.loadedDeletes, func(deleted *record.Draft) bool { return b.isNew && deleted.Id == b.metadata.FileId })
}

// checkNewFiles fails if a handle is open on a file that nobody creates any more.
func (r *reopening) checkNewFiles() error {
	r.node.mu.Lock()
	defer r.node.mu.Unlock()
	for _, b := range r.branches {
		if isUsed := b.referenceCount > 1; isUsed && b.isNew && !b.isDirty() {
			return errors.New("the handle that was creating the file is lost")
		}
	}
	return nil
}

// listResumedSessions needs node.mu.
func (r *reopening) listResumedSessions() map[uint64]*session {
	resumed := map[uint64]*session{}
	for s := range r.node.visitSessions {
		resumed[s.recoveryID] = s
	}
	return resumed
}

// abandonOtherHeldVersions keeps the held versions of the sessions that have ended. The state has those of the others.
func (r *reopening) abandonOtherHeldVersions() error {
	r.node.mu.Lock()
	resumed := r.listResumedSessions()
	r.node.mu.Unlock()
	held := slices.DeleteFunc(slices.Clone(r.HeldVersions), func(held *record.HeldVersion) bool {
		s := resumed[held.SessionId]
		if s != nil && held.Cause == record.HeldVersion_CAUSE_OTHER_CLOSE && s.unfinished.writer != nil && s.unfinished.writer.isClosed {
			s.unfinished = unfinishedSave{} // Its handle is lost.
			return false
		}
		return s != nil
	})
	err := r.volume.abandonHeldVersions(&recoveredFile{OpenFile: &record.OpenFile{DirectoryId: r.DirectoryId, Name: r.Name, IsDetached: r.IsDetached, HeldVersions: held}})
	if err == nil {
		r.HeldVersions = nil
	}
	return err
}

// adoptRecords makes the node the owner of the journal's records, and starts the new logs.
func (r *reopening) adoptRecords(reopened []*recoveredHandle) {
	v, file := r.volume, r.node
	recorded := &fileRecord{volume: v, id: r.Id, journalID: r.journalID, state: stateLog{number: r.state.getLastNumber()}}
	for _, recovered := range reopened {
		h := recovered.getFileHandle()
		if recorded.handles = append(recorded.handles, h); recovered.DeniesReaders {
			h.denyReaders()
		}
	}
	file.mu.Lock()
	file.record, file.isReopened = recorded, true
	for _, b := range r.branches {
		if b.referenceCount > 1 {
			r.adoptDrafts(b)
			b.startTimer()
		}
	}
	for _, plan := range r.PlannedSaves { // Until the next state, another process must repeat the same flush.
		if index := slices.IndexFunc(r.branches, func(b *branch) bool { return b.recoveryID == plan.BranchId }); index >= 0 {
			r.branches[index].plannedSaveID, r.branches[index].plannedSessionID = plan.SaveId, plan.SessionId
		}
	}
	file.mu.Unlock()
	file.updateLogs()
	file.mu.Lock()
	defer file.mu.Unlock()
	resumed := r.listResumedSessions()
	for _, id := range slices.Sorted(maps.Keys(resumed)) {
		if log := r.findLog(id); log != nil { // Without a new log, the old one is the only durable copy.
			log.isResumed = !resumed[id].isLogOutdated
		}
	}
}

// adoptDrafts takes the delete that preceded b, and its draft, from those that recovery undoes and publishes. It needs node.mu.
func (r *reopening) adoptDrafts(b *branch) {
	v := r.volume
	if index := r.findDeleteIndex(b); index >= 0 {
		b.deleted = v.loadedDeletes[index]
		v.loadedDeletes = slices.Delete(v.loadedDeletes, index, index+1)
	}
	if b.flushed != nil {
		v.loadedDrafts = slices.DeleteFunc(v.loadedDrafts, func(draft *record.Draft) bool { return draft == b.flushed })
		v.draftsByClient.addBranch(b.flushedBy.client, b)
		if b.flushedBy.isClosed && !b.flushedChange.isClosed {
			v.recovery.orphanedSaveIDs.Store(b.flushed.Version.SaveId, true)
		}
	}
}

// closeHandles undoes an incomplete reopening, and saves nothing.
func (r *reopening) closeHandles(reopened []*recoveredHandle) {
	for _, recovered := range reopened {
		_ = recovered.getFileHandle().finish(context.Background(), func(context.Context) error { return nil })
		recovered.handle = nil
	}
}

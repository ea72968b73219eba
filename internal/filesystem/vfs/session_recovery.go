package vfs

import (
	"cmp"
	"context"
	"errors"
	"slices"

	"sitefs/internal/filesystem/namespace"
	"sitefs/internal/filesystem/openfile"
	"sitefs/internal/platform"
	"sitefs/internal/replication/replica"
	"sitefs/internal/storage/cache"
	"sitefs/internal/storage/record"
)

// This file rebuilds the handles and sessions of one file. The state of package openfile is not journaled. Instead each
// session starts from its base and repeats its changes, and the flushes of others since that base are repeated too. So it
// merges and conflicts as it would have.

// maxComparedBytes bounds what is read of one file to separate the changes of several devices. Beyond it they may conflict.
const maxComparedBytes = 256 << 20

// reopening is the progress of reopenFile. It holds the node's operationLock.
type reopening struct {
	*recoveredFile
	volume   *Volume
	node     *node
	sessions []*reopenedSession
	// comparedBytes counts towards maxComparedBytes.
	comparedBytes int64
}

type reopenedSession struct {
	id     uint64
	branch *branch
	base   *record.Version
	// log is nil if the session has no unflushed changes. logged has its content.
	log     *recoveredLog
	logged  *record.Version
	handles []*recoveredHandle
}

func (h *recoveredHandle) getFileHandle() *fileHandle { return h.handle.(*fileHandle) }

func (h *recoveredHandle) isLocking() bool { return h.HasLocked || h.UsesJournal }

// reopenFile sets the handle of each element of recovered.handles that can go on, and reports whether there is one.
func (v *Volume) reopenFile(recovered *recoveredFile) (isReopened bool) {
	r := &reopening{recoveredFile: recovered, volume: v}
	resumable := slices.DeleteFunc(slices.Clone(r.handles), func(h *recoveredHandle) bool { return !r.isIntact(h) || !r.hasIntactSession(h) })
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
		err = r.resumeSessions()
	}
	if err == nil {
		err = r.resumeHeldVersions()
	}
	if err == nil {
		r.adoptRecords(resumable)
	}
	r.node.operationLock.Release()
	if err != nil {
		v.config.Logger.Warn("cannot reopen the handles of a file", "name", r.Name, "error", err)
		r.closeHandles(resumable)
	}
	for _, s := range r.sessions {
		s.branch.release()
	}
	return err == nil
}

func (r *reopening) isIntact(h *recoveredHandle) bool {
	config := r.volume.config
	return r.journalID != 0 && h.Epoch == config.Recovery.Continuity.GetEpoch() && !h.IsLost && config.Cache.IsAvailable(h.Pinned.GetContent())
}

// hasIntactSession reports whether any session of h has every answered change, and every handle that made one. A close
// must not save what a lost handle has begun.
func (r *reopening) hasIntactSession(h *recoveredHandle) bool {
	log := r.findLog(h.SessionId)
	if log == nil {
		return true
	}
	isLostWriter := func(id uint64) bool {
		return !slices.ContainsFunc(r.handles, func(writer *recoveredHandle) bool { return writer.Id == id && r.isIntact(writer) })
	}
	lacksAnsweredWrite := log.copy.IsTruncated && !r.volume.config.Recovery.Continuity.IsReplica()
	return !lacksAnsweredWrite && !slices.ContainsFunc(log.WriterIds, isLostWriter)
}

// openHandles makes the node, the handles and the branches, but no session.
func (r *reopening) openHandles(view *replica.View, resumable []*recoveredHandle) error {
	v := r.volume
	target := location{child: child{key: namespace.NewKey(view.ResolveDirectoryID(r.DirectoryId), r.Name), name: r.Name}}
	if err := view.LockDirectory(target.key.DirectoryID); err != nil {
		return err
	}
	state, err := getNameState(view, target.key)
	if err != nil {
		return err
	}
	r.node = v.acquireFile(nil, target.key, r.Name, r.Known)
	shown, err := r.node.lookup(view)
	current := &snapshot{}
	if namespace.IsLive(shown.Version) && !r.IsDetached {
		shown.Version = v.usePendingContent(view, target.key, shown.Version)
		current = v.newSnapshot(state, shown)
		r.node.setKnownVersion(shown.Version)
	}
	for _, recovered := range resumable {
		h := v.newFileHandle(decodeClient(recovered.Client), target, recovered.Stream, r.node, current.version)
		recovered.handle = h
		if h.restoreFields(recovered); recovered.SessionId != 0 && err == nil {
			err = r.addToSession(recovered, current)
		}
	}
	if moved := r.MovedAside; moved != nil {
		r.node.setMovedAside(&movedAsideState{decodeClient(moved.Client), moved.DirectoryId, moved.Name, moved.Unchanged})
	}
	if r.IsDetached {
		v.detachFile(r.node, nil)
	}
	return err
}

func (h *fileHandle) restoreFields(recovered *recoveredHandle) {
	h.node.mu.Lock()
	defer h.node.mu.Unlock()
	copy(h.cacheKey[:], recovered.CacheKey)
	h.openedKey = namespace.Key{DirectoryID: recovered.OpenedName.GetDirectoryId(), Name: recovered.OpenedName.GetName()}
	h.recoveryID, h.joinedSaveID = recovered.Id, recovered.JoinedSaveId
	h.hasLocked, h.keepWriteTime = recovered.HasLocked, recovered.KeepsWriteTime
	h.followsAllWrites, h.repeatsTruncation = recovered.FollowsAllWrites, recovered.RepeatsTruncation
	if recovered.Pinned != nil {
		h.volume.config.Cache.Retain(recovered.Pinned.Content)
		h.pinned, h.reads.hasStarted = &snapshot{version: recovered.Pinned}, true
	}
}

// addToSession plans the session of h. current is what the file's name shows, and may have no version.
func (r *reopening) addToSession(h *recoveredHandle, current *snapshot) error {
	if index := slices.IndexFunc(r.sessions, func(s *reopenedSession) bool { return s.id == h.SessionId }); index >= 0 {
		r.sessions[index].handles = append(r.sessions[index].handles, h)
		return nil
	}
	index := slices.IndexFunc(r.Branches, func(b *record.OpenBranch) bool { return b.Id == h.BranchId })
	if index < 0 {
		return errors.New("the record of the file lacks the branch of a handle")
	}
	recorded := r.Branches[index]
	s := &reopenedSession{id: h.SessionId, log: r.findLog(h.SessionId), handles: []*recoveredHandle{h}}
	s.branch = r.acquireBranch(recorded, h.Stream, current)
	r.sessions, s.base = append(r.sessions, s), s.branch.getRecoveryBase()
	for _, lagging := range recorded.LaggingSessions {
		switch {
		case lagging.Id != s.id:
		case lagging.IsFlushedByOthers && s.log != nil && s.log.Stream == "" && s.log.copy.Size() == 0:
			// The save has yet to write its first byte, and must not continue the flush that has built on its emptying.
			emptied := s.log.Base
			s.log.Base = &record.Version{SaveId: platform.NewID(r.volume.config.Runtime), SaveTime: emptied.GetSaveTime() + 1, Metadata: emptied.GetMetadata()}
		case lagging.IsFlushedByOthers && s.log != nil:
			s.dropLog()
		default:
			s.base = lagging.Base
		}
	}
	if s.log != nil {
		s.base = s.log.Base
	}
	if contents := r.volume.config.Cache; !contents.IsAvailable(s.base.GetContent()) || !contents.IsAvailable(s.branch.getRecoveryBase().Content) {
		return errors.New("the version that a session builds on has left the journal unstored")
	}
	return nil
}

// acquireBranch returns a reference to the branch that continues recorded for stream. That starts from current if the
// drafts of recorded have become that version, and otherwise keeps its own data, which its next save will contest.
func (r *reopening) acquireBranch(recorded *record.OpenBranch, stream string, current *snapshot) *branch {
	v, file := r.volume, r.node
	base, isNew := &snapshot{version: recorded.Committed}, recorded.NewMetadata != nil
	if shown := current.version; shown != nil {
		isPlannedSave := shown.SaveId == recorded.PlannedSaveId || stream == "" && namespace.GetDataID(shown) == recorded.PlannedSaveId
		if isPlannedSave || !isNew && v.haveSameStreamData(recorded.Committed, shown, stream) {
			base, isNew = current, false
		}
	}
	v.retainNode(file)
	file.mu.Lock()
	index := slices.IndexFunc(file.branches, func(b *branch) bool { return b.base.version == base.version && b.isNew == isNew })
	var b *branch
	switch {
	case index >= 0:
		b = file.branches[index]
		defer v.releaseNode(file)
	case isNew:
		b = &branch{volume: v, node: file, base: base, isNew: true, metadata: recorded.NewMetadata}
		file.branches = append(file.branches, b)
	default:
		b = v.newBranch(file, base)
		b.isOvertaken = recorded.IsOvertaken && base != current
	}
	b.referenceCount++
	file.mu.Unlock()
	return b
}

// resumeSessions moves the head of each stream through the bases of its sessions, oldest first, to the branch's version.
func (r *reopening) resumeSessions() error {
	for _, s := range r.sessions {
		if err := r.sealLog(s); err != nil {
			return err
		}
	}
	slices.SortStableFunc(r.sessions, func(a, b *reopenedSession) int {
		return cmp.Or(cmp.Compare(a.base.GetSaveTime(), b.base.GetSaveTime()), cmp.Compare(a.getSequence(), b.getSequence()))
	})
	heads, lastSequence := map[*openStream]*record.Version{}, uint64(0)
	for _, s := range r.sessions {
		if err := r.startSession(s, heads); err != nil {
			return err
		}
		// A session that has built on the others' unflushed writes merges them again, unless they have gone on since.
		if err := r.repeatChanges(s, s.log != nil && s.log.IncludesOtherSessions && lastSequence > 0 && lastSequence < s.getSequence()); err != nil {
			return err
		}
		lastSequence = max(lastSequence, s.getSequence())
	}
	r.node.mu.Lock()
	defer r.node.mu.Unlock()
	for _, b := range r.node.branches {
		if b.isNew && !b.isDirty() {
			return errors.New("the handle that was creating the file is lost")
		}
		for _, stream := range b.streams {
			r.repeatForeignFlush(stream, heads[stream], b.getRecoveryBase())
		}
	}
	for _, s := range r.sessions {
		// The repeated changes of another session may have pinned a reader, which then has no session.
		if resumed := s.handles[0].getFileHandle().session; resumed != nil && s.handles[0].HasReadOthers {
			resumed.stream.performEffects(resumed.readAll())
		}
	}
	return nil
}

// sealLog sets s.logged, or drops the log if a flush has all of its changes, and the process ended before it recorded that.
func (r *reopening) sealLog(s *reopenedSession) error {
	if s.log == nil {
		return nil
	}
	content, err := s.log.copy.Seal(context.Background())
	if err != nil {
		return err
	}
	r.retained, s.logged = append(r.retained, content), &record.Version{Content: content}
	v, committed := r.volume, s.branch.getRecoveryBase()
	if v.haveSameStreamData(s.base, committed, s.log.Stream) {
		return nil
	}
	base, baseErr := r.extractStream(s.base, s.log.Stream)
	flushed, err := r.extractStream(committed, s.log.Stream)
	if err := errors.Join(baseErr, err); err != nil {
		return err
	}
	written, size := r.listChangedRanges(base, s.logged, "")
	missing, _ := r.listChangedRanges(flushed, s.logged, "")
	hasTruncated := s.log.HasEmptied || size < namespace.DataSize(base)
	isEqual := len(missing) == 0 && size == namespace.DataSize(flushed)
	if isEqual || !hasTruncated && slices.Equal(written.subtract(missing), written) {
		for _, other := range r.sessions {
			if s.hasBuiltOn(other) {
				other.dropLog()
			}
		}
		s.dropLog()
	}
	return nil
}

// hasBuiltOn reports whether the log of s has the changes of that of other.
func (s *reopenedSession) hasBuiltOn(other *reopenedSession) bool {
	isEarlierLog := other.log != nil && other.log.Sequence < s.log.Sequence
	return s.log.IncludesOtherSessions && isEarlierLog && other.branch == s.branch && isSameName(other.log.Stream, s.log.Stream)
}

// dropLog makes s a session without changes, because its branch has them.
func (s *reopenedSession) dropLog() {
	s.log.isResumed = true
	s.log, s.base = nil, s.branch.getRecoveryBase()
}

// extractStream returns a version whose data is the stream name of version.
func (r *reopening) extractStream(version *record.Version, name string) (*record.Version, error) {
	if name == "" {
		return version, nil
	}
	position, _ := findVersionSegment(version, name) // An absent stream is empty.
	extracted, err := r.volume.sealLayout(context.Background(), layout{{&record.Stream{Size: position.size}, version.Content, position.offset}}, nil)
	r.retained = append(r.retained, extracted.GetContent())
	return extracted, err
}

func (s *reopenedSession) getSequence() uint64 {
	if s.log == nil {
		return 0
	}
	return s.log.Sequence
}

// listChangedRanges returns the ranges of the stream name in which next may differ from previous.
func (r *reopening) listChangedRanges(previous, next *record.Version, name string) (changed rangeSet, size int64) {
	position, _ := findVersionSegment(next, name) // An absent stream is empty.
	comparedSize := int64(0)
	if name == "" {
		comparedSize = min(position.size, namespace.DataSize(previous))
		contents := r.volume.config.Cache
		contents.VisitDifferences(next.Content, previous.Content, comparedSize, func(start, end int64) {
			// A version that has been stored shares no extent with an earlier one.
			if r.comparedBytes += end - start; r.comparedBytes <= r.getComparisonLimit() {
				contents.VisitChangedBytes(next.Content, previous.Content, start, end, changed.add)
			} else {
				changed.add(start, end)
			}
		})
	}
	changed.add(comparedSize, position.size)
	return changed, position.size
}

// getComparisonLimit is lower if one session continues the file's last version, so that only a later writer can meet its changes.
func (r *reopening) getComparisonLimit() int64 {
	if only := r.sessions[0]; len(r.sessions) == 1 && r.volume.haveSameData(only.base, only.branch.getRecoveryBase()) {
		return maxComparedBytes / 8
	}
	return maxComparedBytes
}

// startSession moves the head of the stream of s, which heads has, to s.base, and starts s there.
func (r *reopening) startSession(s *reopenedSession, heads map[*openStream]*record.Version) error {
	name, author := s.handles[0].Stream, r.findAuthor(s)
	r.node.mu.Lock()
	stream := s.branch.findStream(name)
	previous := heads[stream]
	if stream == nil {
		if previous = s.base; author != nil {
			previous = r.getFirstBase(author)
		}
		stream = s.branch.addStream(name, previous)
	}
	if heads[stream] = s.base; author == nil {
		r.repeatForeignFlush(stream, previous, s.base)
	}
	r.node.mu.Unlock()
	if author != nil && !r.volume.haveSameData(previous, s.base) {
		if err := r.repeatOwnFlush(author, previous); err != nil {
			return err
		}
	}
	r.node.mu.Lock()
	defer r.node.mu.Unlock()
	s.joinHandles(s.base)
	return nil
}

// findAuthor returns the session whose own flush is the base of s, or nil. Unless it locks ranges, it may be in the
// middle of a save, of which package openfile must know the beginning.
func (r *reopening) findAuthor(s *reopenedSession) *reopenedSession {
	v := r.volume
	for _, other := range r.sessions {
		h := other.handles[0]
		sharesBase := other.branch == s.branch && h.Stream == "" && s.handles[0].Stream == "" && v.haveSameData(other.base, s.base)
		hasFlushed := isWrittenBy(other.base, decodeClient(h.Client)) && !v.haveSameData(h.FirstBase, other.base)
		if sharesBase && hasFlushed && !slices.ContainsFunc(other.handles, (*recoveredHandle).isLocking) {
			return other
		}
	}
	return nil
}

// getFirstBase returns the version that s started from, or emptyVersion if that is unavailable.
func (r *reopening) getFirstBase(s *reopenedSession) *record.Version {
	if first := s.handles[0].FirstBase; first != nil && r.volume.config.Cache.IsAvailable(first.Content) {
		return first
	}
	return emptyVersion
}

// repeatOwnFlush makes author write and flush all in which its base differs from previous, the head of its stream.
func (r *reopening) repeatOwnFlush(author *reopenedSession, previous *record.Version) error {
	changed, size := r.listChangedRanges(previous, author.base, "")
	r.node.mu.Lock()
	resumed := author.joinHandles(previous)
	if size < resumed.state.Size() {
		resumed.stream.performEffects(resumed.state.RecordResize(size))
	}
	r.node.mu.Unlock()
	if err := author.handles[0].getFileHandle().copyRanges(author.base, changed); err != nil {
		return err
	}
	r.node.mu.Lock()
	defer r.node.mu.Unlock()
	resumed.stream.publishAs(resumed.state, author.base)
	resumed.evidence.written = nil
	return nil
}

// repeatForeignFlush makes next the head of s in place of previous, as the flush of another device. It needs both
// locks of the node.
func (r *reopening) repeatForeignFlush(s *openStream, previous, next *record.Version) {
	if r.volume.haveSameStreamData(previous, next, s.name) {
		return
	}
	writer, effects := s.state.Open()
	if writer.Owner = (cache.Writer{}); slices.ContainsFunc(r.handles, (*recoveredHandle).isLocking) {
		writer.MarkAsLocking()
	}
	changed, size := r.listChangedRanges(previous, next, s.name)
	if size != writer.Size() {
		effects = append(effects, writer.RecordResize(size)...)
	}
	for _, written := range changed {
		effects = append(effects, writer.RecordWrite(openfile.Range{Start: written.start, End: written.end})...)
	}
	s.performEffects(effects)
	s.publishAs(writer, next)
	s.performEffects(writer.Close())
}

// publishAs flushes writer, and makes version the result and the head of s. It needs both locks of the node.
func (s *openStream) publishAs(writer *openfile.Session, version *record.Version) {
	s.performEffects(writer.RecordWrite(openfile.Range{})) // A flush needs a change.
	flush, effects, _ := writer.PlanFlush()                // Nothing was refused.
	s.performEffects(effects)
	s.bindContent(flush.Draft.Content, version)
	s.performEffects(slices.Concat(writer.ConfirmFlush(flush), s.state.Publish(flush.Draft.Content, flush.Draft.Placement)))
}

// joinHandles starts the session at head, that of its stream, unless it has been started. It needs both locks of the node.
func (s *reopenedSession) joinHandles(head *record.Version) *session {
	if started := s.handles[0].getFileHandle().session; started != nil {
		return started
	}
	for _, recovered := range s.handles {
		h := recovered.getFileHandle()
		h.joinBranch(s.branch)
		h.canWrite, h.hasWritten, h.hasAdvancedCache = recovered.CanWrite, recovered.HasWritten, true
		evidence := &h.session.evidence
		evidence.firstBase, evidence.hasLocked = recovered.FirstBase, evidence.hasLocked || recovered.HasLocked
		evidence.hasLoadedFirstBase, evidence.read = recovered.HasLoadedFirstBase, decodeRanges(recovered.ReadRanges)
		if evidence.usesJournal = recovered.UsesJournal; recovered.isLocking() {
			h.session.state.MarkAsLocking()
		}
	}
	resumed := s.handles[0].getFileHandle().session
	if resumed.recoveryID = s.id; s.base.GetSaveId() != 0 {
		resumed.evidence.base, resumed.evidence.isNew = s.base, false
	} else if !s.branch.isNew {
		resumed.evidence.base, resumed.evidence.isNew = nil, true
	}
	resumed.setRecoveryBase(recoveryBase{s.base, resumed.evidence.base})
	if stream := resumed.stream; resumed.evidence.hasLoadedFirstBase && s.branch.volume.haveSameData(resumed.evidence.firstBase, head) {
		stream.performEffects(resumed.state.Load(stream.state.GetHeadRevision()))
	}
	return resumed
}

// repeatChanges gives s the content of its log.
func (r *reopening) repeatChanges(s *reopenedSession, mergesOthers bool) (err error) {
	ctx, h := context.Background(), s.handles[0].getFileHandle()
	v, resumed := h.volume, h.session
	if s.log == nil {
		s.markWriters(func(writer *recoveredHandle) bool { return s.branch.isNew && writer.HasWritten }) // It has only created the file.
		return nil
	}
	previous := s.base
	if !h.isDataStream() || s.log.HasEmptied {
		previous = emptyVersion
	}
	if mergesOthers {
		resumed.stream.execute(resumed.readAll)
	}
	if mergesOthers && previous != emptyVersion {
		if previous, err = resumed.stream.sealFile(ctx, resumed.state.Content(), resumed.state.Size(), nil); err != nil {
			return err
		}
		defer v.config.Cache.Release(previous.Content)
	}
	s.markWriters(func(writer *recoveredHandle) bool { return slices.Contains(s.log.WriterIds, writer.Id) })
	changed, size := r.listChangedRanges(previous, s.logged, "")
	h.node.mu.Lock()
	if keptSize := min(size, namespace.DataSize(previous)); keptSize < resumed.state.Size() {
		err = h.resizeStream(keptSize)
	}
	resumed.restoreDescription(s.log.SessionDescription)
	h.node.mu.Unlock()
	return errors.Join(err, h.copyRanges(s.logged, changed))
}

// copyRanges writes the ranges of source to the session of h. It needs the operationLock.
func (h *fileHandle) copyRanges(source *record.Version, ranges rangeSet) (err error) {
	for _, span := range ranges {
		err = errors.Join(err, h.writeToSession(newWrite(span.start, span.end-span.start), func(buffer *cache.WorkingCopy) error {
			return buffer.CopyFrom(context.Background(), source.Content, span.start, span.start, span.end-span.start)
		}))
	}
	return err
}

// readAll merges the writes of the other sessions, as read. It needs node.mu.
func (s *session) readAll() openfile.Effects {
	_, effects := s.state.Read(openfile.Range{End: MaxFileSize})
	return effects
}

func (s *reopenedSession) markWriters(isWriter func(*recoveredHandle) bool) {
	s.branch.node.mu.Lock()
	defer s.branch.node.mu.Unlock()
	for _, recovered := range s.handles {
		if h := recovered.getFileHandle(); isWriter(recovered) {
			h.markDirty()
			h.recordCacheWriter()
		}
	}
}

// restoreDescription is the inverse of describeForLog. It needs both locks of the node.
func (s *session) restoreDescription(description *record.SessionDescription) {
	b := s.stream.branch
	s.times, s.hasEmptied, s.removedStreams = withContentTimes(nil, description.Metadata), description.HasEmptied, description.RemovedStreams
	s.evidence.wasTruncated = description.WasTruncated
	if s.stream.name != "" {
		s.stream.writeID = b.volume.config.Runtime.Uint64()
	}
	if description.IsOverwriteStart {
		b.node.overwriteStart = &overwriteStart{handle: s.writers[0]}
	}
	deferred := deferredMetadata{client: s.client, base: description.DeferredBase, interimDescriptor: description.InterimDescriptor}
	deferred.change = MetadataChange{Attributes: description.DeferredAttributes, SecurityDescriptor: description.DeferredDescriptor}
	if description.DeferredExtendedAttributes != nil {
		deferred.change.ExtendedAttributes = &description.DeferredExtendedAttributes
	}
	b.setDeferredMetadata(deferred)
}

// adoptRecords makes the node the owner of the journal's records, and starts the new logs.
func (r *reopening) adoptRecords(reopened []*recoveredHandle) {
	v, file := r.volume, r.node
	recorded := &fileRecord{volume: v, id: r.Id, journalID: r.journalID}
	for _, recovered := range reopened {
		h := recovered.getFileHandle()
		if recorded.handles, h.record = append(recorded.handles, h), recovered.getRecord(); recovered.DeniesReaders {
			h.denyReaders()
		}
	}
	file.mu.Lock()
	file.record, file.isReopened = recorded, true
	for _, b := range file.branches {
		isPredecessor := func(deleted *record.Draft) bool { return b.isNew && deleted.Id == b.metadata.FileId }
		if index := slices.IndexFunc(v.loadedDeletes, isPredecessor); index >= 0 {
			b.deleted = v.loadedDeletes[index]
			v.loadedDeletes = slices.Delete(v.loadedDeletes, index, index+1)
		}
	}
	file.mu.Unlock()
	file.updateLogs()
	for _, s := range r.sessions {
		if s.log != nil { // Without a new log, the old one is the only durable copy.
			s.log.isResumed = !s.handles[0].getFileHandle().session.isLogOutdated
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

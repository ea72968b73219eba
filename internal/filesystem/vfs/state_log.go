package vfs

import (
	"context"
	"errors"
	"slices"
	"time"

	"sitefs/internal/filesystem/statecodec"
	"sitefs/internal/storage/cache"
	"sitefs/internal/storage/journal"
	"sitefs/internal/storage/record"
)

// This file journals the state of a file's sessions, while one has a handle with a record.
//
// Invariant: when a request through such a handle is answered, the journal has the state after it, in one atomic group
// with the logs of the buffers that it has changed, or else the records of those handles say that they are lost.

const (
	// stateCheckpointInterval is the least number of records from one checkpoint to the next. The earlier interval stays in the
	// journal, because a standby may lack the bytes of the latest writes, which have not been answered then.
	stateCheckpointInterval = 64
	// checkpointBytesPerRecord lengthens that interval for a large state.
	checkpointBytesPerRecord = 2048
	// stateLockTimeout is how long a read waits for the operationLock to record its effect.
	stateLockTimeout = 100 * time.Millisecond
	// logTagShift leaves room for the buffers of one state in a log's tag, whose other bits are the state's number.
	logTagShift = 20
)

// stateLog is the journal's state of a file. It is guarded by node.mu.
type stateLog struct {
	// number is that of the last record. recordIDs begin with the last checkpoint, and earlierIDs precede that.
	number                uint64
	recordIDs, earlierIDs []journal.ID
	// sections is the last state, or nil if the next record must be a checkpoint. It retains sealed, and needs the logs of buffers.
	sections [][]byte
	sealed   []*record.Content
	buffers  []*streamContent
	messages statecodec.MessageCache
	// released has the buffers that have ended since, and that are closed after the next record.
	released []*cache.WorkingCopy
	// isAppending is set from the encoding of a state until finishState.
	isAppending bool
	// outdatedCount counts the known changes that the journal lacks. The handles are lost unless it is 0.
	outdatedCount int
	// hasUnrecordedLoad is set from a change of openStream.loadedRevisions until the next encoding.
	hasUnrecordedLoad bool
}

// plannedState is an encoded state on its way to the journal. It retains fileState.contents.
type plannedState struct {
	fileState
	sections [][]byte
	buffers  []*streamContent
	// message is nil if the journal has the state.
	message       *record.OpenFileState
	outdatedCount int
}

// needsState needs node.mu.
func (n *node) needsState() bool {
	return n.record != nil && slices.ContainsFunc(n.record.handles, func(h *fileHandle) bool { return h.session != nil })
}

// planState encodes the state, and adds the logs that it needs to batch. It needs both locks of the node, and no effect
// may be pending. Unless it fails, finishState must follow.
func (n *node) planState(batch *logBatch) (_ *plannedState, err error) {
	recorded := n.record
	v, log := recorded.volume, &recorded.state
	planned := &plannedState{outdatedCount: log.outdatedCount}
	planned.hasZeroHeader, planned.hasJournalMagic = n.hasZeroHeader, n.hasJournalMagic
	if start := n.overwriteStart; start != nil && start.ended == nil {
		planned.overwriteStart = start
	}
	planned.exclusions = n.exclusions
	planned.handles = slices.DeleteFunc(slices.Clone(recorded.handles), func(h *fileHandle) bool { return h.session == nil })
	for _, b := range n.branches {
		if err := b.checkRecordable(); err != nil {
			return nil, err
		}
	}
	for _, b := range n.branches {
		v.assignID(&b.recoveryID)
		described := branchState{branch: b, draft: b.flushed.GetVersion(), isDataModified: b.flushed.GetIsDataModified(), contents: map[*openStream][]contentState{}}
		for _, stream := range b.streams {
			for _, s := range stream.sessions {
				v.assignID(&s.recoveryID)
			}
			described.contents[stream] = stream.describeContents(func(content *streamContent) uint64 {
				planned.buffers = append(planned.buffers, content)
				return batch.assignTag(recorded, content)
			})
		}
		planned.branches = append(planned.branches, described)
	}
	if planned.sections, log.messages, err = statecodec.Encode(log.messages, planned.visit); err != nil {
		return nil, err
	}
	for _, content := range planned.contents {
		v.config.Cache.Retain(content)
	}
	planned.message, log.isAppending, log.hasUnrecordedLoad = recorded.describeChanges(planned), true, false
	return planned, nil
}

// checkRecordable needs node.mu.
func (b *branch) checkRecordable() (err error) {
	for _, stream := range b.streams {
		for _, content := range stream.contents {
			if content.err != nil {
				err = errors.New("an update of a buffer has failed")
			}
		}
	}
	return err
}

// describeChanges returns nil if planned is the last state.
func (r *fileRecord) describeChanges(planned *plannedState) *record.OpenFileState {
	previous := r.state.sections
	if slices.EqualFunc(previous, planned.sections, func(a, b []byte) bool { return string(a) == string(b) }) {
		return nil
	}
	stateBytes := 0
	for _, section := range planned.sections {
		stateBytes += len(section)
	}
	message := &record.OpenFileState{
		FileId: r.id, Number: r.state.number + 1, Version: stateVersion, SectionCount: uint32(len(planned.sections)),
		IsCheckpoint: previous == nil || len(r.state.recordIDs) >= max(stateCheckpointInterval, stateBytes/checkpointBytesPerRecord),
		LogTags:      planned.logTags, ContentSections: planned.contentSections,
	}
	if message.IsCheckpoint {
		previous = nil
	}
	message.Changes = statecodec.ListChanges(previous, planned.sections)
	return message
}

// encodeRecord returns a record that a release without states reads as a file without handles, and retires.
func (p *plannedState) encodeRecord() journal.Record {
	return journal.Record{Kind: journal.KindOpenFile, Data: record.Encode(&record.OpenFile{Id: p.message.FileId + p.message.Number, State: p.message})}
}

// finishState follows the append of planned, with the result journalIDs, or its failure. It needs node.mu.
func (r *fileRecord) finishState(planned *plannedState, journalIDs []journal.ID, err error) {
	log := &r.state
	if log.isAppending = false; err != nil {
		r.releaseStateContents(planned.contents)
		r.abandonState()
		return
	}
	if message := planned.message; message != nil {
		if log.number = message.Number; message.IsCheckpoint {
			r.volume.config.Recovery.Journal.Retire(log.earlierIDs...)
			log.earlierIDs, log.recordIDs = log.recordIDs, nil
		}
		log.recordIDs = append(log.recordIDs, journalIDs...)
	}
	previous := log.sealed
	log.sections, log.sealed, log.buffers = planned.sections, planned.contents, planned.buffers
	log.outdatedCount -= planned.outdatedCount
	r.releaseStateContents(previous)
}

// releaseStateContents releases sealed, and closes the released buffers that the last state does not need.
func (r *fileRecord) releaseStateContents(sealed []*record.Content) {
	for _, content := range sealed {
		r.volume.config.Cache.Release(content)
	}
	r.state.released = slices.DeleteFunc(r.state.released, func(buffer *cache.WorkingCopy) bool {
		isNeeded := slices.ContainsFunc(r.state.buffers, func(content *streamContent) bool { return content.buffer == buffer })
		if !isNeeded {
			buffer.Close()
		}
		return !isNeeded
	})
}

// abandonState makes the handles with a session lost until the next state. It needs node.mu.
func (r *fileRecord) abandonState() {
	r.state.outdatedCount, r.state.hasUnrecordedLoad = r.state.outdatedCount+1, false
	r.retireState()
}

// retireState removes the state from the journal, unless finishState is due. It needs node.mu.
func (r *fileRecord) retireState() {
	log := &r.state
	if log.isAppending || log.sections == nil && len(log.recordIDs)+len(log.released) == 0 {
		return
	}
	r.volume.config.Recovery.Journal.Retire(slices.Concat(log.earlierIDs, log.recordIDs)...)
	sealed := log.sealed
	*log = stateLog{number: log.number, outdatedCount: log.outdatedCount, released: log.released}
	r.releaseStateContents(sealed)
}

// releaseContent ends content, but keeps its log while the journal's state may need that. It needs node.mu.
func (s *openStream) releaseContent(content *streamContent) {
	contents, recorded := s.branch.volume.config.Cache, s.branch.node.record
	if recorded == nil || content.buffer == nil || !recorded.state.isAppending && !slices.Contains(recorded.state.buffers, content) {
		content.release(contents)
		return
	}
	contents.Release(content.held.GetContent())
	recorded.state.released = append(recorded.state.released, content.buffer)
}

// ConfirmState implements ReclaimableHandle.
func (h *fileHandle) ConfirmState() error {
	if !h.affectsState() {
		return nil
	}
	return h.volume.confirmState(h.node, true)
}

// ConfirmState implements ReclaimableHandle.
func (h *directoryHandle) ConfirmState() error { return nil }

// confirmChange follows a request that cannot fail, and that may have changed the state. The caller holds no lock.
func (h *fileHandle) confirmChange() {
	if h.affectsState() {
		_ = h.volume.confirmState(h.node, false) // The next write or flush meets the same error.
	}
}

// confirmDatabaseState follows the open of h. That of a rollback journal changes its device's session of the database.
// The caller holds no lock.
func (h *fileHandle) confirmDatabaseState() error {
	if !isRollbackJournal(h.openedKey) {
		return nil
	}
	database := h.findCounterpart()
	if database == nil {
		return nil
	}
	database.mu.Lock()
	needsState := database.needsState()
	database.mu.Unlock()
	if !needsState {
		return nil
	}
	return h.volume.confirmState(database, false)
}

// affectsState reports whether the requests of h matter to a session that can outlive the process. The caller holds no lock.
func (h *fileHandle) affectsState() bool {
	file := h.node
	file.mu.Lock()
	defer file.mu.Unlock()
	sharesSession := func(other *fileHandle) bool { return other.session != nil && other.session == h.session }
	return file.needsState() && (file.record.state.hasUnrecordedLoad || slices.ContainsFunc(file.record.handles, sharesSession))
}

// confirmState records and confirms what has changed without the operationLock of n. Rather than wait long for that, it
// records the handles as lost until its holder, or the timer, has recorded the state. With isForced it confirms the
// records even if none has changed. The caller holds no lock.
func (v *Volume) confirmState(n *node, isForced bool) error {
	ctx, cancel := v.config.Runtime.WithTimeout(context.Background(), stateLockTimeout)
	defer cancel()
	if n.operationLock.Acquire(ctx) == nil {
		n.mu.Lock()
		n.unconfirmed.isDue = n.unconfirmed.isDue || isForced
		n.mu.Unlock()
		return v.releaseAndConfirm(n)
	}
	n.mu.Lock()
	if n.needsState() {
		n.record.state.outdatedCount++
		n.refreshRecords()
		n.branches[0].startTimer()
	}
	n.mu.Unlock()
	return v.confirmRecords(true)
}

// updateState journals the state if n needs one. It needs the operationLock.
func (n *node) updateState() {
	n.mu.Lock()
	needsState := n.needsState()
	n.mu.Unlock()
	if needsState {
		n.updateLogs()
	}
}

package vfs

import (
	"cmp"
	"context"
	"slices"
	"time"

	"sitefs/internal/filesystem/localstate"
	"sitefs/internal/filesystem/openfile"
	"sitefs/internal/storage/cache"
	"sitefs/internal/storage/journal"
	"sitefs/internal/storage/record"
)

// This file keeps the write log of each session with unflushed changes, and of the other buffers that the file's state
// needs. Its functions need the node's operationLock.

// sessionLog is the state of a session's write log.
type sessionLog struct {
	// description encodes facts.
	description []byte
	facts       sessionFacts
	hasLogTimes bool
}

// sessionFacts has what decides a session's description, so that a write need not encode that again.
type sessionFacts struct {
	base *record.Version
	// times is replaced by any change of metadata. A write modifies it.
	times, metadata *record.Metadata
	hasEmptied      bool
	// removedStreamCount tells an overwrite from a truncation.
	removedStreamCount int
}

// contentLog is the state of a buffer's write log. It is guarded by node.mu.
type contentLog struct {
	// isActive is set while the log has a state to recover. session is set if that is its unflushed changes.
	isActive bool
	session  *session
	// tag is 0 unless the log has the current bytes under that name.
	tag uint64
}

// logBatch has the entries of one atomic append. The slices are parallel.
type logBatch struct {
	updates  []cache.LogUpdate
	contents []*streamContent
	// sessions has nil for a buffer without unflushed changes.
	sessions []*session
	logs     []sessionLog
}

func (batch *logBatch) add(content *streamContent, s *session, log sessionLog, writeTime time.Time) {
	batch.updates = append(batch.updates, cache.LogUpdate{Copy: content.buffer, Description: log.description, Time: writeTime})
	batch.contents, batch.sessions, batch.logs = append(batch.contents, content), append(batch.sessions, s), append(batch.logs, log)
}

// assignTag returns the tag of the log of content after batch, to which it adds an entry if necessary. It also needs node.mu.
func (batch *logBatch) assignTag(recorded *fileRecord, content *streamContent) uint64 {
	index := slices.Index(batch.contents, content)
	if log := content.log; index < 0 && log.tag != 0 && (log.session == nil || log.session.isDirty()) {
		return log.tag
	} else if index < 0 {
		index = len(batch.contents)
		description := &record.SessionDescription{Id: recorded.volume.assignID(&content.logID), StateFileId: recorded.id, Metadata: &record.Metadata{}}
		batch.add(content, nil, sessionLog{description: record.Encode(description)}, time.Time{})
	}
	batch.updates[index].Tag = (recorded.state.number+1)<<logTagShift + uint64(index)
	return batch.updates[index].Tag
}

// gatherFacts also needs node.mu.
func (s *session) gatherFacts() sessionFacts {
	b := s.stream.branch
	return sessionFacts{base: b.getRecoveryBase(), times: s.times, metadata: b.metadata, hasEmptied: s.hasEmptied, removedStreamCount: len(s.removedStreams)}
}

// getContent also needs node.mu.
func (s *session) getContent() *streamContent { return s.stream.contents[s.state.Content()] }

// appendToLog journals the state of a dirty session. writeTime is the time that a change has just given the file, or zero.
func (s *session) appendToLog(writeTime time.Time) error {
	file := s.stream.branch.node
	err := file.appendToLogs(s, writeTime)
	file.mu.Lock()
	defer file.mu.Unlock()
	file.unconfirmed.endsWithWrite = err == nil
	return err
}

// listOutdatedSessions returns writer, which may be nil, and the dirty sessions that need an entry. It also needs node.mu.
func (n *node) listOutdatedSessions(writer *session) (outdated []*session) {
	needsState := n.needsState()
	for s := range n.visitSessions {
		if s != writer && !s.isDirty() {
			continue
		}
		content := s.getContent()
		if s == writer || s.isLogOutdated || s.gatherFacts() != s.log.facts || needsState && (content == nil || content.log.tag == 0) {
			outdated = append(outdated, s)
		}
	}
	return outdated
}

// appendToLogs journals the outdated logs and the state of n. It returns an error only for writer, which may be nil.
func (n *node) appendToLogs(writer *session, writeTime time.Time) error {
	n.mu.Lock()
	n.unconfirmed.endsWithWrite = false
	var outdated []*session
	var writerErr error
	for _, s := range n.listOutdatedSessions(writer) {
		if err := s.prepareLog(); err == nil {
			outdated = append(outdated, s)
		} else if s.isLogOutdated = true; s == writer {
			writerErr = err
		}
	}
	heldBranches := n.performPendingEffects()
	defer func() {
		n.mu.Unlock()
		for _, b := range heldBranches {
			b.release()
		}
	}()
	recorded, recordsErr := n.record, error(nil)
	if len(outdated) > 0 { // The logs need the file's name.
		recordsErr = n.updateRecords()
	} else if !n.needsState() {
		return translateError(writerErr)
	}
	batch := &logBatch{}
	for _, s := range outdated {
		if s == writer {
			batch.add(s.getContent(), s, s.planLog(!writeTime.IsZero()), writeTime)
		} else {
			batch.add(s.getContent(), s, s.planLog(false), time.Time{})
		}
	}
	err := recordsErr
	if err == nil {
		err = n.appendBatch(batch)
	} else {
		recorded.abandonState()
	}
	for _, s := range outdated {
		s.isLogOutdated = err != nil
	}
	if writer == nil {
		return nil
	}
	return translateError(cmp.Or(writerErr, err))
}

// prepareLog gives s a buffer, and its file a record. It also needs node.mu, which it releases meanwhile.
func (s *session) prepareLog() error {
	stream, file := s.stream, s.stream.branch.node
	stream.performEffects(nil)
	if recorded := stream.branch.volume.getFileRecord(file); !slices.Contains(recorded.loggedSessions, s) {
		recorded.loggedSessions = append(recorded.loggedSessions, s)
	}
	id := s.state.Content()
	file.mu.Unlock()
	defer file.mu.Lock()
	_, err := stream.getBuffer(id)
	return err
}

// performPendingEffects returns once no stream has any, if n needs a state. It also needs node.mu, which it releases
// meanwhile. The caller releases the branches.
func (n *node) performPendingEffects() (heldBranches []*branch) {
	for isRepeated := true; isRepeated && n.needsState(); {
		isRepeated = false
		for _, b := range n.branches {
			if index := slices.IndexFunc(b.streams, func(s *openStream) bool { return len(s.pendingEffects) > 0 }); index >= 0 {
				stream := b.streams[index]
				b.referenceCount++
				heldBranches, isRepeated = append(heldBranches, b), true
				stream.performEffects(nil)
				stream.closeIfUnused()
				break
			}
		}
	}
	return heldBranches
}

// planLog also needs node.mu.
func (s *session) planLog(hasLogTimes bool) sessionLog {
	next := sessionLog{description: s.log.description, facts: s.gatherFacts(), hasLogTimes: hasLogTimes}
	if next.facts != s.log.facts || next.hasLogTimes != s.log.hasLogTimes {
		next.description = record.Encode(s.describeForLog(next))
	}
	return next
}

// appendBatch journals batch together with the state of n. It also needs node.mu, which it releases meanwhile.
func (n *node) appendBatch(batch *logBatch) (err error) {
	recorded := n.record
	var planned *plannedState
	var records []journal.Record
	if n.needsState() {
		if planned, err = n.planState(batch); err != nil {
			recorded.abandonState()
		} else if planned.message != nil {
			records = append(records, planned.encodeRecord())
		}
	}
	var journalIDs []journal.ID
	if err = nil; len(batch.updates)+len(records) > 0 {
		n.mu.Unlock()
		var hasFileBytes bool
		journalIDs, hasFileBytes, err = recorded.volume.config.Cache.AppendToLogs(context.Background(), batch.updates, records)
		n.mu.Lock()
		n.unconfirmed.add(hasFileBytes)
	}
	for index := 0; err == nil && index < len(batch.updates); index++ {
		s := batch.sessions[index]
		if batch.contents[index].log = (contentLog{isActive: true, session: s, tag: batch.updates[index].Tag}); s != nil {
			s.log = batch.logs[index]
		}
	}
	if planned != nil {
		if recorded.finishState(planned, journalIDs, err); n.record != recorded || !n.needsState() {
			recorded.retireState()
		}
	}
	return err
}

// describeForLog also needs node.mu.
func (s *session) describeForLog(log sessionLog) *record.SessionDescription {
	b, facts := s.stream.branch, log.facts
	return &record.SessionDescription{
		Id: b.volume.assignID(&s.recoveryID), FileId: b.node.record.id, Client: localstate.EncodeClient(s.client), Stream: s.stream.name,
		Base: facts.base, Metadata: withContentTimes(facts.metadata, facts.times), HasLogTimes: log.hasLogTimes,
		HasEmptied: facts.hasEmptied, RemovedStreams: s.removedStreams,
	}
}

// updateLogs brings the records, the logs and the state of n up to date after anything other than a write.
func (n *node) updateLogs() {
	_ = n.sealHeldVersions(context.Background()) // The next flush repeats it, and fails.
	_ = n.appendToLogs(nil, time.Time{})         // It returns no error without a writer.
	n.updateRecordsAfterLogs()
}

func (n *node) updateRecordsAfterLogs() {
	// The records go first: with the old ones and no log, a session would seem to have written nothing.
	n.mu.Lock()
	if n.record != nil {
		n.record.loggedSessions = slices.DeleteFunc(n.record.loggedSessions, func(s *session) bool {
			if !s.isDirty() {
				s.log = sessionLog{}
			}
			return !s.isDirty()
		})
	}
	suspended := n.endUnusedLogs()
	n.refreshRecords()
	n.mu.Unlock()
	for _, buffer := range suspended {
		buffer.SuspendLog()
	}
	n.mu.Lock()
	defer n.mu.Unlock()
	n.retireUnusedRecord()
}

// endUnusedLogs returns the buffers whose logs neither a dirty session nor the state needs. It also needs node.mu.
func (n *node) endUnusedLogs() (suspended []*cache.WorkingCopy) {
	for _, b := range n.branches {
		for _, stream := range b.streams {
			var unusedIDs []openfile.ContentID
			for id, content := range stream.contents {
				if content.log.isActive && !content.log.session.isDirty() && (n.record == nil || !slices.Contains(n.record.state.buffers, content)) {
					unusedIDs = append(unusedIDs, id)
				}
			}
			for _, id := range slices.Sorted(slices.Values(unusedIDs)) {
				content := stream.contents[id]
				suspended, content.log = append(suspended, content.buffer), contentLog{}
				n.unconfirmed.add(false)
			}
		}
	}
	return suspended
}

// confirmation describes the journal's records that must survive a kill and a takeover before a request is answered.
type confirmation struct {
	isDue, hasFileBytes bool
	// endsWithWrite means that the logs and the state are up to date, because the request has just appended a write.
	endsWithWrite bool
	// waitingCount is the number of requests that wait for earlier records, and fileByteCount that of those with
	// hasFileBytes. Later records are of no use without these.
	waitingCount, fileByteCount int
}

func (c *confirmation) add(hasFileBytes bool) {
	c.isDue, c.hasFileBytes = true, c.hasFileBytes || hasFileBytes
}

// releaseAndConfirm releases the operationLock of n, so that the next write need not wait for this one's standby.
func (v *Volume) releaseAndConfirm(n *node) error {
	n.mu.Lock()
	endsWithWrite := n.unconfirmed.endsWithWrite
	n.mu.Unlock()
	if endsWithWrite {
		_ = n.sealHeldVersions(context.Background()) // As in updateLogs.
		n.updateRecordsAfterLogs()
	} else {
		n.updateLogs()
	}
	n.mu.Lock()
	due, fileByteCount := n.unconfirmed, 0
	if due.hasFileBytes {
		fileByteCount = 1
	}
	n.unconfirmed = confirmation{waitingCount: due.waitingCount + 1, fileByteCount: due.fileByteCount + fileByteCount}
	n.mu.Unlock()
	defer func() {
		n.mu.Lock()
		defer n.mu.Unlock()
		n.unconfirmed.waitingCount--
		n.unconfirmed.fileByteCount -= fileByteCount
	}()
	if n.operationLock.Release(); !due.isDue && due.waitingCount == 0 {
		return nil
	}
	v.config.Cache.RequestJournalSync()
	return translateError(v.config.Recovery.Continuity.Confirm(due.hasFileBytes || due.fileByteCount > 0))
}

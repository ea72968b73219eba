package vfs

import (
	"context"
	"slices"
	"time"

	"sitefs/internal/storage/cache"
	"sitefs/internal/storage/record"
)

// This file keeps the write log of each session with unflushed changes. Its functions need the node's operationLock.

// sessionLog is the state of a session's write log.
type sessionLog struct {
	// buffer is nil unless the log has a state to recover.
	buffer *cache.WorkingCopy
	// description encodes facts.
	description []byte
	facts       sessionFacts
	order       sessionOrder
	hasLogTimes bool
}

// sessionFacts has what decides a session's description, so that a write need not encode that again.
type sessionFacts struct {
	base *record.Version
	// times is replaced by any change of metadata. A write modifies it.
	times, metadata                            *record.Metadata
	writerCount                                int
	hasEmptied, wasTruncated, isOverwriteStart bool
}

// sessionOrder relates an entry of a log to those of the file's other sessions.
type sessionOrder struct {
	sequence       uint64
	includesOthers bool
}

// gatherFacts also needs node.mu.
func (s *session) gatherFacts() sessionFacts {
	b := s.stream.branch
	start := b.node.overwriteStart
	base, _ := s.updateRecoveryBase()
	return sessionFacts{
		base: base, times: s.times, metadata: b.metadata, writerCount: len(s.writers),
		hasEmptied: s.hasEmptied, wasTruncated: s.evidence.wasTruncated,
		isOverwriteStart: start != nil && *start == overwriteStart{handle: start.handle} && start.handle.session == s,
	}
}

// appendToLog journals the state of a dirty session. writeTime is the time that a change has just given the file, or zero.
func (s *session) appendToLog(writeTime time.Time) error {
	stream, file, v := s.stream, s.stream.branch.node, s.stream.branch.volume
	if !v.config.Recovery.IsEnabled() {
		return nil
	}
	file.mu.Lock()
	stream.performEffects(nil)
	recorded := v.getFileRecord(file)
	if !slices.Contains(recorded.loggedSessions, s) {
		recorded.loggedSessions = append(recorded.loggedSessions, s)
	}
	if s.log.order.sequence != recorded.lastSequence || recorded.lastSequence == 0 {
		recorded.lastSequence++
	}
	next := sessionLog{description: s.log.description, facts: s.gatherFacts(), hasLogTimes: !writeTime.IsZero()}
	next.order = sessionOrder{recorded.lastSequence, s.state.BuildsOnFlushed() && s.state.IncludesOtherSessions()}
	if next.facts != s.log.facts || next.order != s.log.order || next.hasLogTimes != s.log.hasLogTimes {
		next.description = record.Encode(s.describeForLog(next))
	}
	id, err := s.state.Content(), file.updateRecords()
	file.mu.Unlock()
	if err == nil {
		next.buffer, err = stream.getBuffer(id)
	}
	hasFileBytes := false
	if err == nil {
		hasFileBytes, err = next.buffer.AppendToLog(context.Background(), next.description, writeTime)
	}
	file.mu.Lock()
	defer file.mu.Unlock()
	if s.isLogOutdated = err != nil; err == nil {
		s.log = next
	}
	file.unconfirmed.add(hasFileBytes)
	return translateError(err)
}

// describeForLog also needs node.mu.
func (s *session) describeForLog(log sessionLog) *record.SessionDescription {
	b, facts := s.stream.branch, log.facts
	v, deferred := b.volume, b.getDeferredMetadata(s.client)
	description := &record.SessionDescription{
		Id: v.assignID(&s.recoveryID), FileId: b.node.record.id, Client: encodeClient(s.client), Stream: s.stream.name,
		Base: facts.base, Metadata: withContentTimes(facts.metadata, facts.times), HasLogTimes: log.hasLogTimes,
		Sequence: log.order.sequence, IncludesOtherSessions: log.order.includesOthers,
		HasEmptied: facts.hasEmptied, RemovedStreams: s.removedStreams, WasTruncated: facts.wasTruncated,
		IsOverwriteStart:   facts.isOverwriteStart,
		DeferredAttributes: deferred.change.Attributes, DeferredDescriptor: deferred.change.SecurityDescriptor,
		InterimDescriptor: deferred.interimDescriptor, DeferredBase: deferred.base,
	}
	if attributes := deferred.change.ExtendedAttributes; attributes != nil {
		description.DeferredExtendedAttributes = append([]byte{}, *attributes...)
	}
	for _, writer := range s.writers {
		description.WriterIds = append(description.WriterIds, v.assignID(&writer.recoveryID))
	}
	return description
}

// updateLogs brings the records and the logs of n up to date after anything other than a write.
func (n *node) updateLogs() {
	_ = n.sealHeldVersions(context.Background()) // The next flush repeats it, and fails.
	var outdated []*session
	n.mu.Lock()
	for _, b := range n.branches {
		for _, s := range b.listDirtySessions() {
			if b.volume.config.Recovery.IsEnabled() && (s.isLogOutdated || s.gatherFacts() != s.log.facts) {
				outdated = append(outdated, s)
			}
		}
	}
	n.mu.Unlock()
	for _, s := range outdated {
		_ = s.appendToLog(time.Time{}) // The session's handles are then recorded as lost.
	}

	// The records go first: with the old ones and no log, a session would seem to have written nothing.
	var suspended []*cache.WorkingCopy
	n.mu.Lock()
	if n.record != nil {
		n.record.loggedSessions = slices.DeleteFunc(n.record.loggedSessions, func(s *session) bool {
			if !s.isDirty() && s.log.buffer != nil {
				suspended, s.log = append(suspended, s.log.buffer), sessionLog{}
				n.unconfirmed.add(false)
			}
			return !s.isDirty()
		})
	}
	n.refreshRecords()
	n.mu.Unlock()
	for _, buffer := range suspended {
		buffer.SuspendLog()
	}
	n.mu.Lock()
	defer n.mu.Unlock()
	n.retireUnusedRecord()
}

// confirmation describes the journal's records that must survive a kill and a takeover before a request is answered.
type confirmation struct{ isDue, hasFileBytes bool }

func (c *confirmation) add(hasFileBytes bool) {
	c.isDue, c.hasFileBytes = true, c.hasFileBytes || hasFileBytes
}

// releaseAndConfirm releases the operationLock of n, so that the next write need not wait for this one's standby.
func (v *Volume) releaseAndConfirm(n *node) error {
	n.updateLogs()
	n.mu.Lock()
	due := n.unconfirmed
	n.unconfirmed = confirmation{}
	n.mu.Unlock()
	if n.operationLock.Release(); !due.isDue {
		return nil
	}
	v.config.Cache.RequestJournalSync()
	return translateError(v.config.Recovery.Continuity.Confirm(due.hasFileBytes))
}

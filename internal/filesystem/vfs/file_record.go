package vfs

import (
	"slices"

	"sitefs/internal/filesystem/namespace"
	"sitefs/internal/storage/journal"
	"sitefs/internal/storage/record"
)

// This file keeps the journal's records of an open file and of its handles equal to the state in memory. Its functions
// need node.mu and do not block, so the effects of a transaction may call them.

// fileRecord is the state of a node's record.OpenFile, which lasts while a handle has a record or a session has a log
// or a held version.
type fileRecord struct {
	volume *Volume
	id     uint64
	// journalID is 0 unless the journal has a record with facts, branches and heldVersions.
	journalID    journal.ID
	facts        fileFacts
	branches     []branchFacts
	heldVersions []heldVersion
	// hasHeldVersion is the state as of the last update, which heldVersions lacks if that has failed.
	hasHeldVersion bool

	handles        []*fileHandle
	loggedSessions []*session
	// lastSequence is the greatest sessionOrder.sequence.
	lastSequence uint64
}

type fileFacts struct {
	directoryID uint64
	name        string
	isDetached  bool
	known       *record.Version
	movedAside  *movedAsideState
}

// branchFacts describes a branch or, if lagging is set, that session of the preceding branch, which has only version in full.
type branchFacts struct {
	branch                         *branch
	lagging                        *session
	version                        *record.Version
	newMetadata                    *record.Metadata
	plannedSaveID                  uint64
	isOvertaken, isFlushedByOthers bool
}

// emptyVersion stands for a file that has neither a flush nor a version.
var emptyVersion = &record.Version{}

// recoveryBase is the last flush or version that a session has in full.
type recoveryBase struct {
	// version is nil until the first update. Its content is retained.
	version *record.Version
	// lastFlush was sessionEvidence.base then.
	lastFlush *record.Version
}

// getRecoveryBase is getCommitted with a result that can be compared.
func (b *branch) getRecoveryBase() *record.Version {
	if b.isBeingCreated("") {
		return emptyVersion
	}
	return b.getCommitted()
}

// updateRecoveryBase returns the version from which recovery would rebuild s. hasBase is false if that lacks writes
// which s has flushed, because no flush has those without the writes of another device.
func (s *session) updateRecoveryBase() (version *record.Version, hasBase bool) {
	b, next := s.stream.branch, s.base
	switch {
	case s.state.BuildsOnFlushed():
		next = recoveryBase{b.getRecoveryBase(), s.evidence.base}
	case next.version != nil:
	case s.evidence.firstBase != nil:
		next = recoveryBase{s.evidence.firstBase, s.evidence.firstBase}
	case s.evidence.isNew:
		next = recoveryBase{emptyVersion, s.evidence.base}
	default:
		next.version = emptyVersion
	}
	s.setRecoveryBase(next)
	return next.version, next.lastFlush == s.evidence.base
}

func (s *session) setRecoveryBase(next recoveryBase) {
	if contents := s.stream.branch.volume.config.Cache; next.version != s.base.version {
		contents.Retain(next.version.GetContent())
		contents.Release(s.base.version.GetContent())
	}
	s.base = next
}

func (v *Volume) getFileRecord(file *node) *fileRecord {
	if file.record == nil {
		file.record = &fileRecord{volume: v}
		v.assignID(&file.record.id)
	}
	return file.record
}

// refreshRecords is updateRecords for a change that cannot fail.
func (n *node) refreshRecords() {
	_ = n.updateRecords() // The handles have no records then, and the next call tries again.
}

// updateRecords replaces the records that are outdated. If it cannot, it retires those of the handles.
func (n *node) updateRecords() error {
	recorded := n.record
	if recorded == nil {
		return nil
	}
	n.dropEndedRecords()
	heldVersions := n.listHeldVersions()
	if recorded.hasHeldVersion = len(heldVersions) > 0; recorded.isUnused() {
		return nil
	}
	var records []journal.Record
	var journalIDs []*journal.ID
	facts, branches := fileFacts{n.key.DirectoryID, n.name, n.isDetached, n.knownVersion, n.movedAside}, n.gatherBranchFacts()
	if recorded.journalID == 0 || facts != recorded.facts || !slices.Equal(branches, recorded.branches) || !slices.Equal(heldVersions, recorded.heldVersions) {
		records, journalIDs = append(records, recorded.encode(facts, branches, heldVersions)), append(journalIDs, &recorded.journalID)
	}
	for _, h := range recorded.handles {
		if facts := h.gatherFacts(); h.record.isOutdated || facts != h.record.facts {
			h.record.facts, h.record.isOutdated = facts, false
			records, journalIDs = append(records, h.encodeRecord()), append(journalIDs, &h.record.journalID)
		}
	}
	if len(records) == 0 {
		return nil
	}
	n.unconfirmed.add(false)
	err := recorded.volume.replaceRecords(records, journalIDs)
	if err == nil {
		recorded.facts, recorded.branches, recorded.heldVersions = facts, branches, heldVersions
		return nil
	}
	for _, h := range recorded.handles {
		h.withdrawRecord()
	}
	return err
}

// dropEndedRecords keeps the record of a closing handle until its changes are saved, so that its client can repeat the close.
func (n *node) dropEndedRecords() {
	recorded := n.record
	recorded.handles = slices.DeleteFunc(recorded.handles, func(h *fileHandle) bool {
		hasEnded := h.record.serverRecord == nil || h.isClosed && !h.session.isDirty()
		if hasEnded {
			recorded.volume.retireRecord(&h.record.journalID)
		}
		return hasEnded
	})
	recorded.loggedSessions = slices.DeleteFunc(recorded.loggedSessions, func(s *session) bool { return s.handleCount == 0 })
}

func (r *fileRecord) isUnused() bool {
	return len(r.handles) == 0 && len(r.loggedSessions) == 0 && !r.hasHeldVersion
}

// retireUnusedRecord must follow the end of the logs, which need the file's name.
func (n *node) retireUnusedRecord() {
	if recorded := n.record; recorded != nil && recorded.isUnused() {
		recorded.volume.retireRecord(&recorded.journalID)
		n.record = nil
		for _, h := range n.handles {
			if h.session != nil {
				h.session.setRecoveryBase(recoveryBase{})
			}
		}
	}
}

// endRecords precedes the end of s, and so of its log. Its handles get new records with their next session.
func (s *session) endRecords() {
	s.setRecoveryBase(recoveryBase{})
	if recorded := s.stream.branch.node.record; recorded != nil {
		for _, h := range recorded.handles {
			if h.session == s {
				h.withdrawRecord()
			}
		}
	}
}

// withdrawRecord keeps h from being reclaimed until the next update of the records.
func (h *fileHandle) withdrawRecord() {
	h.record.isOutdated = true
	h.volume.retireRecord(&h.record.journalID)
}

// gatherBranchFacts returns nothing unless a handle has a record, because a cut-off save needs only the file's name.
func (n *node) gatherBranchFacts() (list []branchFacts) {
	if len(n.record.handles) == 0 {
		return nil
	}
	for _, b := range n.branches {
		facts := branchFacts{branch: b, version: b.getRecoveryBase(), plannedSaveID: b.plannedSaveID, isOvertaken: b.isOvertaken}
		if facts.version == emptyVersion {
			facts.version, facts.newMetadata = b.base.version, b.metadata
		}
		list = append(list, facts)
		for _, stream := range b.streams {
			for _, s := range stream.sessions {
				if base, _ := s.updateRecoveryBase(); base != b.getRecoveryBase() {
					list = append(list, branchFacts{lagging: s, version: base, isFlushedByOthers: s.state.IsFlushedByOthers()})
				}
			}
		}
	}
	return list
}

func (r *fileRecord) encode(facts fileFacts, branches []branchFacts, heldVersions []heldVersion) journal.Record {
	v := r.volume
	message := &record.OpenFile{Id: r.id, DirectoryId: facts.directoryID, Name: facts.name, IsDetached: facts.isDetached}
	if known := facts.known; known != nil {
		message.Known = &record.Version{SaveId: known.SaveId, DataId: namespace.GetDataID(known), Metadata: known.Metadata}
	}
	if moved := facts.movedAside; moved != nil {
		message.MovedAside = &record.MovedAside{Client: encodeClient(moved.client), DirectoryId: moved.directoryID, Name: moved.name, Unchanged: moved.unchanged}
	}
	for _, held := range heldVersions {
		described := held.describe()
		described.SessionId = v.assignID(&held.session.recoveryID)
		message.HeldVersions = append(message.HeldVersions, described)
	}
	for _, b := range branches {
		if b.lagging != nil {
			last := message.Branches[len(message.Branches)-1]
			last.LaggingSessions = append(last.LaggingSessions, &record.LaggingSession{Id: v.assignID(&b.lagging.recoveryID), Base: b.version, IsFlushedByOthers: b.isFlushedByOthers})
			continue
		}
		message.Branches = append(message.Branches, &record.OpenBranch{
			Id: v.assignID(&b.branch.recoveryID), Committed: b.version, NewMetadata: b.newMetadata, PlannedSaveId: b.plannedSaveID, IsOvertaken: b.isOvertaken,
		})
	}
	return journal.Record{Kind: journal.KindOpenFile, Label: facts.name, Data: record.Encode(message)}
}

// planSave precedes the transaction that journals a draft or version of b. If the process ends before the next update
// of the records, recovery still knows that the save continues b.
func (b *branch) planSave(saveID uint64) {
	b.plannedSaveID = saveID
	b.node.refreshRecords()
}

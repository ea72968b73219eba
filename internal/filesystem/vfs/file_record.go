package vfs

import (
	"slices"

	"sitefs/internal/filesystem/localstate"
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
	// journalID is 0 unless the journal has a record with facts, plannedSaves and heldVersions.
	journalID    journal.ID
	facts        fileFacts
	plannedSaves []plannedSave
	heldVersions []heldVersion
	// hasHeldVersion is the state as of the last update, which heldVersions lacks if that has failed.
	hasHeldVersion bool

	handles        []*fileHandle
	loggedSessions []*session
	state          stateLog
}

type fileFacts struct {
	directoryID uint64
	name        string
	isDetached  bool
	known       *record.Version
	movedAside  *movedAsideState
	// formerPathCount is the length of node.formerPaths, which only grows.
	formerPathCount      int
	hasRemoteStreamWrite bool
}

// plannedSave is a record.PlannedSave.
type plannedSave struct{ branchID, saveID, sessionID uint64 }

// emptyVersion stands for a file that has neither a flush nor a version.
var emptyVersion = &record.Version{}

// getRecoveryBase is getCommitted with a result that can be compared.
func (b *branch) getRecoveryBase() *record.Version {
	if b.isBeingCreated("") {
		return emptyVersion
	}
	return b.getCommitted()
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
	if n.dropEndedRecords(); !n.needsState() {
		recorded.retireState()
	}
	heldVersions := n.listHeldVersions()
	if recorded.hasHeldVersion = len(heldVersions) > 0; recorded.isUnused() {
		return nil
	}
	var records []journal.Record
	var journalIDs []*journal.ID
	facts := fileFacts{n.key.DirectoryID, n.name, n.isDetached, n.knownVersion, n.movedAside, len(n.formerPaths), n.hasRemoteStreamWrite.Load()}
	plannedSaves := n.listPlannedSaves()
	if recorded.journalID == 0 || facts != recorded.facts || !slices.Equal(plannedSaves, recorded.plannedSaves) || !slices.Equal(heldVersions, recorded.heldVersions) {
		records, journalIDs = append(records, recorded.encode(facts, n.formerPaths, plannedSaves, heldVersions)), append(journalIDs, &recorded.journalID)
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
		recorded.facts, recorded.plannedSaves, recorded.heldVersions = facts, plannedSaves, heldVersions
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
		recorded.retireState()
		n.record = nil
	}
}

// endRecords precedes the end of s, and so of its log. Its handles get new records with their next session.
func (s *session) endRecords() {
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

// listPlannedSaves returns nothing unless there is a state, because a cut-off save needs only the file's name.
func (n *node) listPlannedSaves() (list []plannedSave) {
	for _, b := range n.branches {
		if b.plannedSaveID != 0 && n.needsState() {
			list = append(list, plannedSave{b.volume.assignID(&b.recoveryID), b.plannedSaveID, b.plannedSessionID})
		}
	}
	return list
}

func (r *fileRecord) encode(facts fileFacts, formerPaths []formerPath, plannedSaves []plannedSave, heldVersions []heldVersion) journal.Record {
	v := r.volume
	message := &record.OpenFile{Id: r.id, DirectoryId: facts.directoryID, Name: facts.name, IsDetached: facts.isDetached, HasRemoteStreamWrite: facts.hasRemoteStreamWrite}
	if known := facts.known; known != nil {
		message.Known = describeKnownVersion(known)
	}
	if moved := facts.movedAside; moved != nil {
		message.MovedAside = &record.MovedAside{Client: localstate.EncodeClient(moved.client), DirectoryId: moved.directoryID, Name: moved.name, Unchanged: moved.unchanged}
	}
	for _, held := range heldVersions {
		described := held.describe()
		described.SessionId = v.assignID(&held.session.recoveryID)
		message.HeldVersions = append(message.HeldVersions, described)
	}
	for _, former := range formerPaths {
		name := &record.FileName{DirectoryId: former.key.DirectoryID, Name: former.key.Name}
		message.FormerPaths = append(message.FormerPaths, &record.FormerPath{DirectoryId: former.directoryID, Name: name})
	}
	for _, planned := range plannedSaves {
		message.PlannedSaves = append(message.PlannedSaves, &record.PlannedSave{BranchId: planned.branchID, SaveId: planned.saveID, SessionId: planned.sessionID})
	}
	return journal.Record{Kind: journal.KindOpenFile, Label: facts.name, Data: record.Encode(message)}
}

// planSave precedes the transaction that journals a draft or version of b, with the changes of s unless that is nil. If
// the process ends before the next state, recovery still knows that the save continues b.
func (b *branch) planSave(saveID uint64, s *session) {
	if b.plannedSaveID, b.plannedSessionID = saveID, 0; s != nil {
		b.plannedSessionID = s.recoveryID
	}
	b.node.refreshRecords()
}

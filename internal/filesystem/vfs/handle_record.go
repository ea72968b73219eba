package vfs

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"sitefs/internal/filesystem/localstate"
	"sitefs/internal/platform"
	"sitefs/internal/storage/continuity"
	"sitefs/internal/storage/journal"
	"sitefs/internal/storage/record"
)

// RecoveryConfig holds what lets answered writes and handles outlive the process.
type RecoveryConfig struct {
	Journal    *journal.Journal
	Continuity *continuity.Tracker
}

var errNoHandleRecords = fmt.Errorf("the handle cannot outlive the process: %w", errors.ErrUnsupported)

// handleRecord is the state of a handle's record.OpenHandle. It is guarded by node.mu.
type handleRecord struct {
	// epoch is 0 until the first StoreRecord.
	epoch uint64
	// serverRecord is nil unless the handle should have a record, and journalID is 0 unless it has one.
	serverRecord []byte
	journalID    journal.ID
	// facts are those of the journal's record, unless isOutdated is set.
	facts         handleFacts
	isOutdated    bool
	deniesReaders bool
	// remoteChanges is kept from the open on, also without a record.
	remoteChanges RemoteChanges
}

// handleFacts has the fields of a record.OpenHandle that change without StoreRecord.
type handleFacts struct {
	remoteChanges                                                              RemoteChanges
	stream                                                                     string
	session                                                                    *session
	pinned                                                                     *record.Version
	joinedSaveID                                                               uint64
	cacheKey                                                                   [16]byte
	isLost, canWrite, hasWritten, hasLocked, keepsWriteTime, repeatsTruncation bool
}

// assignID returns *id, which it sets first if it is 0.
func (v *Volume) assignID(id *uint64) uint64 {
	if *id == 0 {
		*id = platform.NewID(v.config.Runtime)
	}
	return *id
}

// setServerRecord needs node.mu.
func (v *Volume) setServerRecord(r *handleRecord, serverRecord []byte) {
	if r.serverRecord, r.isOutdated = slices.Clone(serverRecord), true; serverRecord == nil {
		v.retireRecord(&r.journalID)
	} else if r.epoch == 0 {
		r.epoch = v.config.Recovery.Continuity.GetEpoch()
	}
}

// retireRecord retires *id, unless that is 0, and clears it.
func (v *Volume) retireRecord(id *journal.ID) {
	if *id != 0 {
		v.config.Recovery.Journal.Retire(*id)
		*id = 0
	}
}

// confirmRecords is continuity.Tracker.Confirm, which waits for a standby only if needsStandby is set.
func (v *Volume) confirmRecords(needsStandby bool) error {
	v.config.Cache.RequestJournalSync()
	if !needsStandby {
		return translateError(v.config.Recovery.Journal.Flush())
	}
	return translateError(v.config.Recovery.Continuity.Confirm(false))
}

func (h *fileHandle) StoreRecord(_ context.Context, serverRecord []byte) error {
	v, file := h.volume, h.node
	file.mu.Lock()
	if h.isClosed {
		file.mu.Unlock()
		return ErrClosed
	}
	// If the standby misses the first record of a reader, the reclaim fails and nothing else does.
	needsStandby := h.canWrite || h.record.epoch != 0
	recorded := v.getFileRecord(file)
	if v.setServerRecord(&h.record, serverRecord); !slices.Contains(recorded.handles, h) {
		recorded.handles = append(recorded.handles, h)
	}
	h.record.deniesReaders = slices.ContainsFunc(file.exclusions, func(e *exclusion) bool { return e.holder == h && e.isShareMode })
	err := file.updateRecords()
	file.retireUnusedRecord()
	needsState := serverRecord != nil && h.session != nil
	file.mu.Unlock()
	if needsState {
		return errors.Join(err, h.confirmDatabaseState(), v.confirmState(file, true))
	}
	return errors.Join(err, v.confirmRecords(needsStandby))
}

// checkEpoch fails if the other member of a pair may have taken the handle over. It needs node.mu.
func (h *fileHandle) checkEpoch() error {
	if h.canWrite && h.record.epoch != 0 && h.record.epoch != h.volume.config.Recovery.Continuity.GetEpoch() {
		return ErrHandleLost
	}
	return nil
}

// gatherFacts needs node.mu.
func (h *fileHandle) gatherFacts() handleFacts {
	facts := handleFacts{
		remoteChanges: h.record.remoteChanges,
		stream:        h.stream, session: h.session, cacheKey: h.cacheKey, isLost: h.isInvalidated || h.lostWriteErr != nil,
		canWrite: h.canWrite, hasWritten: h.hasWritten, hasLocked: h.hasLocked, keepsWriteTime: h.keepWriteTime, repeatsTruncation: h.repeatsTruncation,
	}
	if s := h.session; s != nil {
		facts.isLost = facts.isLost || h.node.record.state.outdatedCount > 0 || s.hasUnrecordedRefusal() || s.isDirty() && s.isLogOutdated
		facts.isLost = facts.isLost || h.pass.superseded != nil
	} else {
		facts.pinned, facts.joinedSaveID = h.getRecordedData(), h.joinedSaveID
	}
	return facts
}

// encodeRecord needs node.mu.
func (h *fileHandle) encodeRecord() journal.Record {
	v, facts := h.volume, h.record.facts
	message := &record.OpenHandle{
		Id: v.assignID(&h.recoveryID), Epoch: h.record.epoch, Client: localstate.EncodeClient(h.client), ServerRecord: h.record.serverRecord,
		FileId: h.node.record.id, Stream: facts.stream, JoinedSaveId: facts.joinedSaveID, CacheKey: facts.cacheKey[:], IsLost: facts.isLost,
		CanWrite: facts.canWrite, HasWritten: facts.hasWritten, HasLocked: facts.hasLocked, KeepsWriteTime: facts.keepsWriteTime,
		FollowsAllWrites: h.followsAllWrites, RepeatsTruncation: facts.repeatsTruncation, DeniesReaders: h.record.deniesReaders,
		OpenedName: &record.FileName{DirectoryId: h.openedKey.DirectoryID, Name: h.openedKey.Name},
	}
	if facts.remoteChanges.encode(message); facts.session != nil {
		message.SessionId = v.assignID(&facts.session.recoveryID)
	} else {
		message.Pinned = facts.pinned
	}
	return journal.Record{Kind: journal.KindHandle, Data: record.Encode(message)}
}

// removeRecord follows the close of h. The caller holds no lock.
func (h *fileHandle) removeRecord() {
	h.node.mu.Lock()
	hadRecord := h.record.epoch != 0
	h.node.refreshRecords()
	h.node.retireUnusedRecord()
	h.node.mu.Unlock()
	if hadRecord {
		_ = h.volume.confirmRecords(false) // A record that survives only holds its share mode until its timeout.
	}
}

// StoreRecord does not support named streams, whose unflushed writes are only in memory.
func (h *directoryHandle) StoreRecord(_ context.Context, serverRecord []byte) (err error) {
	v := h.volume
	if h.getStream() != "" {
		return errNoHandleRecords
	}
	h.node.mu.Lock()
	if h.isClosed.Load() {
		serverRecord, err = nil, ErrClosed
	}
	needsStandby := h.record.epoch != 0
	if v.setServerRecord(&h.record, serverRecord); serverRecord != nil {
		message := &record.OpenHandle{Id: v.assignID(&h.recoveryID), Epoch: h.record.epoch, Client: localstate.EncodeClient(h.client), ServerRecord: serverRecord, DirectoryId: &h.opened.Id}
		err = v.replaceRecords([]journal.Record{{Kind: journal.KindHandle, Data: record.Encode(message)}}, []*journal.ID{&h.record.journalID})
	}
	h.node.mu.Unlock()
	return errors.Join(err, v.confirmRecords(needsStandby))
}

// removeRecord follows the close of h.
func (h *directoryHandle) removeRecord() {
	h.node.mu.Lock()
	hadRecord := h.record.journalID != 0
	h.volume.retireRecord(&h.record.journalID)
	h.node.mu.Unlock()
	if hadRecord {
		_ = h.volume.confirmRecords(false) // As for a file.
	}
}

// replaceRecords atomically appends records, retires their predecessors in journalIDs, and stores the new IDs there.
func (v *Volume) replaceRecords(records []journal.Record, journalIDs []*journal.ID) error {
	ids, err := v.config.Recovery.Journal.Append(records...)
	for index, id := range ids {
		v.retireRecord(journalIDs[index])
		*journalIDs[index] = id
	}
	return translateError(err)
}

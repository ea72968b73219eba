package files

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"slices"
	"time"

	"sitefs/internal/filesystem/security"
	"sitefs/internal/filesystem/vfs"
	"sitefs/internal/server/smb/files/rangelock"
	"sitefs/internal/server/smb/quota"
	"sitefs/internal/server/smb/wire"
)

// A durable open outlives the process: the file system keeps its handleRecord with its writes, and the next process
// restores it as a disconnected open.
//
// Invariant: when a request is answered, the stored record of each open has its name, locks and pending delete, or
// the open has no record. The lease state follows shortly, and a restore lowers it to what the other opens allow.

const (
	handleRecordVersion = 1
	// maxRecordedLockCount bounds the cost of a LOCK request. An open with more locks has no record from a change until
	// largeRecordDelay has passed, or the server stops.
	maxRecordedLockCount = 256
	largeRecordDelay     = time.Second
)

// handleRecord is what SMB adds to a vfs handle. Its encoding is JSON, so the field names are part of the format.
type handleRecord struct {
	Version    int
	ID         wire.FileID
	Share      Share
	UserName   string
	UserSID    []byte
	ClientPath string
	// Path is that of the vfs handle.
	Path                string
	Stream              string `json:",omitzero"`
	Access, ShareAccess uint32
	Mode                uint32 `json:",omitzero"`
	OpenedAt            time.Time

	CreateGUID, AppInstanceID [16]byte `json:",omitzero"`
	CreateAction              uint32
	Timeout                   time.Duration
	IsPersistent              bool `json:",omitzero"`

	LeaseKey     []byte       `json:",omitzero"`
	HasLease     bool         `json:",omitzero"`
	LeaseVersion uint8        `json:",omitzero"`
	LeaseState   caching      `json:",omitzero"`
	LeaseEpoch   uint16       `json:",omitzero"`
	ExpiredLease expiredLease `json:",omitzero"`

	Locks         []rangelock.Lock `json:",omitzero"`
	LockSequences []byte           `json:",omitzero"`
	ResumeKey     *resumeKey       `json:",omitzero"`
	// RecentAppends is open.recentAppends.
	RecentAppends []byte `json:",omitzero"`
	// FileDeleter and StreamDeleter are set while that delete is pending.
	FileDeleter, StreamDeleter *vfs.Client `json:",omitzero"`

	DeleteOnClose, HasBackupIntent, MayOverwrite, IsLinux bool `json:",omitzero"`
	WasCreated, WasOverwritten, MustSendClose             bool `json:",omitzero"`
	HasEmptied, KeepsChangeTime                           bool `json:",omitzero"`
}

// buildRecord returns nil if o cannot outlive the process. The caller holds node.mu.
func (o *open) buildRecord(locks []rangelock.Lock) *handleRecord {
	if o.guard != nil && !o.guard.isLifted {
		return nil
	}
	record := &handleRecord{
		Version: handleRecordVersion, ID: o.id, Share: *o.share, UserName: o.token.Name, UserSID: []byte(o.token.User),
		ClientPath: o.getClientPath(), Stream: o.stream.name, Access: o.access, ShareAccess: o.shareAccess, Mode: o.mode.Load(), OpenedAt: o.openedAt,
		CreateGUID: o.durable.key.createGUID, AppInstanceID: o.durable.appInstanceID, CreateAction: o.durable.action, Timeout: o.durable.timeout,
		IsPersistent: o.durable.isPersistent, Locks: locks, FileDeleter: o.node.unnamed.getDeleter(), StreamDeleter: o.stream.getDeleter(),
		DeleteOnClose: o.deleteOnClose, HasBackupIntent: o.hasBackupIntent, MayOverwrite: o.mayOverwrite, IsLinux: o.isLinux,
		WasCreated: o.wasCreated, WasOverwritten: o.wasOverwritten, MustSendClose: o.mustSendClose,
		HasEmptied: o.hasEmptied.Load(), KeepsChangeTime: o.keepsChangeTime.Load(), ResumeKey: o.resumeKey, RecentAppends: slices.Clone(o.recentAppends),
	}
	if o.leaseKey.isSet {
		record.LeaseKey = o.leaseKey.key[:]
	}
	if l := o.lease; l != nil {
		record.HasLease, record.LeaseVersion, record.LeaseState, record.LeaseEpoch = true, l.version, l.state, l.epoch
		record.ExpiredLease = l.expired
	}
	if o.lockSequences != nil {
		record.LockSequences = slices.Clone(o.lockSequences[:])
	}
	return record
}

// getDeleter returns nil unless a delete is pending.
func (s *stream) getDeleter() *vfs.Client {
	if !s.isDeletePending {
		return nil
	}
	return new(s.deleter)
}

// storeRecord brings the stored record of o up to date. It fails only if an outdated record remains.
func (s *Server) storeRecord(o *open) error { return s.storeLimitedRecord(o, maxRecordedLockCount) }

// storeDelayedRecord stores the record that o has too many locks to store with each request, if there is one.
func (s *Server) storeDelayedRecord(o *open) {
	if o.isRecordDelayed.Swap(false) {
		_ = s.storeLimitedRecord(o, maxLocksPerStream) // It has no earlier record that could remain.
	}
}

// storeLimitedRecord is storeRecord, which it delays if o has more than maxLockCount locks.
func (s *Server) storeLimitedRecord(o *open, maxLockCount int) error {
	handle, isReclaimable := o.handle.(vfs.ReclaimableHandle)
	if !isReclaimable {
		return nil
	}
	o.recordMu.Lock(o.node.runtime)
	defer o.recordMu.Unlock()
	o.node.mu.Lock()
	if !o.isDurable() || o.state >= openClosing {
		o.node.mu.Unlock()
		return nil
	}
	var record *handleRecord
	if locks := o.stream.locks.ListLocks(o.id.Persistent); len(locks) <= maxLockCount {
		record = o.buildRecord(locks)
	} else if !o.isRecordDelayed.Swap(true) {
		s.startTimer(largeRecordDelay, func() { s.startTask(func() { s.storeDelayedRecord(o) }) })
	}
	o.node.mu.Unlock()
	if record != nil {
		record.Path = o.handle.Path()
		if encoded, err := json.Marshal(record); err == nil && handle.StoreRecord(context.Background(), encoded) == nil {
			o.hasRecord = true
			return nil
		}
	}
	if !o.hasRecord {
		return nil
	}
	err := handle.StoreRecord(context.Background(), nil)
	o.hasRecord = err != nil
	return err
}

// storeRecords is storeRecord for all opens of n.
func (s *Server) storeRecords(n *node) (err error) {
	n.mu.Lock()
	opens := slices.Clone(n.opens)
	n.mu.Unlock()
	for _, o := range opens {
		err = cmp.Or(s.storeRecord(o), err)
	}
	return err
}

// confirmState is vfs.ReclaimableHandle.ConfirmState for a durable open that can write.
func (o *open) confirmState(request *Request) error {
	o.node.mu.Lock()
	isDurable := o.isDurable()
	o.node.mu.Unlock()
	handle, isReclaimable := o.handle.(vfs.ReclaimableHandle)
	if !isDurable || !isReclaimable || o.isDirectory || o.access&writeDataAccess == 0 {
		return nil
	}
	request.Exchange.PrepareToBlock()
	return handle.ConfirmState()
}

// storeLeaseState starts storeRecord for the opens of l. The caller holds node.mu.
func (s *Server) storeLeaseState(l *lease) {
	for _, o := range l.opens {
		if o.isDurable() {
			s.startTask(func() { _ = s.storeRecord(o) }) // A restore tolerates an outdated lease state.
		}
	}
}

// isRecorded reports whether the next process would restore o. It waits for a storeRecord in progress.
func (o *open) isRecorded() bool {
	o.recordMu.Lock(o.node.runtime)
	defer o.recordMu.Unlock()
	return o.hasRecord
}

// RestoreOpens makes the durable opens of the previous process reclaimable, and charges them to memory. It must be
// called once the file system is ready, and before the first session.
func (s *Server) RestoreOpens(memory *quota.Pool) {
	recoverer, canRecover := s.fileSystem.(vfs.HandleRecoverer)
	if !canRecover {
		return
	}
	handles, isComplete := recoverer.TakeRecoveredHandles()
	if isComplete {
		s.unflushedWrites.confirmCompleteness()
	}
	var restored []*open
	var origins []vfs.RecoveredHandle
	for _, recovered := range handles {
		o, err := s.restoreOpen(recovered, memory)
		if err != nil {
			s.logger.Warn("a client cannot reclaim its handle", "user", recovered.Client.User, "address", recovered.Client.Address, "error", err)
			s.suspectLostHandle(recovered)
			s.abandonHandle(recovered)
			continue
		}
		restored, origins = append(restored, o), append(origins, recovered)
	}
	for _, o := range restored {
		s.limitRestoredLease(o)
	}
	for index, o := range restored {
		s.applyMissedChanges(o, origins[index])
	}
}

// applyMissedChanges does for o what the events of other sites' changes do, as far as its record precedes them.
func (s *Server) applyMissedChanges(o *open, recovered vfs.RecoveredHandle) {
	record, _ := decodeHandleRecord(recovered.ServerRecord) // restoreOpen has checked it.
	changes, hasMoved := recovered.RemoteChanges, record.Path != o.handle.Path()
	o.node.mu.Lock()
	defer o.node.mu.Unlock()
	o.deleteOnClose = o.deleteOnClose && !changes.HasWrittenStream
	if changes.CancelsFileDelete {
		o.node.unnamed.isDeletePending = false
	}
	if changes.CancelsStreamDelete {
		o.stream.isDeletePending = false
	}
	o.isSuperseded = o.isSuperseded || recovered.HasChanged
	if o.lease != nil && (recovered.HasChanged || changes.HasAny || hasMoved) {
		s.revokeLease(o.lease)
	}
}

func (s *Server) abandonHandle(recovered vfs.RecoveredHandle) {
	if recovered.Err != nil {
		recovered.DiscardRecord()
	} else if err := recovered.Handle.Abort(context.Background()); err != nil {
		s.logger.Warn("closing a handle failed", "path", recovered.Handle.Path(), "user", recovered.Client.User, "error", err)
	}
}

func decodeHandleRecord(encoded []byte) (*handleRecord, error) {
	var record handleRecord
	if err := json.Unmarshal(encoded, &record); err != nil {
		return nil, fmt.Errorf("decode handle record: %w", err)
	}
	if record.Version != handleRecordVersion {
		return nil, fmt.Errorf("handle record has version %d, expected %d", record.Version, handleRecordVersion)
	}
	return &record, nil
}

func (s *Server) restoreOpen(recovered vfs.RecoveredHandle, memory *quota.Pool) (*open, error) {
	record, err := decodeHandleRecord(recovered.ServerRecord)
	if err = cmp.Or(recovered.Err, err); err != nil {
		return nil, err
	}
	info, err := recovered.Handle.Info()
	if err != nil {
		return nil, err
	}
	o := record.buildOpen(recovered)
	o.memory = &quota.Reservation{Account: memory.GetAccount(o.token.User)}
	chargedBytes := handleBytes + len(record.Locks)*lockBytes
	if o.access&writeDataAccess != 0 || o.wasOverwritten || o.wasCreated {
		chargedBytes += writerBytes
	}
	if !o.memory.Add(chargedBytes) {
		return nil, fmt.Errorf("the handles of %s exceed the memory limit", record.UserName)
	}
	n := s.nodes.acquire(o.handle.Node())
	n.mu.Lock()
	defer n.mu.Unlock()
	o.stream = cmp.Or(n.findStream(record.Stream), &stream{name: record.Stream})
	s.registerOpen(n, o)
	n.unnamed.restoreDelete(record.FileDeleter)
	o.stream.restoreDelete(record.StreamDeleter)
	// The file system has the unsaved writes that the write table has counted as lost.
	if o.writeRecord = s.unflushedWrites.reinstate(o.id.Persistent, writesDiscarded); o.writeRecord != nil {
		o.machineRecord = s.unflushedWrites.reinstate(o.getMachineRecordID(), writesSuperseded)
		o.isModified, o.hasWritten, o.mustSendClose, o.lastWriteSequence = true, true, true, n.writeSequence.Add(1)
		o.hasUnreportedWrite.Store(true)
		o.stream.modifiedCount++
	}
	if record.HasLease {
		s.restoreLease(o, record, info.FileID)
	}
	if o.resumeKey = record.ResumeKey; o.resumeKey != nil {
		s.copySources.add(*o.resumeKey, o)
	}
	s.registerDurable(o)
	s.awaitReconnect(o)
	if !o.grantLocks(record.Locks, recovered.RestoreLock) { // Another open took them before the unlock of o was answered.
		s.evictOpen(o)
	}
	return o, nil
}

func (r *handleRecord) buildOpen(recovered vfs.RecoveredHandle) *open {
	o := &open{
		id: r.ID, handle: recovered.Handle, share: &r.Share, client: recovered.Client, token: security.NewToken(r.UserName, security.SID(r.UserSID), ""),
		access: r.Access, shareAccess: r.ShareAccess, isNamedStream: r.Stream != "", openedAt: r.OpenedAt, requestedPath: r.ClientPath,
		deleteOnClose: r.DeleteOnClose, hasBackupIntent: r.HasBackupIntent, mayOverwrite: r.MayOverwrite, isLinux: r.IsLinux,
		wasCreated: r.WasCreated, wasOverwritten: r.WasOverwritten, mustSendClose: r.MustSendClose, hasRecord: true, recentAppends: r.RecentAppends,
		durable: &durableState{isGranted: true, isPersistent: r.IsPersistent, isRestored: true, appInstanceID: r.AppInstanceID, action: r.CreateAction, timeout: r.Timeout},
	}
	o.mode.Store(r.Mode)
	o.hasEmptied.Store(r.HasEmptied)
	o.keepsChangeTime.Store(r.KeepsChangeTime)
	if r.CreateGUID != [16]byte{} {
		o.durable.key = createKey{o.client.GUID, r.CreateGUID}
	}
	if len(r.LeaseKey) == len(o.leaseKey.key) {
		o.leaseKey = leaseKey{o.client.GUID, [16]byte(r.LeaseKey), true}
	}
	if len(r.LockSequences) == lockSequenceCount {
		o.lockSequences = new([lockSequenceCount]uint8)
		for index, sequence := range r.LockSequences {
			if sequence&sequenceInProgress == 0 {
				o.lockSequences[index] = sequence
			}
		}
	}
	if file := getFileHandle(o.handle); file != nil && o.access&writeDataAccess == 0 {
		o.isPinned = file.IsPinned()
	}
	return o
}

func (s *stream) restoreDelete(deleter *vfs.Client) {
	if deleter != nil {
		s.isDeletePending, s.isDeleteRecorded, s.deleter = true, true, *deleter
	}
}

// restoreLease gives the lease of o the latest state that one of its opens has recorded. The caller holds node.mu.
func (s *Server) restoreLease(o *open, record *handleRecord, fileID uint64) {
	l := o.findLease()
	if l == nil {
		l = &lease{version: record.LeaseVersion, fileID: fileID}
		if !s.addLease(l, o, record.ClientPath) {
			return
		}
	}
	if len(l.opens) == 0 || record.LeaseEpoch > l.epoch {
		l.state, l.epoch, l.expired = record.LeaseState, record.LeaseEpoch, record.ExpiredLease
	}
	o.lease, l.opens = l, append(l.opens, o)
}

// limitRestoredLease follows the restore of all opens.
func (s *Server) limitRestoredLease(o *open) {
	o.node.mu.Lock()
	defer o.node.mu.Unlock()
	o.isSuperseded = o.isPinned && o.stream.modifiedCount > 0
	l := o.lease
	if l == nil {
		return
	}
	allowed := o.limitCaching(l.state)
	if l.mustSendCloses() {
		allowed &^= cachingHandle
	}
	s.breakLease(l, allowed)
}

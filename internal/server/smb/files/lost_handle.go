package files

import (
	"crypto/sha256"
	"errors"
	"slices"
	"time"

	"sitefs/internal/filesystem/security"
	"sitefs/internal/filesystem/vfs"
	"sitefs/internal/server/smb/files/names"
	"sitefs/internal/server/smb/wire"
)

// A handle is lost if it ends without a CLOSE and cannot be reclaimed. Linux and macOS then open the file again without
// telling the application.
//
// Invariant: no request continues a lost handle that may have had unsaved writes, or that had other data than its file
// has now. A reconnect names the handle that it continues. An open by name may continue any lost handle of its client
// cache or, without a lease, of its client and file. Any open of that user at that address may resume a lost rewrite.
// See journal/reclaiming-handles.md.

var errWritesDiscarded = errors.New("the client's earlier writes to the file were discarded")

// writerKey identifies a client, a user and a path. It omits the address, which can change at a reconnect.
type writerKey [24]byte

func computeWriterKey(client vfs.Client, path string) writerKey {
	guid := getStableGUID(client)
	hash := sha256.Sum256([]byte(string(guid[:]) + client.User + "\x00" + names.Fold(path)))
	return writerKey(hash[:])
}

// computeMachineKey is computeWriterKey for any client at the address of client. A reboot changes the client's GUID.
func computeMachineKey(client vfs.Client, path string) writerKey {
	return computeWriterKey(vfs.Client{User: client.User + "\x00" + client.Address}, path)
}

// findLostWrites is writeTable.findLostWrites, with the lost rewrites of the user's earlier clients at the same address.
func (s *Server) findLostWrites(client vfs.Client, path string, cacheKey [16]byte, file fileKey) lostWrites {
	lost := s.unflushedWrites.findLostWrites(computeWriterKey(client, path), cacheKey, file)
	earlier := s.unflushedWrites.findLostWrites(computeMachineKey(client, path), [16]byte{}, 0)
	lost.records, lost.rewriteDigests = append(lost.records, earlier.records...), append(lost.rewriteDigests, earlier.rewriteDigests...)
	lost.rewriteLossTime = max(lost.rewriteLossTime, earlier.rewriteLossTime)
	return lost
}

// fileKey identifies a client, a user and a file under any name. It is 0 if the file is unknown. A collision can cause a
// needless error.
type fileKey uint32

// computeFileKey uses only the bits of fileID that a dataTag has.
func computeFileKey(client vfs.Client, fileID uint64) fileKey {
	clientKey := computeWriterKey(client, "")
	return fileKey(wire.Uint32(clientKey[:], 0) ^ uint32(fileID&dataTagFileMask))
}

// computeHandleFileKey is computeFileKey for the file of the handle id, unless that is a named stream.
func computeHandleFileKey(client vfs.Client, id wire.FileID) fileKey {
	tag := id.Volatile - id.Persistent
	if tag>>dataTagMarkerShift != dataTagMarker {
		return 0
	}
	return computeFileKey(client, tag>>dataTagFileShift)
}

// getDataDigest returns the bits of the dataTag in id that fit in a writeRecord. A collision can cause a needless error.
func getDataDigest(id wire.FileID) byte { return byte(id.Volatile-id.Persistent) >> dataDigestShift }

// recordUnflushedWrite precedes the response to each change of the content through o. The caller holds node.mu.
func (s *Server) recordUnflushedWrite(o *open) {
	o.lastWriteSequence = o.node.writeSequence.Add(1)
	if o.writeRecord == nil {
		s.addWriteRecord(o, o.wasOverwritten && !o.hasWritten)
	}
}

// recordRewrite follows recordUnflushedWrite if the change has emptied the file.
func (s *Server) recordRewrite(o *open) {
	o.node.mu.Lock()
	defer o.node.mu.Unlock()
	if o.writeRecord != nil { // A concurrent FLUSH may have saved the change.
		s.unflushedWrites.markRewrite(o.writeRecord)
		s.addMachineRecord(o)
	}
}

func (s *Server) addWriteRecord(o *open, isRewrite bool) {
	o.writeRecord = &writeRecord{
		openID: o.id.Persistent, cacheKey: o.getCacheKey(), writer: computeWriterKey(o.client, o.getClientPath()), isUncached: o.lease == nil && !o.leaseKey.isSet,
		file: computeHandleFileKey(o.client, o.id), isRewrite: isRewrite, dataDigest: getDataDigest(o.id),
	}
	if s.unflushedWrites.add(o.writeRecord); isRewrite {
		s.addMachineRecord(o)
	}
}

// getMachineRecordID returns the openID of the machineRecord of o.
func (o *open) getMachineRecordID() uint64 { return ^o.id.Persistent }

// addMachineRecord records the rewrite of o for a later client at its address, unless it has done so. The caller holds node.mu.
func (s *Server) addMachineRecord(o *open) {
	if o.machineRecord == nil {
		o.machineRecord = &writeRecord{
			openID: o.getMachineRecordID(), writer: computeMachineKey(o.client, o.getClientPath()), isRewrite: true, dataDigest: getDataDigest(o.id),
			state: writesSuperseded, discardedAt: s.runtime.Now().Unix(),
		}
		s.unflushedWrites.add(o.machineRecord)
	}
}

// getClientPath returns the name by which the client would reopen o. The caller holds node.mu.
func (o *open) getClientPath() string {
	if o.lease != nil {
		return *o.lease.path.Load()
	}
	return o.requestedPath
}

// setClientPath follows a rename by the client of o, through any open. The caller holds node.mu.
func (s *Server) setClientPath(o *open, path string) {
	if o.requestedPath = path; o.lease != nil {
		o.lease.path.Store(&path)
	}
	if previous := o.writeRecord; previous != nil {
		s.releaseWriteRecord(o, false)
		s.addWriteRecord(o, previous.isRewrite)
	}
}

// clearFlushedWrites follows a flush, close or rename through o, which has made the writes up to flushedSequence
// durable. A client may write its cache back through one open of a lease and flush through another.
func (s *Server) clearFlushedWrites(o *open, flushedSequence uint64) {
	o.node.mu.Lock()
	defer o.node.mu.Unlock()
	for _, other := range o.node.opens {
		s.endCachingAtSave(o, other)
		isUsable := other.state == openConnected || other.state == openDisconnected
		if other.lastWriteSequence <= flushedSequence && (other == o || isUsable && o.sharesWritesWith(other)) {
			s.releaseWriteRecord(other, false)
		}
	}
}

// releaseWriteRecord removes the record of o, or keeps it in the table if isLost. The caller holds node.mu.
func (s *Server) releaseWriteRecord(o *open, isLost bool) {
	if isLost && o.machineRecord != nil {
		o.machineRecord.discardedAt = s.runtime.Now().Unix()
	}
	s.unflushedWrites.release(o.writeRecord, isLost)
	s.unflushedWrites.release(o.machineRecord, isLost)
	o.writeRecord, o.machineRecord = nil, nil
}

// getFailedReconnectStatus answers a reconnect to the lost handle id. Linux opens the file by name after
// OBJECT_NAME_NOT_FOUND, and only then.
func (c *creation) getFailedReconnectStatus(id wire.FileID) wire.Status {
	s := c.server
	mayWrite := security.MapGenericRights(c.desiredAccess)&writeDataAccess != 0
	if mayWrite && !s.hasIssued(id) && s.mayLackRecords() {
		s.unflushedWrites.addLost(&writeRecord{
			openID: id.Persistent, cacheKey: c.leaseKey.getCacheKey(), writer: computeWriterKey(c.client, c.getLeasePath()), file: computeHandleFileKey(c.client, id),
		})
	}
	switch {
	case s.unflushedWrites.isReconnectRefused(id.Persistent, c.leaseKey.getCacheKey()):
		return wire.StatusUnexpectedNetworkError
	case c.hasOtherData(id):
		return wire.StatusFileInvalid
	}
	c.expectReopen(id)
	return wire.StatusObjectNameNotFound
}

// lossGuard fails the changes of opens that may continue a save whose earlier writes are lost, until one of them
// starts again. The opens of one client cache share it. It is guarded by node.mu.
type lossGuard struct {
	records []*writeRecord
	// dataDigests has those of the rewrites among records.
	dataDigests []byte
	// rewriteLossTime is when the last of them was lost. isLossKnown says that an earlier open has met all records.
	rewriteLossTime time.Time
	isLossKnown     bool
	// mayBeReopen says that the application may know of no failure, so that only emptying the file starts again.
	// Otherwise it may be resuming a rewrite, which a write at offset 0, a load or another client's save ends too.
	mayBeReopen bool
	// hasFailed says that the client has had an error, and isLifted that it has begun a new save.
	hasFailed, isLifted bool
}

// guardAgainstLostWrites gives the new writable open o a lossGuard if it needs one. The caller holds n.mu.
func (c *creation) guardAgainstLostWrites(n *node, o *open) {
	// Linux 6.18 has emptied its cache and the file through another handle by now, and its next FLUSH is the application's.
	isCacheEmpty := slices.ContainsFunc(n.opens, func(other *open) bool { return o.sharesCacheWith(other) && other.mayPrecedeOverwrite.Load() })
	for _, other := range n.opens {
		if other.guard != nil && o.sharesCacheWith(other) {
			o.guard = other.guard
			o.guard.isLifted = o.guard.isLifted || o.wasOverwritten
		}
		// The overwrite discards the writes that the other handle has sent, so its cached ones are as those of a lost handle.
		if o.wasOverwritten && o.isLinux && o.sharesCacheWith(other) && other.access&writeDataAccess != 0 && !isCacheEmpty {
			o.mayFlushLostWrites = true
		}
	}
	s := c.server
	mayLackRecords := s.mayLackRecords()
	if !mayLackRecords && !s.unflushedWrites.hasLostWrites() {
		return
	}
	writer := computeWriterKey(c.client, c.getLeasePath())
	var file fileKey
	if !o.isNamedStream {
		file = computeFileKey(c.client, c.info.FileID)
	}
	lost := s.findLostWrites(c.client, c.getLeasePath(), o.getCacheKey(), file)
	hasReopenForm := c.disposition == dispositionOpen && c.oplockLevel == oplockNone
	mayLackRecord := mayLackRecords && s.arrivals.recordOpen(c.client, writer, s.runtime.Now()) && hasReopenForm
	mayBeReopen := lost.isOwnCache || !c.leaseKey.isSet && lost.isUnresolved || mayLackRecord
	mayResume := len(lost.rewriteDigests) > 0 && c.info.Size > 0
	switch {
	case c.action != createActionOpened || !mayBeReopen && !mayResume:
		o.mayFlushLostWrites = o.mayFlushLostWrites || o.wasOverwritten && o.isLinux && lost.isOwnCache
		s.unflushedWrites.resolveLostWrites(lost.records, true)
	case o.guard == nil:
		o.guard = &lossGuard{records: lost.records, dataDigests: lost.rewriteDigests, mayBeReopen: mayBeReopen}
		o.guard.rewriteLossTime, o.guard.isLossKnown = time.Unix(lost.rewriteLossTime, 0), !lost.isUnresolved
		if !mayBeReopen {
			s.unflushedWrites.resolveLostWrites(lost.records, false)
		}
	}
}

// forgetLostWrites follows the replacement of the file at path by client.
func (s *Server) forgetLostWrites(client vfs.Client, path string) {
	s.unflushedWrites.resolveLostWrites(s.findLostWrites(client, path, [16]byte{}, 0).records, true)
}

// hasLoaded reports whether o has read half of its file, which a read of a header, as for an icon, has not.
func (o *open) hasLoaded() bool {
	info, err := o.handle.Info()
	return err == nil && 2*o.readByteCount.Load() >= info.Size
}

// followsOtherSave reports whether another client has replaced the data that the lost rewrites of o.guard were to replace.
func (o *open) followsOtherSave() bool {
	tag, isOwn := computeDataTag(o.handle, 0)
	return uint32(tag) != 0 && !isOwn && !slices.Contains(o.guard.dataDigests, getDataDigest(o.id))
}

// recordLoad precedes the CLOSE of o. A load begins a new save.
func (s *Server) recordLoad(o *open) {
	if !o.hasRead.Load() || o.access&writeDataAccess != 0 || !s.mayLackPeerRecords() && !s.unflushedWrites.hasLostWrites() {
		return
	}
	if !o.hasLoaded() {
		return
	}
	o.node.mu.Lock()
	defer o.node.mu.Unlock()
	writer := computeWriterKey(o.client, o.getClientPath())
	s.arrivals.recordLoad(o.client, writer)
	// Until the client has had an error, the lost handle's program may be running beside the one that loads.
	if lost := s.findLostWrites(o.client, o.getClientPath(), [16]byte{}, computeHandleFileKey(o.client, o.id)); !lost.isUnresolved {
		s.unflushedWrites.resolveLostWrites(lost.records, true)
	}
}

// admitChange precedes each change of data through o. After its error, the client's next open is no reopen.
func (s *Server) admitChange(o *open, kind changeKind) error {
	isEmptying, access := kind == changeToEmpty, accessOther
	if isEmptying {
		access = accessEmptying
		o.skipFlushOfLostWrites() // Any later FLUSH is the application's.
	}
	if err := s.admitUnleasedAccess(o, access); err != nil || o.guard == nil {
		return err
	}
	isNewSave := !o.guard.mayBeReopen && (kind == changeOfFirstBytes || o.hasLoaded() || o.followsOtherSave())
	o.node.mu.Lock()
	defer o.node.mu.Unlock()
	isRestart := isEmptying || isNewSave && !o.guard.hasFailed
	o.guard.isLifted = o.guard.isLifted || isRestart
	if s.unflushedWrites.resolveLostWrites(o.guard.records, o.guard.isLifted); o.guard.isLifted {
		return nil
	}
	o.guard.hasFailed = true
	return errWritesDiscarded
}

// admitFlush precedes a FLUSH through o. A client with a lease has had an error for the lost handle itself, so this one
// may be the FLUSH that Linux sends before it empties a file.
func (s *Server) admitFlush(o *open) error {
	o.node.mu.Lock()
	isSuspect := o.guard != nil && (o.guard.hasFailed || o.guard.mayBeReopen && !o.leaseKey.isSet)
	o.node.mu.Unlock()
	if !isSuspect {
		return nil
	}
	return s.admitChange(o, changeOfBytes)
}

// skipFlushOfLostWrites reports whether a FLUSH through o would save only the cached writes of an earlier handle. For
// open(O_TRUNC), Linux before 6.18 overwrites the file, writes its cache back, flushes, and then sets the size to 0.
func (o *open) skipFlushOfLostWrites() bool {
	o.node.mu.Lock()
	defer o.node.mu.Unlock()
	isFirstFlush, hasWritten := false, false
	for _, other := range o.node.opens {
		if o.sharesCacheWith(other) {
			isFirstFlush, hasWritten = isFirstFlush || other.mayFlushLostWrites, hasWritten || other.hasWritten && other.writeRecord != nil
			other.mayFlushLostWrites = false
		}
	}
	return isFirstFlush && hasWritten
}

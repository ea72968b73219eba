package files

import (
	"cmp"

	"sitefs/internal/server/smb/files/rangelock"
	"sitefs/internal/server/smb/wire"
)

// Flags of a lock element.
const (
	lockShared          = 0x01
	lockExclusive       = 0x02
	lockUnlock          = 0x04
	lockFailImmediately = 0x10
)

const (
	lockElementSize   = 24
	lockSequenceCount = 64
	// sequenceInProgress marks an encoded lock sequence whose request has not ended.
	sequenceInProgress = 0x80
	// maxLocksPerStream bounds the memory of a lock table and the time of a check against it.
	maxLocksPerStream = 16384
)

func (s *Server) executeLock(request *Request, o *open) wire.Status {
	body := request.getBody()
	count, sequence := int(wire.Uint16(body, 2)), wire.Uint32(body, 4)
	if count == 0 || len(body) < 24+count*lockElementSize {
		return wire.StatusInvalidParameter
	}
	if status := o.checkDataAccess(readDataAccess | writeDataAccess); status != wire.StatusSuccess {
		return status
	}
	var slot *uint8
	var isPinned, isReplay, hasEndedSequence bool
	status := retryAfterChange(request, o, func() wire.Status {
		if slot, isPinned = o.findSequenceSlot(sequence, request.getIdentity().Dialect), o.isPinned; slot == nil {
			return wire.StatusSuccess
		}
		if *slot == encodeSequence(sequence)|sequenceInProgress { // A replay waits for the result of the original.
			return wire.StatusPending
		}
		if isReplay = *slot == encodeSequence(sequence); !isReplay {
			hasEndedSequence, *slot = *slot != 0, encodeSequence(sequence)|sequenceInProgress
		}
		return wire.StatusSuccess
	})
	if status != wire.StatusSuccess {
		return status
	}
	if isReplay {
		return request.replyEmpty()
	}
	elements := body[24 : 24+count*lockElementSize]
	if wire.Uint32(elements, 16)&lockUnlock != 0 {
		status = o.unlockRanges(request, elements)
	} else {
		status = s.lockRanges(request, o, elements, isPinned)
	}
	if slot != nil {
		o.node.mu.Lock()
		if *slot = 0; status == wire.StatusSuccess {
			*slot = encodeSequence(sequence)
		}
		o.node.broadcast()
		o.node.mu.Unlock()
	}
	// A failed unlock may have released its first ranges. A sequence number that stayed in the record would make a later
	// request with that number a replay.
	if status != wire.StatusLockNotGranted || hasEndedSequence {
		request.Exchange.PrepareToBlock()
		status = cmp.Or(status, s.convertError(s.storeRecord(o)))
	}
	if status != wire.StatusSuccess {
		return status
	}
	return request.replyEmpty()
}

// findSequenceSlot returns where o remembers its last lock request with this sequence index, so that a
// replay after a reconnect or on another channel is not applied twice. The caller holds node.mu.
func (o *open) findSequenceSlot(sequence uint32, dialect wire.Dialect) *uint8 {
	index := sequence >> 4
	mayReplay := dialect >= wire.Dialect300 || dialect == wire.Dialect210 && o.isDurable()
	if !mayReplay || index == 0 || index > lockSequenceCount {
		return nil
	}
	if o.lockSequences == nil {
		o.lockSequences = new([lockSequenceCount]uint8)
	}
	return &o.lockSequences[index-1]
}

// encodeSequence returns the sequence number plus one, so that zero can mean "none".
func encodeSequence(sequence uint32) uint8 { return uint8(sequence&0xF) + 1 }

func parseLockElement(o *open, element []byte) (rangelock.Lock, uint32) {
	flags := wire.Uint32(element, 16)
	return rangelock.Lock{
		Owner: o.id.Persistent, Offset: wire.Uint64(element, 0), Length: wire.Uint64(element, 8), IsExclusive: flags&lockExclusive != 0,
	}, flags
}

// unlockRanges stops at the first failure and keeps the earlier unlocks.
func (o *open) unlockRanges(request *Request, elements []byte) wire.Status {
	for ; len(elements) > 0; elements = elements[lockElementSize:] {
		switch lock, flags := parseLockElement(o, elements); {
		case flags != lockUnlock:
			return wire.StatusInvalidParameter
		case !lock.IsValid():
			return wire.StatusInvalidLockRange
		case !o.releaseLock(request, lock):
			return wire.StatusRangeNotLocked
		}
		o.memory.Add(-lockBytes)
	}
	return wire.StatusSuccess
}

// releaseLock tells the file system first, so that the update ends before the next holder can write.
func (o *open) releaseLock(request *Request, lock rangelock.Lock) (wasHeld bool) {
	o.node.mu.Lock()
	mayPublish := o.stream.modifiedCount > 0
	o.node.mu.Unlock()
	if mayPublish {
		request.Exchange.PrepareToBlock()
	}
	o.handle.UnlockRange(request.Context, lock.Offset, lock.Length)
	o.node.mu.Lock()
	defer o.node.mu.Unlock()
	defer o.node.broadcast()
	return o.stream.locks.Unlock(lock.Owner, lock.Offset, lock.Length)
}

// addLocks grants all of locks to o, or none. The caller holds node.mu.
func (o *open) addLocks(locks []rangelock.Lock) bool { return o.grantLocks(locks, o.handle.LockRange) }

// grantLocks is addLocks with lockRange as the file system's call for an exclusive lock.
func (o *open) grantLocks(locks []rangelock.Lock, lockRange func(offset, length uint64)) bool {
	if !o.stream.locks.TryLock(locks) {
		return false
	}
	for _, lock := range locks {
		if lock.IsExclusive {
			lockRange(lock.Offset, lock.Length)
		}
	}
	return true
}

func (s *Server) lockRanges(request *Request, o *open, elements []byte, isPinned bool) wire.Status {
	locks := make([]rangelock.Lock, len(elements)/lockElementSize)
	mayWait := false
	for index := range locks {
		lock, flags := parseLockElement(o, elements[index*lockElementSize:])
		mayWait = flags&lockFailImmediately == 0
		if kind := flags &^ lockFailImmediately; kind != lockShared && kind != lockExclusive || mayWait && len(locks) > 1 {
			return wire.StatusInvalidParameter
		}
		if !lock.IsValid() {
			return wire.StatusInvalidLockRange
		}
		locks[index] = lock
	}
	if !o.memory.Add(len(locks) * lockBytes) {
		return wire.StatusInsufficientResources
	}
	status := retryAfterChange(request, o, func() wire.Status {
		switch {
		case o.stream.locks.Len()+len(locks) > maxLocksPerStream:
			return wire.StatusInsufficientResources
		case o.addLocks(locks):
			s.breakReadCaching(o)
			return wire.StatusSuccess
		case s.evictLockHolders(o, locks), mayWait:
			return wire.StatusPending
		}
		return wire.StatusLockNotGranted
	})
	if status != wire.StatusSuccess {
		o.memory.Add(-len(locks) * lockBytes)
	} else if o.access&writeDataAccess == 0 && !o.isPreviousVersion() {
		// An application that locks ranges coordinates with the writers, and must see what they write. Another
		// save pins the open again until its next lock, and after an error it keeps that version.
		request.Exchange.PrepareToBlock()
		if err := o.shareWorkingCopy(request.Context); err != nil && isPinned {
			for _, lock := range locks {
				o.releaseLock(request, lock)
			}
			o.memory.Add(-len(locks) * lockBytes)
			return s.convertError(err)
		}
	}
	if status == wire.StatusFileClosed || status == wire.StatusNetworkNameDeleted {
		return wire.StatusRangeNotLocked
	}
	return status
}

package slab

import (
	"errors"

	"sitefs/internal/storage/kv"
)

var errSyncNeeded = errors.New("the file has items to move")

// member is an item in the file that is being evicted.
type member struct {
	key Key
	location
	isPinned bool
}

// GetEvictedBytes returns the bytes evicted since Open.
func (s *Store) GetEvictedBytes() int64 { return s.evictedBytes.Load() }

// IsOverLimit reports whether Evict may have work to do.
func (s *Store) IsOverLimit() bool { return s.usedBytes.Load() > s.config.MaxBytes }

// GetEvictableBytes returns the size of the files that are not known to be pinned.
func (s *Store) GetEvictableBytes() int64 { return s.usedBytes.Load() - s.pinnedBytes.Load() }

// Evict removes files until the Store is within MaxBytes and isDiskLow returns false, or until only
// pinned items remain. A tenth of MaxBytes stays usable however much is pinned. The items in
// isRequired count as pinned. Items that it moves are synced before their file is removed, so without
// maySync it stops at the first file that has any.
func (s *Store) Evict(isDiskLow func() bool, isRequired map[Key]bool, maySync bool) error {
	if err := s.requeueReleasedFiles(isRequired); err != nil {
		return err
	}
	for isFirst := true; ; {
		pinnedBytes := s.pinnedBytes.Load()
		isDone, err := s.evictNextFile(isDiskLow(), isFirst, maySync, isRequired)
		if isDone || err != nil {
			return err
		}
		isFirst = s.pinnedBytes.Load() < pinnedBytes // The files of a removed pin are adjacent, so another round starts.
	}
}

func (s *Store) evictNextFile(isDiskLow, isFirst, maySync bool, isRequired map[Key]bool) (isDone bool, err error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	sizes := &s.state.QueueBytes
	unpinnedBytes := sizes[queueProbation] + sizes[queueProtected]
	if !isDiskLow && unpinnedBytes <= max(s.config.MaxBytes-sizes[queuePinned], s.config.MaxBytes/10) {
		return true, nil
	}
	s.applyDeferredUses()
	file, exists, err := s.chooseVictim(isFirst)
	if err != nil || !exists {
		return true, err
	}
	if err = s.evictFile(file, maySync, isRequired); errors.Is(err, errSyncNeeded) {
		return true, nil
	}
	return false, err
}

// chooseVictim returns the next file to examine. It requires mu.
func (s *Store) chooseVictim(isFirst bool) (file queuedFile, exists bool, err error) {
	sizes, speculative := &s.state.QueueBytes, s.findSpeculativeVictim()
	probationBytes := sizes[queueProbation] - s.speculativeBytes
	switch {
	case isFirst && sizes[queuePinned] > 0:
		file.queue = queuePinned // Each round examines one of these files for items that were unpinned.
	case speculative != nil:
		return speculative.queuedFile, true, nil
	case probationBytes > (probationBytes+sizes[queueProtected])/4:
		file.queue = queueProbation
	default:
		file.queue = queueProtected
	}
	err = s.scanPrefix(makeKey(tableQueue, []byte{byte(file.queue)}), func(key, value []byte) bool {
		file = decodeQueuedFile(key, value)
		exists = s.findSpeculativeFile(file.fileID) < 0
		return !exists
	})
	return file, exists, err
}

// evictFile moves a file that is mostly worth keeping to the end of a queue. Otherwise it copies the
// pinned and reused items and removes the file. Without space for that, reused items are dropped and pinned ones keep the file.
func (s *Store) evictFile(file queuedFile, maySync bool, isRequired map[Key]bool) error {
	members, err := s.listMembers(file.fileID, isRequired)
	if err != nil {
		return err
	}
	pinnedBytes, reusedBytes := sumMemberBytes(members)
	s.closeAppenderOf(file)
	reusedQueue := queueProtected
	if s.findSpeculativeFile(file.fileID) >= 0 {
		reusedQueue = queueProbation // Its items may have been read only once.
	}
	switch {
	case 2*pinnedBytes > file.size:
		return s.requeueFile(file, queuePinned, nil)
	case 2*(pinnedBytes+reusedBytes) > file.size:
		return s.requeueFile(file, reusedQueue, members)
	case !maySync && pinnedBytes+reusedBytes > 0:
		return errSyncNeeded
	case !s.hasSpaceToCopy(pinnedBytes), s.copyMembers(members, queuePinned, func(item member) bool { return item.isPinned }) != nil:
		return s.requeueFile(file, queuePinned, nil)
	}
	keepsReused := s.hasSpaceToCopy(reusedBytes)
	if err := s.copyMembers(members, reusedQueue, func(item member) bool { return keepsReused && item.isReused && !item.isPinned }); err != nil {
		s.config.Logger.Warn("cannot keep reused cache items", "error", err)
	}
	if pinnedBytes+reusedBytes > 0 {
		s.mu.Unlock()
		err := s.Sync()
		s.mu.Lock()
		// Another eviction may have taken the file meanwhile.
		if queued, getErr := s.config.KV.Get(file.getKey()); err != nil || queued == nil {
			return errors.Join(err, getErr)
		}
	}
	return s.removeFile(file, members)
}

// hasSpaceToCopy reports whether a copy of sizeBytes leaves half of the free disk space to saves. An adopted file has no limit of
// size, and its space returns only after the copy.
func (s *Store) hasSpaceToCopy(sizeBytes int64) bool {
	if sizeBytes == 0 {
		return true
	}
	freeBytes, err := s.config.Disk.FreeBytes()
	return err == nil && sizeBytes <= freeBytes/2
}

// sumMemberBytes counts an item that is both pinned and reused in pinnedBytes.
func sumMemberBytes(members []member) (pinnedBytes, reusedBytes int64) {
	for _, item := range members {
		if item.isPinned {
			pinnedBytes += item.checksums.Size
		} else if item.isReused {
			reusedBytes += item.checksums.Size
		}
	}
	return pinnedBytes, reusedBytes
}

func (s *Store) closeAppenderOf(file queuedFile) {
	for target, current := range s.appenders {
		if current != nil && current.fileID == file.fileID {
			s.closeAppender(queue(target))
		}
	}
}

// removeFile deletes file, and those of members that have not moved.
func (s *Store) removeFile(file queuedFile, members []member) error {
	var batch kv.Batch
	for _, item := range members {
		if current, _ := s.getLocation(item.key); current.fileID == file.fileID {
			batch.Delete(makeKey(tableLocation, item.key[:]))
		}
	}
	err := s.scanPrefix(makeKey(tableMembers, nil, file.fileID), func(key, _ []byte) bool {
		batch.Delete(key)
		return true
	})
	if err = errors.Join(err, s.files.Remove(file.fileID)); err != nil {
		return err
	}
	s.dequeueFile(&batch, file)
	s.isDirectoryDirty = true
	s.evictedBytes.Add(file.size)
	return s.commit(&batch)
}

func (s *Store) listMembers(fileID uint64, isRequired map[Key]bool) (members []member, err error) {
	var pinErr error
	isListed := map[Key]bool{}
	err = s.scanPrefix(makeKey(tableMembers, nil, fileID), func(_, value []byte) bool {
		for _, key := range SplitKeys(value) {
			if found, exists := s.getLocation(key); exists && found.fileID == fileID && !isListed[key] {
				pinCount, err := s.getPinCount(key)
				members, isListed[key], pinErr = append(members, member{key, found, pinCount > 0 || isRequired[key]}), true, errors.Join(pinErr, err)
			}
		}
		return true
	})
	return members, errors.Join(err, pinErr)
}

// requeueFile clears the use of members, so that they must be used again to survive again.
func (s *Store) requeueFile(file queuedFile, target queue, members []member) error {
	var batch kv.Batch
	for _, item := range members {
		item.isReused, item.time = false, s.config.Runtime.Now().Unix()
		batch.Set(makeKey(tableLocation, item.key[:]), item.encode())
	}
	s.dequeueFile(&batch, file)
	s.enqueueFile(&batch, target, file.fileID, file.size)
	return s.commit(&batch)
}

// copyMembers appends the selected members to target. It omits damaged ones.
func (s *Store) copyMembers(members []member, target queue, isSelected func(member) bool) error {
	var items []Item
	batchBytes := int64(0)
	for _, item := range members {
		if !isSelected(item) {
			continue
		}
		data := make([]byte, item.checksums.Size)
		if s.files.Read(item.fileID, item.checksums, item.offset, data, 0) == nil {
			items, batchBytes = append(items, Item{item.key, data}), batchBytes+item.checksums.Size
		}
		if batchBytes >= s.config.FileBytes/16 {
			if err := s.appendItems(target, items); err != nil {
				return err
			}
			items, batchBytes = nil, 0
		}
	}
	return s.appendItems(target, items)
}

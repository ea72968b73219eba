package slab

import (
	"errors"
	"maps"

	"sitefs/internal/storage/kv"
)

// A file stays in queuePinned until it is examined again, so each loss of an item's protection is recorded with its file.

// markReleased adds the file that holds key to tableReleased. It requires mu.
func (s *Store) markReleased(batch *kv.Batch, key Key) {
	if s.state.QueueBytes[queuePinned] == 0 {
		return
	}
	if found, exists := s.getLocation(key); exists {
		batch.Set(makeKey(tableReleased, nil, found.fileID), []byte{1})
	}
}

// requeueReleasedFiles makes the files of queuePinned evictable that have lost the protection of most of their bytes.
func (s *Store) requeueReleasedFiles(isRequired map[Key]bool) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	var marks kv.Batch
	isReleased := map[uint64]bool{}
	err := s.scanPrefix(makeKey(tableReleased, nil), func(key, _ []byte) bool {
		fileID := readNumber(key[2:], 0)
		isReleased[fileID] = true
		marks.Delete(makeKey(tableReleased, nil, fileID))
		return true
	})
	for key := range s.lastRequired {
		if isRequired[key] {
			continue
		}
		if found, exists := s.getLocation(key); exists {
			isReleased[found.fileID] = true
		}
	}
	if s.lastRequired = maps.Clone(isRequired); len(isReleased) == 0 || err != nil {
		return err
	}
	var files []queuedFile
	err = s.scanPrefix(makeKey(tableQueue, []byte{byte(queuePinned)}), func(key, value []byte) bool {
		if file := decodeQueuedFile(key, value); isReleased[file.fileID] {
			files = append(files, file)
		}
		return true
	})
	for _, file := range files {
		members, listErr := s.listMembers(file.fileID, isRequired)
		if pinnedBytes, _ := sumMemberBytes(members); listErr == nil && 2*pinnedBytes <= file.size {
			s.closeAppenderOf(file)
			listErr = s.requeueFile(file, queueProbation, nil)
		}
		err = errors.Join(err, listErr)
	}
	if err != nil {
		return err
	}
	return s.config.KV.Write(&marks)
}

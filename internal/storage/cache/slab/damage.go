package slab

import (
	"cmp"
	"context"
	"slices"
)

// An item that the index has is neither added again nor fetched for a pin. So damage is followed to its ends.

// dropIfUnreadable reports whether item, a member of a file, is unreadable.
func (s *Store) dropIfUnreadable(item member) bool {
	err := s.files.Read(item.fileID, item.checksums, item.offset, make([]byte, item.checksums.Size), 0)
	if err != nil {
		s.dropUnreadable(item.key, item.location, err)
	}
	return err != nil
}

// DropUnreadable reads the items of keys until ctx ends, and drops the damaged ones. That is no use for eviction.
func (s *Store) DropUnreadable(ctx context.Context, keys []Key) {
	var buffer []byte
	getBuffer := func(size int64) []byte {
		buffer = slices.Grow(buffer[:0], int(size))
		return buffer[:size]
	}
	for _, key := range keys {
		if ctx.Err() == nil {
			s.readItem(key, getBuffer, 0, UseNone)
		}
	}
}

// dropAdjacentDamage drops the unreadable items on both sides of damaged, up to the first readable ones.
func (s *Store) dropAdjacentDamage(damaged location) {
	members, _ := s.listMembers(damaged.fileID, nil) // A failing index is reported by Sync.
	slices.SortFunc(members, func(a, b member) int { return cmp.Compare(a.offset, b.offset) })
	next, _ := slices.BinarySearchFunc(members, damaged.offset, func(item member, offset int64) int { return cmp.Compare(item.offset, offset) })
	for previous := next - 1; previous >= 0 && s.dropIfUnreadable(members[previous]); {
		previous--
	}
	for next < len(members) && s.dropIfUnreadable(members[next]) {
		next++
	}
}

// dropMissingFiles drops the items of the files that the directory lacks.
func (s *Store) dropMissingFiles() error {
	fileIDs, err := s.files.List()
	if err != nil {
		return err
	}
	slices.Sort(fileIDs)
	var missingIDs []uint64
	_ = s.scanPrefix(makeKey(tableQueue, nil), func(key, value []byte) bool { // A failing index is reported by Sync.
		fileID := decodeQueuedFile(key, value).fileID
		if _, exists := slices.BinarySearch(fileIDs, fileID); !exists {
			missingIDs = append(missingIDs, fileID)
		}
		return true
	})
	for _, fileID := range missingIDs {
		s.dropAdjacentDamage(location{fileID: fileID})
	}
	return nil
}

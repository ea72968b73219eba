package index

import (
	"encoding/binary"
	"errors"
	"slices"
	"sync/atomic"
)

// minParentReadCount rows of parent directories, read by consecutive large updates, show a long
// catch-up. Scanning all directories costs as much as reading one in 50 of them singly.
const minParentReadCount = 20_000

// liveDirectorySet spares a long catch-up the row of the parent of each new file, which is half of
// its disk reads. It takes 8 bytes per directory, and lasts until the next small update.
//
// Invariant: an ID that is in sortedIDs and not in removedIDs is live in the published state.
type liveDirectorySet struct {
	parentReadCount int
	// removedIDs is set when the scan starts, and sortedIDs when it has ended.
	removedIDs map[uint64]bool
	sortedIDs  atomic.Pointer[[]uint64]
}

// contains may run concurrently, except with Publish. false means unknown.
func (s *liveDirectorySet) contains(id uint64) (isLive bool) {
	if ids := s.sortedIDs.Load(); ids != nil && !s.removedIDs[id] {
		_, isLive = slices.BinarySearch(*ids, id)
	}
	return isLive
}

// updateLiveDirectories follows the publication of update. The caller holds mu.
func (x *Index) updateLiveDirectories(update *Update) {
	set := x.published.Load().liveDirectories
	switch {
	case !update.isLarge && set.parentReadCount > 0:
		x.published.Load().liveDirectories = new(liveDirectorySet)
	case set.removedIDs != nil:
		for _, effect := range update.Directories {
			if effect.New.IsRemoved {
				set.removedIDs[effect.New.Id] = true
			}
		}
	default:
		if set.parentReadCount += update.parentReadCount; set.parentReadCount >= x.config.minParentReadCount {
			set.removedIDs = map[uint64]bool{}
			x.config.Runtime.Go(func() { x.scanLiveDirectories(set) })
		}
	}
}

// scanLiveDirectories may see a later state than the one that started it, which keeps the invariant.
func (x *Index) scanLiveDirectories(set *liveDirectorySet) {
	var ids []uint64
	err := scanTable(x, tableDirectories, func(_ *view, key, row []byte) error {
		parser := parser{data: row}
		if parser.readUvarint()&flagTombstone == 0 && parser.err == nil && len(key) == nameOffset {
			ids = append(ids, binary.BigEndian.Uint64(key[2:]))
		}
		return parser.err
	})
	if err == nil {
		set.sortedIDs.Store(&ids)
	} else if !errors.Is(err, errClosed) {
		x.config.Logger.Error("cannot list the live directories", "error", err)
	}
}

// IsDirectoryLive is asked about the parent of the name that the apply function has just read.
func (t *transaction) IsDirectoryLive(id uint64) bool {
	if name := t.lastName; name != nil && name.Key.DirectoryID == id && name.hasLiveStoredParent && t.directories[id] == nil {
		return true
	}
	directory := t.GetDirectory(id)
	return directory != nil && !directory.IsRemoved
}

package slab

import (
	"context"
	"errors"
	"slices"
	"sync"

	"sitefs/internal/platform"
	"sitefs/internal/storage/kv"
)

// unsyncedKeys holds the keys of the items that a crash would lose.
type unsyncedKeys struct {
	mu sync.RWMutex
	// syncing was added before the running sync started, and added since.
	syncing, added map[Key]bool
}

func (u *unsyncedKeys) add(keys []Key) {
	u.mu.Lock()
	defer u.mu.Unlock()
	if u.added == nil {
		u.added = map[Key]bool{}
	}
	for _, key := range keys {
		u.added[key] = true
	}
}

func (u *unsyncedKeys) startSync() {
	u.mu.Lock()
	defer u.mu.Unlock()
	u.syncing, u.added = u.added, nil
}

func (u *unsyncedKeys) finishSync() {
	u.mu.Lock()
	defer u.mu.Unlock()
	u.syncing = nil
}

func (u *unsyncedKeys) containsAny(keys []Key) bool {
	u.mu.RLock()
	defer u.mu.RUnlock()
	return slices.ContainsFunc(keys, func(key Key) bool { return u.added[key] || u.syncing[key] })
}

// inheritUnsyncedFiles makes the next sync cover what a killed process left in the page cache, and
// drops what a power loss took from it. The index may list such items, and Put would skip them.
func (s *Store) inheritUnsyncedFiles() {
	const maxUnsyncedFileCount = 8
	s.hasUnsyncedCommits = s.state.NextFileID > 0
	for fileID := s.state.NextFileID - min(s.state.NextFileID, maxUnsyncedFileCount); fileID < s.state.NextFileID; fileID++ {
		if handle, err := s.config.Disk.Open(s.files.GetPath(fileID)); err == nil { // Eviction leaves gaps.
			s.unsyncedFiles, s.isDirectoryDirty = append(s.unsyncedFiles, handle), true
		}
		s.verifyTail(fileID)
	}
}

// verifyTail drops the unreadable items among those last added to a file.
func (s *Store) verifyTail(fileID uint64) {
	const maxVerifiedBytes = 8 << 20
	members, _ := s.listMembers(fileID, nil) // A failing index is reported by Sync.
	var verifiedBytes int64
	for _, item := range slices.Backward(members) {
		if s.dropIfUnreadable(item) {
			continue
		}
		if verifiedBytes += item.checksums.Size; verifiedBytes > maxVerifiedBytes {
			return
		}
	}
}

// HasUnsyncedItems reports whether SyncItems may have work to do.
func (s *Store) HasUnsyncedItems() bool {
	s.unsynced.mu.RLock()
	defer s.unsynced.mu.RUnlock()
	return len(s.unsynced.added)+len(s.unsynced.syncing) > 0
}

// SyncItems is Sync, unless the items of keys are durable or absent. Concurrent callers share syncs.
func (s *Store) SyncItems(ctx context.Context, keys []Key) error {
	if !s.unsynced.containsAny(keys) {
		return nil
	}
	return s.syncIf(ctx, func() bool { return s.unsynced.containsAny(keys) })
}

// Sync makes all items durable. Only an error of the index is returned: an item whose bytes are lost
// fails its checksum.
func (s *Store) Sync() error { return s.syncIf(context.Background(), func() bool { return true }) }

func (s *Store) syncIf(ctx context.Context, isNeeded func() bool) error {
	if err := s.syncLock.Acquire(ctx); err != nil {
		return err
	}
	defer s.syncLock.Release()
	if !isNeeded() {
		return nil
	}
	defer s.unsynced.finishSync()
	hadCommits, err := s.syncFiles()
	if err != nil {
		s.config.Logger.Warn("cannot sync cache files", "error", err)
	}
	if hadCommits || err != nil {
		s.recordSync(err)
	}
	return s.config.KV.Sync()
}

// recordSync spares the next Open the verification, unless a commit has followed the start of the sync.
// The next commit removes the mark in the batch that adds its items.
func (s *Store) recordSync(syncErr error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.hasSyncFailed = s.hasSyncFailed || syncErr != nil; !s.hasSyncFailed && !s.hasUnsyncedCommits {
		var batch kv.Batch
		batch.Set(makeKey(tableState, nil), append(s.state.encode(), 1))
		_ = s.config.KV.Write(&batch) // A failing index is reported by Sync.
	}
}

func (s *Store) syncFiles() (hadCommits bool, err error) {
	s.mu.Lock()
	hadCommits, s.hasUnsyncedCommits = s.hasUnsyncedCommits, false
	s.unsynced.startSync()
	finished, isDirectoryDirty := s.unsyncedFiles, s.isDirectoryDirty
	s.unsyncedFiles, s.isDirectoryDirty = nil, false
	var dirty []platform.File
	for _, file := range s.appenders {
		if file != nil && file.isDirty {
			dirty, file.isDirty = append(dirty, file.handle), false
		}
	}
	s.mu.Unlock()
	for _, handle := range finished {
		err = errors.Join(err, handle.Sync(), handle.Close())
	}
	for _, handle := range dirty {
		err = errors.Join(err, handle.Sync())
	}
	if isDirectoryDirty {
		err = errors.Join(err, s.files.Sync())
	}
	return hadCommits, err
}

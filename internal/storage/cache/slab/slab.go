// Package slab is an evicting, on-disk map from hashes to immutable items.
//
// Items are appended to large files, and located through a key-value store, so neither start-up time
// nor memory depends on their number. Every read is checksummed, and a damaged item becomes absent.
package slab

import (
	"encoding/binary"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"sitefs/internal/platform"
	"sitefs/internal/storage/cache/blockfile"
	"sitefs/internal/storage/kv"
)

// rowCacheBytes holds the locations of about 25,000 items. A read of a small file looks up the same one several times.
const rowCacheBytes = 4 << 20

// Key identifies an item.
type Key = [32]byte

// Item is the argument of Put.
type Item struct {
	Key  Key
	Data []byte
}

// FileItem is an item inside a file that is given to Adopt.
type FileItem struct {
	Key       Key
	Offset    int64
	Checksums blockfile.Checksums
}

// Config configures a Store. Every field but Observer is required.
type Config struct {
	Runtime   platform.Runtime
	Disk      platform.Disk
	KV        kv.Store
	Logger    *slog.Logger
	Directory string
	// MaxBytes is the size that Evict restores, and FileBytes the size at which a new file starts.
	MaxBytes, FileBytes int64
	// ReuseInterval separates two uses of an item. Reads within it are one use.
	ReuseInterval time.Duration
	Observer      Observer
}

// Statistics is a snapshot of a Store's counters.
type Statistics struct{ UsedBytes, PinnedBytes, EvictedBytes, DamagedCount int64 }

// appender is the file that receives the items of a queue.
type appender struct {
	queuedFile
	handle     platform.File
	isDirty    bool
	appendTime time.Time
}

// Store is safe for concurrent use. Reads take no lock that is held during a write or an eviction.
type Store struct {
	config                                             Config
	files                                              *blockfile.Directory
	usedBytes, pinnedBytes, evictedBytes, damagedCount atomic.Int64

	mu               sync.Mutex
	state            state
	appenders        [appenderSpeculative + 1]*appender
	unsyncedFiles    []platform.File // Of former appenders. Sync closes them.
	isDirectoryDirty bool
	// hasUnsyncedCommits is set by a commit, and cleared when a sync starts.
	hasUnsyncedCommits bool
	// hasSyncFailed keeps this process from recording that the files are synced.
	hasSyncFailed bool
	buffer        []byte
	// speculativeFiles are in the order of their creation. speculativeBytes is their total size.
	speculativeFiles []*appender
	speculativeBytes int64
	// lastRequired is the isRequired of the last Evict.
	lastRequired map[Key]bool

	deferredUses deferredUses

	// syncLock admits one sync at a time.
	syncLock *platform.Semaphore
	unsynced unsyncedKeys
}

// Open returns the Store that config.KV describes.
func Open(config Config) (*Store, error) {
	files, err := blockfile.OpenDirectory(config.Disk, config.Directory)
	if err != nil {
		return nil, err
	}
	config.KV = kv.WithCache(config.KV, rowCacheBytes)
	s := &Store{config: config, files: files, syncLock: platform.NewSemaphore(config.Runtime, 1)}
	value, err := config.KV.Get(makeKey(tableState, nil))
	if err != nil {
		return nil, err
	}
	if value == nil {
		s.state.FormatVersion = formatVersion
		err = s.removeAllFiles()
	} else if _, err = binary.Decode(value, binary.BigEndian, &s.state); err != nil || s.state.FormatVersion != formatVersion {
		return nil, fmt.Errorf("cache index has format version %d, expected %d: upgrade the gateway", s.state.FormatVersion, formatVersion)
	}
	// Files whose index records were lost in a crash follow the last known one.
	for fileID := s.state.NextFileID; config.Disk.Remove(files.GetPath(fileID)) == nil; {
		fileID++
	}
	if isSynced := len(value) > binary.Size(s.state); !isSynced {
		s.inheritUnsyncedFiles()
	}
	err = errors.Join(err, s.dropMissingFiles())
	s.publishSizes() // Open avoids writing to the index, where a write can wait for compactions.
	return s, err
}

func (s *Store) removeAllFiles() error {
	fileIDs, err := s.files.List()
	for _, fileID := range fileIDs {
		err = errors.Join(err, s.files.Remove(fileID))
	}
	return err
}

// Contains reports whether the index has key.
func (s *Store) Contains(key Key) bool {
	value, _ := s.config.KV.Get(makeKey(tableLocation, key[:]))
	return value != nil
}

// ReadAt fills buffer from offset in an item, and returns false if the item is absent or damaged.
func (s *Store) ReadAt(key Key, buffer []byte, offset int64, use Use) bool {
	_, isRead := s.readItem(key, func(int64) []byte { return buffer }, offset, use)
	return isRead
}

// Get returns a whole item, and false if it is absent or damaged.
func (s *Store) Get(key Key) ([]byte, bool) {
	return s.readItem(key, func(size int64) []byte { return make([]byte, size) }, 0, UseOrdinary)
}

func (s *Store) readItem(key Key, getBuffer func(size int64) []byte, offset int64, use Use) ([]byte, bool) {
	for {
		found, exists := s.getLocation(key)
		if !exists {
			return nil, false
		}
		buffer := getBuffer(found.checksums.Size)
		err := s.files.Read(found.fileID, found.checksums, found.offset, buffer, offset)
		if err == nil {
			s.recordUse(key, found, use)
			return buffer, true
		}
		if s.dropUnreadable(key, found, err) {
			s.dropAdjacentDamage(found)
			return nil, false
		}
	}
}

// Touch counts as a read of key for eviction.
func (s *Store) Touch(key Key) {
	if found, exists := s.getLocation(key); exists {
		s.recordUse(key, found, UseOrdinary)
	}
}

func (s *Store) recordUse(key Key, found location, use Use) {
	if found.isReused || use == UseNone {
		return
	}
	if use == UseOrdinary && s.config.Runtime.Now().Sub(time.Unix(found.time, 0)).Abs() < s.config.ReuseInterval {
		return
	}
	// A busy lock means a write or an eviction, which a read does not wait for.
	if s.deferredUses.addKey(key); s.mu.TryLock() {
		defer s.mu.Unlock()
		s.applyDeferredUses()
	}
}

// setReused requires mu.
func (s *Store) setReused(key Key) {
	if current, exists := s.getLocation(key); exists {
		var batch kv.Batch
		current.isReused = true
		s.reportUse(key)
		batch.Set(makeKey(tableLocation, key[:]), current.encode())
		_ = s.config.KV.Write(&batch) // A failing index is reported by Sync.
	}
}

// dropUnreadable deletes key, unless it has moved since it was found.
func (s *Store) dropUnreadable(key Key, found location, cause error) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	if current, _ := s.getLocation(key); current.fileID != found.fileID || current.offset != found.offset {
		return false
	}
	s.damagedCount.Add(1)
	s.config.Logger.Warn("dropped an unreadable cache item", "file", s.files.GetPath(found.fileID), "offset", found.offset, "error", cause)
	var batch kv.Batch
	batch.Delete(makeKey(tableLocation, key[:]))
	_ = s.config.KV.Write(&batch) // A failing index is reported by Sync.
	return true
}

// Put adds the items that are absent. Replacing one could lose both copies in a power loss.
func (s *Store) Put(items ...Item) error { return s.putAbsent(queueProbation, items) }

func (s *Store) putAbsent(target queue, items []Item) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	items = slices.DeleteFunc(slices.Clone(items), func(item Item) bool { return s.Contains(item.Key) })
	return s.appendItems(target, items)
}

func (s *Store) appendItems(target queue, items []Item) error {
	if len(items) == 0 {
		return nil
	}
	var batch kv.Batch
	file, err := s.prepareAppender(&batch, target)
	if err != nil {
		return err
	}
	data, located := s.buffer[:0], make([]FileItem, len(items))
	for index, item := range items {
		located[index] = FileItem{item.Key, file.size + int64(len(data)), blockfile.Compute(item.Data)}
		data = append(data, item.Data...)
	}
	if cap(data) <= 4<<20 {
		s.buffer = data
	}
	if _, err = file.handle.WriteAt(data, file.size); err == nil {
		file.appendTime = s.config.Runtime.Now()
		useTime := file.appendTime.Unix()
		if target == appenderSpeculative {
			useTime, s.speculativeBytes = 0, s.speculativeBytes+int64(len(data))
		}
		s.indexItems(&batch, file.fileID, located, useTime)
		s.growFile(&batch, &file.queuedFile, int64(len(data)))
		file.isDirty = true
	}
	defer s.reportAdded(located)
	return errors.Join(err, s.commit(&batch))
}

func (s *Store) prepareAppender(batch *kv.Batch, target queue) (*appender, error) {
	if file := s.appenders[target]; file != nil && file.size < s.config.FileBytes {
		return file, nil
	}
	s.closeAppender(target)
	// A leftover of this name may be a link to a journal file, which Create would truncate.
	if err := s.files.Remove(s.state.NextFileID); err != nil {
		return nil, err
	}
	handle, err := s.config.Disk.Create(s.files.GetPath(s.state.NextFileID))
	if err != nil {
		return nil, err
	}
	file, fileQueue := &appender{handle: handle}, target
	if target == appenderSpeculative {
		s.speculativeFiles, fileQueue = append(s.speculativeFiles, file), queueProbation
	}
	s.appenders[target], file.queuedFile = file, s.enqueueFile(batch, fileQueue, s.state.NextFileID, 0)
	s.state.NextFileID++
	s.isDirectoryDirty = true
	return s.appenders[target], nil
}

func (s *Store) closeAppender(target queue) {
	if file := s.appenders[target]; file != nil {
		s.unsyncedFiles, s.appenders[target] = append(s.unsyncedFiles, file.handle), nil
	}
}

func (s *Store) indexItems(batch *kv.Batch, fileID uint64, items []FileItem, useTime int64) {
	keys := make([]Key, len(items))
	for index, item := range items {
		keys[index] = item.Key
		added := location{fileID: fileID, offset: item.Offset, time: useTime, checksums: item.Checksums}
		batch.Set(makeKey(tableLocation, item.Key[:]), added.encode())
	}
	s.unsynced.add(keys)
	batch.Set(makeKey(tableMembers, nil, fileID, uint64(items[0].Offset)), JoinKeys(keys))
}

// Adopt adds items, of which there is at least one, by linking the synced file that holds them.
func (s *Store) Adopt(path string, size int64, items []FileItem) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	fileID := s.state.NextFileID
	if err := errors.Join(s.files.Remove(fileID), s.config.Disk.Link(path, s.files.GetPath(fileID))); err != nil {
		return err
	}
	s.state.NextFileID++
	s.isDirectoryDirty = true
	var batch kv.Batch
	s.enqueueFile(&batch, queueProbation, fileID, size)
	s.indexItems(&batch, fileID, items, s.config.Runtime.Now().Unix())
	defer s.reportAdded(items)
	return s.commit(&batch)
}

// Statistics returns the current counters. PinnedBytes counts only what eviction has examined.
func (s *Store) Statistics() Statistics {
	return Statistics{s.usedBytes.Load(), s.pinnedBytes.Load(), s.evictedBytes.Load(), s.damagedCount.Load()}
}

// Close syncs the Store and closes its files.
func (s *Store) Close() error {
	s.mu.Lock()
	for target := range appenderSpeculative + 1 {
		s.closeAppender(target)
	}
	s.mu.Unlock()
	s.files.Close()
	return s.Sync()
}

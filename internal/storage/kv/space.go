package kv

import (
	"errors"
	"hash/crc32"
	"log/slog"
	"path/filepath"
	"sync"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"sitefs/internal/platform"
)

const (
	reserveName  = "store-reserve"
	reserveBytes = 16 << 20
	// minFreeBytes must be free before the reserve is allocated. With less, the disk counts as the cause of a write stall.
	minFreeBytes       = 8 * reserveBytes
	spaceRetryInterval = 100 * time.Millisecond
	// stallTimeout is how long a write waits for space before the stores count as stalled.
	stallTimeout = 5 * time.Second
)

// ErrStalled means that a store cannot be updated until its disk has space.
var ErrStalled = errors.New("a key-value store is waiting for disk space")

// SpaceGuard keeps a full disk from failing a write to a log or manifest, after which Pebble ends the process. Such a
// write gets the space of a reserve file, and then waits. It is safe for concurrent use.
type SpaceGuard struct {
	disk   platform.Disk
	logger *slog.Logger
	// mayStall reports whether a write may wait longer than stallTimeout.
	mayStall func() bool

	mu         sync.Mutex
	hasReserve bool
	// stalls has each wait, by a key of the waiter's choice.
	stalls map[*byte]stall
}

type stall struct {
	startTime time.Time
	// hasNoSpace says that a write has failed with ENOSPC, which a disk with free bytes but no free inodes returns too.
	hasNoSpace bool
}

// NewSpaceGuard returns a guard for the stores on disk.
func NewSpaceGuard(disk platform.Disk, logger *slog.Logger, mayStall func() bool) *SpaceGuard {
	g := &SpaceGuard{disk: disk, logger: logger, mayStall: mayStall, stalls: map[*byte]stall{}}
	if freeBytes, err := disk.FreeBytes(); err == nil && freeBytes < reserveBytes { // A store opens only once its log is in a table.
		g.releaseReserve()
	}
	g.RestoreReserve()
	return g
}

func (g *SpaceGuard) isDiskLow() bool {
	freeBytes, err := g.disk.FreeBytes()
	return err != nil || freeBytes < minFreeBytes
}

// RestoreReserve allocates the reserve if it is missing and the disk has space, and reports whether it exists.
func (g *SpaceGuard) RestoreReserve() bool {
	g.mu.Lock()
	hasReserve := g.hasReserve
	g.mu.Unlock()
	if hasReserve || g.isDiskLow() {
		return hasReserve
	}
	if file, err := g.disk.Create(reserveName); err == nil {
		hasReserve = errors.Join(file.Allocate(reserveBytes), file.Close()) == nil
	}
	g.mu.Lock()
	defer g.mu.Unlock()
	g.hasReserve = hasReserve
	return hasReserve
}

func (g *SpaceGuard) releaseReserve() {
	if g.disk.Remove(reserveName) == nil {
		g.logger.Warn("disk is full, released the reserve of the key-value stores", "reserve_bytes", reserveBytes)
	}
	g.mu.Lock()
	defer g.mu.Unlock()
	g.hasReserve = false
}

// CheckProgress returns ErrStalled while a write has been waiting for space for stallTimeout.
func (g *SpaceGuard) CheckProgress() error {
	if isStalled, hasNoSpace := g.findStalls(); hasNoSpace || isStalled && g.isDiskLow() {
		return ErrStalled
	}
	return nil
}

// HasStalledWrite reports whether a write has been failing with ENOSPC for stallTimeout. It does not use the disk.
func (g *SpaceGuard) HasStalledWrite() bool {
	_, hasNoSpace := g.findStalls()
	return hasNoSpace
}

func (g *SpaceGuard) findStalls() (isStalled, hasNoSpace bool) {
	g.mu.Lock()
	defer g.mu.Unlock()
	for _, s := range g.stalls {
		if time.Since(s.startTime) >= stallTimeout {
			isStalled, hasNoSpace = true, hasNoSpace || s.hasNoSpace
		}
	}
	return isStalled, hasNoSpace
}

func (g *SpaceGuard) beginStall(key *byte, hasNoSpace bool) {
	g.mu.Lock()
	defer g.mu.Unlock()
	g.stalls[key] = stall{time.Now(), hasNoSpace}
}

func (g *SpaceGuard) endStall(key *byte) {
	g.mu.Lock()
	defer g.mu.Unlock()
	delete(g.stalls, key)
}

// retryWhileFull repeats write until the disk has space for it.
func (g *SpaceGuard) retryWhileFull(write func() error) error {
	err := write()
	if !errors.Is(err, syscall.ENOSPC) {
		return err
	}
	key, startTime := new(byte), time.Now()
	g.beginStall(key, true)
	defer g.endStall(key)
	for isLogged := false; ; time.Sleep(spaceRetryInterval) {
		g.releaseReserve()
		isStalled := time.Since(startTime) >= stallTimeout
		if err = write(); !errors.Is(err, syscall.ENOSPC) || isStalled && !g.mayStall() {
			return err
		}
		if isStalled && !isLogged {
			isLogged = true
			g.logger.Error("the disk of state_directory is full, so clients are refused until it has space", "error", err)
		}
	}
}

// guardedFS leaves out tables. Pebble repeats a failed flush or compaction, and frees its space meanwhile.
type guardedFS struct {
	vfs.FS
	guard *SpaceGuard
}

func (g guardedFS) openGuarded(open func() (vfs.File, error)) (file vfs.File, err error) {
	err = g.guard.retryWhileFull(func() (err error) {
		file, err = open()
		return err
	})
	if err != nil {
		return nil, err
	}
	return &guardedFile{File: file, guard: g.guard}, nil
}

func (g guardedFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	if filepath.Ext(name) == ".sst" {
		file, err := g.FS.Create(name, category)
		if err != nil {
			return nil, delayIfFull(err)
		}
		return tableFile{file}, nil
	}
	return g.openGuarded(func() (vfs.File, error) { return g.FS.Create(name, category) })
}

func (g guardedFS) ReuseForWrite(oldName, newName string, category vfs.DiskWriteCategory) (vfs.File, error) {
	return g.openGuarded(func() (vfs.File, error) { return g.FS.ReuseForWrite(oldName, newName, category) })
}

// guardedFile is written sequentially from offset 0.
type guardedFile struct {
	vfs.File
	guard *SpaceGuard

	// mu guards the description of the bytes that were written since the last successful sync.
	mu                         sync.Mutex
	syncedBytes, unsyncedBytes int64
	unsyncedChecksum           uint32
}

func (f *guardedFile) Write(data []byte) (count int, err error) {
	f.mu.Lock()
	defer f.mu.Unlock()
	err = f.guard.retryWhileFull(func() error {
		writtenCount, err := f.File.Write(data[count:])
		count += writtenCount
		return err
	})
	f.unsyncedBytes += int64(count)
	f.unsyncedChecksum = crc32.Update(f.unsyncedChecksum, crc32.IEEETable, data[:count])
	return count, err
}

func (f *guardedFile) Sync() error     { return f.syncWhileFull(f.File.Sync) }
func (f *guardedFile) SyncData() error { return f.syncWhileFull(f.File.SyncData) }

// syncWhileFull repeats syncFile until the disk has space. After a failed sync the pages count as clean and may be dropped, so
// each repetition first writes the unsynced bytes again. It fails if they cannot be read back intact.
func (f *guardedFile) syncWhileFull(syncFile func() error) error {
	f.mu.Lock()
	defer f.mu.Unlock()
	err := syncFile()
	if errors.Is(err, syscall.ENOSPC) {
		data := make([]byte, f.unsyncedBytes)
		if _, readErr := f.ReadAt(data, f.syncedBytes); readErr != nil || crc32.ChecksumIEEE(data) != f.unsyncedChecksum {
			return err
		}
		err = f.guard.retryWhileFull(func() error {
			if _, err := f.WriteAt(data, f.syncedBytes); err != nil {
				return err
			}
			return syncFile()
		})
	}
	if err == nil {
		f.syncedBytes, f.unsyncedBytes, f.unsyncedChecksum = f.syncedBytes+f.unsyncedBytes, 0, 0
	}
	return err
}

type tableFile struct{ vfs.File }

func (f tableFile) Write(data []byte) (int, error) {
	count, err := f.File.Write(data)
	return count, delayIfFull(err)
}

// delayIfFull returns err, after spaceRetryInterval if it is ENOSPC. Pebble repeats a flush at once, and logs each failure.
func delayIfFull(err error) error {
	if errors.Is(err, syscall.ENOSPC) {
		time.Sleep(spaceRetryInterval)
	}
	return err
}

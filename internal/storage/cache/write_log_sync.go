package cache

import (
	"context"
	"errors"
	"io/fs"
	"slices"
	"time"

	"sitefs/internal/platform"
)

// logSyncDelay is how long a logged write stays unsynced, apart from the duration of the syncs. Most files are closed
// by then, and need no sync of their log.
const logSyncDelay = 500 * time.Millisecond

// RequestJournalSync makes Run sync the journal within about a second.
func (c *Cache) RequestJournalSync() { c.requestWork(&c.isLogSyncDue) }

func (c *Cache) scheduleLogSync(w *WorkingCopy) {
	if !w.isLogSyncScheduled.Swap(true) {
		c.mu.Lock()
		c.unsyncedCopies = append(c.unsyncedCopies, w)
		c.mu.Unlock()
		c.RequestJournalSync()
	}
}

func (c *Cache) takeUnsyncedCopies() []*WorkingCopy {
	c.mu.Lock()
	defer c.mu.Unlock()
	copies := c.unsyncedCopies
	c.unsyncedCopies = nil
	for _, w := range copies {
		w.isLogSyncScheduled.Store(false)
	}
	return copies
}

// runLogSyncs gives each copy its own task, so that one whose writer waits for space delays no other. The journal need
// not wait for the blob files, because recovery verifies their bytes.
func (c *Cache) runLogSyncs(ctx context.Context) error {
	for c.waitForWork(ctx, &c.isLogSyncDue) && platform.Sleep(ctx, c.config.Runtime, logSyncDelay) == nil {
		for _, w := range c.takeUnsyncedCopies() {
			c.startLogSync(w)
		}
		_ = c.config.Journal.SyncInBackground(ctx) // The next write or save meets the same error.
	}
	return nil
}

func (c *Cache) startLogSync(w *WorkingCopy) {
	w.mu.Lock()
	isClosed := w.isClosed
	w.mu.Unlock()
	switch {
	case isClosed:
	case w.isLogSyncRunning.Swap(true):
		c.scheduleLogSync(w)
	default:
		c.startTask(func() {
			defer w.isLogSyncRunning.Store(false)
			if err := w.syncLog(); err != nil {
				c.config.Logger.Warn("cannot sync the writes to an open file", "error", err)
			}
		})
	}
}

// syncLog syncs the blob files that the log names, while writes go on, and then drops what a checkpoint has replaced.
func (w *WorkingCopy) syncLog() error {
	c := w.cache
	var synced *logGeneration
	var blobs []*blob
	err := w.modify(context.Background(), 0, 0, func() error {
		if w.compactLog(); w.log == nil || len(w.log.generations) == 0 {
			return nil
		}
		synced = w.log.generations[len(w.log.generations)-1]
		for _, generation := range w.log.generations {
			blobs = append(blobs, generation.blobs...)
		}
		c.addBlobReferences(blobs...)
		return nil
	})
	defer c.releaseBlobs(blobs...)
	if err == nil {
		err = c.syncBlobFiles(blobs)
	}
	if err == nil {
		err = w.modify(context.Background(), 0, 0, func() error {
			if w.log != nil {
				c.retireGenerations(w.log, max(0, slices.Index(w.log.generations, synced)))
			}
			return nil
		})
	}
	if errors.Is(err, fs.ErrClosed) {
		return nil
	}
	return err
}

// retireReplacedGenerations frees what a checkpoint has replaced without waiting for syncLog, and reports whether
// there was any. It requires w.modifying.
func (w *WorkingCopy) retireReplacedGenerations() bool {
	if w.log == nil || len(w.log.generations) < 2 {
		return false
	}
	lastIndex := len(w.log.generations) - 1
	if w.cache.syncBlobFiles(w.log.generations[lastIndex].blobs) != nil {
		return false // Seal meets the same error.
	}
	w.cache.retireGenerations(w.log, lastIndex)
	return true
}

// compactLog appends a checkpoint if the log is longer than one, or retains a blob that the copy no longer needs.
func (w *WorkingCopy) compactLog() {
	l := w.log
	// With unlogged changes the copy may be halfway through a request. Their AppendToLog schedules another sync.
	if l == nil || l.isRecovered || len(l.generations) == 0 || len(l.changed) > 0 {
		return
	}
	last, usedBlobCount := l.generations[len(l.generations)-1], 0
	for _, b := range w.blobs {
		if _, isLogged := last.checksummedSizes[b]; isLogged {
			usedBlobCount++
		}
	}
	switch isLong := len(last.recordIDs) > max(minCheckpointEntryCount, len(w.extents)); {
	case !isLong && usedBlobCount == len(last.blobs):
	case len(l.description) == 0:
		w.discardLog()
	default:
		_, _ = w.appendLogEntry(l.description, true) // The log stays valid, and the next sync tries again.
	}
}

package slab

import (
	"slices"
	"sync"
)

// A speculative item is one that probably nobody will read again, such as a prefetched one. Its location has the time 0,
// so that its first read counts as a reuse. Such items have their own files in the probation queue. Only memory says
// which those are, so a restart makes them ordinary files.

// maxReservedBytes limits the space that new speculative items take from other items. A sixth of MaxBytes does too.
const maxReservedBytes = 1 << 30

// maxDeferredUseCount bounds the memory of deferredUses.
const maxDeferredUseCount = 64 << 10

// Use says how a read counts for eviction.
type Use uint8

const (
	// UseOrdinary is a reuse if the item is speculative or older than ReuseInterval.
	UseOrdinary Use = iota
	// UseNone is never a reuse.
	UseNone
	// UseRepeated is always a reuse.
	UseRepeated
)

// PutSpeculative is Put for items that are evicted before all others, unless they have been read by then.
func (s *Store) PutSpeculative(items ...Item) error { return s.putAbsent(appenderSpeculative, items) }

// findSpeculativeVictim returns the oldest speculative file, unless it is recent and within the reserved space, which
// gives a reader time to arrive. It requires mu.
func (s *Store) findSpeculativeVictim() *appender {
	if len(s.speculativeFiles) == 0 {
		return nil
	}
	oldest := s.speculativeFiles[0]
	isRecent := s.config.Runtime.Now().Sub(oldest.appendTime).Abs() < s.config.ReuseInterval
	fitsReservation := s.speculativeBytes <= min(s.config.MaxBytes/6, maxReservedBytes)
	hasOtherItems := s.state.QueueBytes[queueProbation]+s.state.QueueBytes[queueProtected] > s.speculativeBytes
	if isRecent && fitsReservation && hasOtherItems {
		return nil
	}
	return oldest
}

// findSpeculativeFile returns an index of speculativeFiles, or -1. It requires mu.
func (s *Store) findSpeculativeFile(fileID uint64) int {
	return slices.IndexFunc(s.speculativeFiles, func(file *appender) bool { return file.fileID == fileID })
}

// removeSpeculativeFile does nothing for an ordinary file. It requires mu.
func (s *Store) removeSpeculativeFile(file queuedFile) {
	if index := s.findSpeculativeFile(file.fileID); index >= 0 {
		s.speculativeFiles = slices.Delete(s.speculativeFiles, index, index+1)
		s.speculativeBytes -= file.size
	}
}

// deferredUses holds the reuses that found the Store's lock busy, until the next eviction.
type deferredUses struct {
	mu   sync.Mutex
	keys []Key
}

func (d *deferredUses) addKey(key Key) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if count := len(d.keys); count == 0 || count < maxDeferredUseCount && d.keys[count-1] != key {
		d.keys = append(d.keys, key)
	}
}

func (d *deferredUses) takeKeys() (keys []Key) {
	d.mu.Lock()
	defer d.mu.Unlock()
	keys, d.keys = d.keys, nil
	return keys
}

// applyDeferredUses requires mu.
func (s *Store) applyDeferredUses() {
	for _, key := range s.deferredUses.takeKeys() {
		s.setReused(key)
	}
}

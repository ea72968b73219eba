package files

import (
	"crypto/sha256"
	"math/rand/v2"
	"os"
	"sync"
	"sync/atomic"
	"time"

	"sitefs/internal/vfs"
)

// Syncing each writeRecord before the write is answered would add a sync to every save. Records are synced
// after syncDelay instead, and a client's first write waits for one marker. If the machine restarts, any
// handle that a marked client reopens may have had a record that was lost.

const (
	syncDelay = 50 * time.Millisecond
	// markerTimeout is how long a marker outlives its client's last new record, at least.
	markerTimeout = 10 * time.Minute
	// reopenWindow is how long after its first reopen a marked client's opens may be reopens. The handles
	// that matter were being written when the power failed, so their client needs them at once.
	reopenWindow = time.Minute
)

// readBootID returns a value that changes when the page cache is lost, and with salt.
func readBootID(salt string) [16]byte {
	id, err := os.ReadFile("/proc/sys/kernel/random/boot_id")
	if err != nil { // Every crash then counts as a power loss.
		id = time.Now().AppendFormat(nil, time.RFC3339Nano)
	}
	hash := sha256.Sum256(append(id, salt...))
	return [16]byte(hash[:])
}

// clientMarker is the durable record that a client is writing.
type clientMarker struct {
	// makeDurable writes and syncs the marker once. Concurrent calls wait for that.
	makeDurable func()
	isDurable   atomic.Bool
	// isUsed is set by each new record, and cleared after markerTimeout. Guarded by writeTable.mu.
	isUsed bool
}

// suspectedClient is a client that was writing when the machine stopped.
type suspectedClient struct {
	marker *writeRecord
	// isReopened has the paths that have been given a record. It is nil until the first reopen.
	isReopened map[writerKey]bool
}

// useMarker returns the marker for a new record of client.
func (t *writeTable) useMarker(client vfs.Client) *clientMarker {
	if t.file == nil {
		return &clientMarker{makeDurable: func() {}}
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	marker := t.markers[client]
	if marker == nil {
		marker = &clientMarker{}
		marker.makeDurable = sync.OnceFunc(func() { t.writeMarker(client, marker) })
		t.markers[client] = marker
	}
	marker.isUsed = true
	return marker
}

func (t *writeTable) writeMarker(client vfs.Client, marker *clientMarker) {
	record := &writeRecord{state: clientWriting, openID: rand.Uint64(), leaseKey: t.bootID, writer: computeWriterKey(client, "")}
	t.add(record)
	t.logError(t.file.Sync())
	t.scheduleMarkerExpiry(client, marker, record)
	marker.isDurable.Store(true)
}

func (t *writeTable) scheduleMarkerExpiry(client vfs.Client, marker *clientMarker, record *writeRecord) {
	time.AfterFunc(markerTimeout, func() {
		t.mu.Lock()
		isUsed := marker.isUsed
		if marker.isUsed = false; !isUsed {
			delete(t.markers, client)
		}
		t.mu.Unlock()
		if isUsed {
			t.scheduleMarkerExpiry(client, marker, record)
		} else {
			t.remove(record)
		}
	})
}

func (t *writeTable) scheduleSync() {
	if t.isSyncScheduled.CompareAndSwap(false, true) {
		time.AfterFunc(syncDelay, func() {
			t.isSyncScheduled.Store(false)
			t.logError(t.file.Sync())
		})
	}
}

// assumeDiscarded adds record, which describes a reopen, as discarded if a power loss may have taken the real one,
// or the peer may have it.
func (t *writeTable) assumeDiscarded(client vfs.Client, record *writeRecord) {
	t.mu.Lock()
	mayBeLost, mayBeAtPeer := t.recordSuspectedReopen(client, record.writer), t.peerWriters.recordOpen(client, record.writer)
	isRecorded := len(t.byWriter[record.writer]) > 0 || t.byOpenID[record.openID] != nil
	t.mu.Unlock()
	if (mayBeLost || mayBeAtPeer) && !isRecorded {
		t.add(record)
		t.markDiscarded(record)
	}
}

// recordSuspectedReopen reports whether client is suspected, and reopens the path of writer for the first time. It requires mu.
func (t *writeTable) recordSuspectedReopen(client vfs.Client, writer writerKey) bool {
	clientKey := computeWriterKey(client, "")
	suspect := t.suspects[clientKey]
	if suspect == nil || suspect.isReopened[writer] {
		return false
	}
	if suspect.isReopened == nil {
		suspect.isReopened = map[writerKey]bool{}
		time.AfterFunc(reopenWindow, func() {
			t.mu.Lock()
			defer t.mu.Unlock()
			if t.suspects[clientKey] == suspect {
				delete(t.suspects, clientKey)
				t.advanceState(suspect.marker, clientCleared)
			}
		})
	}
	suspect.isReopened[writer] = true
	return true
}

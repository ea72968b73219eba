package files

import (
	"crypto/sha256"
	"slices"
	"sync"
	"time"

	"sitefs/internal/filesystem/vfs"
	"sitefs/internal/platform"
	"sitefs/internal/server/smb/wire"
)

// The write table may lack records after a power loss, since they are synced late, and while the other member of a pair
// may be serving too. Any handle of another process may then have had unsaved writes. A reconnect shows that by its ID.
// An open by name counts as a reopen if its client has just arrived from another process.

// reopenWindow is how long after its first open for writing a client's opens may be reopens. The handles that matter
// were being written, so their client needs them at once.
const reopenWindow = time.Minute

// readBootID returns a value that changes when the page cache is lost, and with salt.
func readBootID(runtime platform.Runtime, disk platform.Disk, salt string) [16]byte {
	identity, err := disk.Identify(writeTableFileName)
	id := []byte(identity.BootID + "\n")     // Stored markers have the hash of the kernel's whole line.
	if err != nil || identity.BootID == "" { // Every crash then counts as a power loss.
		id = wire.AppendUint64(nil, runtime.Uint64())
	}
	hash := sha256.Sum256(append(id, salt...))
	return [16]byte(hash[:])
}

func (s *Server) mayLackRecords() bool {
	return s.unflushedWrites.isIncomplete() || s.mayLackPeerState != nil && s.mayLackPeerState()
}

// hasIssued reports whether id is that of an open of this process.
func (s *Server) hasIssued(id wire.FileID) bool {
	return id.Persistent >= s.firstOpenID && id.Persistent <= s.lastOpenID.Load()
}

// arrivalTable tracks the clients that may bring handles of another process. An evicted entry can cause a needless error.
type arrivalTable struct {
	// isSplitSuspected is Config.IsSplitSuspected.
	isSplitSuspected func() bool

	ownSessions boundedTable[uint64, struct{}]
	loads       boundedTable[writerKey, struct{}]
	// mu guards the values of clients, whose keys have no path.
	mu      sync.Mutex
	clients boundedTable[writerKey, *arrival]
}

// arrival describes a client since it last came from another process.
type arrival struct {
	// hasMoved says that it has named a previous session that this process does not know.
	hasMoved bool
	// firstOpenTime is the start of its reopenWindow.
	firstOpenTime time.Time
	isOpened      map[writerKey]bool
}

func (t *arrivalTable) recordSession(identity Identity) {
	if _, isOwn := t.ownSessions.get(identity.PreviousSessionID); identity.PreviousSessionID != 0 && !isOwn {
		t.clients.add(computeWriterKey(identity.Client, ""), &arrival{hasMoved: true})
	}
	t.ownSessions.add(identity.SessionID, struct{}{})
}

// recordLoad precedes the CLOSE of o. A load begins a new save, but a read of a header, as for an icon, does not.
func (s *Server) recordLoad(o *open) {
	if !o.hasRead.Load() || o.access&writeDataAccess != 0 || s.mayLackPeerState == nil || !s.mayLackPeerState() {
		return
	}
	if info, err := o.handle.Info(); err == nil && 2*o.readByteCount.Load() >= info.Size {
		o.node.mu.Lock()
		defer o.node.mu.Unlock()
		s.arrivals.loads.add(computeWriterKey(o.client, o.getClientPath()), struct{}{})
	}
}

// recordOpen reports whether an open for writing can continue a save that client began at another process.
func (t *arrivalTable) recordOpen(client vfs.Client, writer writerKey, now time.Time) (mayBeReopen bool) {
	t.mu.Lock()
	defer t.mu.Unlock()
	clientKey := computeWriterKey(client, "")
	state, isKnown := t.clients.get(clientKey)
	if !isKnown {
		state = &arrival{}
		t.clients.add(clientKey, state)
	}
	_, isLoaded := t.loads.get(writer)
	mayHaveMovedSilently := !isLoaded && t.isSplitSuspected != nil && t.isSplitSuspected()
	if state.isOpened[writer] || !state.hasMoved && !mayHaveMovedSilently {
		return false
	}
	if state.firstOpenTime.IsZero() {
		state.firstOpenTime, state.isOpened = now, map[writerKey]bool{}
	} else if now.Sub(state.firstOpenTime) > reopenWindow {
		return false
	}
	state.isOpened[writer] = true
	return true
}

// hasOpened reports whether recordOpen has been true for writer, whose client has then had its error or begun another save.
func (t *arrivalTable) hasOpened(writer writerKey) bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	return slices.ContainsFunc(t.clients.listValues(), func(state *arrival) bool { return state.isOpened[writer] })
}

// MergeUnflushedWrites durably adds the records in content, the peer's table, as lost. It is idempotent.
func (s *Server) MergeUnflushedWrites(content []byte) error {
	return s.unflushedWrites.merge(content, s.arrivals.hasOpened)
}

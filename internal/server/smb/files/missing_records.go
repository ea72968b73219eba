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
// An open by name counts as a reopen if its client may have just arrived from another process. That is decided at the
// logon, because a session can only continue handles that were lost before it began.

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
	return s.unflushedWrites.isIncomplete() || s.mayLackPeerRecords()
}

func (s *Server) mayLackPeerRecords() bool { return s.mayLackPeerState != nil && s.mayLackPeerState() }

// hasIssued reports whether id is that of an open of this process.
func (s *Server) hasIssued(id wire.FileID) bool {
	return id.Persistent >= s.firstOpenID && id.Persistent <= s.lastOpenID.Load()
}

// recordLogon decides whether the new session may continue handles of another process. A client need not name its
// previous session, so only one that names a session of this process is known not to.
func (s *Server) recordLogon(identity Identity) {
	t, clientKey := &s.arrivals, computeWriterKey(identity.Client, "")
	_, isOwn := t.ownSessions.get(identity.PreviousSessionID)
	t.ownSessions.add(identity.SessionID, struct{}{})
	if identity.PreviousSessionID != 0 && isOwn || !s.mayLackRecords() {
		return
	}
	previous, hasArrived := t.clients.get(clientKey)
	isProven := identity.PreviousSessionID != 0 || !hasArrived && s.unflushedWrites.hasOrphanedMarker(clientKey)
	if isProven || s.mayLackPeerRecords() {
		t.clients.add(clientKey, &arrival{isProven: isProven || hasArrived && previous.isProven, isOpened: map[writerKey]bool{}})
	}
}

// arrivalTable tracks the clients that may bring handles of another process.
type arrivalTable struct {
	ownSessions boundedTable[uint64, struct{}]
	// loads has the arrival during which a client last loaded a file.
	loads boundedTable[writerKey, *arrival]
	// mu guards the values of clients, whose keys have no path.
	mu      sync.Mutex
	clients boundedTable[writerKey, *arrival]
}

// arrival describes a client since it may last have come from another process.
type arrival struct {
	// isProven says that its previous session or its marker shows the move. A load then proves no new save, since it may be another program's.
	isProven bool
	// firstOpenTime is the start of its reopenWindow.
	firstOpenTime time.Time
	isOpened      map[writerKey]bool
}

func (t *arrivalTable) recordLoad(client vfs.Client, writer writerKey) {
	if state, hasArrived := t.clients.get(computeWriterKey(client, "")); hasArrived && !state.isProven {
		t.loads.add(writer, state)
	}
}

// recordOpen reports whether an open for writing can continue a save that client began at another process.
func (t *arrivalTable) recordOpen(client vfs.Client, writer writerKey, now time.Time) (mayBeReopen bool) {
	t.mu.Lock()
	defer t.mu.Unlock()
	state, hasArrived := t.clients.get(computeWriterKey(client, ""))
	if loadState, _ := t.loads.get(writer); !hasArrived || loadState == state || state.isOpened[writer] {
		return false
	}
	if state.firstOpenTime.IsZero() {
		state.firstOpenTime = now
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

package files

import (
	"cmp"
	"slices"
	"time"

	"sitefs/internal/vfs"
)

// The other member of a pair may be serving too. Until its table is merged into this one, a client may
// arrive with writes that only the peer has a record of. Most name their session there as PreviousSessionId,
// but macOS forgets it after a failed attempt to reconnect. So macOS counts too, and while a split is suspected
// any other client, except for a file that they have loaded here, which begins a new save.

// maxPeerEvidenceCount bounds peerWriters.isOwnSession and isLoaded. An evicted entry can cause a needless error.
const maxPeerEvidenceCount = 1 << 16

// peerWriters tracks the opens for writing that precede the merge. Guarded by writeTable.mu.
type peerWriters struct {
	// The functions are those of Config.
	mayExist, isSplitSuspected func() bool

	clients            map[writerKey]*peerClient
	isOpened, isLoaded map[writerKey]bool
	isOwnSession       map[uint64]bool
}

// peerClient describes a client since it last arrived from another server.
type peerClient struct {
	// hasMoved says that it has named a previous session that this server does not know.
	hasMoved bool
	// appleSessionID is its last session with an AAPL query that names no previous one, or 0.
	appleSessionID uint64
	// isLoaded replaces that of peerWriters since that session began.
	isLoaded map[writerKey]bool
	// firstOpenTime is the start of its reopenWindow, and openedWriters are its keys in isOpened.
	firstOpenTime time.Time
	openedWriters []writerKey
}

func newPeerWriters(config Config) peerWriters {
	return peerWriters{
		mayExist: config.MayLackPeerState, isSplitSuspected: config.IsSplitSuspected,
		clients: map[writerKey]*peerClient{}, isOpened: map[writerKey]bool{}, isLoaded: map[writerKey]bool{}, isOwnSession: map[uint64]bool{},
	}
}

func (p *peerWriters) areUnknown() bool { return p.mayExist != nil && p.mayExist() }

func addEvidence[K comparable](set map[K]bool, key K) {
	if len(set) >= maxPeerEvidenceCount {
		clear(set)
	}
	set[key] = true
}

// recordSession starts a new reopenWindow for a client that may come from the peer.
func (t *writeTable) recordSession(identity Identity) {
	p := &t.peerWriters
	if p.mayExist == nil {
		return
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	if identity.PreviousSessionID != 0 && !p.isOwnSession[identity.PreviousSessionID] && p.mayExist() {
		p.replaceClient(identity.Client, &peerClient{hasMoved: true})
	}
	addEvidence(p.isOwnSession, identity.SessionID)
}

// recordAppleQuery is recordSession for macOS, which sends that query in each new session before it reopens a file.
func (t *writeTable) recordAppleQuery(identity Identity) {
	p := &t.peerWriters
	if identity.PreviousSessionID != 0 || !p.areUnknown() {
		return
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	if state := p.clients[computeWriterKey(identity.Client, "")]; state == nil || state.appleSessionID != identity.SessionID {
		p.replaceClient(identity.Client, &peerClient{appleSessionID: identity.SessionID, isLoaded: map[writerKey]bool{}})
	}
}

func (p *peerWriters) replaceClient(client vfs.Client, state *peerClient) {
	clientKey := computeWriterKey(client, "")
	if previous := p.clients[clientKey]; previous != nil {
		for _, writer := range previous.openedWriters {
			delete(p.isOpened, writer)
		}
	}
	p.clients[clientKey] = state
}

// isLoad reports whether the close of o begins a new save. A read of a header, as for an icon, does not.
func (p *peerWriters) isLoad(o *open) bool {
	if !o.hasRead.Load() || o.access&writeDataAccess != 0 || !p.areUnknown() {
		return false
	}
	info, err := o.handle.Info()
	return err == nil && 2*o.readByteCount.Load() >= info.Size
}

// recordLoad follows the client's close of o. The caller holds node.mu.
func (t *writeTable) recordLoad(o *open) {
	t.mu.Lock()
	defer t.mu.Unlock()
	p, writer := &t.peerWriters, computeWriterKey(o.client, o.getClientPath())
	if state := p.clients[computeWriterKey(o.client, "")]; state != nil && state.appleSessionID != 0 {
		addEvidence(state.isLoaded, writer)
	} else {
		addEvidence(p.isLoaded, writer)
	}
}

// recordOpen reports whether the open can continue a save that client began at the peer.
func (p *peerWriters) recordOpen(client vfs.Client, writer writerKey) (mayBeReopen bool) {
	if !p.areUnknown() || p.isOpened[writer] {
		return false
	}
	clientKey := computeWriterKey(client, "")
	state := cmp.Or(p.clients[clientKey], &peerClient{})
	isSuspected := state.hasMoved || !p.isLoaded[writer] && p.isSplitSuspected()
	if state.appleSessionID != 0 {
		isSuspected = !state.isLoaded[writer]
	}
	if !isSuspected {
		return false
	}
	if state.firstOpenTime.IsZero() {
		state.firstOpenTime = time.Now()
	} else if time.Since(state.firstOpenTime) > reopenWindow {
		return false
	}
	state.openedWriters = append(state.openedWriters, writer)
	p.clients[clientKey], p.isOpened[writer] = state, true
	return true
}

// recordNewOpen records an open for writing that is no reopen.
func (t *writeTable) recordNewOpen(client vfs.Client, writer writerKey) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.peerWriters.recordOpen(client, writer)
}

// MergeUnflushedWrites durably adds the records in content, the peer's table, as discarded. It is idempotent.
func (s *Server) MergeUnflushedWrites(content []byte) error { return s.unflushedWrites.merge(content) }

func (t *writeTable) merge(content []byte) error {
	for data := range slices.Chunk(content, writeRecordSize) {
		record := decodeWriteRecord(data)
		if record == nil {
			continue
		}
		t.mu.Lock()
		isKnown := t.byOpenID[record.openID] != nil
		if t.peerWriters.isOpened[record.writer] && record.state < openInUse { // The client has had its error, or has begun another save.
			record.state = writesSuperseded
		}
		t.mu.Unlock()
		if !isKnown {
			t.add(record)
			t.markDiscarded(record)
		}
	}
	if t.file == nil {
		return nil
	}
	return t.file.Sync()
}

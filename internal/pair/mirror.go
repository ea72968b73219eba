package pair

import (
	"errors"
	"sync"
	"sync/atomic"

	"sitefs/internal/kv"
	"sitefs/internal/pair/pairpb"
	"sitefs/internal/record"
)

// ErrNotPrimary means that the member has stopped serving, or that its peer may have taken over.
var ErrNotPrimary = errors.New("this member is no longer the primary")

// mirror repeats a primary's writes on its standby, which is then a second disk with the same contract: a
// write is durable once a later sync has returned. So the standby's copy is at any time one that a power
// loss could have left of the primary's.
type mirror struct {
	disk  slotDisk
	state kv.Store
	feed  *feedBuffer

	// session is the last one that was started, or nil. It changes under namespaceMu, stateMu and feedMu.
	session atomic.Pointer[session]
	// namespaceMu is held shared from a change of names until its message is queued, and stateMu likewise
	// for the local state. The initial copy excludes both while it reads.
	namespaceMu sync.RWMutex
	stateMu     sync.Mutex
	// feedMu guards feedPosition, which is that of the last feed update.
	feedMu       sync.Mutex
	feedPosition uint64

	mu        sync.Mutex
	openFiles map[string]*sharedFile
}

// getSession returns nil unless a session is open.
func (m *mirror) getSession() *session {
	if s := m.session.Load(); s != nil && s.link.ctx.Err() == nil {
		return s
	}
	return nil
}

func (m *mirror) send(queue priority, header *pairpb.Header, body ...[]byte) {
	if s := m.getSession(); s != nil {
		s.link.send(queue, header, body...)
	}
}

// startSync sends a request to the standby. The result blocks until the caller may count it as done.
func (m *mirror) startSync(queue priority, header *pairpb.Header, body ...[]byte) (wait func() error) {
	s := m.session.Load()
	if s == nil {
		return skipWait
	}
	sent := s.link.sendRequest(queue, header, body...)
	if !s.isSynchronous.Load() {
		return skipWait // The request precedes KIND_COMPLETE, which waits for it.
	}
	return func() error {
		timeout := syncTimeout
		if queue == priorityBlob {
			timeout = bulkTimeout
		}
		if sent.wait(timeout) != nil {
			return s.waitForRelease()
		}
		return nil
	}
}

func skipWait() error { return nil }

// replicateFeed is site.Membership.ReplicateFeed.
func (m *mirror) replicateFeed(position uint64, batches []*record.Batch, lastHash []byte) (wait func() error) {
	encoded := marshal(&pairpb.FeedUpdate{Position: position, Batches: batches, LastHash: lastHash})
	m.feedMu.Lock()
	defer m.feedMu.Unlock()
	m.feedPosition = position
	m.feed.add(position, len(batches), encoded)
	return m.startSync(priorityJournal, &pairpb.Header{Kind: pairpb.Header_KIND_UPDATE_FEED}, encoded)
}

// mirroredState is the local state of a primary.
type mirroredState struct {
	kv.Store
	mirror *mirror
}

func (s mirroredState) Write(batch *kv.Batch) error {
	s.mirror.stateMu.Lock()
	defer s.mirror.stateMu.Unlock()
	err := s.Store.Write(batch)
	if current := s.mirror.getSession(); err == nil && current != nil {
		current.link.send(priorityJournal, &pairpb.Header{Kind: pairpb.Header_KIND_WRITE_STATE}, batch.Encode())
	}
	return err
}

func (s mirroredState) Ingest(batch *kv.Batch) error { return s.Write(batch) }

func (s mirroredState) Sync() error {
	return syncBoth(s.Store.Sync, s.mirror.startSync(priorityJournal, &pairpb.Header{Kind: pairpb.Header_KIND_SYNC_STATE}))
}

// syncBoth syncs the local disk while the standby syncs its own.
func syncBoth(syncLocal, waitForStandby func() error) error {
	if err := syncLocal(); err != nil {
		return err
	}
	return waitForStandby()
}

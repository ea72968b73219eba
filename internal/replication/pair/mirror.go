package pair

import (
	"errors"
	"io/fs"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"sitefs/internal/replication/pair/pairpb"
	"sitefs/internal/storage/kv"
	"sitefs/internal/storage/record"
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
	// localSyncs has the start time of each running sync of this member's disk, by its request to the standby.
	localSyncs    map[*request]time.Time
	hasSyncFailed bool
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

// standbySync is a sync that has been sent to a synchronous standby. The zero value stands for none.
type standbySync struct {
	session *session
	request *request
	timeout time.Duration
}

func (m *mirror) startSync(queue priority, header *pairpb.Header, body ...[]byte) standbySync {
	s := m.session.Load()
	if s == nil {
		return standbySync{}
	}
	switch sent := s.link.sendRequest(queue, header, body...); {
	case !s.isSynchronous.Load():
		return standbySync{} // The request precedes KIND_COMPLETE, which waits for it.
	case queue == priorityBlob:
		return standbySync{s, sent, bulkTimeout}
	default:
		return standbySync{s, sent, syncTimeout}
	}
}

// wait returns nil once the standby has confirmed the sync, or cannot take over without it.
func (s standbySync) wait() error {
	if s.session == nil || s.request.wait(s.timeout) == nil {
		return nil
	}
	return s.session.waitForRelease()
}

// waitForStandby is site.Membership.WaitForStandby.
func (m *mirror) waitForStandby(hasFileBytes bool) error {
	queue := priorityJournal
	if hasFileBytes { // With the lower priority it follows the earlier messages of both.
		queue = priorityBlob
	}
	return m.startSync(queue, &pairpb.Header{Kind: pairpb.Header_KIND_BARRIER}).wait()
}

// syncBoth syncs the local disk while the standby syncs its own.
func (m *mirror) syncBoth(syncLocal func() error, remote standbySync) error {
	if err := m.watchLocalSync(syncLocal, remote); err != nil {
		return err
	}
	return remote.wait()
}

// watchLocalSync runs syncLocal, and records it for getDiskHealth.
func (m *mirror) watchLocalSync(syncLocal func() error, remote standbySync) error {
	if remote.session == nil {
		return syncLocal()
	}
	m.mu.Lock()
	m.localSyncs[remote.request] = remote.session.link.runtime.Now()
	m.mu.Unlock()
	err := syncLocal()
	m.mu.Lock()
	delete(m.localSyncs, remote.request)
	m.hasSyncFailed = m.hasSyncFailed || err != nil && !errors.Is(err, syscall.ENOSPC) && !errors.Is(err, fs.ErrClosed)
	m.mu.Unlock()
	return err
}

// getDiskHealth returns the duration of the longest running sync that the standby's disk has finished.
func (m *mirror) getDiskHealth(now time.Time) (stall time.Duration, hasFailed bool) {
	m.mu.Lock()
	defer m.mu.Unlock()
	for remote, startTime := range m.localSyncs {
		if remote.isAnswered.Load() {
			stall = max(stall, now.Sub(startTime))
		}
	}
	return stall, m.hasSyncFailed
}

// replicateFeed is site.Membership.ReplicateFeed.
func (m *mirror) replicateFeed(position uint64, batches []*record.Batch, lastHash []byte) (wait func() error) {
	encoded := marshal(&pairpb.FeedUpdate{Position: position, Batches: batches, LastHash: lastHash})
	m.feedMu.Lock()
	defer m.feedMu.Unlock()
	m.feedPosition = position
	m.feed.add(position, len(batches), encoded)
	return m.startSync(priorityJournal, &pairpb.Header{Kind: pairpb.Header_KIND_UPDATE_FEED}, encoded).wait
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
	return s.mirror.syncBoth(s.Store.Sync, s.mirror.startSync(priorityJournal, &pairpb.Header{Kind: pairpb.Header_KIND_SYNC_STATE}))
}

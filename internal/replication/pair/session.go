package pair

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"sync"
	"sync/atomic"

	"sitefs/internal/platform"
	"sitefs/internal/replication/pair/pairpb"
	"sitefs/internal/storage/kv"
)

const (
	// copyQueueBytes is how far the initial copy runs ahead of the link.
	copyQueueBytes = 1 << 20
	// copySyncBytes of a file are copied between two syncs, so that none takes long.
	copySyncBytes = 16 << 20
	// maxCopySyncCount of those syncs run while the copy goes on.
	maxCopySyncCount = 8
)

// session is the replication to one standby over one link. It copies everything while it repeats new writes,
// and is synchronous from then on. It ends with its link.
type session struct {
	link   *link
	number uint64
	// reusesOldCopy says that the standby can take files from its old copy.
	reusesOldCopy bool
	// repairBlobs is cache.Cache.RepairBlobs, or nil if the old copy has no unstored save.
	repairBlobs func(ctx context.Context, isSkipped map[string]bool) error
	// Syncs wait for the standby once isSynchronous is set. isComplete follows when the standby has a whole copy.
	isSynchronous, isComplete atomic.Bool
	uncopiedBytes             atomic.Int64
	// copySyncs are the unconfirmed syncs of the initial copy, oldest first.
	copySyncs []*request

	// released is set, after releaseErr, once the standby cannot take over or this member has been replaced.
	released   platform.Event
	releaseErr error
	mu         sync.Mutex
	// isRequired says that the standby may take over, so a write that it has not confirmed is not durable.
	isRequired bool
}

// require returns false if the session has ended, after which syncs may have returned without it.
func (s *session) require() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.isRequired = s.link.ctx.Err() == nil
	return s.isRequired
}

// release makes err the result of the syncs that the standby does not confirm.
func (s *session) release(err error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.isRequired {
		s.releaseErr = err
		s.isRequired = err != nil
		s.released.Set()
	}
}

// waitForRelease returns the result of a sync that the end of the session left unconfirmed.
func (s *session) waitForRelease() error {
	s.mu.Lock()
	isRequired := s.isRequired
	s.mu.Unlock()
	if !isRequired {
		return nil
	}
	_ = s.released.Wait(context.Background())
	return s.releaseErr
}

// beginSession creates every file on the standby, so that each later operation applies there, and returns them retained.
func (m *mirror) beginSession(s *session, own *pairpb.Copy) (files []*sharedFile, err error) {
	m.namespaceMu.Lock()
	defer m.namespaceMu.Unlock()
	m.stateMu.Lock()
	defer m.stateMu.Unlock()
	m.feedMu.Lock()
	defer m.feedMu.Unlock()
	names, err := m.disk.slot.listFiles(m.disk.Disk)
	if err != nil {
		return nil, err
	}
	offered := &pairpb.Copy{History: own.History, SessionNumber: s.number, IsIndexBehind: own.IsIndexBehind, LastServedSession: own.LastServedSession}
	s.link.send(priorityControl, &pairpb.Header{Kind: pairpb.Header_KIND_BEGIN}, marshal(offered))
	for _, name := range names {
		s.link.send(getPriority(name), &pairpb.Header{Kind: pairpb.Header_KIND_CREATE, Name: name})
		files = append(files, m.retainFile(name))
	}
	for _, update := range append(m.feed.listUpdates(), marshal(&pairpb.FeedUpdate{Position: m.feedPosition})) {
		s.link.send(priorityJournal, &pairpb.Header{Kind: pairpb.Header_KIND_UPDATE_FEED}, update)
	}
	m.session.Store(s)
	return files, nil
}

// completeSession copies files and the local state, and makes the session synchronous.
func (m *mirror) completeSession(s *session, files []*sharedFile) error {
	defer func() {
		for _, file := range files {
			m.releaseFile(file)
		}
	}()
	if err := m.copyFiles(s, files); err != nil {
		return err
	}
	if err := m.copyState(s); err != nil {
		return fmt.Errorf("copy the local state: %w", err)
	}
	for _, directory := range append(slices.Clone(replicatedDirectories), ".") {
		s.link.send(getPriority(directory), &pairpb.Header{Kind: pairpb.Header_KIND_SYNC_DIRECTORY, Name: directory})
	}
	s.isSynchronous.Store(true)
	// With the lower of the two priorities it follows every earlier write.
	err := s.link.sendRequest(priorityBlob, &pairpb.Header{Kind: pairpb.Header_KIND_COMPLETE}).wait(bulkTimeout)
	s.uncopiedBytes.Store(0)
	s.isComplete.Store(err == nil)
	return err
}

// copyFiles returns once the standby has synced or linked each of files.
func (m *mirror) copyFiles(s *session, files []*sharedFile) error {
	for _, file := range files {
		if err := m.visitFile(file, s.countFile); err != nil {
			return err
		}
	}
	missing, err := m.linkBlobs(s, files)
	if err != nil {
		return err
	}
	for _, file := range missing {
		if err := m.visitFile(file, s.copyFile); err != nil {
			return err
		}
	}
	return s.waitForCopySyncs(0)
}

// visitFile opens file for visit, unless it has been removed.
func (m *mirror) visitFile(file *sharedFile, visit func(*sharedFile, platform.File) error) (err error) {
	var opened platform.File
	m.namespaceMu.Lock()
	if file.name != "" {
		opened, err = m.disk.Open(file.name)
	}
	m.namespaceMu.Unlock()
	if opened == nil || err != nil {
		return err
	}
	defer opened.Close()
	return visit(file, opened)
}

func (s *session) countFile(_ *sharedFile, opened platform.File) error {
	size, err := opened.Size()
	s.uncopiedBytes.Add(size)
	return err
}

// copyFile sends the bytes that the file has now. Later writes send themselves.
func (s *session) copyFile(file *sharedFile, opened platform.File) error {
	var size int64
	err := file.visitName(func(name string) (err error) {
		if size, err = opened.Size(); size > 0 {
			s.link.send(file.priority, &pairpb.Header{Kind: pairpb.Header_KIND_ALLOCATE, Name: name, Size: size})
		}
		return err
	})
	if err != nil {
		return err
	}
	oldHashes, err := s.fetchChunkHashes(file, size)
	buffer := make([]byte, min(size, chunkBytes))
	for offset := int64(0); offset < size && err == nil; offset += chunkBytes {
		s.link.waitForSpace(file.priority, copyQueueBytes)
		s.uncopiedBytes.Add(-min(chunkBytes, size-offset))
		err = file.visitName(func(name string) error {
			count, err := opened.ReadAt(buffer, offset)
			if chunk := buffer[:count]; bytes.Count(chunk, []byte{0}) < count {
				s.sendChunk(name, offset, chunk, oldHashes)
			}
			if err == nil || errors.Is(err, io.EOF) {
				return s.link.getError()
			}
			return err
		})
		if err == nil && (offset+chunkBytes)%copySyncBytes == 0 {
			err = s.syncCopiedFile(file)
		}
	}
	if err != nil {
		return err
	}
	return s.syncCopiedFile(file)
}

func (s *session) syncCopiedFile(file *sharedFile) error {
	_ = file.visitName(func(name string) error {
		s.copySyncs = append(s.copySyncs, s.link.sendRequest(file.priority, &pairpb.Header{Kind: pairpb.Header_KIND_SYNC_FILE, Name: name}))
		return nil
	})
	return s.waitForCopySyncs(maxCopySyncCount)
}

func (s *session) waitForCopySyncs(remainingCount int) (err error) {
	for ; len(s.copySyncs) > remainingCount && err == nil; s.copySyncs = s.copySyncs[1:] {
		err = s.copySyncs[0].wait(bulkTimeout)
	}
	return err
}

func (m *mirror) copyState(s *session) (err error) {
	for next := []byte{}; next != nil; {
		s.link.waitForSpace(priorityJournal, copyQueueBytes)
		if next, err = m.copyStatePage(s, next); err != nil {
			return err
		}
	}
	return s.link.sendRequest(priorityJournal, &pairpb.Header{Kind: pairpb.Header_KIND_SYNC_STATE}).wait(bulkTimeout)
}

// copyStatePage returns the first key after the page, or nil.
func (m *mirror) copyStatePage(s *session, start []byte) (next []byte, err error) {
	m.stateMu.Lock()
	defer m.stateMu.Unlock()
	var page kv.Batch
	pageBytes := 0
	err = m.state.Scan(start, nil, func(key, value []byte) bool {
		if pageBytes >= chunkBytes {
			next = slices.Clone(key)
			return false
		}
		page.Set(key, value)
		pageBytes += len(key) + len(value)
		return true
	})
	s.link.send(priorityJournal, &pairpb.Header{Kind: pairpb.Header_KIND_WRITE_STATE}, page.Encode())
	return next, errors.Join(err, s.link.getError())
}

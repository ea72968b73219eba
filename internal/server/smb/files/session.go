package files

import (
	"container/list"
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"sitefs/internal/filesystem/security"
	"sitefs/internal/filesystem/vfs"
	"sitefs/internal/server/smb/files/names"
	"sitefs/internal/server/smb/wire"
)

// Session holds the opens of one authenticated session.
type Session struct {
	server    *Server
	identity  Identity
	logonTime time.Time
	// hasLinuxOpens is set by the first open with isLinux.
	hasLinuxOpens atomic.Bool
	// isApple is set by Apple's create context, which macOS sends at each mount and reconnect.
	isApple atomic.Bool
	// hasClientFailed is the argument of the last RecordChannelEnd.
	hasClientFailed atomic.Bool
	// marker is set by markWriter, under mu.
	marker atomic.Pointer[writeRecord]

	mu      sync.Mutex
	opens   map[uint64]*open // By FileID.Volatile.
	trees   map[*Tree]struct{}
	waits   list.List // Of requestWait.
	isEnded bool
	// createCount is the number of CREATE requests in progress. They count against the limit on opens.
	createCount int
	// lastCreateTime is when the last one began.
	lastCreateTime time.Time
}

// Tree is a session's connection to a share.
type Tree struct {
	session *Session
	share   Share
}

// readOnlyAccess is the most that a read-only share or a previous version grants.
const readOnlyAccess = security.FileGenericRead | security.FileGenericExecute

// NewSession registers an authenticated session.
func (s *Server) NewSession(identity Identity) *Session {
	session := &Session{server: s, identity: identity, logonTime: s.runtime.Now(), opens: map[uint64]*open{}, trees: map[*Tree]struct{}{}}
	s.fileSystem.RecordConnection(identity.Client)
	s.recordLogon(identity)
	s.scheduleEviction(session)
	s.clientsMu.Lock()
	defer s.clientsMu.Unlock()
	s.clients[identity.Client.GUID] = append(s.clients[identity.Client.GUID], session)
	return session
}

func (s *Server) unregisterSession(session *Session) {
	guid := session.identity.Client.GUID
	s.clientsMu.Lock()
	defer s.clientsMu.Unlock()
	s.clients[guid] = slices.DeleteFunc(s.clients[guid], func(other *Session) bool { return other == session })
	if len(s.clients[guid]) == 0 {
		delete(s.clients, guid)
	}
}

// findLastLogon returns when the newest session with the GUID of client began, or the zero time.
func (s *Server) findLastLogon(client vfs.Client) time.Time {
	s.clientsMu.Lock()
	defer s.clientsMu.Unlock()
	if sessions := s.clients[client.GUID]; len(sessions) > 0 {
		return sessions[len(sessions)-1].logonTime
	}
	return time.Time{}
}

// findLeaseConnection returns the connection for the lease breaks of session's client: the oldest one
// with the same client GUID, user and address.
func (s *Server) findLeaseConnection(session *Session) Connection {
	s.clientsMu.Lock()
	defer s.clientsMu.Unlock()
	for _, other := range s.clients[session.identity.Client.GUID] {
		if other.identity.Client == session.identity.Client {
			return other.identity.Connection
		}
	}
	return session.identity.Connection
}

// RecordChannelEnd announces that a connection of the session has ended, with hasClientFailed after a timeout or a reset.
func (s *Session) RecordChannelEnd(hasClientFailed bool) { s.hasClientFailed.Store(hasClientFailed) }

// End aborts the session's opens, except durable ones, and completes its waiting requests. Only CLOSE completes
// a save, whatever the reason. End is idempotent, may run concurrently with Execute, and may block
// for disk syncs.
func (s *Session) End(reason EndReason) {
	if s.server.unregisterSession(s); reason == EndConnectionLost {
		s.ResendBreaks()
	}
	s.mu.Lock()
	wasInterrupted, lastCreateTime := reason == EndConnectionLost && s.hasClientFailed.Load() && len(s.trees) > 0, s.lastCreateTime
	s.isEnded = true
	clear(s.trees)
	s.cancelWaits(nil)
	opens := s.takeOpens(nil)
	s.mu.Unlock()
	// Durable opens go first, so that a reconnect does not wait for the disk syncs of the others.
	opens = slices.DeleteFunc(opens, s.server.disconnectOpen)
	for _, o := range opens {
		s.server.closeOpen(o, true)
	}
	if recorder, isRecorder := s.server.fileSystem.(vfs.ConnectionLossRecorder); isRecorder && wasInterrupted && s.server.findLastLogon(s.identity.Client).IsZero() {
		recorder.RecordConnectionLoss(s.identity.Client, lastCreateTime)
	}
	if marker := s.marker.Swap(nil); marker != nil {
		s.server.unflushedWrites.removeMarker(marker)
	}
}

// ConnectTree connects the session to share, and returns the share's maximal access mask. It creates
// the directory of a writable share if it is absent.
func (s *Session) ConnectTree(share Share) (*Tree, uint32, wire.Status) {
	if !s.hasShareRoot(share) {
		if err := s.createShareRoot(share); err != nil {
			s.server.logger.Warn("share path is not a directory", "share", share.Name, "path", share.Path, "error", err)
			return nil, 0, wire.StatusBadNetworkName
		}
	}
	tree := &Tree{session: s, share: share}
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.isEnded {
		return nil, 0, wire.StatusUserSessionDeleted
	}
	s.trees[tree] = struct{}{}
	if share.ReadOnly {
		return tree, readOnlyAccess, wire.StatusSuccess
	}
	return tree, security.FileAllAccess, wire.StatusSuccess
}

// hasShareRoot is false if the share's path is only the old path of a renamed directory.
func (s *Session) hasShareRoot(share Share) bool {
	handle, err := s.server.fileSystem.Open(context.Background(), s.identity.Client, share.Path, vfs.OpenOptions{})
	if err != nil {
		return false
	}
	defer s.server.discardHandle(handle)
	info, err := handle.Info()
	return err == nil && info.IsDirectory && names.IsEqual(handle.Path(), share.Path)
}

// createShareRoot creates the share's directory and its parents. Each gets the descriptor of the last directory
// that had its path. Without one, it inherits that of the nearest ancestor with one.
func (s *Session) createShareRoot(share Share) error {
	for end := 1; end <= len(share.Path); end++ {
		if end < len(share.Path) && share.Path[end] != '/' {
			continue
		}
		options := vfs.OpenOptions{Create: !share.ReadOnly, Directory: true}
		if finder, isFinder := s.server.fileSystem.(vfs.FormerDescriptorFinder); isFinder {
			var err error
			if options.SecurityDescriptor, err = finder.FindFormerDescriptor(context.Background(), share.Path[:end]); err != nil {
				return err
			}
		}
		handle, err := s.server.fileSystem.Open(context.Background(), s.identity.Client, share.Path[:end], options)
		if err != nil {
			return err
		}
		info, err := handle.Info()
		s.server.discardHandle(handle)
		if err != nil {
			return err
		}
		if !info.IsDirectory {
			return vfs.ErrNotDirectory
		}
	}
	return nil
}

// contains reports whether a handle's path lies within the share. The old path of a directory that
// another site has moved can lead out of it.
func (t *Tree) contains(path string) bool {
	_, isInside := names.TrimDirectory(path, t.share.Path)
	return isInside
}

// Disconnect aborts the tree's opens and completes its waiting requests, like Session.End.
func (t *Tree) Disconnect() {
	s := t.session
	s.mu.Lock()
	if _, isConnected := s.trees[t]; isConnected {
		delete(s.trees, t)
		s.cancelWaits(t)
	}
	opens := s.takeOpens(t)
	s.mu.Unlock()
	for _, o := range opens {
		s.server.closeOpen(o, true)
	}
}

// takeOpens removes and returns the opens of tree, or all opens if tree is nil. The caller holds mu.
func (s *Session) takeOpens(tree *Tree) []*open {
	var opens []*open
	for id, o := range s.opens {
		if tree == nil || o.tree == tree {
			delete(s.opens, id)
			opens = append(opens, o)
		}
	}
	slices.SortFunc(opens, compareOpenIDs)
	return opens
}

// beginCreate reserves space for an open until endCreate.
func (s *Session) beginCreate() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	if len(s.opens)+s.createCount >= s.server.maxOpensPerSession {
		return false
	}
	s.createCount, s.lastCreateTime = s.createCount+1, s.server.runtime.Now()
	return true
}

func (s *Session) endCreate() {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.createCount--
}

// addOpen makes o usable through o.tree. It reports false if that tree has been disconnected.
func (s *Session) addOpen(o *open) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	_, isConnected := s.trees[o.tree]
	if isConnected {
		s.opens[o.id.Volatile] = o
	}
	return isConnected
}

// removeOpen reports whether it removed o. The caller that gets true must close or disconnect it.
func (s *Session) removeOpen(o *open) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	isPresent := s.opens[o.id.Volatile] == o
	if isPresent {
		delete(s.opens, o.id.Volatile)
	}
	return isPresent
}

// acquireOpen returns the open with the given ID, or nil. If tree is not nil, the open must belong to it.
// The open is not closed before the caller calls release.
func (s *Session) acquireOpen(id wire.FileID, tree *Tree) *open {
	s.mu.Lock()
	defer s.mu.Unlock()
	o := s.opens[id.Volatile]
	if o == nil || o.id != id || tree != nil && o.tree != tree {
		return nil
	}
	o.requestCount.Add(1)
	return o
}

package files

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"sync"

	"sitefs/internal/filesystem/security"
)

// ListOpens returns all opens, ordered by ID.
func (s *Server) ListOpens() []OpenInfo {
	var infos []OpenInfo
	for _, o := range s.nodes.listOpens() {
		info := OpenInfo{
			ID: o.id.Persistent, Share: o.share.Name, Path: o.handle.Path(), User: o.client.User, Address: o.client.Address,
			Access: o.access, ShareAccess: o.shareAccess, OpenedAt: o.openedAt,
		}
		o.node.mu.Lock()
		info.Stream, info.LockCount = o.stream.name, o.stream.locks.CountLocks(o.id.Persistent)
		info.Caching, info.IsDisconnected = o.getCaching().String(), o.state == openDisconnected
		if o.tree != nil {
			info.SessionID = o.tree.session.identity.SessionID
		}
		o.node.mu.Unlock()
		infos = append(infos, info)
	}
	slices.SortFunc(infos, func(a, b OpenInfo) int { return cmp.Compare(a.ID, b.ID) })
	return infos
}

// CloseOpen aborts the open with the given OpenInfo.ID and reports whether it existed.
func (s *Server) CloseOpen(id uint64) bool {
	for _, o := range s.nodes.listOpens() {
		if o.id.Persistent == id {
			return s.abortOpen(o)
		}
	}
	return false
}

// AbortOpens aborts the opens of the users whom isSelected accepts.
func (s *Server) AbortOpens(isSelected func(*security.Token) bool) {
	for _, o := range s.nodes.listOpens() {
		if isSelected(o.token) {
			s.abortOpen(o)
		}
	}
}

// GetUnknownCounts returns how often each unknown information class, create context and FSCTL was
// requested, by keys such as "fsctl 0x00090000". The number of keys is bounded.
func (s *Server) GetUnknownCounts() map[string]uint64 {
	s.unknown.mu.Lock()
	defer s.unknown.mu.Unlock()
	return maps.Clone(s.unknown.counts)
}

const maxUnknownKeys = 256

type unknownCounter struct {
	mu     sync.Mutex
	counts map[string]uint64
}

func (c *unknownCounter) record(format string, arguments ...any) {
	key := fmt.Sprintf(format, arguments...)
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.counts == nil {
		c.counts = map[string]uint64{}
	}
	if c.counts[key] == 0 && len(c.counts) >= maxUnknownKeys {
		key = "other"
	}
	c.counts[key]++
}

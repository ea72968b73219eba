package files

import (
	"context"
	"slices"

	"sitefs/internal/filesystem/vfs"
	"sitefs/internal/server/smb/files/names"
	"sitefs/internal/server/smb/wire"
)

const (
	metadataFilter = filterAttributes | filterLastWrite | filterLastAccess | filterCreation | filterEA | filterSecurity
	contentFilter  = metadataFilter | filterSize | filterStreamName | filterStreamSize | filterStreamWrite
)

// handleEvent applies a change that no SMB client of this server made. Local commands break leases and
// notify watchers themselves, because they know more precisely what changed.
func (s *Server) handleEvent(event vfs.Event) {
	for _, id := range event.DisplacedNodes {
		if n := s.nodes.find(id); n != nil {
			s.invalidateNode(n, vfs.Event{Kind: vfs.EventRemoved})
		}
	}
	if event.Origin != nil {
		return
	}
	if n := s.nodes.find(event.Node); event.Node != 0 && n != nil {
		s.invalidateNode(n, event)
	}
	s.followAncestors(event)
	entry := change{filter: getNameFilter(event.IsDirectory), path: event.Path}
	switch event.Kind {
	case vfs.EventAdded:
		entry.action = actionAdded
	case vfs.EventRemoved:
		entry.action = actionRemoved
	case vfs.EventModified:
		entry.action, entry.filter = actionModified, contentFilter
	case vfs.EventMetadataChanged:
		entry.action, entry.filter = actionModified, metadataFilter
	case vfs.EventRenamed:
		for _, id := range event.OpenDescendants {
			if n := s.nodes.find(id); n != nil {
				s.invalidateNode(n, vfs.Event{Kind: vfs.EventRenamed})
			}
		}
		s.watchers.publishRename(event.OldPath, event.Path, event.IsDirectory)
		return
	case vfs.EventRescan:
		s.startTask(func() {
			if !event.AreOpenFilesItemized {
				s.invalidateAllNodes()
			}
			for _, w := range s.watchers.updatePaths("") {
				w.addChanges()
			}
		})
		return
	}
	s.watchers.publish(entry)
}

func (s *Server) invalidateAllNodes() {
	for _, n := range s.nodes.listDescendants("") {
		s.invalidateNode(n, vfs.Event{Kind: vfs.EventRescan})
	}
}

// invalidateNode revokes all caching of n. It never waits for a client.
func (s *Server) invalidateNode(n *node, event vfs.Event) {
	kind := event.Kind
	n.mu.Lock()
	defer n.mu.Unlock()
	if event.HasNewData {
		s.cancelDelete(n, &n.unnamed)
	}
	for _, name := range event.WrittenStreams {
		if target := n.findStream(name); target != nil {
			s.cancelDelete(n, target)
		}
	}
	for _, o := range n.opens {
		isOtherStream := kind == vfs.EventModified && event.HasSameData && !o.isNamedStream
		if kind != vfs.EventMetadataChanged && kind != vfs.EventRenamed && !isOtherStream {
			o.isSuperseded = true
		}
		o.precedesSave = false
		if kind == vfs.EventRemoved && o.watcher != nil {
			o.watcher.completeRequests(wire.StatusDeletePending)
		}
		if o.lease != nil {
			s.revokeLease(o.lease)
		}
	}
}

// cancelDelete clears the pending delete and each deleteOnClose of target, because they apply to content that
// another site has replaced. The caller holds n.mu.
func (s *Server) cancelDelete(n *node, target *stream) {
	if target.isDeletePending && (!n.isBusy || target != &n.unnamed) {
		target.isDeletePending = false
		// A request between the change and its event has cleared what vfs.RemoteChanges says about it.
		s.startTask(func() { _ = s.storeRecords(n) }) // A record that cannot be stored is removed.
	}
	for _, o := range n.opens {
		if o.stream == target {
			o.deleteOnClose = false
		}
	}
}

// isRemovedDirectory reports whether another site has removed the directory of o, so that its path may lead
// to another directory.
func (s *Server) isRemovedDirectory(o *open) bool {
	o.node.mu.Lock()
	mayBeRemoved := o.isSuperseded
	o.node.mu.Unlock()
	if !mayBeRemoved {
		return false
	}
	handle, err := s.fileSystem.Open(context.Background(), o.client, o.handle.Path(), vfs.OpenOptions{})
	if err != nil {
		return true
	}
	defer s.discardHandle(handle)
	return handle.Node() != o.node.id
}

// followAncestors gives the watchers above a change the paths that its event uses.
func (s *Server) followAncestors(event vfs.Event) {
	for _, ancestor := range event.OpenAncestors {
		n := s.nodes.find(ancestor.Node)
		if n == nil || s.watchers.count.Load() == 0 {
			continue
		}
		path := event.Path
		for range ancestor.Distance {
			path = names.GetParent(path)
		}
		n.mu.Lock()
		if index := slices.IndexFunc(n.opens, func(o *open) bool { return o.watcher != nil }); index >= 0 {
			s.watchers.followRename(n.opens[index].watcher, path)
		}
		n.mu.Unlock()
	}
}

package files

import (
	"cmp"
	"slices"
	"sync"
	"sync/atomic"

	"sitefs/internal/filesystem/vfs"
	"sitefs/internal/platform"
	"sitefs/internal/server/smb/files/names"
	"sitefs/internal/server/smb/files/rangelock"
)

// node is the shared state of the opens of one file or directory.
type node struct {
	// writeSequence counts the completed changes of the content.
	writeSequence atomic.Uint64

	runtime        platform.Runtime
	id             vfs.NodeID
	referenceCount int // Guarded by the mutex of the node's shard.
	// metadataMu serializes read-modify-write changes of stored metadata. It is taken before mu.
	metadataMu platform.TaskMutex

	mu    sync.Mutex
	opens []*open
	// activeCount is the number of opens that have not begun to close.
	activeCount  int
	unnamed      stream
	namedStreams []*stream
	// isBusy makes new opens wait while the file or one of its streams is removed or replaced.
	isBusy bool
	// changed, if not nil, is set at the next change that can end a wait.
	changed platform.Event
}

// stream is the shared state of the opens of one stream. It is guarded by node.mu.
type stream struct {
	name        string
	openCount   int
	activeCount int
	// modifiedCount is the number of opens that have changed the content.
	modifiedCount int
	sharing       shareCounts
	locks         rangelock.Table
	leases        []*lease
	// allocationSize is the preallocation that a client asked for. No space is reserved for it.
	allocationSize  int64
	isDeletePending bool
	deleter         vfs.Client
	// isDeleteRecorded means that the file system knows of the pending delete.
	isDeleteRecorded bool
	// hasRefusedRecreate is set once the pending delete has failed a create by its own client.
	hasRefusedRecreate bool
}

// getChangeSignal returns an event that the next broadcast sets. The caller holds mu.
func (n *node) getChangeSignal() platform.Event {
	if n.changed == nil {
		n.changed = n.runtime.NewEvent()
	}
	return n.changed
}

// broadcast wakes the requests that wait on n. The caller holds mu.
func (n *node) broadcast() {
	if n.changed != nil {
		n.changed.Set()
		n.changed = nil
	}
}

// findStream returns the state of the named stream, or nil if it is not open. The caller holds mu.
func (n *node) findStream(name string) *stream {
	if name == "" {
		return &n.unnamed
	}
	for _, candidate := range n.namedStreams {
		if names.IsEqual(candidate.name, name) {
			return candidate
		}
	}
	return nil
}

// addOpen registers o, whose stream may be new. The caller holds mu.
func (n *node) addOpen(o *open) {
	if o.stream.openCount == 0 && o.stream != &n.unnamed {
		n.namedStreams = append(n.namedStreams, o.stream)
	}
	o.node, o.index = n, len(n.opens)
	n.opens = append(n.opens, o)
	n.activeCount++
	o.stream.activeCount++
	o.stream.openCount++
	o.stream.sharing.add(o.access, o.shareAccess, 1)
}

// removeOpen unregisters o, which has begun to close. The caller holds mu.
func (n *node) removeOpen(o *open) {
	last := n.opens[len(n.opens)-1]
	n.opens[o.index], last.index = last, o.index
	n.opens = slices.Delete(n.opens, len(n.opens)-1, len(n.opens))
	o.stream.sharing.add(o.access, o.shareAccess, -1)
	if o.isModified {
		o.stream.modifiedCount--
	}
	if o.stream.openCount--; o.stream.openCount == 0 {
		o.stream.allocationSize = 0
		n.namedStreams = slices.DeleteFunc(n.namedStreams, func(other *stream) bool { return other == o.stream })
	}
}

const nodeShardCount = 256

// nodeTable holds the nodes that are open or being opened.
type nodeTable struct {
	runtime platform.Runtime
	shards  [nodeShardCount]nodeShard
	// removalCount orders removals and replacements against the lookups of concurrent opens.
	removalCount atomic.Uint64
}

type nodeShard struct {
	mu    sync.Mutex
	nodes map[vfs.NodeID]*node
	// lastRemoval is the removalCount after the latest removal of one of the shard's nodes.
	lastRemoval atomic.Uint64
}

func (t *nodeTable) getShard(id vfs.NodeID) *nodeShard {
	return &t.shards[uint64(id)*0x9E3779B97F4A7C15>>56]
}

// acquire returns the node for id with a reference that release drops.
func (t *nodeTable) acquire(id vfs.NodeID) *node {
	shard := t.getShard(id)
	shard.mu.Lock()
	defer shard.mu.Unlock()
	n := shard.nodes[id]
	if n == nil {
		if shard.nodes == nil {
			shard.nodes = map[vfs.NodeID]*node{}
		}
		n = &node{runtime: t.runtime, id: id}
		shard.nodes[id] = n
	}
	n.referenceCount++
	return n
}

func (t *nodeTable) release(n *node) {
	shard := t.getShard(n.id)
	shard.mu.Lock()
	defer shard.mu.Unlock()
	if n.referenceCount--; n.referenceCount == 0 {
		delete(shard.nodes, n.id)
	}
}

// find returns the node for id without a reference, or nil.
func (t *nodeTable) find(id vfs.NodeID) *node {
	shard := t.getShard(id)
	shard.mu.Lock()
	defer shard.mu.Unlock()
	return shard.nodes[id]
}

// recordRemoval makes opens that have looked up the former name of n repeat the lookup.
func (t *nodeTable) recordRemoval(n *node) {
	shard := t.getShard(n.id)
	shard.mu.Lock()
	defer shard.mu.Unlock()
	shard.lastRemoval.Store(t.removalCount.Add(1))
}

// endRemoval ends the busy state of n. The caller holds n.mu.
func (t *nodeTable) endRemoval(n *node) {
	t.recordRemoval(n)
	n.isBusy = false
	n.broadcast()
}

// mayBeRemoved reports whether n may have been removed since removalCount had the given value.
func (t *nodeTable) mayBeRemoved(n *node, removalCount uint64) bool {
	return t.getShard(n.id).lastRemoval.Load() > removalCount
}

// listNodes returns the nodes in an order that depends only on their IDs.
func (t *nodeTable) listNodes() []*node {
	var nodes []*node
	for index := range t.shards {
		shard, startIndex := &t.shards[index], len(nodes)
		shard.mu.Lock()
		for _, n := range shard.nodes {
			nodes = append(nodes, n)
		}
		shard.mu.Unlock()
		slices.SortFunc(nodes[startIndex:], func(a, b *node) int { return cmp.Compare(a.id, b.id) })
	}
	return nodes
}

func (t *nodeTable) listOpens() []*open {
	var opens []*open
	for _, n := range t.listNodes() {
		n.mu.Lock()
		opens = append(opens, n.opens...)
		n.mu.Unlock()
	}
	return opens
}

// listDescendants returns the open nodes beneath directory, without previous versions.
func (t *nodeTable) listDescendants(directory string) []*node {
	return slices.DeleteFunc(t.listNodes(), func(n *node) bool {
		var handle vfs.Handle
		n.mu.Lock()
		if len(n.opens) > 0 && !n.opens[0].isPreviousVersion() {
			handle = n.opens[0].handle
		}
		n.mu.Unlock()
		if handle == nil {
			return true
		}
		relativePath, _ := names.TrimDirectory(handle.Path(), directory)
		return relativePath == ""
	})
}

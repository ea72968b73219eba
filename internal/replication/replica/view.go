package replica

import (
	"cmp"
	"fmt"
	"io/fs"
	"slices"
	"strings"

	"sitefs/internal/filesystem/namespace"
	"sitefs/internal/platform"
	"sitefs/internal/storage/index"
	"sitefs/internal/storage/record"
)

// maxAncestorCount bounds a walk to the root, so that a cycle cannot hang it.
const maxAncestorCount = 1 << 16

// Node is what a name shows.
type Node struct {
	// Version is the file or tombstone, with its content located, or nil if the name never held one.
	Version *record.Version
	// Directory is the live directory at the name. It takes precedence over Version.
	Directory *record.Directory
	// IsPending is set if Version is not stored yet.
	IsPending bool
	// ArrivedRecently is set if Version came through the feed within the arrival window, also across
	// restarts. It includes this site's own stored versions and its new conflict copies.
	ArrivedRecently bool
	// Sequence is the feed position at which Version arrived, or 0 if it is pending.
	Sequence uint64
}

// IsLive reports whether the name shows a file or a directory.
func (n Node) IsLive() bool { return n.Directory != nil || namespace.IsLive(n.Version) }

// View reads the local view. It is valid only during the callback that received it.
type View struct {
	replica *Replica
	// requiredLock is the argument of the last LockDirectory. heldLock is held together with writerMu.
	requiredLock, heldLock *platform.RWMutex
	// reconciledID is the scope of the Reconcile whose callback is running, or 0.
	reconciledID uint64
	// hasFrozenOthers is set while that Reconcile holds reconcileCommitMu exclusively.
	hasFrozenOthers bool
}

// Lookup returns what key shows.
func (v *View) Lookup(key namespace.Key) (Node, error) {
	key.DirectoryID = v.ResolveDirectoryID(key.DirectoryID)
	entry, err := v.GetEntry(key)
	if err != nil {
		return Node{}, err
	}
	var directory *record.Directory
	if !namespace.IsLive(entry.GetVersion()) { // The index never has a live file and a directory at one name.
		if directory, err = v.replica.config.Index.GetSubdirectory(key); err != nil {
			return Node{}, err
		}
	}
	return v.showName(key, entry, directory, v.replica.locateCachedVersion)
}

func (r *Replica) locateCachedVersion(entry *record.Entry) *record.Version {
	const typicalEntryBytes = 1 << 10
	version, isCached := r.locatedVersions.Get(entry)
	if !isCached {
		version = namespace.LocateVersion(entry)
		r.locatedVersions.Set(entry, version, typicalEntryBytes+estimateMetadataBytes(version.GetMetadata()))
	}
	return version
}

// Position returns the last applied feed sequence.
func (v *View) Position() uint64 { return v.replica.Position() }

// FormatVersion returns the volume's format version.
func (v *View) FormatVersion() uint32 { return v.replica.FormatVersion() }

// FormatVersion is View.FormatVersion without a lock.
func (r *Replica) FormatVersion() uint32 { return r.config.Index.FormatVersion() }

// GetEntry returns the stored head of key, ignoring pending changes, or nil.
func (v *View) GetEntry(key namespace.Key) (*record.Entry, error) {
	if entry := v.replica.early.Entries[key]; entry != nil {
		return entry, nil
	}
	return v.replica.config.Index.GetEntry(key)
}

// GetDeferredOutcome returns the next head of key if it is stored but waits for its predecessors, or nil.
func (v *View) GetDeferredOutcome(key namespace.Key) *record.Entry {
	return v.replica.config.Index.GetDeferredOutcome(key)
}

// IsPutEmbedded reports whether the object of a deferred outcome embeds the put of key on top of baseGeneration.
func (v *View) IsPutEmbedded(key namespace.Key, baseGeneration uint64) bool {
	isPut := func(put *record.PutReference) bool {
		return put.ObjectSize > 0 && put.BaseGeneration == baseGeneration && namespace.NewKey(key.DirectoryID, put.Name) == key
	}
	return slices.ContainsFunc(v.replica.config.Index.GetOpenIntent(key).GetSuccessorNames(), func(name string) bool {
		outcome := v.GetDeferredOutcome(namespace.Key{DirectoryID: key.DirectoryID, Name: name})
		return slices.ContainsFunc(outcome.GetVersion().GetPredecessors(), isPut)
	})
}

// showName puts the pending changes of key on top of its indexed entry and directory.
func (v *View) showName(key namespace.Key, entry *record.Entry, directory *record.Directory, locate func(*record.Entry) *record.Version) (Node, error) {
	r := v.replica
	node, err := v.showFile(key, entry, locate)
	if local := r.overlay.byName.get(key); local != nil {
		node.Directory = local
	} else if directory != nil && r.overlay.byID[directory.Id] == nil && !namespace.IsLive(node.Version) {
		node.Directory = directory
	}
	return node, err
}

// GetDirectory returns a live directory, or nil.
func (v *View) GetDirectory(id uint64) (*record.Directory, error) {
	directory, err := v.replica.getDirectory(v.ResolveDirectoryID(id))
	if directory.GetIsRemoved() {
		return nil, err
	}
	return directory, err
}

// GetRemovedDirectory returns the last state of a directory for which GetDirectory returns nil. An unknown one has only its ID.
func (v *View) GetRemovedDirectory(id uint64) (*record.Directory, error) {
	directory, err := v.replica.getDirectory(v.ResolveDirectoryID(id))
	return cmp.Or(directory, &record.Directory{Id: id, IsRemoved: true}), err
}

// ResolveDirectoryID returns the directory that id was merged into, or id.
func (v *View) ResolveDirectoryID(id uint64) uint64 {
	if target, isMerged := v.replica.getMergeTarget(id); isMerged {
		return target
	}
	return id
}

// GetPath returns the slash-separated path of a directory, or the last path of a removed one. The
// root's is empty. The error matches fs.ErrNotExist if the directory is unknown.
func (v *View) GetPath(directoryID uint64) (string, error) {
	ancestors, err := v.replica.listAncestors(v.ResolveDirectoryID(directoryID))
	names := make([]string, 0, len(ancestors))
	for _, directory := range slices.Backward(ancestors) {
		names = append(names, directory.Name)
	}
	return strings.Join(names, "/"), err
}

// GetChildPath returns the path of name in a directory, or name alone if the directory is unknown.
func (v *View) GetChildPath(directoryID uint64, name string) string {
	if directoryPath, _ := v.GetPath(directoryID); directoryPath != "" {
		return directoryPath + "/" + name
	}
	return name
}

// listAncestors returns a directory and its parents, without the root.
func (r *Replica) listAncestors(id uint64) ([]*record.Directory, error) {
	var ancestors []*record.Directory
	for id != namespace.RootID {
		directory, err := r.getDirectory(id)
		if err != nil {
			return ancestors, err
		}
		if directory == nil || len(ancestors) == maxAncestorCount {
			return ancestors, fmt.Errorf("directory %016x is not connected to the root: %w", id, fs.ErrNotExist)
		}
		ancestors = append(ancestors, directory)
		id = directory.ParentId
	}
	return ancestors, nil
}

// List returns up to limit live children whose folded names sort after afterName.
func (v *View) List(directoryID uint64, afterName string, limit int) ([]Node, error) {
	directoryID = v.ResolveDirectoryID(directoryID)
	var nodes []Node
	// Pending deletes can hide any number of indexed children, so pages grow until one is visible.
	for pageSize := limit; len(nodes) < limit; pageSize = max(limit, min(2*pageSize, 4096)) {
		children, err := v.replica.config.Index.ListSharedChildren(directoryID, afterName, pageSize)
		if err != nil {
			return nil, err
		}
		localNames := v.listLocalNames(directoryID, afterName, pageSize)
		nodes = slices.Grow(nodes, min(limit-len(nodes), len(children)+len(localNames)))
		// Each source is complete for the first pageSize names of the merged order.
		for range pageSize {
			var child index.Child
			switch {
			case len(nodes) == limit || len(children) == 0 && len(localNames) == 0:
				return nodes, nil
			case len(localNames) == 0 || len(children) > 0 && children[0].FoldedName <= localNames[0]:
				child = children[0]
				afterName = child.FoldedName
				children = children[1:]
			default:
				afterName = localNames[0]
			}
			if len(localNames) > 0 && localNames[0] == afterName {
				localNames = localNames[1:]
			}
			locate := func(*record.Entry) *record.Version { return child.Version }
			key := namespace.Key{DirectoryID: directoryID, Name: afterName}
			if entry := v.replica.early.Entries[key]; entry != nil {
				child.Entry, locate = entry, v.replica.locateCachedVersion
			}
			node, err := v.showName(key, child.Entry, child.Directory, locate)
			if err != nil {
				return nil, err
			}
			if node.IsLive() {
				nodes = append(nodes, node)
			}
		}
	}
	return nodes, nil
}

// listLocalNames returns, sorted, at least the first limit names with pending changes or early outcomes.
func (v *View) listLocalNames(directoryID uint64, afterName string, limit int) []string {
	names := appendNames(nil, v.replica.pending.queues, directoryID, afterName, limit)
	names = appendNames(names, v.replica.overlay.byName, directoryID, afterName, limit)
	for key := range v.replica.early.Entries {
		if key.DirectoryID == directoryID && key.Name > afterName {
			names = append(names, key.Name)
		}
	}
	slices.Sort(names)
	return slices.Compact(names)
}

func appendNames[T any](names []string, tree keyTree[T], directoryID uint64, afterName string, limit int) []string {
	tree.visitDirectory(directoryID, afterName, func(key namespace.Key, _ T) bool {
		names = append(names, key.Name)
		limit--
		return limit > 0
	})
	return names
}

// GetShownContent returns the content of the live file at key, or nil. It is not retained.
func (r *Replica) GetShownContent(key namespace.Key) (content *record.Content, err error) {
	err = r.Read(func(view *View) error {
		shown, err := view.Lookup(key)
		content = shown.Version.GetContent()
		return err
	})
	return content, err
}

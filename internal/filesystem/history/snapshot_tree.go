package history

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"sitefs/internal/filesystem/merge"
	"sitefs/internal/filesystem/namespace"
	"sitefs/internal/filesystem/vfs"
	"sitefs/internal/replication/replica"
	"sitefs/internal/storage/index"
	"sitefs/internal/storage/record"
)

// This file serves the inside of a named snapshot from the index. Only reading content needs the store.

// snapshotNode is a file or directory of tree. info has the descriptor that it stored or inherited then.
type snapshotNode struct {
	tree index.Tree
	index.Child
	info vfs.Info
}

func (n snapshotNode) getNode() replica.Node {
	return replica.Node{Directory: n.Directory, Version: namespace.LocateVersion(n.Entry)}
}

func describeSnapshotChild(tree index.Tree, child index.Child, parentDescriptor []byte) (node snapshotNode, err error) {
	node = snapshotNode{tree: tree, Child: child}
	node.info = vfs.DescribeNode(node.getNode())
	node.info.FileID = deriveFileID(fmt.Sprint(tree.Snapshot.Id, node.info.FileID, child.Entry.GetDirectoryId(), child.FoldedName))
	metadata := cmp.Or(child.Directory.GetMetadata(), child.Entry.GetVersion().GetMetadata())
	node.info.SecurityDescriptor, err = merge.InheritDescriptor(parentDescriptor, metadata, child.Directory != nil)
	return node, err
}

// getSnapshotRoot returns the directory that entry shows, with the name of entry and the time of its snapshot.
func (r *Reader) getSnapshotRoot(entry snapshotEntry) (snapshotNode, error) {
	tree := r.config.Index.OpenTree(entry.snapshot)
	var directories []*record.Directory
	for id := entry.directoryID; ; id = directories[len(directories)-1].ParentId {
		directory, err := tree.GetDirectory(id)
		if err != nil {
			return snapshotNode{}, err
		}
		if directories = append(directories, directory); id == entry.snapshot.DirectoryId {
			break
		}
	}
	descriptor := entry.snapshot.SecurityDescriptor
	var err error
	for _, directory := range slices.Backward(directories[:len(directories)-1]) {
		if descriptor, err = merge.InheritDescriptor(descriptor, directory.Metadata, true); err != nil {
			return snapshotNode{}, err
		}
	}
	root, err := describeSnapshotChild(tree, index.Child{Directory: directories[0]}, descriptor)
	root.info.Name, root.info.SecurityDescriptor, root.info.WriteTime = entry.name, descriptor, namespace.ConvertToFileTime(entry.snapshot.Time)
	return root, err
}

// getStoredName suits namespace.FindStoredName, for the directory n.
func (n snapshotNode) getStoredName(name string) (string, error) {
	child, err := n.tree.GetChild(namespace.NewKey(n.Directory.Id, name))
	return child.Entry.GetVersion().GetName() + child.Directory.GetName(), err
}

func (n snapshotNode) findChild(name string) (snapshotNode, error) {
	storedName, err := namespace.FindStoredName(name, n.getStoredName)
	if storedName == "" || err != nil {
		return snapshotNode{}, cmp.Or(err, vfs.ErrNotFound)
	}
	child, err := n.tree.GetChild(namespace.NewKey(n.Directory.Id, storedName))
	if err != nil {
		return snapshotNode{}, err
	}
	return describeSnapshotChild(n.tree, child, n.info.SecurityDescriptor)
}

func (r *Reader) listSnapshotChildren(directory snapshotNode, afterName string, limit int) ([]listedEntry, error) {
	children, err := directory.tree.ListChildren(directory.Directory.Id, namespace.FoldName(afterName), limit)
	entries := make([]listedEntry, len(children))
	for index := 0; index < len(children) && err == nil; index++ {
		var child snapshotNode
		if child, err = describeSnapshotChild(directory.tree, children[index], directory.info.SecurityDescriptor); err == nil {
			child.info.ListedName, err = namespace.SelectListedName(child.info.Name, directory.getStoredName)
		}
		entries[index] = r.newListedNode(child)
	}
	return entries, err
}

func (r *Reader) newListedNode(node snapshotNode) listedEntry {
	return listedEntry{node.info, func(_ context.Context, h *handle) error { return r.describeSnapshotNode(h, node) }}
}

// describeSnapshotNode gives h the description of node, and the current descriptors that limit the access to it.
func (r *Reader) describeSnapshotNode(h *handle, node snapshotNode) error {
	h.node, h.info = node.getNode(), node.info
	return r.config.Replica.Read(func(view *replica.View) (err error) {
		if node.Directory != nil {
			h.currentDescriptors, err = view.ListCurrentDirectoryDescriptors(node.Directory.Id)
		} else {
			h.currentDescriptors, err = view.ListCurrentFileDescriptors(node.Entry.DirectoryId, node.Entry.Version)
		}
		return err
	})
}

// openSnapshotNode completes h with what relativePath was in entry.
func (r *Reader) openSnapshotNode(ctx context.Context, h *handle, entry snapshotEntry, relativePath string) error {
	node, err := r.getSnapshotRoot(entry)
	for name := range strings.FieldsFuncSeq(relativePath, func(character rune) bool { return character == '/' }) {
		if err != nil || node.Directory == nil {
			return cmp.Or(convertToPathError(err), vfs.ErrPathNotFound)
		}
		node, err = node.findChild(name)
	}
	if err != nil {
		return err
	}
	if err := r.describeSnapshotNode(h, node); err != nil {
		return err
	}
	if node.Directory != nil {
		h.listPage = func(afterName string, limit int) ([]listedEntry, error) {
			return r.listSnapshotChildren(node, afterName, limit)
		}
		return nil
	}
	return r.selectSnapshotCopy(ctx, h, node.Entry)
}

// selectSnapshotCopy makes h read the copy of entry in a restored backup, which lacks noncurrent objects.
func (r *Reader) selectSnapshotCopy(ctx context.Context, h *handle, entry *record.Entry) error {
	current, err := r.config.Index.GetEntry(namespace.GetEntryKey(entry))
	if err != nil || HaveSameObject(entry, current) || !r.config.NeedsSnapshotCopies(ctx) {
		return err
	}
	h.node.Version = namespace.CopyVersion(h.node.Version)
	// After an error the content may still be cached, and otherwise the read fails.
	h.node.Version.Content, _ = LocateSnapshotCopy(ctx, r.config.Store, r.config.Prefix, h.node.Version.Content)
	return nil
}

// convertToPathError returns the error for a path of which an earlier component has failed with err.
func convertToPathError(err error) error {
	if errors.Is(err, vfs.ErrNotFound) {
		return vfs.ErrPathNotFound
	}
	return err
}

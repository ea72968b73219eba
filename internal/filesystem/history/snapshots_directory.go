package history

import (
	"cmp"
	"context"
	"fmt"
	"path"
	"regexp"
	"slices"
	"strings"
	"unicode/utf8"

	"sitefs/internal/filesystem/namespace"
	"sitefs/internal/filesystem/vfs"
	"sitefs/internal/replication/replica"
	"sitefs/internal/storage/record"
)

// This file implements vfs.SnapshotsDirectoryName. In each directory it holds a subdirectory for every named snapshot
// that contains the directory, and for those of the removed directories that it is the nearest live ancestor of.

const (
	// maxSnapshotNameLength leaves room for the suffixes of FormatSnapshotName, even if every character is a surrogate pair.
	maxSnapshotNameLength = 80
	incompleteSuffix      = " (incomplete)"
)

// snapshotSuffixPattern matches the ends that FormatSnapshotName adds.
var snapshotSuffixPattern = regexp.MustCompile(`\((incomplete|.*, [0-9a-f]{8})\)$`)

// ValidateSnapshotName returns an error unless name suits a new named snapshot.
func ValidateSnapshotName(name string) error {
	switch length := utf8.RuneCountInString(name); {
	case length == 0 || length > maxSnapshotNameLength:
		return fmt.Errorf("the snapshot's name has %d characters, expected 1 to %d", length, maxSnapshotNameLength)
	case namespace.EscapeName(name, 1) != name:
		return fmt.Errorf("the snapshot's name %q ends with a dot or is that of a device, so Windows could not open it", name)
	case snapshotSuffixPattern.MatchString(namespace.FoldName(name)):
		return fmt.Errorf("the snapshot's name %q ends like the names that %s derives", name, vfs.SnapshotsDirectoryName)
	}
	return namespace.ValidateName(name)
}

// FormatSnapshotName returns the name of snapshot in the vfs.SnapshotsDirectoryName of directoryID.
func FormatSnapshotName(snapshot *record.NamedSnapshot, directoryID uint64) string {
	name := snapshot.Name
	if directoryID != snapshot.DirectoryId {
		name += fmt.Sprintf(" (%.32s, %08x)", path.Base(cmp.Or(snapshot.Path, "all")), snapshot.Id>>32)
	}
	if len(snapshot.UnconfirmedSites) > 0 {
		name += incompleteSuffix
	}
	return name
}

// FindSnapshotHolder returns the directory that offers the whole of snapshot: its own, or else the nearest live ancestor.
func FindSnapshotHolder(view *replica.View, snapshot *record.NamedSnapshot) (directoryID uint64, _ error) {
	directories, err := view.ListPathDirectories(snapshot.DirectoryId)
	for _, directory := range directories {
		if directory.GetIsRemoved() {
			break
		}
		directoryID = directory.GetId()
	}
	return directoryID, err
}

// snapshotEntry is a subdirectory of vfs.SnapshotsDirectoryName, which shows directoryID as it was in snapshot.
type snapshotEntry struct {
	name        string
	snapshot    *record.NamedSnapshot
	directoryID uint64
}

func (r *Reader) listContainingEntries(directoryID uint64) (entries []snapshotEntry, _ error) {
	snapshots, err := r.config.Index.ListContainingSnapshots(directoryID)
	for _, snapshot := range snapshots {
		entries = append(entries, snapshotEntry{FormatSnapshotName(snapshot, directoryID), snapshot, directoryID})
	}
	return entries, err
}

// listRemovedEntries returns the snapshots of removed directories that directoryID offers, if isSelected accepts their names.
func (r *Reader) listRemovedEntries(directoryID uint64, isSelected func(name string) bool) (entries []snapshotEntry, _ error) {
	snapshots, err := r.config.Index.ListNamedSnapshots()
	for index := 0; index < len(snapshots) && err == nil; index++ {
		snapshot, name := snapshots[index], FormatSnapshotName(snapshots[index], directoryID)
		if snapshot.DirectoryId == directoryID || !isSelected(name) {
			continue
		}
		var holderID uint64
		err = r.config.Replica.Read(func(view *replica.View) (err error) {
			holderID, err = FindSnapshotHolder(view, snapshot)
			return err
		})
		if holderID == directoryID {
			entries = append(entries, snapshotEntry{name, snapshot, snapshot.DirectoryId})
		}
	}
	return entries, err
}

// findSnapshotEntry prefers a containing snapshot, since a directory can be moved above one that has been removed since.
func (r *Reader) findSnapshotEntry(directoryID uint64, name string) (snapshotEntry, error) {
	hasName := func(other string) bool { return namespace.FoldName(other) == namespace.FoldName(name) }
	entries, err := r.listContainingEntries(directoryID)
	if entries = slices.DeleteFunc(entries, func(entry snapshotEntry) bool { return !hasName(entry.name) }); len(entries) == 0 && err == nil {
		entries, err = r.listRemovedEntries(directoryID, hasName)
	}
	if len(entries) == 0 || err != nil {
		return snapshotEntry{}, cmp.Or(err, vfs.ErrNotFound)
	}
	return entries[0], nil
}

// openSnapshotsPath completes h, whose path is directory, vfs.SnapshotsDirectoryName and rest.
func (r *Reader) openSnapshotsPath(ctx context.Context, h *handle, directory, rest string) error {
	var holder replica.Node
	var descriptor []byte
	err := r.config.Replica.Read(func(view *replica.View) (err error) {
		if _, holder, err = view.LookupPath(directory); holder.Directory == nil {
			return cmp.Or(err, vfs.ErrPathNotFound)
		}
		descriptor, err = view.ResolveDirectoryDescriptor(holder.Directory.Id)
		return err
	})
	if err != nil {
		return err
	}
	if rest == "" {
		h.info = r.describeNameDirectory(h.path)
		h.info.SecurityDescriptor = descriptor
		h.list = func(context.Context) ([]listedEntry, error) { return r.listSnapshotEntries(holder.Directory.Id) }
		return nil
	}
	name, rest, _ := strings.Cut(rest, "/")
	entry, err := r.findSnapshotEntry(holder.Directory.Id, name)
	if err != nil {
		return err
	}
	return r.openSnapshotNode(ctx, h, entry, rest)
}

func (r *Reader) listSnapshotEntries(directoryID uint64) (listed []listedEntry, _ error) {
	containing, containingErr := r.listContainingEntries(directoryID)
	removed, err := r.listRemovedEntries(directoryID, func(name string) bool {
		return !slices.ContainsFunc(containing, func(entry snapshotEntry) bool { return entry.name == name })
	})
	if err = cmp.Or(containingErr, err); err != nil {
		return nil, err
	}
	for _, entry := range slices.Concat(containing, removed) {
		root, err := r.getSnapshotRoot(entry)
		if err != nil {
			return nil, err
		}
		listed = append(listed, r.newListedNode(root))
	}
	return listed, nil
}

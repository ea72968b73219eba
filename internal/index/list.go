package index

import (
	"fmt"

	"google.golang.org/protobuf/proto"

	"sitefs/internal/namespace"
	"sitefs/internal/record"
)

// Child is a live file or a live directory. Exactly one of Entry and Directory is set.
type Child struct {
	FoldedName string
	Entry      *record.Entry
	Directory  *record.Directory
	// Version is namespace.LocateVersion of Entry. Only ListSharedChildren sets it.
	Version *record.Version
}

// pageKey selects at most limit names of a directory.
type pageKey struct {
	directoryID     uint64
	afterFoldedName string
	limit           int
}

// page is a cached listing. A directory has many, so a change removes none, and readers compare position.
type page struct {
	position uint64
	children []Child
}

// ListChildren returns at most limit live children whose folded names follow afterFoldedName.
func (x *Index) ListChildren(directoryID uint64, afterFoldedName string, limit int) ([]Child, error) {
	return readPublished(x, func(v *view) ([]Child, error) {
		return v.listNames(tableChildren, pageKey{directoryID, afterFoldedName, limit})
	})
}

// ListSharedChildren is ListChildren through a cache. The caller must not modify the result.
func (x *Index) ListSharedChildren(directoryID uint64, afterFoldedName string, limit int) ([]Child, error) {
	key, pages := pageKey{directoryID, afterFoldedName, limit}, &x.published.Load().pages
	if cached, isCached := pages.Get(key); isCached && pages.isCurrent(directoryID, cached.position) {
		return cached.children, nil
	}
	return readPublished(x, func(v *view) ([]Child, error) {
		children, err := v.listNames(tableChildren, key)
		if err != nil {
			return nil, err
		}
		const childOverheadBytes = 1400
		sizeBytes := len(afterFoldedName)
		for index, child := range children {
			children[index].Version = namespace.LocateVersion(child.Entry)
			metadata := child.Entry.GetVersion().GetMetadata()
			sizeBytes += childOverheadBytes + len(metadata.GetExtendedAttributes()) + len(metadata.GetSecurityDescriptor())
			if child.Directory != nil {
				sizeBytes += proto.Size(child.Directory)
			}
		}
		v.pages.fill(v, directoryID, key, page{v.checkpoint.Position, children}, sizeBytes)
		return children, nil
	})
}

// listNames reads a page of tableChildren or tableTombstones.
func (v *view) listNames(table byte, selected pageKey) ([]Child, error) {
	if selected.limit <= 0 {
		return nil, nil
	}
	start := append(v.formatNameKey(table, namespace.Key{DirectoryID: selected.directoryID, Name: selected.afterFoldedName}), 0)
	return listRows(v, start[:nameOffset], start, selected.limit, func(rowKey, row []byte) (child Child, err error) {
		key := parseNameKey(rowKey)
		child.FoldedName = key.Name
		if id := parseSubdirectory(row); id == 0 {
			child.Entry, err = v.decodeEntry(key, row)
		} else if child.Directory, err = v.getCachedDirectory(id); err == nil && child.Directory == nil {
			err = fmt.Errorf("%w: index has no directory %x", record.ErrCorrupt, id)
		}
		return child, err
	})
}

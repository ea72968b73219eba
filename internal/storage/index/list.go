package index

import (
	"fmt"

	"google.golang.org/protobuf/proto"

	"sitefs/internal/filesystem/namespace"
	"sitefs/internal/storage/record"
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

// listedFile is the decoded form of row.
type listedFile struct {
	Child
	row string
}

// ListChildren returns at most limit live children whose folded names follow afterFoldedName.
func (x *Index) ListChildren(directoryID uint64, afterFoldedName string, limit int) ([]Child, error) {
	return readPublished(x, func(v *view) ([]Child, error) {
		return v.listNames(tableChildren, pageKey{directoryID, afterFoldedName, limit}, v.decodeFile)
	})
}

// ListSharedChildren is ListChildren through a cache. The caller must not modify the result.
func (x *Index) ListSharedChildren(directoryID uint64, afterFoldedName string, limit int) ([]Child, error) {
	key, pages := pageKey{directoryID, afterFoldedName, limit}, &x.published.Load().pages
	if cached, isCached := pages.Get(key); isCached && pages.isCurrent(directoryID, cached.position) {
		return cached.children, nil
	}
	return readPublished(x, func(v *view) ([]Child, error) {
		children, err := v.listNames(tableChildren, key, v.decodeSharedFile)
		if err != nil {
			return nil, err
		}
		sizeBytes := len(afterFoldedName)
		for _, child := range children {
			sizeBytes += child.estimateBytes()
		}
		v.pages.fill(v, directoryID, key, page{v.checkpoint.Position, children}, sizeBytes)
		return children, nil
	})
}

func (c Child) estimateBytes() int {
	const childOverheadBytes = 1400
	metadata := c.Entry.GetVersion().GetMetadata()
	sizeBytes := childOverheadBytes + len(metadata.GetExtendedAttributes()) + len(metadata.GetSecurityDescriptor())
	if c.Directory != nil {
		sizeBytes += proto.Size(c.Directory)
	}
	return sizeBytes
}

func (v *view) decodeFile(key namespace.Key, row []byte) (Child, error) {
	entry, err := v.decodeEntry(key, row)
	return Child{FoldedName: key.Name, Entry: entry}, err
}

// decodeSharedFile is decodeFile for ListSharedChildren. It caches the files of directories that have changed recently.
func (v *view) decodeSharedFile(key namespace.Key, row []byte) (Child, error) {
	const recentBatchCount = 256
	position := v.checkpoint.Position
	isChanging := !v.pages.isCurrent(key.DirectoryID, position-min(position, recentBatchCount))
	if isChanging {
		if listed, isCached := v.listedFiles.Get(key); isCached && listed.row == string(row) {
			return listed.Child, nil
		}
	}
	child, err := v.decodeFile(key, row)
	if child.Version = namespace.LocateVersion(child.Entry); err == nil && isChanging {
		v.listedFiles.Set(key, &listedFile{child, string(row)}, child.estimateBytes()+len(row))
	}
	return child, err
}

// listNames reads a page of tableChildren or tableTombstones.
func (v *view) listNames(table byte, selected pageKey, decodeFile func(namespace.Key, []byte) (Child, error)) ([]Child, error) {
	if selected.limit <= 0 {
		return nil, nil
	}
	start := append(v.formatNameKey(table, namespace.Key{DirectoryID: selected.directoryID, Name: selected.afterFoldedName}), 0)
	return listRows(v, start[:nameOffset], start, selected.limit, func(rowKey, row []byte) (child Child, err error) {
		key, id := parseNameKey(rowKey), parseSubdirectory(row)
		if id == 0 {
			return decodeFile(key, row)
		}
		child.FoldedName = key.Name
		if child.Directory, err = v.getCachedDirectory(id); err == nil && child.Directory == nil {
			err = fmt.Errorf("%w: index has no directory %x", record.ErrCorrupt, id)
		}
		return child, err
	})
}

package vfs

import (
	"sitefs/internal/filesystem/namespace"
	"sitefs/internal/replication/replica"
	"sitefs/internal/storage/cache"
	"sitefs/internal/storage/record"
)

// A temporary file is not streamed if its directory exceeds one of these limits, since the manifest of
// each large file there would have to be loaded.
const (
	maxExaminedNameCount = 2000
	maxLargeBaseCount    = 32
	maxTotalBaseBytes    = 8 << 30
)

// newBaseLister lists what file may replace: the earlier versions of its name and, if it is temporary,
// the files that it could be renamed over.
func (v *Volume) newBaseLister(file *node) cache.BaseLister {
	return func() (bases []*record.Content, isComplete bool) {
		var listedID uint64
		err := v.readNode(file, func(view *replica.View) error {
			key := file.getKey(view)
			stored, err := view.GetLastStoredContent(key)
			if err != nil || file.isDetached {
				return err
			}
			bases = append(bases, stored)
			for _, change := range view.GetQueue(key) {
				bases = append(bases, change.GetFile().Version.Content)
			}
			directory, err := view.GetDirectory(key.DirectoryID)
			if namespace.IsTemporary(directory.GetName()) {
				listedID = directory.ParentId
			} else if namespace.IsTemporary(key.Name) {
				listedID = key.DirectoryID
			}
			isComplete = true
			return err
		})
		if err == nil && listedID != 0 {
			v.config.Replica.PreloadChildren(listedID, "", maxExaminedNameCount)
			err = v.readIn(listedID, func(view *replica.View) error {
				siblings, err := view.List(listedID, "", maxExaminedNameCount)
				for _, sibling := range siblings {
					bases = append(bases, sibling.Version.GetContent())
				}
				isComplete = len(siblings) < maxExaminedNameCount
				return err
			})
		}
		var largeCount, totalBytes int64
		for _, base := range bases {
			if base.GetSize() > cache.DefaultInlineBytes {
				largeCount, totalBytes = largeCount+1, totalBytes+base.Size
			}
		}
		return bases, err == nil && isComplete && largeCount <= maxLargeBaseCount && totalBytes <= maxTotalBaseBytes
	}
}

package vfs

import (
	"context"

	"sitefs/internal/filesystem/namespace"
	"sitefs/internal/replication/replica"
	"sitefs/internal/storage/cache"
	"sitefs/internal/storage/record"
)

// newPackAnnouncer offers the streamed packs of file to the sites that work where it will probably end up.
func (v *Volume) newPackAnnouncer(file *node) cache.PackObserver {
	return func(ctx context.Context, chunks []*record.Chunk, endOffset int64, isStored bool) {
		var key namespace.Key
		err := v.read(func(view *replica.View) error {
			key = file.getKey(view)
			directory, err := view.GetDirectory(key.DirectoryID)
			if namespace.IsTemporary(directory.GetName()) {
				key.DirectoryID = directory.ParentId
			}
			return err
		})
		if err == nil && v.config.AnnouncePack != nil {
			v.config.AnnouncePack(ctx, key.ObjectKey(), chunks, endOffset, isStored)
		}
	}
}

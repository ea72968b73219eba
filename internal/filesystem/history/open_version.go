package history

import (
	"context"
	"time"

	"sitefs/internal/filesystem/vfs"
	"sitefs/internal/storage/record"
)

// OpenVersion returns a handle of version, a save of path in directoryID that need not be stored. The ACLs that its
// file has had from since on are the handle's current descriptors.
func (r *Reader) OpenVersion(ctx context.Context, volume *vfs.Volume, path string, directoryID uint64, version *record.Version, since time.Time) (vfs.HistoryHandle, error) {
	ctx, cancel := r.config.Runtime.WithTimeout(ctx, requestTimeout)
	defer cancel()
	h := &handle{reader: r, volume: volume, path: path}
	ancestors, err := r.ListAncestors(directoryID)
	if err == nil {
		err = r.openVersion(ctx, h, Version{Version: version, DirectoryID: directoryID, Time: since}, ancestors)
	}
	if err != nil {
		return nil, err
	}
	h.releaseContent = volume.HoldContent(version.Content)
	return h, nil
}

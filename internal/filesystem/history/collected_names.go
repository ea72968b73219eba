package history

import (
	"context"
	"path"
	"time"

	"sitefs/internal/filesystem/namespace"
	"sitefs/internal/storage/index"
	"sitefs/internal/storage/objectstore"
	"sitefs/internal/storage/record"
)

// MayLackNamesBeneath is MayLackDeletedNames for the directories of lineage and all that have ever been beneath them. A collector
// keeps the entry object of a name that it removes from the index, so a directory without such an object has lost no name.
func (r *Reader) MayLackNamesBeneath(ctx context.Context, lineage Lineage, instant time.Time) (bool, error) {
	if mayLackNames, err := r.MayLackDeletedNames(instant); err != nil || !mayLackNames {
		return false, err
	}
	var pendingIDs []uint64
	for _, directory := range lineage {
		pendingIDs = append(pendingIDs, directory.Id)
	}
	for isVisited := (map[uint64]bool{}); len(pendingIDs) > 0; pendingIDs = pendingIDs[1:] {
		directoryID := pendingIDs[0]
		if isVisited[directoryID] {
			continue
		}
		if isVisited[directoryID] = true; len(isVisited) > maxCheckedDirectoryCount {
			return true, nil
		}
		isIndexed := map[string]bool{}
		addRow := func(row index.Child) {
			if row.Entry != nil {
				isIndexed[namespace.GetEntryKey(row.Entry).ObjectKey()] = true
			}
			if row.Directory != nil {
				pendingIDs = append(pendingIDs, row.Directory.Id)
			}
		}
		for _, list := range []listFunc{r.config.Index.ListChildren, r.config.Index.ListTombstones} {
			if err := visitPages(list, directoryID, addRow); err != nil {
				return false, err
			}
		}
		if err := r.visitFormerSubdirectories(namespace.Key{DirectoryID: directoryID}, func(row index.Child, _ *record.FormerLocation) { addRow(row) }); err != nil {
			return false, err
		}
		if !r.areAllObjectsIndexed(ctx, directoryID, isIndexed) {
			return true, nil
		}
	}
	return false, nil
}

// maxCheckedDirectoryCount bounds the listings of MayLackNamesBeneath, whose result for a larger tree is true.
const maxCheckedDirectoryCount = 256

// areAllObjectsIndexed reports whether isIndexed has the key of every entry object of directoryID. It is false if the listing fails.
func (r *Reader) areAllObjectsIndexed(ctx context.Context, directoryID uint64, isIndexed map[string]bool) bool {
	options := objectstore.ListOptions{Prefix: path.Dir(namespace.Key{DirectoryID: directoryID}.ObjectKey()) + "/"}
	for {
		page, err := r.config.Store.List(ctx, options)
		if err != nil {
			return false
		}
		for _, object := range page.Objects {
			if !isIndexed[object.Key] {
				return false
			}
		}
		if options.PageToken = page.NextPageToken; options.PageToken == "" {
			return true
		}
	}
}

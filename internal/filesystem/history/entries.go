// Package history reads past versions of files and past states of the tree, and serves them read-only.
package history

import (
	"context"
	"errors"
	"fmt"
	"iter"
	"time"

	"sitefs/internal/filesystem/namespace"
	"sitefs/internal/platform"
	"sitefs/internal/storage/objectstore"
	"sitefs/internal/storage/record"
)

const (
	// headerPrefixBytes covers the header of any entry object but that of a very large file.
	headerPrefixBytes = 8 << 10
	// Reads start small, because most callers need only the last few versions.
	minParallelReadCount, maxParallelReadCount = 16, 256
)

// StoredEntry is the header of one version of an entry object.
type StoredEntry struct {
	objectstore.Version
	Header *record.EntryHeader
	// LastModified is on the store's clock.
	LastModified time.Time
	// pageToken starts a listing of versions at or before this one.
	pageToken string
}

// ReadEntries yields the retained versions of the entry object of key, newest first, starting at
// versionID. That version is read before any listing, since callers often need no other. After an
// error that matches record.ErrCorrupt the sequence can continue.
func ReadEntries(ctx context.Context, runtime platform.Runtime, store objectstore.Store, key namespace.Key, versionID string) iter.Seq2[StoredEntry, error] {
	return readEntriesFromPage(ctx, runtime, store, key, versionID, 0, "")
}

// readEntriesFromPage is ReadEntries with the StoredEntry.pageToken of versionID. If the bucket lacks that ID, as
// after damage and in a copy, it starts at the newest version whose generation is at most generation.
func readEntriesFromPage(ctx context.Context, runtime platform.Runtime, store objectstore.Store, key namespace.Key, versionID string, generation uint64, pageToken string) iter.Seq2[StoredEntry, error] {
	objectKey := key.ObjectKey()
	return func(yield func(StoredEntry, error) bool) {
		options := objectstore.ListOptions{Prefix: objectKey, PageToken: pageToken}
		isStartMissing := false
		yieldVersions := func(versionIDs []string) bool {
			entries, errs := make([]StoredEntry, len(versionIDs)), make([]error, len(versionIDs))
			group := platform.NewGroup(runtime)
			for index, id := range versionIDs {
				group.Go(func() error {
					entries[index], errs[index] = ReadEntry(ctx, store, objectKey, id)
					entries[index].pageToken = options.PageToken
					return nil
				})
			}
			_ = group.Wait()
			for index, err := range errs {
				if errors.Is(err, objectstore.ErrNotFound) { // A listed version that is gone has expired.
					isStartMissing = isStartMissing || versionIDs[index] == versionID
				} else if isNewer := isStartMissing && entries[index].Header.GetGeneration() > generation; !isNewer && !yield(entries[index], err) {
					return false
				}
			}
			return true
		}
		if !yieldVersions([]string{versionID}) {
			return
		}
		isOlder, parallelCount := isStartMissing, minParallelReadCount
		for {
			page, err := store.ListVersions(ctx, options)
			if err != nil {
				yield(StoredEntry{}, fmt.Errorf("list versions of %q: %w", objectKey, err))
				return
			}
			var versionIDs []string
			for _, object := range page.Objects {
				if isOlder && object.Key == objectKey && !object.IsDeleteMarker {
					versionIDs = append(versionIDs, object.VersionID)
				}
				isOlder = isOlder || object.VersionID == versionID
			}
			for len(versionIDs) > 0 {
				group := versionIDs[:min(parallelCount, len(versionIDs))]
				if !yieldVersions(group) {
					return
				}
				versionIDs, parallelCount = versionIDs[len(group):], min(2*parallelCount, maxParallelReadCount)
			}
			if options.PageToken = page.NextPageToken; options.PageToken == "" {
				return
			}
		}
	}
}

// ReadEntry reads the header of one version of an entry object, without its payload if possible.
func ReadEntry(ctx context.Context, store objectstore.Store, objectKey, versionID string) (StoredEntry, error) {
	for options := (objectstore.GetOptions{VersionID: versionID, Length: headerPrefixBytes}); ; options.Length *= 16 {
		object, err := store.Get(ctx, objectKey, options)
		if errors.Is(err, objectstore.ErrInvalidRange) {
			err = fmt.Errorf("%w: the object is empty", record.ErrCorrupt)
		}
		if err != nil {
			return StoredEntry{}, fmt.Errorf("read %q version %q: %w", objectKey, versionID, err)
		}
		header, _, err := record.DecodeEntryHeader(object.Body)
		if errors.Is(err, record.ErrTruncated) {
			if options.Length < object.Size {
				continue
			}
			err = errors.Join(err, record.ErrCorrupt)
		}
		if err != nil {
			return StoredEntry{}, fmt.Errorf("decode %q version %q: %w", objectKey, versionID, err)
		}
		return StoredEntry{Version: object.Version, Header: header, LastModified: object.LastModified}, nil
	}
}

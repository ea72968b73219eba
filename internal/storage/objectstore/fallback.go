package objectstore

import (
	"context"
	"fmt"
	"slices"

	"sitefs/internal/platform"
)

// ListKeyVersions returns the versions of key other than delete markers, newest first, or ErrNotFound.
func ListKeyVersions(ctx context.Context, runtime platform.Runtime, store Store, key string) (versions []ObjectInfo, err error) {
	for options, hasMore := (ListOptions{Prefix: key}), true; hasMore; {
		var page Page
		err := Retry(ctx, runtime, func(ctx context.Context) (err error) {
			page, err = store.ListVersions(ctx, options)
			return err
		})
		if err != nil {
			return nil, fmt.Errorf("list the versions of %q: %w", key, err)
		}
		options.PageToken = page.NextPageToken
		hasMore = options.PageToken != ""
		for _, object := range page.Objects {
			if object.Key != key {
				hasMore = false
			} else if !object.IsDeleteMarker {
				versions = append(versions, object)
			}
		}
	}
	if len(versions) == 0 {
		return nil, fmt.Errorf("%q has no version: %w", key, ErrNotFound)
	}
	return versions, nil
}

// FindOldestVersionID returns the ID of the last of ListKeyVersions.
func FindOldestVersionID(ctx context.Context, runtime platform.Runtime, store Store, key string) (string, error) {
	versions, err := ListKeyVersions(ctx, runtime, store, key)
	if err != nil {
		return "", err
	}
	return versions[len(versions)-1].VersionID, nil
}

// ReadWithFallback calls read with versionID and, while isMiss holds for the error, with the other
// versions of key: first the current one, which a fence or a repair wrote, then from the oldest on, since a
// repeated copy of the bucket writes several. read must verify the content. If all miss, the result is the first error.
func ReadWithFallback(ctx context.Context, runtime platform.Runtime, store Store, key, versionID string, isMiss func(error) bool, read func(versionID string) error) error {
	firstErr := read(versionID)
	if !isMiss(firstErr) || versionID == "" {
		return firstErr
	}
	if err := read(""); !isMiss(err) {
		return err
	}
	versions, err := ListKeyVersions(ctx, runtime, store, key)
	if err != nil && !isMiss(err) {
		return err
	}
	for _, version := range slices.Backward(versions) {
		if version.VersionID == versionID {
			continue
		}
		if err := read(version.VersionID); !isMiss(err) {
			return err
		}
	}
	return firstErr
}

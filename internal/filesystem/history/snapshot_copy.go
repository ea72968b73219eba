package history

import (
	"context"
	"errors"

	"sitefs/internal/filesystem/namespace"
	"sitefs/internal/storage/objectstore"
	"sitefs/internal/storage/record"
)

// HaveSameObject reports whether current, which may be nil, differs from past, an earlier entry of its name, only in its metadata.
// past then needs no copy.
func HaveSameObject(past, current *record.Entry) bool {
	return current.GetGeneration() == past.Generation && current.GetVersion().GetSaveId() == past.Version.SaveId
}

// LocateSnapshotCopy returns content at its copy under record.SnapshotCopyPrefix, or unchanged if there is none or
// after an error. store is the part of the bucket under prefix.
func LocateSnapshotCopy(ctx context.Context, store objectstore.Store, prefix string, content *record.Content) (*record.Content, error) {
	if content.GetSize() == 0 {
		return content, nil
	}
	key, firstByte := record.FormatSnapshotCopyKey(content), objectstore.GetOptions{Length: 1}
	object, err := store.Get(ctx, key+record.PlainCopySuffix, firstByte)
	if err == nil {
		location := &record.Location{Key: prefix + key + record.PlainCopySuffix, VersionId: object.VersionID, IsAdopted: true}
		return &record.Content{Size: content.Size, Hash: namespace.HashAdoptedContent(location.Key, location.VersionId), Location: location}, nil
	}
	if errors.Is(err, objectstore.ErrNotFound) {
		object, err = store.Get(ctx, key, firstByte)
	}
	switch {
	case errors.Is(err, objectstore.ErrNotFound):
		return content, nil
	case err != nil:
		return content, err
	}
	return &record.Content{Size: content.Size, Hash: content.Hash, Location: &record.Location{Key: key, VersionId: object.VersionID}}, nil
}

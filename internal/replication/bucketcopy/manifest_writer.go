package bucketcopy

import (
	"bufio"
	"bytes"
	"context"
	"io"
	"math"
	"slices"
	"strings"

	"sitefs/internal/platform"
	"sitefs/internal/storage/objectstore"
)

// ManifestWriter lists a bucket that has just been copied, and writes the manifest for that copy.
type ManifestWriter struct {
	Runtime platform.Runtime
	// Bucket is the whole bucket, and Prefix the part of it that sitefs writes.
	Bucket objectstore.Store
	Prefix string
	// AssumesCopied writes ProvenanceAssumed for every key. It is for a copy whose original is gone.
	AssumesCopied bool
	// OnKey receives the current version of each plain key. It may be nil.
	OnKey func(objectstore.ObjectInfo)
}

// Write writes the manifest to output and returns the number of plain keys.
func (w ManifestWriter) Write(ctx context.Context, output io.Writer) (keyCount int, err error) {
	store := objectstore.WithPrefix(w.Bucket, w.Prefix)
	origin, err := ReadOrigin(ctx, store)
	if err != nil {
		return 0, err
	}
	ownManifest := NewManifest(w.Runtime, store, math.MaxInt)
	var entries [][entryBytes]byte
	err = objectstore.VisitVersions(ctx, w.Runtime, w.Bucket, "", func(keys [][]objectstore.ObjectInfo) error {
		for _, versions := range keys {
			current := versions[0]
			if current.IsDeleteMarker || w.Prefix != "" && strings.HasPrefix(current.Key, w.Prefix) {
				continue
			}
			earlierHashes, err := w.listEarlierHashes(ctx, origin, ownManifest, versions)
			if err != nil {
				return err
			}
			keyHash := hashText(current.Key)
			for _, versionHash := range append(earlierHashes, hashText(current.VersionID)) {
				entries = append(entries, encodeEntry(keyHash, versionHash))
			}
			if w.OnKey != nil {
				w.OnKey(current)
			}
			keyCount++
		}
		return nil
	})
	if err != nil {
		return 0, err
	}
	slices.SortFunc(entries, func(a, b [entryBytes]byte) int { return bytes.Compare(a[:], b[:]) })
	buffered := bufio.NewWriter(output) // Flush returns its first error.
	_, _ = buffered.WriteString(manifestHeader)
	for _, entry := range entries {
		_, _ = buffered.Write(entry[:])
	}
	return keyCount, buffered.Flush()
}

// listEarlierHashes identifies the first of a key's versions in the buckets that this one is a copy of. Files that
// were imported there name it by those version IDs.
func (w ManifestWriter) listEarlierHashes(ctx context.Context, origin Origin, ownManifest *Manifest, versions []objectstore.ObjectInfo) ([]truncatedHash, error) {
	if w.AssumesCopied {
		return []truncatedHash{assumedVersion}, nil
	}
	if !origin.IsCopy || origin.selectBackupVersion(versions).VersionID != versions[0].VersionID {
		return nil, nil
	}
	return ownManifest.listVersionHashes(ctx, origin, versions[0].Key)
}

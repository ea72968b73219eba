package bucketcopy

import (
	"bytes"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"slices"
	"sort"
	"sync/atomic"

	"sitefs/internal/filesystem/namespace"
	"sitefs/internal/platform"
	"sitefs/internal/replication/feed/feedpb"
	"sitefs/internal/storage/kv"
	"sitefs/internal/storage/objectstore"
	"sitefs/internal/storage/record"
)

// The manifest of a copy lists the version of each plain key that was current in the original when the copy ended.
// It is manifestHeader, followed by sorted entries.
const (
	manifestKey    = "copy-manifest"
	manifestHeader = "sitefs copy v1\n\x00"
	// An entry is a hash of the key, then a hash of the version ID or assumedVersion.
	hashBytes  = 8
	entryBytes = 2 * hashBytes
	// blockBytes is the unit of reading. It is a multiple of entryBytes, as is the length of manifestHeader.
	blockBytes = 256 << 10
)

type truncatedHash = [hashBytes]byte

// assumedVersion stands for whichever version of its key was imported last before the copy.
var assumedVersion truncatedHash

func hashText(text string) truncatedHash {
	hash := sha256.Sum256([]byte(text))
	return truncatedHash(hash[:])
}

// ErrNoManifest means that nothing shows which versions of the plain keys a copy holds.
var ErrNoManifest = errors.New("this bucket is a copy without a manifest: add one with `sitefs copy-manifest` (docs/backup.md)")

// Provenance is what a manifest says about one version of a plain key in the original bucket.
type Provenance int

// Values of Provenance.
const (
	// ProvenanceNotCopied means that the key had been overwritten or deleted.
	ProvenanceNotCopied Provenance = iota
	// ProvenanceCopied means that the copy of the key has the bytes of that version.
	ProvenanceCopied
	// ProvenanceAssumed means that the copied version was not recorded, because the copy predates format version 4 or
	// an administrator has vouched for it.
	ProvenanceAssumed
)

// Manifest reads the manifest of a copy. It is safe for concurrent use.
type Manifest struct {
	runtime platform.Runtime
	store   objectstore.Store
	// head is set once the object is found, so that a manifest can be added while gateways run.
	head   atomic.Pointer[objectstore.Object]
	blocks kv.Cache[int64, []byte]
}

// NewManifest returns the manifest in store, which is under the sitefs prefix. It caches about maxCacheBytes of it.
func NewManifest(runtime platform.Runtime, store objectstore.Store, maxCacheBytes int) *Manifest {
	return &Manifest{runtime: runtime, store: store, blocks: kv.Cache[int64, []byte]{MaxBytes: maxCacheBytes}}
}

// GetProvenance returns whether the copy that origin describes holds a version of key. The error may be ErrNoManifest.
func (m *Manifest) GetProvenance(ctx context.Context, origin Origin, key, versionID string) (Provenance, error) {
	switch versions, err := m.listVersionHashes(ctx, origin, key); {
	case err != nil:
		return ProvenanceNotCopied, err
	case slices.Contains(versions, hashText(versionID)):
		return ProvenanceCopied, nil
	case slices.Contains(versions, assumedVersion):
		return ProvenanceAssumed, nil
	}
	return ProvenanceNotCopied, nil
}

// listVersionHashes returns one hash for each earlier bucket that the copied object of key has been in.
func (m *Manifest) listVersionHashes(ctx context.Context, origin Origin, key string) (versions []truncatedHash, err error) {
	head, err := m.readHead(ctx)
	if errors.Is(err, objectstore.ErrNotFound) {
		return []truncatedHash{assumedVersion}, m.requireEarlierFormat(ctx, origin)
	} else if err != nil {
		return nil, err
	}
	keyHash, entryCount := hashText(key), (int(head.Size)-len(manifestHeader))/entryBytes
	readEntry := func(index int) (entry []byte) {
		if err == nil {
			entry, err = m.readEntry(ctx, head, index)
		}
		return entry
	}
	firstIndex := sort.Search(entryCount, func(index int) bool { return bytes.Compare(readEntry(index), keyHash[:]) >= 0 })
	for index := firstIndex; index < entryCount; index++ {
		version, isOfKey := bytes.CutPrefix(readEntry(index), keyHash[:])
		if !isOfKey {
			break
		}
		versions = append(versions, truncatedHash(version))
	}
	return versions, err
}

func (m *Manifest) readHead(ctx context.Context) (*objectstore.Object, error) {
	if m.head.Load() == nil {
		head, err := m.store.Get(ctx, manifestKey, objectstore.GetOptions{Length: int64(len(manifestHeader))})
		if err != nil && !errors.Is(err, objectstore.ErrInvalidRange) {
			return nil, err
		}
		if string(head.Body) != manifestHeader || head.Size%entryBytes != 0 {
			return nil, fmt.Errorf("%w: %s is not the output of `sitefs copy-manifest`", record.ErrCorrupt, manifestKey)
		}
		m.head.CompareAndSwap(nil, &head)
	}
	return m.head.Load(), nil
}

func (m *Manifest) readEntry(ctx context.Context, head *objectstore.Object, index int) ([]byte, error) {
	offset := int64(len(manifestHeader) + index*entryBytes)
	blockOffset := offset - offset%blockBytes
	block, isCached := m.blocks.Get(blockOffset)
	if !isCached {
		object, err := m.store.Get(ctx, manifestKey, objectstore.GetOptions{VersionID: head.VersionID, Offset: blockOffset, Length: min(blockBytes, head.Size-blockOffset)})
		if err != nil {
			return nil, fmt.Errorf("read %s at offset %d: %w", manifestKey, blockOffset, err)
		}
		block = object.Body
		m.blocks.Set(blockOffset, block, len(block))
	}
	return block[offset-blockOffset:][:entryBytes], nil
}

// requireEarlierFormat returns ErrNoManifest unless the volume was copied at a format version that had no manifests.
func (m *Manifest) requireEarlierFormat(ctx context.Context, origin Origin) error {
	versions, err := objectstore.ListKeyVersions(ctx, m.runtime, m.store, volumeKey)
	if err != nil {
		return err
	}
	object, err := m.store.Get(ctx, volumeKey, objectstore.GetOptions{VersionID: origin.selectBackupVersion(versions).VersionID})
	volume := &feedpb.Volume{}
	if err == nil {
		err = record.Decode(object.Body, volume)
	}
	if err == nil && volume.FormatVersion >= namespace.FormatVersion4 {
		return ErrNoManifest
	}
	return err
}

package feed

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"

	"sitefs/internal/filesystem/namespace"
	"sitefs/internal/storage/cache/chunker"
	"sitefs/internal/storage/objectstore"
	"sitefs/internal/storage/record"
)

// headerPrefixBytes covers the header of nearly every entry object.
const headerPrefixBytes = 16 << 10

// ErrSourceMissing means that one of EntryPut.CopiedContents cannot be read from the bucket.
var ErrSourceMissing = errors.New("the source of copied content is missing or damaged")

// EntryPut is one conditional put of an entry object.
type EntryPut struct {
	Intent *record.Intent
	Key    string
	Object []byte
	// CopiedContents are stored contents, located in entry objects, that the header of Object names
	// but has no manifest for. Their manifests and inline chunks are added beside the store.
	CopiedContents []*record.Content
	// PendingPackIDs are packs that Object names, and that have been sent to a relay. They are known to
	// be stored only once WaitForPacks has returned nil.
	PendingPackIDs [][]byte
	WaitForPacks   func(context.Context) error
	// IsBackground marks part of a backlog, which must not delay new saves.
	IsBackground bool

	// delta is what a sequencer has received instead of Object.
	delta putDelta
}

func getIntentKey(intent *record.Intent) namespace.Key {
	return namespace.NewKey(intent.GetDirectoryId(), intent.GetName())
}

// decodeHeader returns the header of the put after checking that it supersedes the intent's base.
func (p EntryPut) decodeHeader() (*record.EntryHeader, error) {
	header, _, err := record.DecodeEntryObject(p.Object)
	if err != nil {
		return nil, fmt.Errorf("decode the object for %s: %w", p.Key, err)
	}
	key := getIntentKey(p.Intent)
	if p.Key != key.ObjectKey() || key != namespace.NewKey(header.DirectoryId, header.Head.Name) || header.Generation <= p.Intent.GetBaseGeneration() {
		return nil, fmt.Errorf("the object for %s (name %q, generation %d) does not match its intent (name %q, base generation %d)",
			p.Key, header.Head.Name, header.Generation, p.Intent.GetName(), p.Intent.GetBaseGeneration())
	}
	return header, nil
}

func newIntentRecord(intent *record.Intent) *record.Record {
	return &record.Record{Kind: &record.Record_Intent{Intent: intent}}
}

func newOutcomeRecord(entry *record.Entry) *record.Record {
	return &record.Record{Kind: &record.Record_Outcome{Outcome: entry}}
}

// putEntry makes the conditional put, whose intent is sequenced, and returns the resulting head:
// the put's own or the one that it lost to.
func (b *bucket) putEntry(ctx context.Context, put EntryPut, header *record.EntryHeader) (*record.Entry, error) {
	head, err := b.putEntryAt(ctx, put, header, put.Intent.ExpectedEtag)
	// Copying a bucket can change ETags. No two objects of a key have the same generation.
	isCopyOfBase := err == nil && head.Generation == put.Intent.BaseGeneration && head.Version.SaveId == header.ParentSaveId
	replacesAdoption := put.Intent.BaseGeneration == 0 && header.Parent.GetContent().GetLocation().GetIsAdopted()
	if isCopyOfBase || replacesAdoption && isEmptiedTombstone(head) && head.Generation < header.Generation {
		return b.putEntryAt(ctx, put, header, head.Etag)
	}
	return head, err
}

// PrecedesAdoption reports whether head, the current object of a name, was collected before entry was imported there.
// Earlier releases imported files at such names, so the object stands for an absent one. Both may be nil.
func PrecedesAdoption(head, entry *record.Entry) bool {
	return entry != nil && entry.Generation == 0 && isEmptiedTombstone(head) && head.Generation <= entry.Sequence
}

// isEmptiedTombstone reports whether head, which may be nil, is what the collector leaves of a deleted file.
func isEmptiedTombstone(head *record.Entry) bool {
	version := head.GetVersion()
	return version.GetIsTombstone() && version.Replaced == nil && head.ParentSaveId == version.SaveId && version.SaveTime != 0
}

func (b *bucket) putEntryAt(ctx context.Context, put EntryPut, header *record.EntryHeader, expectedETag string) (*record.Entry, error) {
	version, err := b.putEntryObject(ctx, put.Key, put.Object, objectstore.ExpectETag(expectedETag))
	if err == nil {
		Trace(b.logger, StageStored, header.Head.SaveId)
		return namespace.NewEntry(header, version.ETag, version.VersionID), nil
	}
	if !errors.Is(err, objectstore.ErrPreconditionFailed) {
		return nil, fmt.Errorf("put %s: %w", put.Key, err)
	}
	return b.readHead(ctx, put.Key)
}

// readHead returns the current entry at key, or objectstore.ErrNotFound.
func (b *bucket) readHead(ctx context.Context, key string) (*record.Entry, error) {
	object, err := b.get(ctx, key, objectstore.GetOptions{Length: headerPrefixBytes})
	var header *record.EntryHeader
	if err == nil {
		header, _, err = record.DecodeEntryHeader(object.Body)
	}
	if errors.Is(err, record.ErrTruncated) || errors.Is(err, objectstore.ErrInvalidRange) {
		object, header, _, err = b.readEntryObject(ctx, key, object.VersionID)
	}
	if err == nil && namespace.NewKey(header.DirectoryId, header.Head.Name).ObjectKey() != key {
		err = fmt.Errorf("%w: the object holds the name %q", record.ErrCorrupt, header.Head.Name)
	}
	if err != nil {
		return nil, fmt.Errorf("read %s: %w", key, err)
	}
	return namespace.NewEntry(header, object.ETag, object.VersionID), nil
}

// readEntryObject reads one whole version. With a decoding error, the object is still returned.
func (b *bucket) readEntryObject(ctx context.Context, key, versionID string) (object objectstore.Object, header *record.EntryHeader, payload []byte, err error) {
	for range maxDecodeAttempts {
		if object, err = b.get(ctx, key, objectstore.GetOptions{VersionID: versionID}); err != nil {
			break
		}
		if header, payload, err = record.DecodeEntryObject(object.Body); err == nil {
			break
		}
	}
	return object, header, payload, err
}

// addCopiedContents returns put with the manifests and inline chunks of CopiedContents in Object.
// The result is the same on every machine, so a retry elsewhere puts the same bytes.
func (b *bucket) addCopiedContents(ctx context.Context, put EntryPut) (EntryPut, error) {
	if len(put.CopiedContents) == 0 {
		return put, nil
	}
	header, payload, err := record.DecodeEntryObject(put.Object)
	if err != nil {
		return put, err
	}
	payload = slices.Clip(payload)
	for _, content := range put.CopiedContents {
		location := content.GetLocation()
		err := objectstore.ReadWithFallback(ctx, b.runtime, b.store, location.GetKey(), location.GetVersionId(), isMissingOrCorrupt, func(versionID string) error {
			_, source, sourcePayload, err := b.readEntryObject(ctx, location.GetKey(), versionID)
			if err != nil {
				return err
			}
			extended, err := copyManifest(header, payload, source, sourcePayload, content.Hash)
			if err == nil {
				payload = extended
			}
			return err
		})
		if ctx.Err() != nil {
			return put, ctx.Err()
		}
		if err != nil {
			return put, fmt.Errorf("%w: version %q of %s: %w", ErrSourceMissing, location.GetVersionId(), location.GetKey(), err)
		}
	}
	put.Object, put.CopiedContents = record.EncodeEntryObject(header, payload), nil
	return put, nil
}

// copyManifest moves the manifest of hash from source to header, and returns the extended payload.
func copyManifest(header *record.EntryHeader, payload []byte, source *record.EntryHeader, sourcePayload, hash []byte) ([]byte, error) {
	index := slices.IndexFunc(source.Manifests, func(manifest *record.Manifest) bool { return bytes.Equal(manifest.Hash, hash) })
	if index < 0 {
		return nil, fmt.Errorf("no manifest has hash %x: %w", hash, objectstore.ErrNotFound)
	}
	for _, chunk := range source.Manifests[index].Chunks {
		if len(chunk.PackId) > 0 {
			continue
		}
		if _, err := chunker.DecodeChunk(sourcePayload, 0, chunk); err != nil {
			return nil, err
		}
		data := sourcePayload[chunk.Offset:][:chunk.StoredSize]
		chunk.Offset, payload = int64(len(payload)), append(payload, data...)
	}
	header.Manifests = append(header.Manifests, source.Manifests[index])
	return payload, nil
}

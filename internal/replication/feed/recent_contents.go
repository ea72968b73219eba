package feed

import (
	"bytes"
	"context"
	"fmt"
	"slices"
	"sync"

	"sitefs/internal/storage/cache/lru"
	"sitefs/internal/storage/delta"
	"sitefs/internal/storage/objectstore"
	"sitefs/internal/storage/record"
)

// maxRecentContentBytes bounds the memory of a sequencer's recentContents.
const maxRecentContentBytes = 64 << 20

// recentContents has the small contents that a sequencer has last received, by hash, so that a delta of one needs no
// read from the bucket. Every use verifies the bytes. It is safe for concurrent use.
type recentContents struct {
	mu       sync.Mutex
	contents *lru.Map[string, inlineContent]
}

type inlineContent struct {
	manifest *record.Manifest
	payload  []byte
}

func newRecentContents() *recentContents {
	return &recentContents{contents: lru.New[string, inlineContent](maxRecentContentBytes, nil)}
}

// addObject keeps the content of an entry object, if a delta can have it as its base.
func (r *recentContents) addObject(object []byte) {
	header, payload, err := record.DecodeEntryObject(object)
	if err != nil || !delta.IsApplicable(header) {
		return
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	r.contents.Put(string(header.Manifests[0].Hash), inlineContent{header.Manifests[0], payload}, int64(cap(object)))
}

// readContent returns the bytes of the content with hash, or nil.
func (r *recentContents) readContent(hash []byte) []byte {
	r.mu.Lock()
	found := r.contents.Get(string(hash))
	r.mu.Unlock()
	if found.manifest == nil {
		return nil
	}
	content, _ := delta.ReadInlineContent(found.manifest, found.payload) // The bucket is read instead.
	return content
}

// readDeltaBase returns the bytes of a small stored content.
func (s *Sequencer) readDeltaBase(ctx context.Context, content *record.Content) ([]byte, error) {
	if base := s.recentContents.readContent(content.Hash); base != nil {
		return base, nil
	}
	if location := content.Location; location.IsAdopted {
		if s.adoptedObjects == nil {
			return nil, fmt.Errorf("the base of a delta is the imported object %q, which this sequencer cannot read", location.Key)
		}
		object, err := s.adoptedObjects.get(ctx, location.Key, objectstore.GetOptions{VersionID: location.VersionId, Length: content.Size})
		return object.Body, err // The hash of the decoded object covers it.
	}
	_, source, payload, err := s.readEntryObject(ctx, content.Location.Key, content.Location.VersionId)
	if err != nil {
		return nil, fmt.Errorf("read the base of a delta: %w", err)
	}
	index := slices.IndexFunc(source.Manifests, func(manifest *record.Manifest) bool { return bytes.Equal(manifest.Hash, content.Hash) })
	if index < 0 {
		return nil, fmt.Errorf("%s has no manifest with hash %x", content.Location.Key, content.Hash)
	}
	return delta.ReadInlineContent(source.Manifests[index], payload)
}

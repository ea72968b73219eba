package cache

import (
	"bytes"
	"context"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"time"

	"sitefs/internal/platform"
	"sitefs/internal/storage/objectstore"
	"sitefs/internal/storage/record"
)

// A save may take stored bytes from another file only if those are intact. A relay reads and hashes them beside the
// bucket, so that they cross no office's link.

const (
	// maxCheckedBytes bounds one request.
	maxCheckedBytes    = 128 << 20
	checkTimeout       = 20 * time.Second
	parallelCheckCount = 2
)

// ContentChecker has RunContentCheck run beside the bucket.
type ContentChecker interface {
	// CanCheckContent must not block.
	CanCheckContent() bool
	CheckContent(context.Context, *record.ContentCheck) error
}

func (c *Cache) canCheckContent() bool {
	return c.config.Checker != nil && c.config.Checker.CanCheckContent()
}

// checkRanges returns nil if the ranges of stored are intact in the bucket. layoutDigest may be nil.
func (c *Cache) checkRanges(ctx context.Context, stored *record.Content, ranges []*record.ByteRange, layoutDigest []byte) error {
	var checks []*record.ContentCheck
	var freeBytes int64
	for _, part := range ranges {
		for start := part.Start; start < part.End; {
			if freeBytes == 0 {
				checks, freeBytes = append(checks, &record.ContentCheck{Content: stored, LayoutDigest: layoutDigest}), maxCheckedBytes
			}
			last, length := checks[len(checks)-1], min(part.End-start, freeBytes)
			last.Ranges = append(last.Ranges, &record.ByteRange{Start: start, End: start + length})
			start, freeBytes = start+length, freeBytes-length
		}
	}
	return platform.ForEach(ctx, c.config.Runtime, len(checks), parallelCheckCount, func(ctx context.Context, index int) error {
		ctx, cancel := c.config.Runtime.WithTimeout(ctx, checkTimeout)
		defer cancel()
		return c.config.Checker.CheckContent(ctx, checks[index])
	})
}

// hashLayout returns a digest of where the chunks of manifest are stored.
func hashLayout(manifest *record.Manifest) []byte {
	digest := sha256.New()
	var fields []byte
	for _, chunk := range manifest.Chunks {
		fields = fmt.Appendf(binary.AppendVarint(binary.AppendVarint(fields[:0], chunk.Offset), chunk.StoredSize), "%t%x.", chunk.IsCompressed, chunk.PackId)
		digest.Write(fields)
	}
	return digest.Sum(nil)
}

// RunContentCheck returns nil if a reader would accept the entry object of check and the chunks in its ranges.
// store is under the sitefs prefix, and bucket is not.
func (v *PackVerifier) RunContentCheck(ctx context.Context, store, bucket objectstore.Store, check *record.ContentCheck) error {
	content := check.GetContent()
	var checkedBytes int64
	for _, part := range check.Ranges {
		if part.Start < 0 || part.End <= part.Start || part.End > content.GetSize() || part.End-part.Start > maxCheckedBytes-checkedBytes {
			return fmt.Errorf("range is %d to %d, expected at most %d bytes in all within a content of %d", part.Start, part.End, maxCheckedBytes, content.GetSize())
		}
		checkedBytes += part.End - part.Start
	}
	manifest, err := readCheckedManifest(ctx, store, content)
	if err != nil {
		return err
	}
	if check.LayoutDigest != nil && !bytes.Equal(check.LayoutDigest, hashLayout(manifest)) {
		return fmt.Errorf("%s has content %x in other packs than expected", content.GetLocation().GetKey(), content.GetHash())
	}
	if manifest.Adopted != nil {
		return checkAdoptedRanges(ctx, v.runtime, bucket, manifest, check.Ranges)
	}
	return v.verifyChunks(ctx, func(ctx context.Context, key string, options objectstore.GetOptions, verify func(objectstore.Object) error) error {
		object, err := store.Get(ctx, key, options)
		if err != nil {
			return err
		}
		return verify(object)
	}, listChunksInRanges(manifest, check.Ranges))
}

// readCheckedManifest also verifies the inline chunks.
func readCheckedManifest(ctx context.Context, store objectstore.Store, content *record.Content) (*record.Manifest, error) {
	location := content.GetLocation()
	if location.GetIsAdopted() {
		return &record.Manifest{Size: content.Size, Adopted: location}, nil
	}
	object, err := store.Get(ctx, location.GetKey(), objectstore.GetOptions{VersionID: location.GetVersionId()})
	if err != nil {
		return nil, err
	}
	header, payload, err := record.DecodeEntryObject(object.Body)
	if err != nil {
		return nil, err
	}
	manifest := findManifest(header, content)
	if manifest == nil {
		return nil, fmt.Errorf("%s lacks content %x: %w", location.GetKey(), content.GetHash(), objectstore.ErrNotFound)
	}
	_, err = decodeInlineChunks(manifest, payload)
	return manifest, err
}

// listChunksInRanges returns the chunks of manifest that overlap ranges.
func listChunksInRanges(manifest *record.Manifest, ranges []*record.ByteRange) (chunks []*record.Chunk) {
	v := newChunkedView(manifest)
	for _, part := range ranges {
		for index := v.findChunk(part.Start); v.offsets[index] < part.End; index++ {
			chunks = append(chunks, v.chunks[index])
		}
	}
	return chunks
}

// newChunkedView returns a view, which is in no cache, of a manifest that is not adopted.
func newChunkedView(manifest *record.Manifest) *view {
	v := &view{manifest: manifest, chunks: manifest.Chunks, offsets: make([]int64, len(manifest.Chunks)+1)}
	for index, chunk := range v.chunks {
		v.offsets[index+1] = v.offsets[index] + chunk.Size
	}
	return v
}

// checkAdoptedRanges reads the last byte of each range. An adopted object has no hashes, so a reader too checks only its size.
func checkAdoptedRanges(ctx context.Context, runtime platform.Runtime, bucket objectstore.Store, manifest *record.Manifest, ranges []*record.ByteRange) error {
	return platform.ForEach(ctx, runtime, len(ranges), parallelCheckReadCount, func(ctx context.Context, index int) error {
		object, err := bucket.Get(ctx, manifest.Adopted.Key, objectstore.GetOptions{VersionID: manifest.Adopted.VersionId, Offset: ranges[index].End - 1, Length: 1})
		if err == nil && object.Size != manifest.Size {
			err = fmt.Errorf("%s has %d bytes, expected %d: %w", manifest.Adopted.Key, object.Size, manifest.Size, record.ErrCorrupt)
		}
		return err
	})
}

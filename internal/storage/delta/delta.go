// Package delta encodes the entry object of a small file as its difference from the previous version or a similar
// file, which the other end of a link has. The bucket always holds whole objects. It performs no I/O.
package delta

import (
	"bytes"
	"crypto/sha256"
	"fmt"
	"slices"

	"github.com/klauspost/compress/zstd"

	"sitefs/internal/storage/cache/chunker"
	"sitefs/internal/storage/record"
)

const (
	// A smaller payload than MinPayloadBytes costs less to send than the read of its base from the store.
	MinPayloadBytes = 16 << 10
	// MaxContentBytes bounds a content and its base.
	MaxContentBytes = 1 << 20
	// Contents are compared only if one of probeCount samples of probeBytes is in both.
	probeCount, probeBytes = 4, 24
)

// A delta is the SHA-256 of the object, its header frame, and a Zstandard frame of its only content, with the
// base as the raw dictionary.

// IsApplicable reports whether the payload of header is one content that is worth an attempt to encode it.
func IsApplicable(header *record.EntryHeader) bool {
	if !HasInlineContent(header) {
		return false
	}
	var payloadBytes int64
	for _, chunk := range header.Manifests[0].Chunks {
		payloadBytes += chunk.StoredSize
	}
	return payloadBytes >= MinPayloadBytes
}

// Encode returns the delta of object, or nil unless that is less than half as large and the payload has only the content.
func Encode(object, base []byte) []byte {
	header, payload, err := record.DecodeEntryObject(object)
	if err != nil || !IsApplicable(header) || !isOnlyContent(header, payload) {
		return nil
	}
	content, manifest := payload, header.Manifests[0]
	if int64(len(payload)) != manifest.Size {
		content, err = ReadInlineContent(manifest, payload)
	}
	if err != nil || !haveCommonSample(content, base) {
		return nil
	}
	sum := sha256.Sum256(object)
	if encoded, err := appendDifference(append(sum[:], object[:len(object)-len(payload)]...), content, base); err == nil && len(encoded) < len(object)/2 {
		return encoded
	}
	return nil
}

// isOnlyContent reports whether payload ends with the inline content of header, since that is all that Decode restores.
// The first put of a group has the entry objects of the others after it.
func isOnlyContent(header *record.EntryHeader, payload []byte) bool {
	var contentEnd int64
	for _, chunk := range header.Manifests[0].Chunks {
		contentEnd = max(contentEnd, chunk.Offset+chunk.StoredSize)
	}
	return contentEnd == int64(len(payload))
}

func haveCommonSample(content, base []byte) bool {
	for index := range probeCount {
		offset := (len(content) - probeBytes) * (2*index + 1) / (2 * probeCount)
		if bytes.Contains(base, content[offset:][:probeBytes]) {
			return true
		}
	}
	return false
}

// DecodeHeader returns the header of a delta's object.
func DecodeHeader(encoded []byte) (*record.EntryHeader, error) {
	header, _, err := splitDelta(encoded)
	return header, err
}

func splitDelta(encoded []byte) (header *record.EntryHeader, headerEnd int64, err error) {
	header, headerBytes, err := record.DecodeEntryHeader(encoded[min(sha256.Size, len(encoded)):])
	if err != nil {
		return nil, 0, err
	}
	if !HasInlineContent(header) {
		return nil, 0, fmt.Errorf("the header of a delta has no inline content: %w", record.ErrCorrupt)
	}
	return header, sha256.Size + headerBytes, chunker.ValidateManifest(header.Manifests[0])
}

// Decode returns exactly the object that was encoded. It fails if this release compresses chunks differently.
func Decode(encoded, base []byte) ([]byte, error) {
	header, headerEnd, err := splitDelta(encoded)
	if err != nil {
		return nil, err
	}
	manifest := header.Manifests[0]
	content, err := decodeContent(encoded[headerEnd:], base)
	if err != nil || int64(len(content)) != manifest.Size {
		return nil, fmt.Errorf("a delta gives %d bytes, expected %d: %w", len(content), manifest.Size, record.ErrCorrupt)
	}
	var payload []byte
	for _, chunk := range manifest.Chunks {
		if isRepeated := chunk.Offset < int64(len(payload)); !isRepeated {
			payload = chunker.AppendChunk(payload, content[:chunk.Size], &record.Chunk{})
		}
		content = content[chunk.Size:]
	}
	object := slices.Concat(encoded[sha256.Size:headerEnd], payload)
	if sum := sha256.Sum256(object); !bytes.Equal(sum[:], encoded[:sha256.Size]) {
		return nil, fmt.Errorf("a delta gives hash %x, expected %x: %w", sum, encoded[:sha256.Size], record.ErrCorrupt)
	}
	return object, nil
}

// decodeContent returns base itself if frame is empty.
func decodeContent(frame, base []byte) ([]byte, error) {
	if len(frame) == 0 {
		return base, nil
	}
	decoder, err := zstd.NewReader(nil, zstd.WithDecoderDictRaw(0, base), zstd.WithDecoderMaxMemory(2*MaxContentBytes), zstd.WithDecoderConcurrency(1))
	if err != nil {
		return nil, err
	}
	defer decoder.Close()
	return decoder.DecodeAll(frame, nil)
}

// ReadInlineContent returns the verified bytes of manifest, whose chunks are in payload.
func ReadInlineContent(manifest *record.Manifest, payload []byte) (content []byte, err error) {
	for _, chunk := range manifest.Chunks {
		data, err := chunker.DecodeChunk(payload, 0, chunk)
		if err != nil {
			return nil, err
		}
		content = append(content, data...)
	}
	return content, nil
}

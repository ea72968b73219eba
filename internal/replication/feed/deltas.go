package feed

import (
	"bytes"
	"context"
	"fmt"
	"slices"
	"time"

	"sitefs/internal/storage/delta"
	"sitefs/internal/storage/record"
)

// minDeltaLatency is the store latency below which sending a small file is quicker than encoding its delta.
const minDeltaLatency = 8 * time.Millisecond

// encodeDelta returns the delta of put, or nil. One save at a time gets one, which bounds the processor time.
func (c *Client) encodeDelta(ctx context.Context, put EntryPut, header *record.EntryHeader) []byte {
	isUseful := !c.tuning.DisableDeltas && !put.IsBackground && c.config.ReadCached != nil && c.getLatency() >= minDeltaLatency && c.isDelegating()
	if !isUseful || !delta.IsApplicable(header) || c.isEncodingDelta.Swap(true) {
		return nil
	}
	defer c.isEncodingDelta.Store(false)
	return delta.Encode(put.Object, c.config.ReadCached(ctx, header.Parent.Content))
}

// decodePushedDelta returns nil if the base is not cached. The version is then fetched.
func (c *Client) decodePushedDelta(ctx context.Context, encoded []byte) (object []byte) {
	if header, err := delta.DecodeHeader(encoded); err == nil && c.config.ReadCached != nil {
		object, _ = delta.Decode(encoded, c.config.ReadCached(ctx, header.Parent.Content))
	}
	return object
}

// decodeDelta returns the object of a delta, whose base it reads from the bucket.
func (s *Sequencer) decodeDelta(ctx context.Context, encoded []byte) ([]byte, error) {
	header, err := delta.DecodeHeader(encoded)
	if err != nil {
		return nil, err
	}
	content := header.Parent.Content
	_, source, payload, err := s.readEntryObject(ctx, content.Location.Key, content.Location.VersionId)
	if err != nil {
		return nil, fmt.Errorf("read the base of a delta: %w", err)
	}
	index := slices.IndexFunc(source.Manifests, func(manifest *record.Manifest) bool { return bytes.Equal(manifest.Hash, content.Hash) })
	if index < 0 {
		return nil, fmt.Errorf("%s has no manifest with hash %x", content.Location.Key, content.Hash)
	}
	base, err := delta.ReadInlineContent(source.Manifests[index], payload)
	if err != nil {
		return nil, err
	}
	return delta.Decode(encoded, base)
}

// dropDeltas makes later commits send whole objects, and reports whether that changes any.
func (p *chain) dropDeltas() (hadDeltas bool) {
	hadDeltas = slices.ContainsFunc(p.deltas, func(encoded []byte) bool { return encoded != nil })
	clear(p.deltas)
	return hadDeltas
}

package feed

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"time"

	"sitefs/internal/platform"
	"sitefs/internal/storage/delta"
	"sitefs/internal/storage/record"
)

// minDeltaLatency is the store latency below which sending a small file is quicker than encoding its delta.
const minDeltaLatency = 8 * time.Millisecond

// putDelta is an entry object as its difference from a stored content. data is nil if there is none.
type putDelta struct {
	data []byte
	// base is nil for the content of the header's parent.
	base *record.Content
}

// decodeBase returns the content that d is a difference from.
func (d putDelta) decodeBase() (*record.Content, error) {
	header, err := delta.DecodeHeader(d.data)
	if err != nil {
		return nil, err
	}
	base := cmp.Or(d.base, header.Parent.GetContent())
	if !delta.IsBase(base) {
		return nil, fmt.Errorf("the base of a delta is not a small stored content: %w", record.ErrCorrupt)
	}
	return base, nil
}

// encodeDelta returns the delta of the put of pending at index, if it has one. A copy always does. Of other saves one at
// a time gets one, which bounds the processor time.
func (c *Client) encodeDelta(ctx context.Context, pending *chain, index int) putDelta {
	put, header := pending.puts[index], pending.headers[index]
	isUseful := !c.tuning.DisableDeltas && c.config.ReadCached != nil && c.getLatency() >= minDeltaLatency && c.isDelegating()
	if !isUseful || !delta.HasInlineContent(header) || c.isSent(pending, index) {
		return putDelta{}
	}
	source := c.findDeltaBase(header.Manifests[0])
	if source != nil && bytes.Equal(source.Hash, header.Manifests[0].Hash) {
		return putDelta{delta.EncodeCopy(put.Object), source}
	}
	if put.IsBackground || !delta.IsApplicable(header) || c.isEncodingDelta.Swap(true) {
		return putDelta{}
	}
	defer c.isEncodingDelta.Store(false)
	parent := header.Parent.GetContent()
	if delta.IsBase(parent) {
		if data := delta.Encode(put.Object, c.config.ReadCached(ctx, parent)); data != nil {
			return putDelta{data: data}
		}
	}
	if source != nil && !bytes.Equal(source.Hash, parent.GetHash()) {
		if data := delta.Encode(put.Object, c.config.ReadCached(ctx, source)); data != nil {
			return putDelta{data, source}
		}
	}
	return putDelta{}
}

// findDeltaBase returns a content of any file that the active sequencer can take as the base of manifest, or nil.
func (c *Client) findDeltaBase(manifest *record.Manifest) *record.Content {
	acceptsBase := withLock(&c.mu, func() bool { return c.active != nil && c.active.acceptsReferences })
	if c.config.FindDeltaBase == nil || !acceptsBase() {
		return nil
	}
	if base := c.config.FindDeltaBase(manifest); delta.IsBase(base) {
		return base
	}
	return nil
}

// expectPushedDelta keeps a reader from fetching the whole content while its delta is being decoded.
func (c *Client) expectPushedDelta(encoded []byte) (release func()) {
	if header, err := delta.DecodeHeader(encoded); err == nil && c.config.Packs != nil {
		return c.config.Packs.ExpectContent(header.Manifests[0].Hash)
	}
	return func() {}
}

// decodePushedDelta returns nil if the base is not cached or the delta is corrupt. The version is then fetched.
func (c *Client) decodePushedDelta(ctx context.Context, encoded putDelta) (object []byte) {
	base, err := encoded.decodeBase()
	if err == nil && c.config.ReadCached != nil {
		if cached := c.config.ReadCached(ctx, base); cached != nil {
			object, err = delta.Decode(encoded.data, cached)
		}
	}
	if err != nil {
		c.logger.Warn("pushed content was not cached", "error", err)
	}
	return object
}

// decodeDeltas sets the objects of those puts that have deltas.
func (s *Sequencer) decodeDeltas(ctx context.Context, puts []EntryPut) error {
	var encoded []*EntryPut
	for index := range puts {
		if len(puts[index].delta.data) > 0 {
			encoded = append(encoded, &puts[index])
		} else if !puts[index].IsBackground {
			s.recentContents.addObject(puts[index].Object)
		}
	}
	if len(encoded) == 0 {
		return nil
	}
	return platform.ForEach(ctx, s.runtime, len(encoded), maxChainLength, func(ctx context.Context, index int) (err error) {
		encoded[index].Object, err = s.decodeDelta(ctx, encoded[index].delta)
		s.recentContents.addObject(encoded[index].Object)
		return err
	})
}

// decodeDelta returns the object of a delta.
func (s *Sequencer) decodeDelta(ctx context.Context, encoded putDelta) ([]byte, error) {
	content, err := encoded.decodeBase()
	if err != nil {
		return nil, err
	}
	base, err := s.readDeltaBase(ctx, content)
	if err != nil {
		return nil, err
	}
	return delta.Decode(encoded.data, base)
}

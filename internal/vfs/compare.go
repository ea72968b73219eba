package vfs

import (
	"bytes"
	"context"
	"errors"
	"hash/crc64"
	"slices"
	"time"

	"sitefs/internal/cache/chunker"
	"sitefs/internal/namespace"
	"sitefs/internal/record"
)

const (
	// comparisonTimeout bounds the delay of an acknowledgement. Without a result, both are kept.
	comparisonTimeout = 3 * time.Second
	// maxOriginBytes is how much of the start of each content findOrigin looks at.
	maxOriginBytes = 8 << 20

	// The chunks for findOrigin are far smaller than those in the store, because many documents fit
	// in one of those.
	originChunkBytes = 256
	// changeContextBytes is how much unchanged content on each side identifies the position of a change.
	changeContextBytes = 32
)

// origin says which of two versions a save was edited from.
type origin int

const (
	originUnknown origin = iota
	originOlder
	originNewer
)

// comparisonRequest asks for what a transaction cannot do itself, because it reads content.
type comparisonRequest struct {
	incoming, replaced *record.Version
	// previous, if set, is the client's base before replaced.
	previous *record.Content
}

func (*comparisonRequest) Error() string { return "transaction needs a comparison of contents" }

type comparison struct {
	incomingSaveID, replacedSaveID uint64
	isEqual                        bool
	origin                         origin
}

// updateWithComparison is updateNode for a change that may call getComparison. It compares with no lock
// held and calls change again.
func (v *Volume) updateWithComparison(ctx context.Context, file *node, change func(*transaction) error) error {
	const maxComparisonCount = 2
	var result *comparison
	for comparisonCount := 0; ; comparisonCount++ {
		err := v.updateNode(file, func(t *transaction) error {
			t.comparison, t.mayCompare = result, comparisonCount < maxComparisonCount
			return change(t)
		})
		request, ok := errors.AsType[*comparisonRequest](err)
		if !ok {
			return err
		}
		result = v.compareContents(ctx, request)
		v.config.Cache.Release(request.incoming.Content)
		v.config.Cache.Release(request.replaced.Content)
	}
}

// getComparison returns the answer to request, or an error that makes updateWithComparison get it.
func (t *transaction) getComparison(request comparisonRequest) (comparison, error) {
	if known := t.comparison; known != nil && known.incomingSaveID == request.incoming.SaveId && known.replacedSaveID == request.replaced.SaveId {
		return *known, nil
	}
	size := request.replaced.Content.GetSize()
	if !t.mayCompare || request.previous == nil && request.incoming.Content.GetSize() != size {
		return comparison{}, nil
	}
	t.volume.config.Cache.Retain(request.incoming.Content)
	t.volume.config.Cache.Retain(request.replaced.Content)
	return comparison{}, &request
}

func (v *Volume) compareContents(ctx context.Context, request *comparisonRequest) *comparison {
	ctx, cancel := v.config.Runtime.WithTimeout(ctx, comparisonTimeout)
	defer cancel()
	incoming, replaced := request.incoming, request.replaced
	haveSameStreams := slices.Equal(describeStreams(incoming.Streams), describeStreams(replaced.Streams))
	result := &comparison{incomingSaveID: incoming.SaveId, replacedSaveID: replaced.SaveId}
	result.isEqual = haveSameStreams && v.areEqual(ctx, incoming.Content, replaced.Content)
	if !result.isEqual && request.previous != nil && namespace.DataSize(incoming) > 0 {
		result.origin = v.findOrigin(ctx, incoming.Content, request.previous, replaced.Content)
	}
	return result
}

// areEqual returns false if a content cannot be read.
func (v *Volume) areEqual(ctx context.Context, a, b *record.Content) bool {
	if a.GetSize() != b.GetSize() {
		return false
	}
	buffers := make([]byte, 2*min(a.GetSize(), copyBufferBytes))
	for offset := int64(0); offset < a.GetSize(); offset += copyBufferBytes {
		length := min(a.Size-offset, copyBufferBytes)
		bufferA, bufferB := buffers[:length], buffers[length:2*length]
		countA, errA := v.config.Cache.ReadAt(ctx, a, bufferA, offset)
		countB, errB := v.config.Cache.ReadAt(ctx, b, bufferB, offset)
		if errors.Join(errA, errB, ctx.Err()) != nil || countA+countB != 2*int(length) || !bytes.Equal(bufferA, bufferB) {
			return false
		}
	}
	return true
}

// findOrigin compares the start of the three contents.
func (v *Volume) findOrigin(ctx context.Context, saved, older, newer *record.Content) origin {
	if isLostContent(older) {
		return originUnknown
	}
	var data [3][]byte
	for index, content := range []*record.Content{older, newer, saved} {
		if data[index] = make([]byte, min(content.GetSize(), maxOriginBytes)); len(data[index]) == 0 {
			continue
		}
		if !v.config.Cache.IsCached(content) {
			return originUnknown
		}
		if _, err := v.config.Cache.ReadAt(ctx, content, data[index], 0); err != nil {
			return originUnknown
		}
	}
	if max(older.GetSize(), newer.GetSize()) <= maxOriginBytes && containsChange(data[2], data[0], data[1]) {
		return originNewer
	}
	return compareChunks(hashChunks(data[2]), hashChunks(data[0]), hashChunks(data[1]))
}

// containsChange reports whether saved has every byte of newer from its first difference from older to
// its last, in their context. Chunks miss a change that the next edit is close to, as in an append.
func containsChange(saved, older, newer []byte) bool {
	prefixLength, suffixLength, sharedLength := 0, 0, min(len(older), len(newer))
	for prefixLength < sharedLength && older[prefixLength] == newer[prefixLength] {
		prefixLength++
	}
	for prefixLength+suffixLength < sharedLength && older[len(older)-1-suffixLength] == newer[len(newer)-1-suffixLength] {
		suffixLength++
	}
	if min(prefixLength, suffixLength) < changeContextBytes && len(newer) < len(older) {
		return false // No context shows that bytes were removed from an end.
	}
	change := newer[max(0, prefixLength-changeContextBytes):min(len(newer), len(newer)-suffixLength+changeContextBytes)]
	return len(change) > changeContextBytes && bytes.Contains(saved, change) && !bytes.Contains(older, change)
}

// compareChunks looks at the chunks that only one of older and newer has. The saved content derives
// from the one of whose own chunks it holds the larger fraction, if that is at least half.
func compareChunks(saved, older, newer map[uint64]bool) origin {
	olderFraction := computeKeptFraction(older, newer, saved)
	newerFraction := computeKeptFraction(newer, older, saved)
	switch {
	case olderFraction > newerFraction && olderFraction >= 0.5:
		return originOlder
	case newerFraction > olderFraction && newerFraction >= 0.5:
		return originNewer
	}
	return originUnknown
}

// computeKeptFraction returns the fraction of the chunks in own but not in other that saved has.
func computeKeptFraction(own, other, saved map[uint64]bool) float64 {
	var uniqueCount, keptCount int
	for hash := range own {
		if !other[hash] {
			uniqueCount++
			if saved[hash] {
				keptCount++
			}
		}
	}
	return float64(keptCount) / float64(max(1, uniqueCount))
}

func hashChunks(data []byte) map[uint64]bool {
	hashes := make(map[uint64]bool, len(data)/originChunkBytes)
	table := crc64.MakeTable(crc64.ECMA)
	for len(data) > 0 {
		size := chunker.Sizes{AverageBytes: originChunkBytes}.FindBoundary(data, 0)
		hashes[crc64.Checksum(data[:size], table)], data = true, data[size:]
	}
	return hashes
}

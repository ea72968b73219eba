package vfs

import (
	"bytes"
	"context"
	"errors"
	"io"
	"time"

	"sitefs/internal/filesystem/conflict"
	"sitefs/internal/filesystem/namespace"
	"sitefs/internal/storage/cache"
	"sitefs/internal/storage/record"
)

const (
	// comparisonTimeout bounds the delay of an acknowledgement. Without a result, both versions are kept.
	comparisonTimeout = 3 * time.Second
	// maxComparisonCount bounds the retries of a transaction whose name keeps changing.
	maxComparisonCount = 12
	// An acknowledgement waits for versions that unpack to maxQuickUnpackedBytes each. It waits for up to maxUnpackedBytes
	// only to avoid a copy, and otherwise leaves them to a review.
	maxQuickUnpackedBytes, maxUnpackedBytes = 256 << 10, 64 << 20
)

// contentPrefix is the first size bytes of content. It is unknown if content is nil or size is negative.
type contentPrefix struct {
	content *record.Content
	size    int64
}

func getData(version *record.Version) contentPrefix {
	return contentPrefix{version.GetContent(), namespace.DataSize(version)}
}

func (p contentPrefix) isKnown() bool { return p.content != nil && p.size >= 0 }

// comparisonKey holds the save IDs of a comparison's saved and newer versions.
type comparisonKey struct {
	savedID, newerID   uint64
	kind               conflict.Comparison
	includesStreams    bool
	isRebase, isSeries bool
}

// comparison asks for the origin of saved. If older is unknown, only equality with newer can show it.
// As an error it ends a transaction, which must not read content.
type comparison struct {
	key                 comparisonKey
	saved, older, newer contentPrefix
	// isQuickUnpack limits the unpacking to maxQuickUnpackedBytes, unless the bytes show the older version.
	isQuickUnpack bool
	// isNewerPatched means that the device has made newer by partial writes to a version of which it has read less than half.
	isNewerPatched bool
	// evaluate, if not nil, computes the result instead.
	evaluate func(context.Context) comparisonResult
}

type comparisonResult struct {
	origin conflict.Origin
	// isUnfinished is set if isQuickUnpack has left the contents packed.
	isUnfinished bool
	// content, if not nil, is retained until the last attempt at the transaction has ended.
	content *record.Content
}

func (*comparison) Error() string { return "transaction needs a comparison of contents" }

func (c *comparison) canShowOrigin() bool {
	return c.evaluate != nil || c.older.isKnown() || c.saved.size == c.newer.size
}

// updateWithComparison is updateNode for a change that may call getOrigin. It compares with no lock held
// and calls change again.
func (v *Volume) updateWithComparison(ctx context.Context, file *node, change func(*transaction) error) error {
	return v.repeatWithComparison(ctx, func(change func(*transaction) error) error { return v.updateNode(file, change) }, change)
}

func (v *Volume) repeatWithComparison(ctx context.Context, update func(func(*transaction) error) error, change func(*transaction) error) error {
	var results map[comparisonKey]comparisonResult
	var contents []*record.Content
	for {
		err := update(func(t *transaction) error {
			t.comparisons, t.mayCompare = results, len(results) < maxComparisonCount
			return change(t)
		})
		request, isComparison := errors.AsType[*comparison](err)
		if !isComparison {
			for _, content := range contents {
				v.config.Cache.Release(content)
			}
			return err
		}
		if results == nil {
			results = map[comparisonKey]comparisonResult{}
		}
		result := v.evaluateComparison(ctx, request)
		if results[request.key] = result; result.content != nil {
			contents = append(contents, result.content)
		}
	}
}

func (v *Volume) evaluateComparison(ctx context.Context, request *comparison) comparisonResult {
	ctx, cancel := v.config.Runtime.WithTimeout(ctx, comparisonTimeout)
	defer cancel()
	if request.evaluate != nil {
		return request.evaluate(ctx)
	}
	return v.compareCached(ctx, request)
}

// getOrigin returns the result of request, or an error that makes updateWithComparison get it.
func (t *transaction) getOrigin(request *comparison) (conflict.Origin, error) {
	if result, isKnown := t.comparisons[request.key]; isKnown || !t.mayCompare || !request.canShowOrigin() {
		return result.origin, nil
	}
	return conflict.OriginUnknown, request
}

func (v *Volume) findOrigin(ctx context.Context, request *comparison) conflict.Origin {
	return v.compareCached(ctx, request).origin
}

// compareCached reads only content that is on this gateway's disk. Any other shows nothing.
func (v *Volume) compareCached(ctx context.Context, request *comparison) comparisonResult {
	saved, older, newer := v.openCached(ctx, request.saved), v.openCached(ctx, request.older), v.openCached(ctx, request.newer)
	var isEqual bool
	switch {
	case saved == nil:
	case newer != nil && older != nil:
		return v.compareDocuments(ctx, saved, older, newer, request)
	case newer != nil:
		isEqual, _ = conflict.AreEqual(saved, newer)
	case request.saved.size == request.newer.size:
		hash, err := v.config.Cache.ComputeHash(ctx, request.saved.content)
		isEqual = err == nil && len(hash) > 0 && bytes.Equal(hash, v.config.Cache.GetHash(request.newer.content))
	}
	if isEqual {
		return comparisonResult{origin: conflict.OriginNewer}
	}
	return comparisonResult{}
}

// compareDocuments is conflict.CompareContents and conflict.CompareUnpacked. Large unpacked contents take turns in memory.
func (v *Volume) compareDocuments(ctx context.Context, saved, older, newer *io.SectionReader, request *comparison) comparisonResult {
	compareContents := conflict.CompareContents
	if request.isNewerPatched {
		compareContents = conflict.ComparePatchedContents
	}
	origin, _ := compareContents(saved, older, newer)
	origin, isOverLimit := conflict.CompareUnpacked(origin, saved, older, newer, maxQuickUnpackedBytes)
	if isOverLimit && request.isQuickUnpack && origin != conflict.OriginOlder {
		return comparisonResult{origin: origin, isUnfinished: true}
	}
	if isOverLimit && v.unpacking.Acquire(ctx) == nil {
		defer v.unpacking.Release()
		origin, _ = conflict.CompareUnpacked(origin, saved, older, newer, maxUnpackedBytes)
	}
	return comparisonResult{origin: origin}
}

// openCached returns nil unless all of prefix's content can be read without the store.
func (v *Volume) openCached(ctx context.Context, prefix contentPrefix) *io.SectionReader {
	if !prefix.isKnown() || !v.config.Cache.IsCached(prefix.content) {
		return nil
	}
	return io.NewSectionReader(contentReader{ctx, v.config.Cache, prefix.content}, 0, prefix.size)
}

type contentReader struct {
	ctx     context.Context
	cache   *cache.Cache
	content *record.Content
}

func (r contentReader) ReadAt(buffer []byte, offset int64) (int, error) {
	if err := r.ctx.Err(); err != nil {
		return 0, err
	}
	return r.cache.ReadAt(r.ctx, r.content, buffer, offset)
}

// Package comparison evaluates the content comparisons of package conflict on the cache of a gateway. A transaction must not read
// content, so it fails with a Request, and is repeated with the Result.
package comparison

import (
	"bytes"
	"context"
	"errors"
	"io"
	"time"

	"sitefs/internal/filesystem/conflict"
	"sitefs/internal/filesystem/namespace"
	"sitefs/internal/platform"
	"sitefs/internal/storage/cache"
	"sitefs/internal/storage/record"
)

const (
	// Timeout bounds the delay of an acknowledgement. Without a result, both versions are kept.
	Timeout = 3 * time.Second
	// maxComparisonCount bounds the retries of a transaction whose name keeps changing.
	maxComparisonCount = 12
	// An acknowledgement waits for versions that unpack to maxQuickUnpackedBytes each. It waits for up to maxUnpackedBytes
	// only to avoid a copy, and otherwise leaves them to a review.
	maxQuickUnpackedBytes, maxUnpackedBytes = 256 << 10, 64 << 20
)

// Prefix is the first size bytes of content. It is unknown if content is nil or size is negative.
type Prefix struct {
	Content *record.Content
	Size    int64
}

func GetData(version *record.Version) Prefix {
	return Prefix{version.GetContent(), namespace.DataSize(version)}
}

func (p Prefix) IsKnown() bool { return p.Content != nil && p.Size >= 0 }

// Key holds the save IDs of a comparison's saved and newer versions.
type Key struct {
	SavedID, NewerID   uint64
	Kind               conflict.Comparison
	IncludesStreams    bool
	IsRebase, IsSeries bool
}

// Request asks for the origin of saved. If older is unknown, only equality with newer can show it.
// As an error it ends a transaction, which must not read content.
type Request struct {
	Key                 Key
	Saved, Older, Newer Prefix
	// IsQuickUnpack limits the unpacking to maxQuickUnpackedBytes, unless the bytes show the older version.
	IsQuickUnpack bool
	// IsNewerPatched means that the device has made newer by partial writes to a version of which it has read less than half.
	IsNewerPatched bool
	// evaluate, if not nil, computes the result instead.
	Evaluate func(context.Context) Result
}

type Result struct {
	Origin conflict.Origin
	// IsUnfinished is set if IsQuickUnpack has left the contents packed.
	IsUnfinished bool
	// content, if not nil, is retained until the last attempt at the transaction has ended.
	Content *record.Content
}

func (*Request) Error() string { return "transaction needs a comparison of contents" }

func (c *Request) canShowOrigin() bool {
	return c.Evaluate != nil || c.Older.IsKnown() || c.Saved.Size == c.Newer.Size
}

// Comparer compares cached contents. It is safe for concurrent use.
type Comparer struct {
	runtime   platform.Runtime
	cache     *cache.Cache
	unpacking *platform.Semaphore
}

// NewComparer returns a Comparer of the contents in contents.
func NewComparer(runtime platform.Runtime, contents *cache.Cache) *Comparer {
	return &Comparer{runtime: runtime, cache: contents, unpacking: platform.NewSemaphore(runtime, 1)}
}

// Results holds the comparisons that the earlier attempts at a transaction have asked for. The zero value allows none.
type Results struct {
	ByKey      map[Key]Result
	mayCompare bool
}

// Repeat calls attempt, which holds no lock between its calls, until that fails with no Request.
func (c *Comparer) Repeat(ctx context.Context, attempt func(Results) error) error {
	var results map[Key]Result
	var contents []*record.Content
	for {
		err := attempt(Results{ByKey: results, mayCompare: len(results) < maxComparisonCount})
		request, isComparison := errors.AsType[*Request](err)
		if !isComparison {
			for _, content := range contents {
				c.cache.Release(content)
			}
			return err
		}
		if results == nil {
			results = map[Key]Result{}
		}
		result := c.Evaluate(ctx, request)
		if results[request.Key] = result; result.Content != nil {
			contents = append(contents, result.Content)
		}
	}
}

func (c *Comparer) Evaluate(ctx context.Context, request *Request) Result {
	ctx, cancel := c.runtime.WithTimeout(ctx, Timeout)
	defer cancel()
	if request.Evaluate != nil {
		return request.Evaluate(ctx)
	}
	return c.compareCached(ctx, request)
}

// GetOrigin returns the result of request, or an error that makes Comparer.Repeat get it.
func (r Results) GetOrigin(request *Request) (conflict.Origin, error) {
	if result, isKnown := r.ByKey[request.Key]; isKnown || !r.mayCompare || !request.canShowOrigin() {
		return result.Origin, nil
	}
	return conflict.OriginUnknown, request
}

func (c *Comparer) FindOrigin(ctx context.Context, request *Request) conflict.Origin {
	return c.compareCached(ctx, request).Origin
}

// compareCached reads only content that is on this gateway's disk. Any other shows nothing.
func (c *Comparer) compareCached(ctx context.Context, request *Request) Result {
	saved, older, newer := c.openCached(ctx, request.Saved), c.openCached(ctx, request.Older), c.openCached(ctx, request.Newer)
	var isEqual bool
	switch {
	case saved == nil:
	case newer != nil && older != nil:
		return c.compareDocuments(ctx, saved, older, newer, request)
	case newer != nil:
		isEqual, _ = conflict.AreEqual(saved, newer)
	case request.Saved.Size == request.Newer.Size:
		hash, err := c.cache.ComputeHash(ctx, request.Saved.Content)
		isEqual = err == nil && len(hash) > 0 && bytes.Equal(hash, c.cache.GetHash(request.Newer.Content))
	}
	if isEqual {
		return Result{Origin: conflict.OriginNewer}
	}
	return Result{}
}

// compareDocuments is conflict.CompareContents and conflict.CompareUnpacked. Large unpacked contents take turns in memory.
func (c *Comparer) compareDocuments(ctx context.Context, saved, older, newer *io.SectionReader, request *Request) Result {
	compareContents := conflict.CompareContents
	if request.IsNewerPatched {
		compareContents = conflict.ComparePatchedContents
	}
	origin, _ := compareContents(saved, older, newer)
	origin, isOverLimit := conflict.CompareUnpacked(origin, saved, older, newer, maxQuickUnpackedBytes)
	if isOverLimit && request.IsQuickUnpack && origin != conflict.OriginOlder {
		return Result{Origin: origin, IsUnfinished: true}
	}
	if isOverLimit && c.unpacking.Acquire(ctx) == nil {
		defer c.unpacking.Release()
		origin, _ = conflict.CompareUnpacked(origin, saved, older, newer, maxUnpackedBytes)
	}
	return Result{Origin: origin}
}

// openCached returns nil unless all of prefix's content can be read without the store.
func (c *Comparer) openCached(ctx context.Context, prefix Prefix) *io.SectionReader {
	if !prefix.IsKnown() || !c.cache.IsCached(prefix.Content) {
		return nil
	}
	return io.NewSectionReader(contentReader{ctx, c.cache, prefix.Content}, 0, prefix.Size)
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

// MaxAwaitedBytes is the size up to which an ambiguous save waits for the comparison of its content.
const MaxAwaitedBytes = 8 << 20

// HaveSameData reports whether a and b are known, without reading them, to have equal unnamed streams.
func (c *Comparer) HaveSameData(a, b *record.Version) bool {
	return a.GetSaveId() == b.GetSaveId() || namespace.GetDataID(a) == namespace.GetDataID(b) || c.IsSameContent(a.GetContent(), b.GetContent())
}

// IsSameContent also recognizes a local save that has been stored since.
func (c *Comparer) IsSameContent(a, b *record.Content) bool {
	if a == nil || a.Size != b.GetSize() {
		return false
	}
	if a.LocalId != 0 && a.LocalId == b.GetLocalId() {
		return true
	}
	hash := c.cache.GetHash(a)
	return len(hash) > 0 && bytes.Equal(hash, c.cache.GetHash(b))
}

// HasEqualData is false if the comparison needs the store or exceeds Timeout.
func (c *Comparer) HasEqualData(ctx context.Context, saved, other *record.Version) bool {
	ctx, cancel := c.runtime.WithTimeout(ctx, Timeout)
	defer cancel()
	return c.FindOrigin(ctx, &Request{Saved: GetData(saved), Newer: GetData(other)}) == conflict.OriginNewer
}

// IsQuick reports whether an ambiguous save may wait for the comparison.
func (c *Request) IsQuick() bool {
	return max(c.Saved.Size, c.Older.Size, c.Newer.Size) <= MaxAwaitedBytes
}

package cache

import (
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/binary"
	"maps"
	"slices"
	"sync"

	"sitefs/internal/platform"
	"sitefs/internal/storage/cache/chunker"
	"sitefs/internal/storage/cache/lru"
	"sitefs/internal/storage/cache/slab"
	"sitefs/internal/storage/objectstore"
	"sitefs/internal/storage/record"
)

// The bytes of one version of an object do not change. So a range of a pack that a process has built and put, or read and hashed, is
// intact for as long as that version is current, which a GET of one byte shows.

const (
	// maxRangesPerPack bounds the lookups for one pack. Further ranges are read at each check.
	maxRangesPerPack = 256
	// maxRangesInMemory take about 30 MB.
	maxRangesInMemory = 128 << 10
	// A check makes up to parallelCheckReadCount reads of about checkReadBytes at once.
	checkReadBytes, parallelCheckReadCount = 2 << 20, 8
)

// verifiedRange is a run of whole chunks in a pack that have the right bytes.
type verifiedRange struct {
	// VersionDigest is the hashVersion of the pack.
	VersionDigest uint64
	Start, End    int64
}

func hashVersion(version objectstore.Version) uint64 {
	digest := sha256.Sum256([]byte(version.ETag + "\x00" + version.VersionID))
	return binary.BigEndian.Uint64(digest[:])
}

func isInRanges(ranges []verifiedRange, part verifiedRange) bool {
	return slices.ContainsFunc(ranges, func(known verifiedRange) bool {
		return known.VersionDigest == part.VersionDigest && known.Start <= part.Start && part.End <= known.End
	})
}

// rangeTable lists the verified ranges of each pack. It may lose any of them, and is safe for concurrent use.
type rangeTable interface {
	listRanges(packKey string) []verifiedRange
	// appendRange adds a range to earlier, which listRanges has returned.
	appendRange(packKey string, earlier []verifiedRange, added verifiedRange)
}

// PackVerifier verifies chunks in the bucket, and remembers which it need not read again.
type PackVerifier struct {
	runtime platform.Runtime
	table   rangeTable
}

// NewPackVerifier returns a PackVerifier for a process without a disk.
func NewPackVerifier(runtime platform.Runtime) *PackVerifier {
	return &PackVerifier{runtime, &memoryRangeTable{ranges: lru.New[string, []verifiedRange](maxRangesInMemory, nil)}}
}

// AddRange records that sizeBytes at offset are intact in version of packKey, which is relative to the sitefs prefix.
func (v *PackVerifier) AddRange(packKey string, version objectstore.Version, offset, sizeBytes int64) {
	earlier, added := v.table.listRanges(packKey), verifiedRange{hashVersion(version), offset, offset + sizeBytes}
	if len(earlier) < maxRangesPerPack && !isInRanges(earlier, added) {
		v.table.appendRange(packKey, earlier, added)
	}
}

// objectGetter reads from the store, and returns the result of verify for the response.
type objectGetter func(ctx context.Context, key string, options objectstore.GetOptions, verify func(objectstore.Object) error) error

// verifyChunks returns nil if a reader would now accept every packed one of chunks.
func (v *PackVerifier) verifyChunks(ctx context.Context, getObject objectGetter, chunks []*record.Chunk) error {
	packs := groupChunksByPack(chunks)
	err := platform.ForEach(ctx, v.runtime, len(packs), parallelCheckReadCount, func(ctx context.Context, index int) (err error) {
		packs[index], err = v.listUnverifiedChunks(ctx, getObject, packs[index])
		return err
	})
	if err != nil {
		return err
	}
	reads := planCheckReads(slices.Concat(packs...))
	return platform.ForEach(ctx, v.runtime, len(reads), parallelCheckReadCount, func(ctx context.Context, index int) error {
		read, first := reads[index], reads[index].members[0]
		key := record.FormatPackKey(first.PackId)
		return getObject(ctx, key, objectstore.GetOptions{Offset: first.Offset, Length: read.size}, func(object objectstore.Object) error {
			if err := verifyCheckRead(read, object); err != nil {
				return err
			}
			v.AddRange(key, object.Version, first.Offset, read.size)
			return nil
		})
	})
}

// listUnverifiedChunks returns those of chunks, which have one pack, that are in no verified range of its current version.
func (v *PackVerifier) listUnverifiedChunks(ctx context.Context, getObject objectGetter, chunks []*record.Chunk) ([]*record.Chunk, error) {
	key := record.FormatPackKey(chunks[0].PackId)
	ranges := v.table.listRanges(key)
	if len(ranges) == 0 {
		return chunks, nil
	}
	var versionDigest uint64
	err := getObject(ctx, key, objectstore.GetOptions{Length: 1}, func(object objectstore.Object) error {
		versionDigest = hashVersion(object.Version)
		return nil
	})
	return slices.DeleteFunc(chunks, func(chunk *record.Chunk) bool {
		return isInRanges(ranges, verifiedRange{versionDigest, chunk.Offset, chunk.Offset + chunk.StoredSize})
	}), err
}

// groupChunksByPack returns the distinct packed ones of chunks, ordered by pack and offset.
func groupChunksByPack(chunks []*record.Chunk) (packs [][]*record.Chunk) {
	chunksByPack := map[string][]*record.Chunk{}
	for _, chunk := range chunks {
		if len(chunk.PackId) > 0 {
			chunksByPack[string(chunk.PackId)] = append(chunksByPack[string(chunk.PackId)], chunk)
		}
	}
	for _, packID := range slices.Sorted(maps.Keys(chunksByPack)) {
		members := chunksByPack[packID]
		slices.SortStableFunc(members, func(first, second *record.Chunk) int { return cmp.Compare(first.Offset, second.Offset) })
		packs = append(packs, slices.CompactFunc(members, func(first, second *record.Chunk) bool {
			return first.Offset == second.Offset && slices.Equal(first.Hash, second.Hash)
		}))
	}
	return packs
}

// planCheckReads joins those of chunks that are adjacent in a pack.
func planCheckReads(chunks []*record.Chunk) (reads []*chunkRequest) {
	for _, chunk := range chunks {
		if len(reads) == 0 || !reads[len(reads)-1].canAppend(chunk, checkReadBytes) {
			reads = append(reads, &chunkRequest{})
		}
		last := reads[len(reads)-1]
		last.members, last.size = append(last.members, chunk), last.size+chunk.StoredSize
	}
	return reads
}

func verifyCheckRead(read *chunkRequest, object objectstore.Object) error {
	for _, chunk := range read.members {
		if _, err := chunker.DecodeChunk(object.Body, read.members[0].Offset, chunk); err != nil {
			return err
		}
	}
	return nil
}

type memoryRangeTable struct {
	mu     sync.Mutex
	ranges *lru.Map[string, []verifiedRange]
}

func (t *memoryRangeTable) listRanges(packKey string) []verifiedRange {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.ranges.Get(packKey)
}

func (t *memoryRangeTable) appendRange(packKey string, _ []verifiedRange, added verifiedRange) {
	t.mu.Lock()
	defer t.mu.Unlock()
	ranges := append(t.ranges.Get(packKey), added)
	t.ranges.Put(packKey, ranges, int64(len(ranges)))
}

// cachedRangeTable has each range in a cached item, so it survives a restart and is evicted with the content.
type cachedRangeTable struct{ cache *Cache }

func makeRangeKey(packKey string, index int) slab.Key {
	return makeItemKey("v", []byte(packKey), uint64(index))
}

func (t cachedRangeTable) listRanges(packKey string) (ranges []verifiedRange) {
	for {
		var next verifiedRange
		data, _ := t.cache.items.Get(makeRangeKey(packKey, len(ranges)))
		if _, err := binary.Decode(data, binary.BigEndian, &next); err != nil {
			return ranges
		}
		ranges = append(ranges, next)
	}
}

func (t cachedRangeTable) appendRange(packKey string, earlier []verifiedRange, added verifiedRange) {
	data, _ := binary.Append(nil, binary.BigEndian, added) // The type has a fixed size.
	// An item is never replaced, so a concurrent call may have taken an index.
	for index := len(earlier); index < maxRangesPerPack; index++ {
		key := makeRangeKey(packKey, index)
		t.cache.cacheItems(slab.Item{Key: key, Data: data})
		if stored, exists := t.cache.items.Peek(key); !exists || slices.Equal(stored, data) {
			return
		}
	}
}

// recordVerifiedRange lets a gateway that has no relay check what it has put or fetched without a download.
func (c *Cache) recordVerifiedRange(packKey string, version objectstore.Version, offset, sizeBytes int64) {
	if !c.canCheckContent() {
		c.verifier.AddRange(packKey, version, offset, sizeBytes)
	}
}

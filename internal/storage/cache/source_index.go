package cache

import (
	"bytes"
	"encoding/binary"
	"sync"

	"sitefs/internal/storage/cache/chunker"
	"sitefs/internal/storage/record"
)

// A Save As or a client's copy follows a read or a save of its source. So the index of sources has only the contents
// that this process has read or stored, and is only in memory. It gives hints: every use checks them.

const (
	// The index keeps at least the last sourceKeyCount keys, and at most twice that.
	sourceKeyCount = 48 << 10
	// One chunk in sampleInterval is a key of a large content, by its hash.
	sampleInterval = 8
	// minSourceBytes is the size from which a read beside the bucket costs less than sending a content.
	minSourceBytes = 4 << 10
	// The first and last fingerprintBytes of a small content each give a key, which most edits of it keep.
	fingerprintBytes = 2 << 10
)

// sourceIndex maps content hashes, sampled chunk hashes and fingerprints to stored contents. Its zero value is empty.
type sourceIndex struct {
	mu                sync.Mutex
	current, previous map[uint64]*record.Content
}

func makeHashKey(hash []byte) uint64 { return binary.LittleEndian.Uint64(hash) }

// makeSimilarKey returns the key of the source that resembles the content with hash.
func makeSimilarKey(hash []byte) uint64 { return ^makeHashKey(hash) }

func (x *sourceIndex) get(key uint64) *record.Content {
	x.mu.Lock()
	defer x.mu.Unlock()
	if content := x.current[key]; content != nil {
		return content
	}
	return x.previous[key]
}

func (x *sourceIndex) add(stored *record.Content, keys ...uint64) {
	x.mu.Lock()
	defer x.mu.Unlock()
	if x.current == nil || len(x.current) >= sourceKeyCount {
		x.previous, x.current = x.current, map[uint64]*record.Content{}
	}
	for _, key := range keys {
		x.current[key] = stored
	}
}

// isRecent reports whether stored has been added since the last rotation.
func (x *sourceIndex) isRecent(stored *record.Content) bool {
	x.mu.Lock()
	defer x.mu.Unlock()
	added := x.current[makeHashKey(stored.Hash)].GetLocation()
	return added != nil && added.VersionId == stored.Location.VersionId && added.Key == stored.Location.Key
}

func (c *Cache) mayBeSource(stored *record.Content) bool {
	hasEntryObject := stored.Location != nil && !stored.Location.IsAdopted && len(stored.Hash) >= 8
	return hasEntryObject && stored.Size >= min(minSourceBytes, c.config.InlineBytes)
}

// indexRead makes stored a source, after data has been read from it at offset.
func (c *Cache) indexRead(stored *record.Content, data []byte, offset int64) {
	if !c.mayBeSource(stored) {
		return
	}
	if stored.Size <= c.config.InlineBytes {
		c.indexSource(stored, nil, appendFingerprints(nil, data, offset, stored.Size))
	} else if !c.sources.isRecent(stored) {
		if v := c.findView(stored); v != nil {
			c.indexSource(stored, v.manifest, nil)
			if v.isUnreadPush.Swap(false) { // An edit may follow, which needs the stored manifest.
				c.PrefetchManifest(stored)
			}
		}
	}
}

// indexSource needs the manifest of a large content, or the fingerprints of a small one.
func (c *Cache) indexSource(stored *record.Content, manifest *record.Manifest, fingerprints []uint64) {
	if !c.mayBeSource(stored) {
		return
	}
	keys := append([]uint64{makeHashKey(stored.Hash)}, fingerprints...)
	if stored.Size > c.config.InlineBytes {
		for index, chunk := range manifest.Chunks {
			if index == 0 || index == len(manifest.Chunks)-1 || chunk.Hash[8]%sampleInterval == 0 {
				keys = append(keys, makeHashKey(chunk.Hash))
			}
		}
	}
	c.sources.add(stored, keys...)
}

// appendFingerprints appends those of the ends of a content of size that data, which is at offset in it, covers.
func appendFingerprints(fingerprints []uint64, data []byte, offset, size int64) []uint64 {
	if len(data) < fingerprintBytes {
		return fingerprints
	}
	if offset == 0 {
		fingerprints = append(fingerprints, chunker.ComputeFingerprint(data[:fingerprintBytes]))
	}
	if offset+int64(len(data)) == size {
		fingerprints = append(fingerprints, chunker.ComputeFingerprint(data[len(data)-fingerprintBytes:]))
	}
	return fingerprints
}

// recordSimilarSource lets FindDeltaBase return the source with one of fingerprints whose size is nearest that of manifest.
func (c *Cache) recordSimilarSource(manifest *record.Manifest, fingerprints []uint64) {
	var similar *record.Content
	maxDifference := manifest.Size / 4
	for _, fingerprint := range fingerprints {
		if found := c.sources.get(fingerprint); found != nil {
			if difference := max(found.Size-manifest.Size, manifest.Size-found.Size); difference < maxDifference {
				similar, maxDifference = found, difference
			}
		}
	}
	if similar != nil {
		c.sources.add(similar, makeSimilarKey(manifest.Hash))
	}
}

// FindDeltaBase returns a stored content under any name that equals or resembles the small content of manifest, which
// Prepare has returned, or nil. The bucket may no longer have it.
func (c *Cache) FindDeltaBase(manifest *record.Manifest) *record.Content {
	if equal := c.sources.get(makeHashKey(manifest.Hash)); bytes.Equal(equal.GetHash(), manifest.Hash) {
		return equal
	}
	return c.sources.get(makeSimilarKey(manifest.Hash))
}

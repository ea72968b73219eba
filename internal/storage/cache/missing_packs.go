package cache

import (
	"slices"

	"sitefs/internal/storage/record"
)

// ForgetPacks makes the next Prepare upload the chunks of packIDs again, which the bucket no longer has.
func (c *Cache) ForgetPacks(packIDs [][]byte) {
	c.holdEpoch.Add(1) // Manifests are fetched again before they are reused.
	isMissing := map[string]bool{}
	for _, id := range packIDs {
		isMissing[string(id)] = true
	}
	// Readers use the lists without mu.
	removeMissing := func(chunks []*record.Chunk) []*record.Chunk {
		return slices.DeleteFunc(slices.Clone(chunks), func(chunk *record.Chunk) bool { return isMissing[string(chunk.PackId)] })
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, local := range c.contents {
		local.uploadedChunks, local.draftChunks = removeMissing(local.uploadedChunks), removeMissing(local.draftChunks)
		local.checkedChunks = removeMissing(local.checkedChunks)
	}
}

package cache

import (
	"maps"
	"slices"

	"sitefs/internal/storage/record"
)

// holdKey identifies content that is not in the journal.
type holdKey struct {
	localID        uint64
	key, versionID string
}

// hold counts the references to such content, which keep the collector from deleting it.
type hold struct {
	content        *record.Content
	referenceCount int
}

func getHoldKey(content *record.Content) holdKey {
	if content.LocalId != 0 {
		return holdKey{localID: content.LocalId}
	}
	return holdKey{key: content.Location.GetKey(), versionID: content.Location.GetVersionId()}
}

func (c *Cache) changeHold(content *record.Content, difference int) {
	if content.GetSize() == 0 || content.Location.GetIsAdopted() {
		return
	}
	key := getHoldKey(content)
	c.mu.Lock()
	defer c.mu.Unlock()
	if count := c.holds[key].referenceCount + difference; count > 0 {
		c.holds[key] = hold{content, count}
	} else {
		delete(c.holds, key)
	}
}

// holdBases keeps the bases of parts until releaseBases. It requires w.mu.
func (w *WorkingCopy) holdBases(parts []extent) {
	for _, part := range parts {
		if part.base == nil || w.heldBases[getHoldKey(part.base)] != nil {
			continue
		}
		if w.heldBases == nil {
			w.heldBases = map[holdKey]*record.Content{}
		}
		w.heldBases[getHoldKey(part.base)] = part.base
		w.cache.changeHold(part.base, 1)
	}
}

// releaseBases requires w.mu.
func (w *WorkingCopy) releaseBases() {
	for _, base := range w.heldBases {
		w.cache.changeHold(base, -1)
	}
	w.heldBases = nil
}

// ListHolds returns record.HashHold of everything in the bucket that retained content, working copies
// and unfinished uploads refer to. Afterwards, no other manifest is reused before it is fetched again.
func (c *Cache) ListHolds() []uint64 {
	var hashes []uint64
	var contents []*record.Content
	packIDs := map[string]bool{}
	c.mu.Lock()
	c.holdEpoch.Add(1)
	for _, held := range c.holds {
		contents = append(contents, held.content)
	}
	for _, local := range c.contents {
		contents = append(append(contents, local.stored), local.extents.listBases()...)
		for _, chunk := range slices.Concat(local.uploadedChunks, local.streamedChunks, local.draftChunks, local.sourceChunks) {
			if len(chunk.PackId) > 0 {
				packIDs[string(chunk.PackId)] = true
			}
		}
	}
	c.mu.Unlock()
	// The order of the lookups, which may read the disk, must not depend on that of the maps.
	aliases := map[uint64]*record.Content{}
	addContent := func(content *record.Content) {
		if location := content.GetLocation(); location != nil && !location.IsAdopted {
			// The key alone counts in a copy of the bucket, where the version has another ID.
			hashes = append(hashes, record.HashHold(location.Key, location.VersionId), record.HashHold(location.Key, ""))
		}
	}
	for _, content := range contents {
		if addContent(content); content.GetLocalId() != 0 {
			aliases[content.LocalId] = content
		}
	}
	for _, localID := range slices.Sorted(maps.Keys(aliases)) {
		addContent(c.findStored(aliases[localID]))
	}
	for packID := range packIDs {
		hashes = append(hashes, record.HashHold(record.FormatPackKey([]byte(packID)), ""))
	}
	slices.Sort(hashes)
	return slices.Compact(hashes)
}

package cache

import (
	"context"
	"slices"

	"sitefs/internal/platform"
	"sitefs/internal/storage/cache/slab"
	"sitefs/internal/storage/record"
)

// A source is a large content of another file whose packs a new manifest names. Nothing keeps the collector from
// deleting its version, so a save first holds those packs, and then has the version checked in the bucket. Either an
// acknowledgement lists the packs, or it preceded the check, in which case the collector's scan finds the version.

const (
	// maxSourceCandidateCount bounds the manifests that one Prepare compares its chunks with.
	maxSourceCandidateCount = 32
	// A check takes a round trip, so a source must have half of the new chunks at hand, or worthwhilePackCount packs of them.
	worthwhilePackCount = 4
)

type source struct {
	content *record.Content
	view    *view
}

// sourceSet has the sources of one attempt to prepare a local content. A nil set finds none.
type sourceSet struct {
	cache          *Cache
	local          *localContent
	sources        []source
	candidateCount int
	// isTaken has the chunks of sources that the manifest may use.
	isTaken map[*record.Chunk]bool
	// checked is nil if there is nothing to check. err is valid once it is set.
	checked platform.Event
	err     error
}

func (c *Cache) newSourceSet(local *localContent) *sourceSet {
	// ListHolds lists the packs of only the contents in the journal.
	if local.id == 0 || local.extents.getSize() <= c.config.InlineBytes || !c.canCheckContent() {
		return nil
	}
	return &sourceSet{cache: c, local: local, isTaken: map[*record.Chunk]bool{}}
}

// findSources adds to known the chunks of the sources that have enough of chunks, which are about to be uploaded otherwise.
func (s *sourceSet) findSources(chunks []*record.Chunk, known map[slab.Key]*record.Chunk) {
	if s == nil {
		return
	}
	var candidates []*record.Content
	for _, chunk := range chunks {
		if known[slab.Key(chunk.Hash)] != nil || s.candidateCount == maxSourceCandidateCount {
			continue
		}
		if candidate := s.cache.sources.get(makeHashKey(chunk.Hash)); candidate != nil && !slices.Contains(candidates, candidate) {
			candidates, s.candidateCount = append(candidates, candidate), s.candidateCount+1
			if v := s.cache.findView(candidate); v != nil && s.isWorthChecking(v, chunks, known) {
				s.addSource(source{candidate, v}, known)
			}
		}
	}
}

func (s *sourceSet) isWorthChecking(v *view, chunks []*record.Chunk, known map[slab.Key]*record.Chunk) bool {
	isNew := map[slab.Key]bool{}
	var newBytes, sharedBytes int64
	for _, chunk := range chunks {
		if key := slab.Key(chunk.Hash); known[key] == nil && !isNew[key] {
			isNew[key], newBytes = true, newBytes+chunk.Size
		}
	}
	for index, chunk := range v.chunks {
		if key := v.getChunkKey(index); isNew[key] {
			isNew[key], sharedBytes = false, sharedBytes+chunk.Size
		}
	}
	config := &s.cache.config
	return sharedBytes >= max(config.InlineBytes/2, min(newBytes/2, worthwhilePackCount*config.PackBytes))
}

func (s *sourceSet) addSource(added source, known map[slab.Key]*record.Chunk) {
	s.sources = append(s.sources, added)
	for _, chunk := range added.view.chunks {
		if key := slab.Key(chunk.Hash); known[key] == nil && len(chunk.PackId) > 0 {
			known[key], s.isTaken[chunk] = chunk, true
		}
	}
}

// startCheck holds the packs that manifest takes from sources, and starts to check its chunks in them.
func (s *sourceSet) startCheck(ctx context.Context, manifest *record.Manifest) {
	if s == nil {
		return
	}
	var used []*record.Chunk
	isUsed := map[*record.Chunk]bool{}
	for _, chunk := range manifest.Chunks {
		if s.isTaken[chunk] && !isUsed[chunk] {
			used, isUsed[chunk] = append(used, chunk), true
		}
	}
	if len(used) == 0 {
		return
	}
	c, local := s.cache, s.local
	c.mu.Lock()
	local.sourceChunks = append(local.sourceChunks, used...)
	c.mu.Unlock()
	s.checked = c.config.Runtime.NewEvent()
	c.startTask(func() {
		defer s.checked.Set()
		s.err = platform.ForEach(ctx, c.config.Runtime, len(s.sources), parallelCheckCount, func(ctx context.Context, index int) error {
			v := s.sources[index].view
			return c.checkRanges(ctx, s.sources[index].content, listUsedRanges(v, isUsed), hashLayout(v.manifest))
		})
		if s.err != nil {
			c.config.Logger.Debug("the chunks of another file are uploaded again", "error", s.err)
			return
		}
		c.mu.Lock()
		defer c.mu.Unlock()
		local.checkedChunks = append(local.checkedChunks, used...)
	})
}

// listUsedRanges covers only the first occurrence of each used chunk, since a sparse file repeats one for terabytes.
func listUsedRanges(v *view, isUsed map[*record.Chunk]bool) (ranges []*record.ByteRange) {
	isListed := map[*record.Chunk]bool{}
	for index, chunk := range v.chunks {
		if !isUsed[chunk] || isListed[chunk] {
			continue
		}
		isListed[chunk] = true
		if len(ranges) == 0 || ranges[len(ranges)-1].End != v.offsets[index] {
			ranges = append(ranges, &record.ByteRange{Start: v.offsets[index]})
		}
		ranges[len(ranges)-1].End = v.offsets[index+1]
	}
	return ranges
}

// confirm reports whether the manifest of startCheck may be stored.
func (s *sourceSet) confirm(ctx context.Context) bool {
	return s == nil || s.checked == nil || s.checked.Wait(ctx) == nil && s.err == nil
}

package cache

import (
	"context"
	"errors"
	"math"
	"slices"
	"sync"

	"sitefs/internal/platform"
	"sitefs/internal/platform/priority"
	"sitefs/internal/storage/cache/slab"
	"sitefs/internal/storage/record"
)

// A stream uploads the prehashed chunks of a working copy while it is still being written. Nothing
// names its packs until a Prepare adopts them, so the collector removes those of an abandoned file.
// Each offset is sent at most once, which bounds the waste by the size of the file.

// BaseLister returns the contents that a file is most likely to turn out to be a new version of. If isUsable is
// false, the file is not streamed.
type BaseLister func() (bases []*record.Content, isUsable bool)

type stream struct {
	listBases BaseLister
	observe   PackObserver
	isBacklog bool
	// resumedChunks were uploaded by an earlier process.
	resumedChunks []*record.Chunk

	mu sync.Mutex
	// cancel is set while a task runs. It ends the task, but not the puts that it has started.
	cancel    context.CancelFunc
	isStopped bool
	packs     []*streamedPack

	// The running task owns the other fields. isOmitted has the chunks of the bases, which are loaded for the first pack, and of packs.
	isOmitted                      map[slab.Key]bool
	bases                          []*record.Content
	hasListedBases, hasLoadedBases bool
	// isSource has the contents that examined chunks have been found in.
	isSource map[*record.Content]bool
	// examinedCount prehashed chunks are omitted, sent, or in selected.
	examinedCount int
	selected      []selectedChunk
	selectedBytes int64
	// previousHash is that of the last examined chunk.
	previousHash []byte
	differ       differ
}

type selectedChunk struct {
	prehashedChunk
	previousHash []byte
}

// streamedPack is a pack whose put has started.
type streamedPack struct {
	*packUpload
	// holdEpoch and sealCount are from before the put.
	holdEpoch, sealCount uint64
	done                 platform.Event
	// err is guarded by stream.mu.
	err error
}

// EnableStreaming allows uploads before Prepare, and resumes late checks. The caller has checked that the store is the volume's.
func (c *Cache) EnableStreaming() {
	c.isStreamingEnabled.Store(true)
	c.resumeLateChecks()
}

// AllowStreaming lets a large copy upload its new chunks behind the writer. It must precede the first
// write. listBases is called at most once, and observe for each pack, with no lock held.
func (w *WorkingCopy) AllowStreaming(listBases BaseLister, observe PackObserver) {
	w.stream = &stream{listBases: listBases, observe: observe, isOmitted: map[slab.Key]bool{}, isSource: map[*record.Content]bool{}, differ: differ{cache: w.cache}}
}

// GetUnsentBytes returns how much of local content is in no uploaded pack, and 0 for other content.
func (c *Cache) GetUnsentBytes(content *record.Content) int64 {
	c.mu.Lock()
	defer c.mu.Unlock()
	local := c.contents[content.GetLocalId()]
	if local == nil {
		return 0
	}
	unsentBytes := content.Size
	for _, chunk := range local.uploadedChunks {
		unsentBytes -= chunk.Size
	}
	return unsentBytes
}

// StreamContent streams local content until Prepare takes over or stop is called.
func (c *Cache) StreamContent(content *record.Content, listBases BaseLister) (stop func()) {
	w := c.NewWorkingCopy(content)
	w.AllowStreaming(listBases, ignorePack)
	w.stream.isBacklog = true
	c.mu.Lock()
	local := c.contents[content.GetLocalId()]
	isIdle := local != nil && local.preparing == nil
	if isIdle {
		w.stream.resumedChunks = local.uploadedChunks
		w.shareHashesAndPacks(local)
	}
	c.mu.Unlock()
	if isIdle {
		w.startPrehashing()
	}
	return w.Close
}

// stop prevents further packs and returns those that have not failed. s may be nil.
func (s *stream) stop() []*streamedPack {
	if s == nil {
		return nil
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.isStopped = true; s.cancel != nil {
		s.cancel()
	}
	return slices.DeleteFunc(slices.Clone(s.packs), func(sent *streamedPack) bool { return sent.err != nil })
}

// startStreaming starts a task that uploads the prehashed chunks, unless one runs.
func (w *WorkingCopy) startStreaming() {
	c, s := w.cache, w.stream
	if s == nil || !c.isStreamingEnabled.Load() || !c.config.IsStoreReachable() {
		return
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.isStopped || s.cancel != nil {
		return
	}
	ctx, cancel := c.config.Runtime.WithCancel(c.lifetime)
	s.cancel = cancel
	c.startTask(func() {
		defer cancel()
		if err := w.streamChunks(ctx); errors.Is(err, errUnstoredBase) {
			s.mu.Lock()
			defer s.mu.Unlock()
			s.cancel = nil // The next hashed window starts another task.
		} else if err != nil {
			s.stop() // Prepare uploads the rest, and reports the error if it persists.
		}
	})
}

func (w *WorkingCopy) streamChunks(ctx context.Context) error {
	c, s := w.cache, w.stream
	if s.hasListedBases && !s.hasLoadedBases {
		if err := c.omitBaseChunks(ctx, s, w.listDraftChunks()); err != nil {
			return err
		}
	}
	for next, isLast, exists := w.takePrehashedChunk(); exists; next, isLast, exists = w.takePrehashedChunk() {
		key := slab.Key(next.hash)
		c.omitSourceChunks(s, next.hash)
		// A cached chunk is in the store, and probably in the version that this file will replace.
		if !s.isOmitted[key] && !c.items.Contains(key) {
			s.selected, s.selectedBytes = append(s.selected, selectedChunk{next, s.previousHash}), s.selectedBytes+next.size
		}
		if s.previousHash = next.hash; s.selectedBytes < w.getStreamedPackBytes(isLast) {
			continue
		}
		if !s.hasLoadedBases {
			if err := c.omitBaseChunks(ctx, s, w.listDraftChunks()); err != nil {
				return err
			}
		}
		if s.removeOmittedChunks(); s.selectedBytes >= w.getStreamedPackBytes(isLast) {
			if err := w.streamSelected(ctx); err != nil {
				return err
			}
		}
	}
	return nil
}

// removeOmittedChunks removes from selected the chunks that are omitted or repeated.
func (s *stream) removeOmittedChunks() {
	isSelected := map[slab.Key]bool{}
	s.selected = slices.DeleteFunc(s.selected, func(chunk selectedChunk) bool {
		key := slab.Key(chunk.hash)
		isRemoved := s.isOmitted[key] || isSelected[key]
		if isSelected[key] = true; isRemoved {
			s.selectedBytes -= chunk.size
		}
		return isRemoved
	})
}

// takePrehashedChunk returns the next chunk to examine, and whether it is the last so far. If there is none, the caller's task must end.
func (w *WorkingCopy) takePrehashedChunk() (next prehashedChunk, isLast, exists bool) {
	s := w.stream
	s.mu.Lock()
	defer s.mu.Unlock()
	chunks := w.prehasher.listChunks()
	if s.isStopped || s.examinedCount == len(chunks) {
		s.cancel = nil
		return next, false, false
	}
	s.examinedCount++
	return chunks[s.examinedCount-1], s.examinedCount == len(chunks), true
}

// listDraftChunks returns the chunks that have been uploaded for the last draft of w. Prepare inherits them.
func (w *WorkingCopy) listDraftChunks() []*record.Chunk {
	c := w.cache
	c.mu.Lock()
	defer c.mu.Unlock()
	draft := c.contents[w.origin.draftID]
	if draft == nil {
		return nil
	}
	return slices.Concat(draft.draftChunks, draft.uploadedChunks)
}

// streamSelected starts the put of the selected chunks that have not been overwritten. It waits for
// the window behind every acknowledged save, and allocates nothing meanwhile.
func (w *WorkingCopy) streamSelected(ctx context.Context) error {
	c, s := w.cache, w.stream
	selected, windowBytes := s.selected, int64(len(packMagic))+s.selectedBytes
	s.selected, s.selectedBytes = nil, 0
	for _, chunk := range selected {
		s.isOmitted[slab.Key(chunk.hash)] = true
	}
	if err := c.uploadWindow.Acquire(ctx, windowBytes, math.MaxInt64/2); err != nil {
		return err
	}
	defer func() { c.uploadWindow.Release(windowBytes, 0) }()
	full := c.newPack(windowBytes)
	for _, chunk := range selected {
		if err := w.packIfUnchanged(ctx, full, chunk); err != nil {
			return err
		}
	}
	c.mu.Lock()
	sent := &streamedPack{packUpload: c.newPackUpload(full), holdEpoch: c.holdEpoch.Load(), sealCount: c.sealCount, done: c.config.Runtime.NewEvent()}
	c.mu.Unlock()
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.isStopped || len(full.chunks) == 0 {
		return nil
	}
	s.packs, windowBytes = append(s.packs, sent), windowBytes-int64(len(full.body))
	c.startTask(func() {
		defer sent.done.Set()
		offset := selected[0].parts[0].offset
		ctx := priority.AddWork(c.lifetime, offset)
		s.observe(ctx, sent.chunks, offset+sent.sizeBytes, false)
		if err := c.uploadPack(ctx, full, sent.packUpload); err != nil {
			s.mu.Lock()
			defer s.mu.Unlock()
			sent.err, s.isStopped = err, true
		}
	})
	return nil
}

func (w *WorkingCopy) packIfUnchanged(ctx context.Context, target *pack, chunk selectedChunk) error {
	c, offset := w.cache, chunk.parts[0].offset
	w.mu.Lock()
	if !slices.Equal(chunk.parts, w.extents.getRange(offset, offset+chunk.size)) {
		w.mu.Unlock()
		return nil
	}
	blobs := c.retainBlobs(chunk.parts)
	w.mu.Unlock()
	defer c.releaseBlobs(blobs...)
	data := c.buffers.get(chunk.size)
	defer c.buffers.put(data)
	err := c.readExtents(ctx, chunk.parts, data)
	if err == nil {
		next := piece{chunk: &record.Chunk{Hash: chunk.hash, Size: chunk.size}, offset: offset, data: data, previousHash: chunk.previousHash}
		target.addChunk(next.chunk, data)
		w.stream.differ.addChunk(target, next)
	}
	return err
}

// adoptStream stops the stream of the content and adds its chunks to known. Those whose puts are in
// flight count too, so that the link does not idle: finish waits for them.
func (w *packWriter) adoptStream(known map[slab.Key]*record.Chunk) {
	c := w.cache
	c.mu.Lock()
	s := w.local.stream
	w.local.stream = nil
	c.mu.Unlock()
	for _, sent := range s.stop() {
		if !w.holdPack(sent) {
			continue
		}
		for _, chunk := range sent.chunks {
			if key := slab.Key(chunk.Hash); known[key] == nil {
				known[key] = chunk
			}
		}
		w.addUpload(sent.packUpload)
		if sent.isStored.Load() { // It may be old enough for the collector, so its hold is journaled before any entry names it.
			w.recordStreamedPack(sent)
			continue
		}
		w.startTask(func() error {
			if err := sent.done.Wait(w.ctx); err != nil {
				return err
			}
			if sent.err == nil {
				w.recordStreamedPack(sent)
			}
			return sent.err
		})
	}
}

// holdPack makes ListHolds list sent. It reports false if a ListHolds has omitted it since its put began,
// because the collector may then delete it.
func (w *packWriter) holdPack(sent *streamedPack) bool {
	c := w.cache
	c.mu.Lock()
	defer c.mu.Unlock()
	if sent.holdEpoch != c.holdEpoch.Load() {
		return false
	}
	w.local.streamedChunks = append(w.local.streamedChunks, sent.chunks[0])
	return true
}

func (w *packWriter) recordStreamedPack(sent *streamedPack) {
	c, local := w.cache, w.local
	c.mu.Lock()
	local.uploadedChunks, local.uploadNumber = append(local.uploadedChunks, sent.chunks...), min(local.uploadNumber, sent.sealCount)
	c.mu.Unlock()
	c.journalUploadedPack(local, sent.chunks, sent.startTime)
}

package cache

import (
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"sitefs/internal/platform"
	"sitefs/internal/storage/cache/chunker"
	"sitefs/internal/storage/cache/packdelta"
	"sitefs/internal/storage/journal"
	"sitefs/internal/storage/objectstore"
	"sitefs/internal/storage/record"
)

const (
	// packMagic starts a pack and states its format version. Manifests locate the chunks that follow.
	packMagic       = "SFPACK\x00\x01"
	maxPackAttempts = 4
	// firstPackHedgeDelay is the time without progress after which the first pack of a process is sent a second time.
	firstPackHedgeDelay = 15 * time.Second
)

// pack is an object of chunks that is being filled.
type pack struct {
	id     []byte
	body   []byte
	chunks []*record.Chunk
	delta  packdelta.Encoder
}

func (c *Cache) newPack(capacityBytes int64) *pack {
	id := binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(nil, c.config.Runtime.Uint64()), c.config.Runtime.Uint64())
	return &pack{id: id, body: append(make([]byte, 0, int64(len(packMagic))+capacityBytes), packMagic...)}
}

// addChunk appends data and records its location in chunk.
func (p *pack) addChunk(chunk *record.Chunk, data []byte) {
	chunk.PackId = p.id
	p.body, p.chunks = chunker.AppendChunk(p.body, data, chunk), append(p.chunks, chunk)
}

// packUpload is the put of a pack.
type packUpload struct {
	chunks    []*record.Chunk
	sizeBytes int64
	startTime time.Time
	// sent is set once the pack has left for a relay, or its put has ended.
	sent     platform.Event
	isStored atomic.Bool
}

func (c *Cache) newPackUpload(full *pack) *packUpload {
	return &packUpload{chunks: full.chunks, sizeBytes: int64(len(full.body)), startTime: c.config.Runtime.Now(), sent: c.config.Runtime.NewEvent()}
}

// packWriter uploads the chunks of one content, several packs at a time.
type packWriter struct {
	cache   *Cache
	local   *localContent
	ctx     context.Context
	cancel  context.CancelFunc
	uploads *platform.Group
	differ  differ

	// remainingBytes of the content follow the last added piece.
	remainingBytes int64
	startedBytes   int64
	// decodedBytes is the uncompressed size of the packs in started.
	decodedBytes int64
	started      []*packUpload
	current      *pack
}

func (c *Cache) newPackWriter(ctx context.Context, local *localContent) *packWriter {
	w := &packWriter{cache: c, local: local, uploads: platform.NewGroup(c.config.Runtime), differ: differ{cache: c}}
	w.ctx, w.cancel = c.config.Runtime.WithCancel(ctx)
	c.mu.Lock()
	defer c.mu.Unlock()
	if local.id != 0 && local.stored == nil && !slices.Contains(c.uploading, local) {
		if len(local.uploadedChunks) == 0 {
			local.uploadNumber = c.sealCount
		}
		c.uploading = append(c.uploading, local)
	}
	return w
}

func (w *packWriter) addPiece(next piece) error {
	c := w.cache
	if w.current == nil {
		w.current = c.newPack(min(w.getPackBytes()+c.sizes.GetMaxBytes(0), w.local.extents.getSize()))
	}
	w.current.addChunk(next.chunk, next.data)
	w.differ.addChunk(w.current, next)
	w.remainingBytes = w.local.extents.getSize() - next.offset
	if int64(len(w.current.body)) < w.getPackBytes() {
		return nil
	}
	return w.startUpload()
}

func (w *packWriter) startUpload() error {
	c, full := w.cache, w.current
	w.current = nil
	if err := w.ctx.Err(); err != nil {
		return err
	}
	if err := c.uploadWindow.Acquire(w.ctx, int64(len(full.body)), w.remainingBytes); err != nil {
		return err
	}
	upload := c.newPackUpload(full)
	ctx := w.addUpload(upload)
	w.startTask(func() error {
		if err := c.uploadPack(ctx, full, upload); err != nil {
			return err
		}
		c.mu.Lock()
		w.local.uploadedChunks = append(w.local.uploadedChunks, full.chunks...)
		c.mu.Unlock()
		c.journalUploadedPack(w.local, full.chunks, upload.startTime)
		return nil
	})
	return nil
}

// startTask runs a task that finish waits for. Its failure cancels the others.
func (w *packWriter) startTask(task func() error) {
	w.uploads.Go(func() error {
		err := task()
		if err == nil || w.ctx.Err() != nil {
			return nil // finish reports the cause.
		}
		w.cancel()
		return err
	})
}

// finish uploads the last pack unless splitErr is set, and waits for all uploads. Meanwhile it calls onSent
// if all packs have been sent and some are not known to be stored.
func (w *packWriter) finish(splitErr error, onSent func(pendingPackIDs [][]byte)) error {
	defer w.cancel()
	if splitErr == nil && w.current != nil {
		w.remainingBytes = 0
		splitErr = w.startUpload()
	}
	if splitErr == nil {
		if packIDs := w.waitUntilSent(); len(packIDs) > 0 {
			onSent(packIDs)
		}
	}
	return cmp.Or(w.uploads.Wait(), splitErr, w.ctx.Err())
}

// waitUntilSent returns the packs that are not known to be stored, or nil after a failure.
func (w *packWriter) waitUntilSent() (pendingPackIDs [][]byte) {
	for _, upload := range w.started {
		if upload.sent.Wait(w.ctx) != nil {
			return nil
		}
	}
	for _, upload := range w.started {
		if !upload.isStored.Load() {
			pendingPackIDs = append(pendingPackIDs, upload.chunks[0].PackId)
		}
	}
	return pendingPackIDs
}

// uploadPack stores full, and releases its size, which the caller holds, to the upload window.
func (c *Cache) uploadPack(ctx context.Context, full *pack, upload *packUpload) error {
	defer upload.sent.Set()
	key := record.FormatPackKey(full.id)
	ctx = objectstore.WithPackDelta(ctx, full.delta.Encode(full.body, full.chunks))
	full.delta = packdelta.Encoder{} // The upload window does not count its memory.
	err := c.putPack(objectstore.WithSentObserver(ctx, upload.sent.Set), key, full.body)
	c.uploadWindow.Release(int64(len(full.body)), c.measureSuccess(upload.startTime, err))
	if err != nil {
		return fmt.Errorf("put %q: %w", key, err)
	}
	upload.isStored.Store(true)
	c.uploadedBytes.Add(int64(len(full.body)))
	return nil
}

func (c *Cache) putPack(ctx context.Context, key string, body []byte) error {
	backoff := platform.Backoff{Minimum: 20 * time.Millisecond, Maximum: time.Second}
	for attemptCount := 1; ; attemptCount++ {
		attemptCtx, cancel := c.config.Runtime.WithTimeout(ctx, 10*transferTimeout)
		err := c.attemptPackPut(attemptCtx, key, body)
		cancel()
		// The key is random, so only an earlier attempt of this call can have created it.
		if err == nil || errors.Is(err, objectstore.ErrPreconditionFailed) {
			return nil
		}
		if attemptCount == maxPackAttempts || objectstore.IsClassified(err) || backoff.Sleep(ctx, c.config.Runtime) != nil {
			return err
		}
	}
}

// attemptPackPut hedges a pack that is the only one so far. Until an upload has measured the link, the store's client
// waits for a silent one as long as the slowest link needs.
func (c *Cache) attemptPackPut(ctx context.Context, key string, body []byte) (err error) {
	put := func(ctx context.Context) (objectstore.Version, error) {
		if index := objectstore.GetAttemptIndex(ctx); index > 1 || index == 1 && c.uploadWindow.GetUsedBytes() > int64(len(body)) {
			return objectstore.Version{}, errors.New("a hedged put would share the link with others")
		}
		return c.config.Store.Put(ctx, key, body, objectstore.Condition{IfAbsent: true})
	}
	var version objectstore.Version
	if c.uploadedBytes.Load() == 0 {
		version, err = objectstore.Hedge(ctx, c.config.Runtime, firstPackHedgeDelay, put)
	} else {
		version, err = put(ctx)
	}
	if err == nil {
		c.recordVerifiedRange(key, version, 0, int64(len(body)))
	}
	return err
}

// journalUploadedPack lets an upload resume after a restart. Without the record, it repeats the pack.
func (c *Cache) journalUploadedPack(local *localContent, chunks []*record.Chunk, startTime time.Time) {
	if local.id == 0 {
		return
	}
	uploaded := &record.UploadedPack{LocalId: local.id, Time: startTime.UnixNano(), Chunks: chunks}
	recordIDs, _ := c.config.Journal.Append(journal.Record{Kind: journal.KindUploadedPack, Data: record.Encode(uploaded)})
	// On an idle gateway, no save writes or syncs the journal during a long upload.
	_ = c.config.Journal.Flush() // The journal's other users meet the same error.
	c.requestWork(&c.isSyncNeeded)
	c.mu.Lock()
	defer c.mu.Unlock()
	local.recordIDs = append(local.recordIDs, recordIDs...)
}

func (c *Cache) recoverUploadedPack(id journal.ID, data []byte) error {
	var uploaded record.UploadedPack
	if err := record.Decode(data, &uploaded); err != nil {
		return fmt.Errorf("decode uploaded-pack record %d: %w", id, err)
	}
	local := c.contents[uploaded.LocalId]
	if local != nil && len(uploaded.UncheckedChunks) > 0 {
		return c.recoverLateCheck(id, &uploaded, local)
	}
	if local == nil || c.config.Runtime.Now().Sub(time.Unix(0, uploaded.Time)).Abs() > c.config.MaxResumeAge {
		c.config.Journal.Retire(id)
		return nil
	}
	local.recordIDs, local.uploadedChunks = append(local.recordIDs, id), append(local.uploadedChunks, uploaded.Chunks...)
	return nil
}

package cache

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"slices"
	"sync"
	"sync/atomic"

	"sitefs/internal/platform"
	"sitefs/internal/storage/cache/chunker"
	"sitefs/internal/storage/record"
)

// maxPayloadBlobs is the number of blobs after which a working copy writes to a file. A log that is
// flushed after each line then has one extent, not one per line.
const maxPayloadBlobs = 32

// WorkingCopy is a mutable file. It is safe for concurrent use.
type WorkingCopy struct {
	cache *Cache
	// stream is nil, or set before the first write.
	stream *stream
	origin *origin
	// modifying serializes modifications. It guards the fields up to mu.
	modifying *platform.Semaphore
	// active receives writes. It is nil or an element of blobs.
	active *blob
	// blobs are retained, and include every blob of extents.
	blobs []*blob
	// writing are the elements of blobs that this copy created.
	writing []*blob
	// account is nil, or is charged for new blobs and contents.
	account *account
	// countedExtents is the copy's part of Cache.extentCount.
	countedExtents int
	// lastRecord is nil, or describes the copy except in the ranges of changed.
	lastRecord *contentRecord
	changed    []byteRange
	// payloadBytes have moved to journal payloads since the last Seal.
	payloadBytes int64
	// log is nil unless the copy has state for AppendToLog to continue.
	log *writeLog
	// isLogSyncScheduled says that the copy is in Cache.unsyncedCopies, and isLogSyncRunning that a task runs syncLog.
	isLogSyncScheduled, isLogSyncRunning atomic.Bool

	// mu guards the flags, and changes of extents against readers.
	mu                    sync.Mutex
	isModifying, isClosed bool
	extents               extentList
	prehasher             *prehasher
	heldBases             map[holdKey]*record.Content
}

// NewWorkingCopy returns a copy of base, or an empty file if base is nil. It moves no bytes.
func (c *Cache) NewWorkingCopy(base *record.Content) *WorkingCopy {
	w := &WorkingCopy{cache: c, modifying: platform.NewSemaphore(c.config.Runtime, 1), prehasher: newPrehasher()}
	w.origin = &origin{working: w}
	if base.GetSize() > 0 {
		w.shareRange(base, 0, 0, base.Size)
	}
	return w
}

// Size returns the current size.
func (w *WorkingCopy) Size() int64 {
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.extents.getSize()
}

// ReadAt reads like io.ReaderAt.
func (w *WorkingCopy) ReadAt(ctx context.Context, buffer []byte, offset int64) (int, error) {
	w.mu.Lock()
	clipped, endErr := clipRead(buffer, offset, w.extents.getSize())
	parts := w.extents.getRange(offset, offset+int64(len(clipped)))
	blobs := w.cache.retainBlobs(parts)
	w.mu.Unlock()
	defer w.cache.releaseBlobs(blobs...)
	if err := w.cache.readExtents(ctx, parts, clipped); err != nil {
		return 0, err
	}
	return len(clipped), endErr
}

// clipRead shortens buffer to the bytes that content of size has at offset, with io.EOF if it did.
func clipRead(buffer []byte, offset, size int64) ([]byte, error) {
	if offset < 0 {
		return nil, fmt.Errorf("read offset is %d, expected at least 0", offset)
	}
	if int64(len(buffer)) > size-offset && len(buffer) > 0 {
		return buffer[:max(0, size-offset)], io.EOF
	}
	return buffer, nil
}

// modify runs action, which changes the range of length bytes at offset, exclusively.
func (w *WorkingCopy) modify(ctx context.Context, offset, length int64, action func() error) error {
	if offset < 0 || length < 0 {
		return fmt.Errorf("range has offset %d and length %d, expected at least 0", offset, length)
	}
	if offset > MaxContentBytes-length {
		return ErrTooLarge
	}
	if err := w.modifying.Acquire(ctx); err != nil {
		return err
	}
	defer w.modifying.Release()
	if w.setModifying(true) {
		return fs.ErrClosed
	}
	err := w.checkFragmentation(length)
	if err == nil {
		err = action()
		w.countExtents()
	}
	if w.setModifying(false) {
		w.free()
	}
	return classifyWriteError(err)
}

func (w *WorkingCopy) setModifying(isModifying bool) (isClosed bool) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.isModifying = isModifying
	return w.isClosed
}

func (w *WorkingCopy) overwrite(parts ...extent) {
	w.recordChange(min(parts[0].offset, w.extents.getSize()), parts[len(parts)-1].getEnd())
	w.mu.Lock()
	defer w.mu.Unlock()
	w.holdBases(parts)
	w.extents = w.extents.overwrite(parts...)
}

// WriteAt writes data at offset. After an error the copy is unchanged.
func (w *WorkingCopy) WriteAt(ctx context.Context, data []byte, offset int64) error {
	return w.modify(ctx, offset, int64(len(data)), func() error {
		if len(data) == 0 {
			return nil
		}
		if err := w.compactActive(ctx); err != nil {
			return err
		}
		isBulk := w.isBulkAfter(int64(len(data)))
		if isBulk && !w.isBulkAfter(0) {
			if err := w.movePayloadsToFile(ctx); err != nil && !errors.Is(err, ErrJournalFull) {
				return err
			}
		}
		written, err := w.appendData(ctx, data, isBulk)
		if errors.Is(err, ErrJournalFull) && w.retireReplacedGenerations() {
			written, err = w.appendData(ctx, data, isBulk)
		}
		if err == nil {
			written.offset = offset
			w.overwrite(written)
			w.skipHoleBefore(written.getEnd())
			w.startPrehashing()
		}
		return err
	})
}

// isBulkAfter reports whether the writes since the last Seal exceed Config.InlineBytes with addedBytes more.
func (w *WorkingCopy) isBulkAfter(addedBytes int64) bool {
	if w.active != nil {
		addedBytes += w.active.getState().checksums.Size
	}
	return w.payloadBytes+addedBytes > w.cache.config.InlineBytes
}

// movePayloadsToFile takes what the copy has written since the last Seal out of the journal's segments. Their mirror
// has no payloads, so only then does a large save survive their loss.
func (w *WorkingCopy) movePayloadsToFile(ctx context.Context) error {
	w.cache.mu.Lock()
	payloads := slices.DeleteFunc(slices.Clone(w.writing), func(b *blob) bool { return b == w.active || b.sealedSize > 0 || b.getState().isFile })
	w.cache.mu.Unlock()
	if len(payloads) == 0 {
		return nil
	}
	isLogged := w.log != nil && len(w.log.changed) == 0 && len(w.log.description) > 0
	err := w.moveToFile(ctx, payloads...)
	if isLogged {
		_, _ = w.appendLogEntry(w.log.description, true) // The log stays valid, and compactLog tries again.
	}
	return err
}

// appendData reserves space for data and appends it to the active blob, which becomes a file if isBulk is set.
func (w *WorkingCopy) appendData(ctx context.Context, data []byte, isBulk bool) (extent, error) {
	c, size := w.cache, int64(len(data))
	if w.active == nil {
		w.active = &blob{id: platform.NewID(c.config.Runtime), account: w.account, referenceCount: 1}
		c.mu.Lock()
		c.chargeAccount(w.account, 1, 0, 0)
		c.mu.Unlock()
		w.blobs, w.writing = append(w.blobs, w.active), append(w.writing, w.active)
	}
	sourceOffset := w.active.getState().checksums.Size
	if err := c.reserveSpace(ctx, w.active, size, isBulk); err != nil {
		return extent{}, err
	}
	if err := c.appendToBlob(w.active, data, isBulk || len(w.blobs) > maxPayloadBlobs); err != nil {
		c.mu.Lock()
		c.reservedBytes -= size
		c.chargeAccount(w.active.account, 0, -size, 0)
		c.mu.Unlock()
		return extent{}, err
	}
	return extent{size: size, sourceOffset: sourceOffset, blob: w.active}, nil
}

// compactActive moves the live bytes to a new blob once the active one is mostly overwritten, so that
// a database that rewrites its pages for hours does not fill the journal.
func (w *WorkingCopy) compactActive(ctx context.Context) error {
	previous := w.active
	if previous == nil || previous.getState().checksums.Size < 2*w.extents.getSize()+64*w.cache.config.InlineBytes {
		return nil
	}
	w.active = nil
	return w.moveToFile(ctx, previous)
}

// moveToFile appends the live bytes of sources to the active blob, as a file, and releases sources.
func (w *WorkingCopy) moveToFile(ctx context.Context, sources ...*blob) error {
	defer w.releaseUnusedBlobs()
	buffer := w.cache.buffers.get(w.cache.config.InlineBytes)
	defer w.cache.buffers.put(buffer)
	for _, part := range slices.Clone(w.extents) {
		for done := int64(0); slices.Contains(sources, part.blob) && done < part.size; {
			data := buffer[:min(int64(len(buffer)), part.size-done)]
			if err := w.cache.readBlobOrStoredForm(ctx, part.blob, data, part.sourceOffset+done); err != nil {
				return err
			}
			moved, err := w.appendData(ctx, data, true)
			if err != nil {
				return err
			}
			moved.offset, done = part.offset+done, done+moved.size
			w.overwrite(moved)
		}
	}
	return nil
}

// ZeroRange writes length zeros at offset. They take no space.
func (w *WorkingCopy) ZeroRange(ctx context.Context, offset, length int64) error {
	return w.modify(ctx, offset, length, func() error {
		if length > 0 {
			w.overwrite(extent{offset: offset, size: length})
		}
		return nil
	})
}

// Truncate sets the size. Added bytes are zeros and take no space.
func (w *WorkingCopy) Truncate(ctx context.Context, size int64) error {
	return w.modify(ctx, size, 0, func() error {
		w.resize(size)
		return nil
	})
}

func (w *WorkingCopy) resize(size int64) {
	w.recordChange(min(size, w.extents.getSize()), size)
	w.mu.Lock()
	if w.extents = w.extents.resize(size); size == 0 {
		w.releaseBases()
	}
	w.mu.Unlock()
	if size == 0 {
		w.setLastRecord(nil)
		w.releaseUnusedBlobs()
	}
}

// CopyFrom writes length bytes from sourceOffset in source at offset. It moves no bytes.
func (w *WorkingCopy) CopyFrom(ctx context.Context, source *record.Content, sourceOffset, offset, length int64) error {
	return w.modify(ctx, offset, length, func() error {
		if sourceOffset < 0 || sourceOffset > source.GetSize()-length {
			return fmt.Errorf("copy %d bytes at offset %d of %d: %w", length, sourceOffset, source.GetSize(), io.ErrUnexpectedEOF)
		}
		if length > 0 {
			w.shareRange(source, sourceOffset, offset, length)
		}
		return nil
	})
}

func (w *WorkingCopy) shareRange(source *record.Content, sourceOffset, offset, length int64) {
	c := w.cache
	local := c.acquireLocal(source)
	if local != nil {
		defer c.releaseLocal(local.id)
	}
	stored := c.findStored(source)
	if local == nil || stored != nil {
		if stored == nil {
			stored = source
		}
		// Equal bases share one pointer, so that consecutive copies merge into one extent.
		if index := w.extents.findIndex(max(0, offset-1)); index < len(w.extents) && haveSameLocation(w.extents[index].base, stored) {
			stored = w.extents[index].base
		}
		w.overwrite(extent{offset: offset, size: length, sourceOffset: sourceOffset, base: stored})
		return
	}
	parts := local.extents.getRange(sourceOffset, sourceOffset+length)
	for index := range parts {
		parts[index].offset += offset - sourceOffset
	}
	w.shareExtents(parts)
}

// CopyFromWorkingCopy writes the length bytes that source has at offset to the same offset. It moves no bytes and
// does not sync.
func (w *WorkingCopy) CopyFromWorkingCopy(ctx context.Context, source *WorkingCopy, offset, length int64) error {
	var parts []extent
	var blobs []*blob
	defer func() { w.cache.releaseBlobs(blobs...) }()
	err := source.modify(ctx, offset, 0, func() error {
		if size := source.extents.getSize(); length > size-offset {
			return fmt.Errorf("copy %d bytes at offset %d of %d: %w", length, offset, size, io.ErrUnexpectedEOF)
		}
		parts = source.extents.getRange(offset, offset+length)
		blobs = w.cache.retainBlobs(parts)
		_, err := w.cache.appendWithPayloads([]*WorkingCopy{source}) // Only source can record the blobs in its memory.
		return err
	})
	if err != nil {
		return err
	}
	return w.modify(ctx, offset, length, func() error {
		if length > 0 {
			w.shareExtents(parts)
		}
		return nil
	})
}

// shareExtents writes parts, whose blobs the caller keeps alive meanwhile.
func (w *WorkingCopy) shareExtents(parts []extent) {
	added := slices.DeleteFunc(slices.Clone(parts), func(part extent) bool { return slices.Contains(w.blobs, part.blob) })
	w.blobs = append(w.blobs, w.cache.retainBlobs(added)...)
	w.overwrite(parts...)
}

// releaseUnusedBlobs leaves one reference to each blob of the extents.
func (w *WorkingCopy) releaseUnusedBlobs() {
	previous := w.blobs
	w.blobs = w.cache.retainBlobs(w.extents)
	if !slices.Contains(w.blobs, w.active) {
		w.active = nil
	}
	for _, b := range w.writing {
		if !slices.Contains(w.blobs, b) {
			w.cache.completeBlob(b)
		}
	}
	w.writing = slices.DeleteFunc(w.writing, func(b *blob) bool { return !slices.Contains(w.blobs, b) })
	if w.log != nil && len(w.blobs) < len(previous) {
		w.cache.scheduleLogSync(w) // The log may be the last to retain a blob.
	}
	w.cache.releaseBlobs(previous...)
}

// Seal returns the current state as immutable content, with one reference for the caller. It is
// durable after the next Sync of the journal. The copy stays usable.
func (w *WorkingCopy) Seal(ctx context.Context) (content *record.Content, err error) {
	err = w.modify(ctx, 0, 0, func() (err error) {
		switch {
		case len(w.extents) == 0:
			content = &record.Content{Hash: chunker.HashContent(nil)}
		case len(w.extents) == 1 && w.extents[0].size == w.extents[0].base.GetSize():
			content = w.extents[0].base
			w.cache.Retain(content)
		default:
			content, err = w.sealExtents()
		}
		return err
	})
	return content, err
}

func (w *WorkingCopy) sealExtents() (*record.Content, error) {
	c := w.cache
	w.releaseUnusedBlobs()
	if err := c.syncBlobFiles(w.blobs); err != nil {
		return nil, err
	}
	local := &localContent{
		id: platform.NewID(c.config.Runtime), extents: slices.Clone(w.extents), referenceCount: 1,
		origin: w.origin, account: w.account, record: planRecord(w.lastRecord, slices.Clone(w.changed)),
	}
	recordIDs, err := c.appendWithPayloads([]*WorkingCopy{w}, local.record.encode(local))
	if err != nil {
		return nil, err
	}
	local.blobs = c.retainBlobs(local.extents)
	local.record.id = recordIDs[0]
	var lastRecord *contentRecord
	mayBeParent := len(local.extents) >= minParentExtentCount
	c.mu.Lock()
	c.markBlobsSealed(local.blobs...)
	if parent := local.record.parent; parent != nil {
		parent.referenceCount++
	}
	if mayBeParent {
		lastRecord = local.record
		lastRecord.referenceCount++
	}
	c.sealCount++
	local.sealNumber = c.sealCount
	c.addContent(local)
	c.chargeAccount(local.account, 1, 0, 1)
	w.shareHashesAndPacks(local)
	c.mu.Unlock()
	w.setLastRecord(lastRecord)
	w.payloadBytes = 0
	return &record.Content{Size: local.extents.getSize(), LocalId: local.id}, nil
}

// Close frees the unsealed bytes and retires the log. It does not block: a modification in progress finishes first.
func (w *WorkingCopy) Close() {
	w.mu.Lock()
	isIdle := !w.isModifying
	w.isClosed = true
	w.mu.Unlock()
	w.stream.stop()
	if isIdle {
		w.free()
	}
}

func (w *WorkingCopy) free() {
	w.discardLog()
	w.resize(0)
	w.countExtents()
	c := w.cache
	c.mu.Lock()
	defer c.mu.Unlock()
	c.chargeAccount(w.account, -1, 0, 0)
	w.account = nil
	w.origin.working = nil
}

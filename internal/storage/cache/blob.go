package cache

import (
	"errors"
	"fmt"
	"io/fs"
	"sync"
	"sync/atomic"
	"syscall"

	"sitefs/internal/platform"
	"sitefs/internal/storage/cache/blockfile"
	"sitefs/internal/storage/journal"
)

// writebackBytes of a blob file are handed to the device at a time, so that Seal has little to sync.
const writebackBytes = 2 << 20

// blob is an append-only run of written bytes. It starts in memory, and moves to a journal payload
// when it is recorded or to a file when it grows. Only its working copy appends to it, or records it as a payload.
type blob struct {
	id uint64
	// account is nil if the blob has no writer.
	account *account
	// isRecovered says that an earlier process wrote the blob.
	isRecovered bool

	// Guarded by Cache.mu. recordIDs describe recordedSize bytes, and sealed content may have the first sealedSize.
	// Invariant: sealedSize <= recordedSize <= checksums.Size, and a file is synced up to recordedSize.
	referenceCount           int
	sealedSize, recordedSize int64
	recordIDs                []journal.ID
	// firstBlocks has the first block that each of recordIDs describes.
	firstBlocks []int64
	// isComplete says that the working copy appends no more.
	isComplete bool
	// isLogged says that an entry of a write log has named the blob.
	isLogged atomic.Bool
	// hasUsedPeer says that a damaged block has been read from the peer.
	hasUsedPeer atomic.Bool
	// storedForm is nil until a content with bytes of the blob is stored.
	storedForm atomic.Pointer[storedForm]
	// deferredCheck is nil unless FindDamage has left bytes of the blob to a task.
	deferredCheck atomic.Pointer[deferredCheck]

	// writer and syncing are set before isFile. writer stays open until the blob is complete and synced, because
	// the kernel may forget a write-back error of a closed file.
	writer platform.File
	// syncing admits one syncBlobFile, and guards syncErr.
	syncing *platform.Semaphore
	syncErr error

	// Used by the working copy only.
	writebackOffset int64
	isWritingBack   atomic.Bool

	mu sync.Mutex
	blobState
}

type blobState struct {
	checksums blockfile.Checksums
	// memory is recycled, so only the working copy reads it without holding blob.mu.
	memory    []byte
	payloadID journal.ID
	isFile    bool
}

func (b *blob) getState() blobState {
	b.mu.Lock()
	defer b.mu.Unlock()
	return b.blobState
}

// setBlobState recycles the memory that state replaces.
func (c *Cache) setBlobState(b *blob, state blobState) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if cap(state.memory) != cap(b.memory) {
		c.buffers.put(b.memory)
	}
	c.bufferedBytes.Add(int64(len(state.memory) - len(b.memory)))
	b.blobState = state
}

// appendToBlob adds data, for which the caller has reserved space.
func (c *Cache) appendToBlob(b *blob, data []byte, needsFile bool) error {
	state := b.getState()
	if !state.isFile && (needsFile || c.bufferedBytes.Load()+int64(len(data)) > c.config.MaxBufferBytes) {
		if err := c.spillBlob(b); err != nil {
			return err
		}
		state = b.getState()
	}
	if !state.isFile {
		if size := len(state.memory) + len(data); size > cap(state.memory) {
			state.memory = append(c.buffers.get(int64(size))[:0], state.memory...)
		}
		state.memory = append(state.memory, data...)
	} else if _, err := b.writer.WriteAt(data, state.checksums.Size); err != nil {
		return err
	}
	state.checksums.Append(data)
	c.setBlobState(b, state)
	if length := state.checksums.Size - b.writebackOffset; state.isFile && length >= writebackBytes && !b.isWritingBack.Swap(true) {
		file, offset, length := b.writer, b.writebackOffset, length-length%writebackBytes
		b.writebackOffset += length
		c.startTask(func() {
			file.StartWriteback(offset, length)
			b.isWritingBack.Store(false)
		})
	}
	return nil
}

func (c *Cache) spillBlob(b *blob) error {
	state := b.getState()
	file, err := c.config.Disk.Create(c.blobFiles.GetPath(b.id))
	if err != nil {
		return err
	}
	if _, err := file.WriteAt(state.memory, 0); err != nil {
		return errors.Join(err, file.Close(), c.blobFiles.Remove(b.id))
	}
	b.writer, b.syncing = file, platform.NewSemaphore(c.config.Runtime, 1)
	c.setBlobState(b, blobState{checksums: state.checksums, isFile: true})
	return nil
}

type payloadReader struct {
	journal *journal.Journal
	id      journal.ID
}

func (r payloadReader) ReadAt(buffer []byte, offset int64) (int, error) {
	return len(buffer), r.journal.ReadPayload(r.id, buffer, offset)
}

// readBlob requires a reference to b.
func (c *Cache) readBlob(b *blob, buffer []byte, offset int64) (err error) {
	b.mu.Lock()
	state := b.blobState
	if state.memory != nil {
		copy(buffer, state.memory[offset:])
	}
	b.mu.Unlock()
	switch {
	case state.memory != nil:
	default:
		if err = c.readLocalBlob(b, state, buffer, offset); isBlobDamage(err) && c.config.ReadPeerFile != nil {
			err = c.readDamagedBlob(b, state, buffer, offset)
		}
	}
	if isBlobDamage(err) {
		return fmt.Errorf("blob %016x: %w: %w", b.id, ErrDamaged, err)
	}
	return err
}

func (c *Cache) readLocalBlob(b *blob, state blobState, buffer []byte, offset int64) error {
	if state.isFile {
		return c.blobFiles.Read(b.id, state.checksums, 0, buffer, offset)
	}
	return state.checksums.Read(payloadReader{c.config.Journal, state.payloadID}, 0, buffer, offset)
}

func isBlobDamage(err error) bool {
	return errors.Is(err, blockfile.ErrChecksum) || errors.Is(err, fs.ErrNotExist)
}

// releaseBlobs drops one reference to each blob.
func (c *Cache) releaseBlobs(blobs ...*blob) {
	for _, b := range blobs {
		c.mu.Lock()
		b.referenceCount--
		isFree := b.referenceCount == 0
		c.mu.Unlock()
		if isFree {
			c.freeBlob(b)
		}
	}
}

func (c *Cache) freeBlob(b *blob) {
	state := b.getState()
	if b.writer != nil {
		_ = b.writer.Close() // Its bytes are not needed.
	}
	c.config.Journal.Retire(b.recordIDs...)
	c.setBlobState(b, blobState{})
	isInJournal := len(b.recordIDs) > 0 || b.isLogged.Load()
	if state.isFile && !isInJournal {
		c.removeBlobFile(b.id)
	}
	c.mu.Lock()
	c.reservedBytes, c.sealedBytes = c.reservedBytes-state.checksums.Size, c.sealedBytes-b.sealedSize
	c.chargeAccount(b.account, -1, -state.checksums.Size, 0)
	if state.isFile && isInJournal {
		c.removableFiles = append(c.removableFiles, b.id)
	}
	c.mu.Unlock()
	c.requestWork(&c.isSyncNeeded)
	c.spaceFreed.Broadcast()
}

func (c *Cache) removeBlobFile(id uint64) {
	if err := c.blobFiles.Remove(id); err != nil {
		c.config.Logger.Warn("cannot remove a released file until the next start", "error", err)
	}
}

func classifyWriteError(err error) error {
	if errors.Is(err, syscall.ENOSPC) || errors.Is(err, journal.ErrFull) {
		return fmt.Errorf("%w: %w", ErrJournalFull, err)
	}
	return err
}

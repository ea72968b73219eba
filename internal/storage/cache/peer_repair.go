package cache

import (
	"context"
	"errors"
	"io"
	"io/fs"
	"maps"
	"slices"

	"sitefs/internal/storage/cache/blockfile"
)

// A member of a pair reads the damaged blocks of its blobs from its peer. Its own checksums verify them.

// repairReadBytes is the unit in which RepairBlobs reads and writes a file.
const repairReadBytes = 8 * blockfile.BlockBytes

// peerReader reads the peer's copy of a file. It gives io.EOF for bytes that are not available.
type peerReader struct {
	cache *Cache
	name  string
}

func (r peerReader) ReadAt(buffer []byte, offset int64) (int, error) {
	data, err := r.cache.config.ReadPeerFile(r.name, offset, int64(len(buffer)))
	if err == nil && len(data) < len(buffer) {
		err = io.EOF
	}
	return copy(buffer, data), err
}

// readDamagedBlob takes each block of the range from the disk that has it intact.
func (c *Cache) readDamagedBlob(b *blob, state blobState, buffer []byte, offset int64) error {
	name, baseOffset := c.blobFiles.GetPath(b.id), int64(0)
	if !state.isFile {
		name, baseOffset = c.config.Journal.LocatePayload(state.payloadID)
	}
	for len(buffer) > 0 {
		block := buffer[:min(int64(len(buffer)), blockfile.BlockBytes-offset%blockfile.BlockBytes)]
		err := c.readLocalBlob(b, state, block, offset)
		if isBlobDamage(err) && name != "" {
			err = state.checksums.Read(peerReader{c, name}, baseOffset, block, offset)
		}
		if err != nil {
			return err
		}
		buffer, offset = buffer[len(block):], offset+int64(len(block))
	}
	if !b.hasUsedPeer.Swap(true) {
		c.config.Logger.Error("a file of the state directory is damaged, and was read from the peer", "path", name)
	}
	return nil
}

// RepairBlobs verifies the blobs of sealed content, except for the files in isSkipped, and rewrites their damaged
// blocks from the peer. A block that is damaged there too is no error.
func (c *Cache) RepairBlobs(ctx context.Context, isSkipped map[string]bool) (err error) {
	blobs := map[uint64]*blob{}
	c.mu.Lock()
	for _, local := range c.contents {
		for _, b := range local.blobs {
			if blobs[b.id] == nil && !isSkipped[c.blobFiles.GetPath(b.id)] {
				blobs[b.id] = b
				b.referenceCount++
			}
		}
	}
	c.mu.Unlock()
	for _, id := range slices.Sorted(maps.Keys(blobs)) {
		if err == nil {
			err = c.repairBlob(ctx, blobs[id])
		}
		c.releaseBlobs(blobs[id])
	}
	return err
}

func (c *Cache) repairBlob(ctx context.Context, b *blob) error {
	state := b.getState()
	if !state.isFile {
		write := func(data []byte, offset int64) error {
			return c.config.Journal.RepairPayload(state.payloadID, data, offset)
		}
		return c.rewriteDamagedRanges(ctx, b, payloadReader{c.config.Journal, state.payloadID}, write)
	}
	file, err := c.config.Disk.Open(c.blobFiles.GetPath(b.id))
	isChanged := errors.Is(err, fs.ErrNotExist)
	if isChanged {
		file, err = c.config.Disk.Create(c.blobFiles.GetPath(b.id))
	}
	if err != nil {
		return err
	}
	defer file.Close()
	err = c.rewriteDamagedRanges(ctx, b, file, func(data []byte, offset int64) error {
		_, err := file.WriteAt(data, offset)
		isChanged = true
		return err
	})
	if isChanged {
		err = errors.Join(err, file.Sync(), c.blobFiles.Sync())
	}
	return err
}

func (c *Cache) rewriteDamagedRanges(ctx context.Context, b *blob, source io.ReaderAt, write func(data []byte, offset int64) error) error {
	checksums := b.getState().checksums
	buffer := make([]byte, min(repairReadBytes, checksums.Size))
	for offset := int64(0); offset < checksums.Size && ctx.Err() == nil; offset += repairReadBytes {
		data := buffer[:min(repairReadBytes, checksums.Size-offset)]
		err := checksums.Read(source, 0, data, offset)
		if isBlobDamage(err) {
			if err = c.readBlob(b, data, offset); err == nil {
				err = write(data, offset)
			}
		}
		if err != nil && !errors.Is(err, ErrDamaged) {
			return err
		}
	}
	return ctx.Err()
}

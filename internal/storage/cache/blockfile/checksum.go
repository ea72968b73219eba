// Package blockfile reads byte ranges that have one CRC-32C per block, from a bounded set of open files.
package blockfile

import (
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"sync"
)

// BlockBytes is the unit of verification. It is part of the journal and cache formats.
const BlockBytes = 16 << 10

// ErrChecksum means that the bytes on disk are not those that were written.
var ErrChecksum = errors.New("checksum mismatch")

var blockBuffers = sync.Pool{New: func() any { return new([BlockBytes]byte) }}

// Checksums covers Size bytes. A copy stays valid while the original grows.
type Checksums struct {
	Size int64
	// Full has one checksum per complete block, and Tail is that of the remaining bytes.
	Full []uint32
	Tail uint32
}

// Compute returns the Checksums of data.
func Compute(data []byte) Checksums {
	checksums := Checksums{Full: make([]uint32, 0, len(data)/BlockBytes)}
	checksums.Append(data)
	return checksums
}

// Append extends the covered bytes by data.
func (c *Checksums) Append(data []byte) {
	for len(data) > 0 {
		length := min(len(data), BlockBytes-int(c.Size%BlockBytes))
		c.Tail = crc32.Update(c.Tail, crc32.MakeTable(crc32.Castagnoli), data[:length])
		data, c.Size = data[length:], c.Size+int64(length)
		if c.Size%BlockBytes == 0 {
			c.Full, c.Tail = append(c.Full, c.Tail), 0
		}
	}
}

// Read fills buffer from offset in the covered bytes, which start at baseOffset in source.
func (c Checksums) Read(source io.ReaderAt, baseOffset int64, buffer []byte, offset int64) error {
	if offset+int64(len(buffer)) > c.Size {
		return fmt.Errorf("%d bytes at offset %d exceed the %d checksummed bytes: %w", len(buffer), offset, c.Size, ErrChecksum)
	}
	for len(buffer) > 0 {
		skipped, length := offset%BlockBytes, len(buffer)
		if offset+int64(length) < c.Size {
			length -= length % BlockBytes
		}
		var err error
		if skipped == 0 && length > 0 {
			err = c.readBlocks(source, baseOffset, buffer[:length], offset)
		} else {
			scratch := blockBuffers.Get().(*[BlockBytes]byte)
			block := scratch[:min(BlockBytes, c.Size-(offset-skipped))]
			err = c.readBlocks(source, baseOffset, block, offset-skipped)
			length = copy(buffer, block[skipped:])
			blockBuffers.Put(scratch)
		}
		if err != nil {
			return err
		}
		buffer, offset = buffer[length:], offset+int64(length)
	}
	return nil
}

func (c Checksums) readBlocks(source io.ReaderAt, baseOffset int64, buffer []byte, offset int64) error {
	if _, err := source.ReadAt(buffer, baseOffset+offset); errors.Is(err, io.EOF) {
		return fmt.Errorf("file ends before offset %d: %w", baseOffset+offset+int64(len(buffer)), ErrChecksum)
	} else if err != nil {
		return err
	}
	for index := offset / BlockBytes; len(buffer) > 0; index++ {
		length, expected := min(len(buffer), BlockBytes), c.Tail
		if index < int64(len(c.Full)) {
			expected = c.Full[index]
		}
		if crc32.Checksum(buffer[:length], crc32.MakeTable(crc32.Castagnoli)) != expected {
			return fmt.Errorf("block %d: %w", index, ErrChecksum)
		}
		buffer = buffer[length:]
	}
	return nil
}

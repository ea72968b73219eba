package workload

import (
	"bytes"
	"crypto/aes"
	"crypto/cipher"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"sync"
)

// MinFileBytes is the size of the smallest generated file.
const MinFileBytes = 64

// contentHeaderBytes holds a version ID (8 bytes) and the size (8 bytes), little-endian.
const contentHeaderBytes = 16

// blockBytes is the largest SMB request of the client, and all the memory that a read or save needs.
const blockBytes = 1 << 20

var blockPool = sync.Pool{New: func() any { return new([blockBytes]byte) }}

// ErrWrongContent reports bytes that are not exactly one generated version.
var ErrWrongContent = errors.New("content is not one whole version")

// Version identifies one generated file content. The zero value means none.
type Version struct {
	ID        uint64 `json:"id"`
	SizeBytes int64  `json:"size_bytes"`
}

// NewVersion returns a version that has never been saved before.
func NewVersion(sizeBytes int64) Version {
	// IDs stay below 2^53, so that any JSON reader keeps them exact.
	return Version{ID: 1 + rand.Uint64N(1<<53-1), SizeBytes: max(sizeBytes, MinFileBytes)}
}

// GenerateContent returns the version's bytes: a header, then an AES-CTR key
// stream keyed by that header. The bytes neither compress nor deduplicate.
func (v Version) GenerateContent() []byte {
	content := bytes.NewBuffer(make([]byte, 0, v.SizeBytes))
	_, _ = v.WriteTo(content) // A bytes.Buffer returns no error.
	return content.Bytes()
}

// WriteTo writes the version's bytes in blocks of blockBytes.
func (v Version) WriteTo(output io.Writer) (offset int64, err error) {
	buffer := blockPool.Get().(*[blockBytes]byte)
	defer blockPool.Put(buffer)
	binary.LittleEndian.PutUint64(buffer[:], v.ID)
	binary.LittleEndian.PutUint64(buffer[8:], uint64(v.SizeBytes))
	keyStream := newKeyStream(buffer[:contentHeaderBytes])
	for bodyOffset := contentHeaderBytes; offset < v.SizeBytes && err == nil; bodyOffset = 0 {
		block := buffer[:min(blockBytes, v.SizeBytes-offset)]
		clear(block[bodyOffset:])
		keyStream.XORKeyStream(block[bodyOffset:], block[bodyOffset:])
		var byteCount int
		byteCount, err = output.Write(block)
		offset += int64(byteCount)
	}
	return offset, err
}

func newKeyStream(header []byte) cipher.Stream {
	block, _ := aes.NewCipher(header) // 16 bytes are always a valid key.
	return cipher.NewCTR(block, make([]byte, aes.BlockSize))
}

// ReadVersionID returns the ID in the header of a content, and reads nothing else.
func ReadVersionID(content io.ReaderAt) (id uint64, err error) {
	err = binary.Read(io.NewSectionReader(content, 0, contentHeaderBytes), binary.LittleEndian, &id)
	return id, err
}

// IdentifyContent checks every byte of content and returns its version.
func IdentifyContent(content []byte) (Version, error) {
	return identifyStream(bytes.NewReader(content))
}

// identifyStream reads input to its end, checks every byte and returns its version.
func identifyStream(input io.Reader) (Version, error) {
	buffer := blockPool.Get().(*[blockBytes]byte)
	defer blockPool.Put(buffer)
	byteCount, err := io.ReadAtLeast(input, buffer[:], MinFileBytes)
	if err == io.EOF || err == io.ErrUnexpectedEOF { //nolint:errorlint // See below.
		return Version{}, fmt.Errorf("%w: %d bytes, expected at least %d", ErrWrongContent, byteCount, MinFileBytes)
	} else if err != nil {
		return Version{}, err
	}
	version := Version{ID: binary.LittleEndian.Uint64(buffer[:]), SizeBytes: int64(binary.LittleEndian.Uint64(buffer[8:]))}
	if uint64(version.SizeBytes)&checksumFlag != 0 {
		version.SizeBytes &= checksumFlag - 1
		if err := verifyChecksum(version, buffer[:], byteCount, input); err != nil {
			return Version{}, err
		}
		return version, nil
	}
	keyStream, offset := newKeyStream(buffer[:contentHeaderBytes]), int64(contentHeaderBytes)
	for body := buffer[contentHeaderBytes:byteCount]; err == nil || len(body) > 0; body = buffer[:byteCount] {
		keyStream.XORKeyStream(body, body)
		if bytes.Count(body, []byte{0}) < len(body) {
			offset += int64(len(body) - len(bytes.TrimLeft(body, "\x00")))
			return Version{}, fmt.Errorf("%w: version %d of %d bytes differs at offset %d", ErrWrongContent, version.ID, version.SizeBytes, offset)
		}
		offset += int64(len(body))
		byteCount, err = input.Read(buffer[:min(blockBytes, max(version.SizeBytes-offset, 0)+1)])
	}
	if err != io.EOF { //nolint:errorlint // A wrapped io.EOF is a closed connection, not the end of the file.
		return Version{}, err
	}
	if offset != version.SizeBytes {
		return Version{}, fmt.Errorf("%w: %d bytes, but the header names version %d of %d bytes", ErrWrongContent, offset, version.ID, version.SizeBytes)
	}
	return version, nil
}

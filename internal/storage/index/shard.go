package index

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"

	"github.com/klauspost/compress/zstd"

	"sitefs/internal/storage/kv"
	"sitefs/internal/storage/record"
)

// maxShardBytes bounds the memory that decoding one shard can take.
const maxShardBytes = 256 << 20

// A shard object is one of these bytes, then its rows.
const (
	shardUncompressed = iota
	shardZstandard
)

// minCompressedBytes is the size below which creating a compressor costs more than it saves.
const minCompressedBytes = 16 << 10

// shardCompressor creates its encoder when it first needs one.
type shardCompressor struct{ encoder *zstd.Encoder }

func (c *shardCompressor) compressShard(data []byte) []byte {
	if len(data) < minCompressedBytes {
		return append([]byte{shardUncompressed}, data...)
	}
	if c.encoder == nil {
		c.encoder, _ = zstd.NewWriter(nil, zstd.WithEncoderConcurrency(1), zstd.WithWindowSize(1<<20)) // The options are valid.
	}
	return c.encoder.EncodeAll(data, append(make([]byte, 0, len(data)), shardZstandard))
}

func decompressShard(object []byte) ([]byte, error) {
	if len(object) == 0 || object[0] > shardZstandard {
		return nil, errors.New("unknown shard compression")
	}
	if object[0] == shardUncompressed {
		return object[1:], nil
	}
	decompressor, _ := zstd.NewReader(nil, zstd.WithDecoderConcurrency(1), zstd.WithDecoderMaxMemory(maxShardBytes)) // The options are valid.
	defer decompressor.Close()
	return decompressor.DecodeAll(object[1:], nil)
}

// shardBuilder encodes rows in key order. A row is the length of the prefix shared with the previous
// key, the rest of the key with its length, and the value with its length plus 1 (0 for a deletion).
type shardBuilder struct {
	data, firstKey, lastKey []byte
	rowCount                int64
}

// addRow adds a deletion if value is nil. key has no slot byte.
func (b *shardBuilder) addRow(key, value []byte) {
	if b.rowCount++; b.rowCount == 1 {
		b.firstKey = bytes.Clone(key)
	}
	sharedLength := 0
	for sharedLength < min(len(key), len(b.lastKey)) && key[sharedLength] == b.lastKey[sharedLength] {
		sharedLength++
	}
	b.data = appendBytes(binary.AppendUvarint(b.data, uint64(sharedLength)), key[sharedLength:])
	b.data = append(binary.AppendUvarint(b.data, selectFlag(value != nil, uint64(len(value))+1)), value...)
	b.lastKey = append(b.lastKey[:0], key...)
}

// decodeShard returns the rows of a shard object as writes to slot.
func decodeShard(object []byte, slot slot) (*kv.Batch, error) {
	data, err := decompressShard(object)
	if err != nil {
		return nil, fmt.Errorf("%w: %w", record.ErrCorrupt, err)
	}
	batch, parser, key := new(kv.Batch), parser{data: data}, []byte{byte(slot)}
	batch.Grow(len(data) + len(data)/4)
	for decodedBytes := 0; len(parser.data) > 0; decodedBytes += len(key) {
		sharedLength, suffix := parser.readUvarint(), parser.readRaw(parser.readUvarint())
		if sharedLength >= uint64(len(key)) || bytes.Compare(suffix, key[1+sharedLength:]) <= 0 || decodedBytes > maxShardBytes {
			parser.failMalformed()
			break
		}
		key = append(key[:1+sharedLength], suffix...)
		if length := parser.readUvarint(); length == 0 {
			batch.Delete(key)
		} else {
			batch.Set(key, parser.readRaw(length-1))
		}
	}
	return batch, parser.err
}

package delta

import (
	"bytes"
	"cmp"
	"sync"

	"github.com/klauspost/compress/zstd"
)

// encoderPools recycles encoders by level. A new one allocates and clears up to 11 MB.
var encoderPools [zstd.SpeedBetterCompression + 1]sync.Pool

// selectLevel returns the fastest level whose hash table can index all of a base (journal/small-deltas.md).
func selectLevel(baseBytes int) zstd.EncoderLevel {
	switch {
	case baseBytes <= 128<<10:
		return zstd.SpeedFastest
	case baseBytes <= 512<<10:
		return zstd.SpeedDefault
	}
	return zstd.SpeedBetterCompression
}

// appendDifference appends to output a Zstandard frame of content, with base as its dictionary.
func appendDifference(output, content, base []byte) (_ []byte, err error) {
	level := selectLevel(len(base))
	encoder, isPooled := encoderPools[level].Get().(*zstd.Encoder)
	if !isPooled {
		encoder, err = zstd.NewWriter(nil, zstd.WithEncoderLevel(level), zstd.WithWindowSize(2*MaxContentBytes), zstd.WithEncoderConcurrency(1), zstd.WithEncoderCRC(false))
		if err != nil {
			return nil, err
		}
	}
	buffer := bytes.NewBuffer(output)
	if err := encoder.ResetWithOptions(buffer, zstd.WithEncoderDictRaw(0, base)); err != nil {
		return nil, err
	}
	_, err = encoder.Write(content) // EncodeAll would index base again, in tables of its own.
	if err = cmp.Or(err, encoder.Close()); err != nil {
		return nil, err
	}
	encoderPools[level].Put(encoder)
	return buffer.Bytes(), nil
}

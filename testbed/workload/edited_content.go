package workload

import (
	"bufio"
	"crypto/aes"
	"crypto/cipher"
	"encoding/binary"
	"fmt"
	"io"
	"math"
	"math/rand/v2"
	"slices"

	"github.com/cespare/xxhash/v2"
)

const (
	// checksumFlag in the size field of a header marks an EditedContent.
	checksumFlag = 1 << 63
	// checksumBytes end an EditedContent: the XXH64 of everything before them.
	checksumBytes = 8
	framingBytes  = contentHeaderBytes + checksumBytes
	// insertionFraction of the changed ranges are insertions, and the others overwrites.
	insertionFraction = 1.0 / 3
)

// EditedContent is a version that can share bytes with the one that it edits. It consists of a header, extents of
// incompressible streams and a checksum, so a reader checks every byte without knowing the edits.
type EditedContent struct {
	Version Version
	// ChangedBytes of the content are not in the previous version.
	ChangedBytes int64
	// InitialBytes is the size of the file's first version.
	InitialBytes int64
	Extents      []Extent
}

// Extent is a range of the stream that the version with StreamID introduced.
type Extent struct {
	StreamID       uint64
	Offset, Length int64
}

// NewEditedContent returns the first version of a file.
func NewEditedContent(sizeBytes int64) *EditedContent {
	version := NewVersion(sizeBytes)
	return &EditedContent{
		Version: version, ChangedBytes: version.SizeBytes, InitialBytes: version.SizeBytes,
		Extents: []Extent{{StreamID: version.ID, Length: version.SizeBytes - framingBytes}},
	}
}

// DrawEdit returns the next version. The changed fraction is log-normal, from 0.5 to 40% with a median of 4%.
// The number of ranges is the square root of the changed KiB.
func (c *EditedContent) DrawEdit() *EditedContent {
	fraction := min(max(0.04*math.Exp(rand.NormFloat64()), 0.005), 0.4)
	return c.ApplyEdit(fraction, int(math.Ceil(math.Sqrt(fraction*float64(c.Version.SizeBytes)/1024))))
}

// ApplyEdit returns a version in which fraction of the bytes, at most half, are new. They are overwritten or inserted in
// rangeCount random ranges. One more range deletes what the last edit inserted, by size, so that the file does not grow.
func (c *EditedContent) ApplyEdit(fraction float64, rangeCount int) *EditedContent {
	type replacement struct{ oldBytes, newBytes int64 }
	bodyBytes := c.Version.SizeBytes - framingBytes
	newBytes := max(1, int64(fraction*float64(c.Version.SizeBytes))-framingBytes)
	deletedBytes := min(max(0, c.Version.SizeBytes-c.InitialBytes), bodyBytes-newBytes)
	replacements, keptBytes := []replacement{{oldBytes: deletedBytes}}, bodyBytes-deletedBytes
	for _, length := range drawPartition(newBytes, rangeCount) {
		next := replacement{newBytes: length}
		if rand.Float64() >= insertionFraction {
			next.oldBytes = length
		}
		replacements, keptBytes = append(replacements, next), keptBytes-next.oldBytes
	}
	rand.Shuffle(len(replacements), func(i, j int) { replacements[i], replacements[j] = replacements[j], replacements[i] })

	edited := &EditedContent{Version: NewVersion(0), ChangedBytes: framingBytes, InitialBytes: c.InitialBytes}
	edited.Version.SizeBytes = framingBytes
	remaining := slices.Clone(c.Extents)
	consumeBytes := func(byteCount int64, isKept bool) {
		for byteCount > 0 {
			extent := &remaining[0]
			length := min(byteCount, extent.Length)
			if isKept {
				edited.appendExtent(Extent{extent.StreamID, extent.Offset, length})
			}
			extent.Offset, extent.Length, byteCount = extent.Offset+length, extent.Length-length, byteCount-length
			if extent.Length == 0 {
				remaining = remaining[1:]
			}
		}
	}
	for index, gapBytes := range drawPartition(keptBytes, len(replacements)+1) {
		if consumeBytes(gapBytes, true); index < len(replacements) {
			consumeBytes(replacements[index].oldBytes, false)
			edited.AppendNewBytes(replacements[index].newBytes)
		}
	}
	return edited
}

// drawPartition returns count random lengths whose sum is total.
func drawPartition(total int64, count int) []int64 {
	ends := []int64{total}
	for range count - 1 {
		ends = append(ends, rand.Int64N(total+1))
	}
	slices.Sort(ends)
	for index := len(ends) - 1; index > 0; index-- {
		ends[index] -= ends[index-1]
	}
	return ends
}

// AppendNewBytes extends a content that has not been saved yet.
func (c *EditedContent) AppendNewBytes(byteCount int64) {
	if byteCount > 0 {
		c.appendExtent(Extent{StreamID: c.Version.ID, Offset: c.ChangedBytes, Length: byteCount})
		c.ChangedBytes += byteCount
	}
}

func (c *EditedContent) appendExtent(extent Extent) {
	c.Extents = append(c.Extents, extent)
	c.Version.SizeBytes += extent.Length
}

// WriteTo writes the content in blocks of blockBytes.
func (c *EditedContent) WriteTo(output io.Writer) (int64, error) {
	digest := xxhash.New()
	buffered := bufio.NewWriterSize(output, int(min(blockBytes, c.Version.SizeBytes))) // It keeps the first error.
	hashed := io.MultiWriter(digest, buffered)
	_ = binary.Write(hashed, binary.LittleEndian, [2]uint64{c.Version.ID, uint64(c.Version.SizeBytes) | checksumFlag})
	streamCipher, _ := aes.NewCipher(make([]byte, 16)) // 16 bytes are always a valid key.
	buffer := make([]byte, min(64<<10, c.Version.SizeBytes))
	for _, extent := range c.Extents {
		stream := cipher.NewCTR(streamCipher, binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(nil, extent.StreamID), uint64(extent.Offset/aes.BlockSize)))
		skipped := buffer[:extent.Offset%aes.BlockSize]
		stream.XORKeyStream(skipped, skipped)
		for length := extent.Length; length > 0; length -= int64(len(buffer)) {
			part := buffer[:min(int64(len(buffer)), length)]
			clear(part)
			stream.XORKeyStream(part, part)
			if _, err := hashed.Write(part); err != nil {
				return 0, err
			}
		}
	}
	_, _ = buffered.Write(digest.Sum(nil))
	return c.Version.SizeBytes, buffered.Flush()
}

// verifyChecksum checks that an EditedContent is whole. Its first byteCount bytes are in buffer, and input has the rest.
func verifyChecksum(version Version, buffer []byte, byteCount int, input io.Reader) (err error) {
	digest, offset := xxhash.New(), int64(0)
	var checksum []byte
	for offset <= version.SizeBytes && (err == nil || byteCount > 0) {
		hashedCount := min(max(version.SizeBytes-checksumBytes-offset, 0), int64(byteCount))
		_, _ = digest.Write(buffer[:hashedCount])
		checksum, offset = append(checksum, buffer[hashedCount:byteCount]...), offset+int64(byteCount)
		byteCount, err = input.Read(buffer[:min(blockBytes, max(version.SizeBytes-offset, 0)+1)])
	}
	if err != nil && err != io.EOF { //nolint:errorlint // A wrapped io.EOF is a closed connection, not the end of the file.
		return err
	}
	if offset != version.SizeBytes || !slices.Equal(checksum, digest.Sum(nil)) {
		return fmt.Errorf("%w: %d bytes do not match the checksum of version %d of %d bytes", ErrWrongContent, offset, version.ID, version.SizeBytes)
	}
	return nil
}

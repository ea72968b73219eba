// Package unpack turns versions of a compressed or structured document into bytes that differ where their authors' edits do.
// It recognizes a format by its signature, never by a file's name. It holds no state.
package unpack

import (
	"bytes"
	"errors"
	"fmt"
	"io"

	"github.com/klauspost/compress/gzip"
	"github.com/klauspost/compress/zstd"
)

var (
	// ErrUnknownFormat means that the versions are not all valid files of one of the formats.
	ErrUnknownFormat = errors.New("the contents have no common known format")
	// ErrTooLarge means that a version unpacks to more than the limit.
	ErrTooLarge = errors.New("the unpacked content exceeds the limit")
)

// Result holds the unpacked versions, in the order of the inputs.
type Result struct {
	Contents [][]byte
	// MayOmitEdits is set if an edit could be among the bytes that were left out.
	MayOmitEdits bool
}

type format struct {
	signature string
	unpack    func(versions []*io.SectionReader, maxBytes int64) (Result, error)
}

func listFormats() []format {
	return []format{
		{"PK\x03\x04", unpackZIP},
		{"\xd0\xcf\x11\xe0\xa1\xb1\x1a\xe1", unpackEach(readCompoundFile)},
		{"\x1f\x8b\x08", unpackEach(readGzip)},
		{"\x28\xb5\x2f\xfd", unpackEach(readZstandard)},
		{blenderSignature, unpackEach(func(version *io.SectionReader, output *boundedBuffer) error { return output.copyFrom(version) })},
	}
}

// Unpack unpacks versions to at most maxBytes each. Its memory is proportional to that limit, and its time to that and their sizes.
// It fails with
// ErrTooLarge or ErrUnknownFormat, which also stands for a failed read.
func Unpack(versions []*io.SectionReader, maxBytes int64) (Result, error) {
	headers := make([][]byte, len(versions))
	for index, version := range versions {
		headers[index] = make([]byte, 16)
		_, _ = version.ReadAt(headers[index], 0) // A short file matches no signature, or fails below.
	}
	for _, f := range listFormats() {
		if !havePrefix(headers, f.signature) {
			continue
		}
		result, err := f.unpack(versions, maxBytes)
		if err != nil && !errors.Is(err, ErrTooLarge) {
			err = fmt.Errorf("%w: %w", ErrUnknownFormat, err)
		}
		return result, err
	}
	return Result{}, ErrUnknownFormat
}

func havePrefix(contents [][]byte, prefix string) bool {
	for _, content := range contents {
		if !bytes.HasPrefix(content, []byte(prefix)) {
			return false
		}
	}
	return true
}

// unpackEach returns the unpack function of a format whose versions are read independently.
func unpackEach(read func(*io.SectionReader, *boundedBuffer) error) func([]*io.SectionReader, int64) (Result, error) {
	return func(versions []*io.SectionReader, maxBytes int64) (result Result, err error) {
		for _, version := range versions {
			output := &boundedBuffer{maxBytes: maxBytes}
			if err := read(io.NewSectionReader(version, 0, version.Size()), output); err != nil {
				return Result{}, err
			}
			result.Contents = append(result.Contents, output.buffer.Bytes())
		}
		if result.MayOmitEdits = havePrefix(result.Contents, blenderSignature); result.MayOmitEdits {
			for index, content := range result.Contents {
				if result.Contents[index], err = removeBlenderRuntimeState(content); err != nil {
					return Result{}, err
				}
			}
		}
		return result, nil
	}
}

func readGzip(version *io.SectionReader, output *boundedBuffer) error {
	reader, err := gzip.NewReader(output.limitInput(version))
	if err != nil {
		return err
	}
	return output.copyFrom(reader)
}

func readZstandard(version *io.SectionReader, output *boundedBuffer) error {
	const maxWindowBytes = 32 << 20
	reader, err := zstd.NewReader(output.limitInput(version), zstd.WithDecoderConcurrency(1), zstd.WithDecoderMaxWindow(maxWindowBytes))
	if err != nil {
		return err
	}
	defer reader.Close()
	return output.copyFrom(reader)
}

// boundedBuffer collects one unpacked version.
type boundedBuffer struct {
	buffer   bytes.Buffer
	maxBytes int64
}

func (b *boundedBuffer) copyFrom(reader io.Reader) error {
	if _, err := b.buffer.ReadFrom(io.LimitReader(reader, b.maxBytes+1-int64(b.buffer.Len()))); err != nil {
		return err
	}
	if int64(b.buffer.Len()) > b.maxBytes {
		return ErrTooLarge
	}
	return nil
}

// addMember appends a member of a container after its name, without the fields that removeStamps knows.
func (b *boundedBuffer) addMember(name string, content io.Reader) error {
	b.buffer.WriteString("\x00" + name + "\x00")
	start := b.buffer.Len()
	if err := b.copyFrom(content); err != nil {
		return err
	}
	if kept, hasStamps := removeStamps(name, b.buffer.Bytes()[start:]); hasStamps {
		b.buffer.Truncate(start)
		b.buffer.Write(kept)
	}
	return nil
}

// limitInput bounds the work on an input that produces no output, such as empty blocks or a huge directory.
func (b *boundedBuffer) limitInput(version *io.SectionReader) *io.SectionReader {
	return io.NewSectionReader(&meteredReader{version, 2 * b.maxBytes}, 0, version.Size())
}

type meteredReader struct {
	reader         io.ReaderAt
	remainingBytes int64
}

func (r *meteredReader) ReadAt(buffer []byte, offset int64) (int, error) {
	if r.remainingBytes < 0 {
		return 0, ErrTooLarge
	}
	count, err := r.reader.ReadAt(buffer, offset)
	r.remainingBytes -= int64(count)
	return count, err
}

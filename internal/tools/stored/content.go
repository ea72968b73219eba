package stored

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"iter"
	"slices"

	"sitefs/internal/filesystem/history"
	"sitefs/internal/platform"
	"sitefs/internal/replication/bucketcopy"
	"sitefs/internal/storage/cache/chunker"
	"sitefs/internal/storage/objectstore"
	"sitefs/internal/storage/record"
)

const (
	// rangeBytes of content are fetched by one request, and readAheadCount requests run for one reader.
	rangeBytes     = 4 << 20
	readAheadCount = 8
	// maxLargeTransfers bounds the readers of more than one range, and so the memory.
	maxLargeTransfers = 8
)

// Source is the manifest of one content, and the payload that holds its inline chunks.
type Source struct {
	Manifest *record.Manifest
	Payload  []byte
}

// FindManifest returns the validated manifest of content in header.
func FindManifest(header *record.EntryHeader, content *record.Content) (*record.Manifest, error) {
	index := slices.IndexFunc(header.Manifests, func(manifest *record.Manifest) bool {
		return manifest.Size == content.Size && bytes.Equal(manifest.Hash, content.Hash)
	})
	if index < 0 {
		return nil, fmt.Errorf("%w: the entry object has no manifest of content %x", record.ErrCorrupt, content.Hash)
	}
	return header.Manifests[index], chunker.ValidateManifest(header.Manifests[index])
}

// LoadSource fetches the entry object of located content, if it needs one.
func (v *Volume) LoadSource(ctx context.Context, content *record.Content) (Source, error) {
	location := content.GetLocation()
	if content.GetSize() == 0 {
		return Source{Manifest: &record.Manifest{}}, nil
	}
	if location.GetIsAdopted() {
		return Source{Manifest: &record.Manifest{Size: content.Size, Adopted: location}}, nil
	}
	var source Source
	err := objectstore.ReadWithFallback(ctx, platform.System{}, v.Store, location.GetKey(), location.GetVersionId(), IsDamage, func(versionID string) (err error) {
		source, err = v.readSource(ctx, content, versionID)
		return err
	})
	return source, err
}

func (v *Volume) readSource(ctx context.Context, content *record.Content, versionID string) (Source, error) {
	object, payload, err := v.ReadEntryObject(ctx, content.GetLocation().GetKey(), versionID)
	if err != nil {
		return Source{}, err
	}
	manifest, err := FindManifest(object.Header, content)
	if err != nil {
		err = fmt.Errorf("decode %q version %q: %w", content.GetLocation().GetKey(), versionID, err)
	}
	return Source{manifest, payload}, err
}

// ReadEntryObject is history.ReadEntry that also returns the payload.
func (v *Volume) ReadEntryObject(ctx context.Context, objectKey, versionID string) (entry history.StoredEntry, payload []byte, err error) {
	object, err := v.Store.Get(ctx, objectKey, objectstore.GetOptions{VersionID: versionID})
	if err == nil {
		entry.Version, entry.LastModified = object.Version, object.LastModified
		entry.Header, payload, err = record.DecodeEntryObject(object.Body)
	}
	if err != nil {
		err = fmt.Errorf("read %q version %q: %w", objectKey, versionID, err)
	}
	return entry, payload, err
}

// fetch reads one range of a content.
type fetch func(context.Context) ([]byte, error)

// listFetches yields the requests that read source from start to end, in order.
func (v *Volume) listFetches(source Source, start, end int64) iter.Seq[fetch] {
	return func(yield func(fetch) bool) {
		manifest := source.Manifest
		for offset := start; manifest.Adopted != nil && offset < end; offset += rangeBytes {
			if !yield(func(ctx context.Context) ([]byte, error) {
				return v.ReadAdopted(ctx, manifest, offset, min(rangeBytes, end-offset))
			}) {
				return
			}
		}
		for chunks, offset := manifest.Chunks, int64(0); len(chunks) > 0 && offset < end; {
			count, sizeBytes := 1, chunks[0].Size
			for ; count < len(chunks) && sizeBytes < rangeBytes && isAdjacent(chunks[count-1], chunks[count]); count++ {
				sizeBytes += chunks[count].Size
			}
			run, first, last := chunks[:count], max(0, start-offset), min(sizeBytes, end-offset)
			readRun := func(ctx context.Context) ([]byte, error) {
				data, err := v.readChunks(ctx, run, source.Payload, sizeBytes)
				if err != nil {
					return nil, err
				}
				return data[first:last], nil
			}
			if chunks, offset = chunks[count:], offset+sizeBytes; first < last && !yield(readRun) {
				return
			}
		}
	}
}

// isAdjacent includes a repeat, so that a run of zeros costs one request.
func isAdjacent(first, second *record.Chunk) bool {
	isRepeat := second.Offset == first.Offset && second.StoredSize == first.StoredSize
	return bytes.Equal(first.PackId, second.PackId) && (isRepeat || second.Offset == first.Offset+first.StoredSize)
}

// ReadAdopted reads at most length bytes of the plain object of manifest, and checks its size.
func (v *Volume) ReadAdopted(ctx context.Context, manifest *record.Manifest, offset, length int64) ([]byte, error) {
	location := manifest.Adopted
	var object objectstore.Object
	err := bucketcopy.ReadPlainObject(ctx, v.Store, func() (err error) {
		object, err = v.Bucket.Get(ctx, location.Key, objectstore.GetOptions{VersionID: location.VersionId, ETagHash: location.EtagHash, Offset: offset, Length: length})
		return err
	})
	if err == nil && object.Size != manifest.Size {
		err = fmt.Errorf("%w: it has %d bytes, expected %d", record.ErrCorrupt, object.Size, manifest.Size)
	}
	if err != nil {
		return nil, fmt.Errorf("read imported object %q version %q: %w", location.Key, location.VersionId, err)
	}
	return object.Body, nil
}

func (v *Volume) readChunks(ctx context.Context, chunks []*record.Chunk, payload []byte, sizeBytes int64) ([]byte, error) {
	first, last := chunks[0], chunks[len(chunks)-1]
	body, bodyOffset, holder := payload, int64(0), "the entry object"
	if len(first.PackId) > 0 {
		holder = record.FormatPackKey(first.PackId)
		pack, err := v.Store.Get(ctx, holder, objectstore.GetOptions{Offset: first.Offset, Length: last.Offset + last.StoredSize - first.Offset})
		if err != nil {
			return nil, fmt.Errorf("read %s: %w", holder, err)
		}
		body, bodyOffset = pack.Body, first.Offset
	}
	data := make([]byte, 0, sizeBytes)
	for _, chunk := range chunks {
		decoded, err := chunker.DecodeChunk(body, bodyOffset, chunk)
		if err != nil {
			return nil, fmt.Errorf("read %s: %w", holder, err)
		}
		data = append(data, decoded...)
	}
	return data, nil
}

type fetchResult struct {
	data []byte
	err  error
}

// contentReader returns the results of its fetches in order.
type contentReader struct {
	ctx       context.Context
	results   chan chan fetchResult
	remaining []byte
	release   func()
}

// OpenContent returns size bytes at offset of source. Each chunk is verified before it is returned.
func (v *Volume) OpenContent(ctx context.Context, source Source, offset, size int64) (io.ReadCloser, error) {
	isLarge := size > rangeBytes
	if isLarge {
		if err := v.transfers.Acquire(ctx); err != nil {
			return nil, err
		}
	}
	ctx, cancel := context.WithCancel(ctx)
	reader := &contentReader{ctx: ctx, results: make(chan chan fetchResult, readAheadCount-1), release: func() {
		if cancel(); isLarge {
			v.transfers.Release()
		}
	}}
	go func() {
		defer close(reader.results)
		for fetch := range v.listFetches(source, offset, offset+size) {
			result := make(chan fetchResult, 1)
			select {
			case reader.results <- result:
			case <-ctx.Done():
				return
			}
			go func() {
				data, err := fetch(ctx)
				result <- fetchResult{data, err}
			}()
		}
	}()
	return reader, nil
}

func (r *contentReader) Read(buffer []byte) (int, error) {
	if len(r.remaining) == 0 {
		pending, isOpen := <-r.results
		if err := r.ctx.Err(); err != nil {
			return 0, err
		}
		if !isOpen {
			return 0, io.EOF
		}
		result := <-pending
		if result.err != nil {
			return 0, result.err
		}
		r.remaining = result.data
	}
	count := copy(buffer, r.remaining)
	r.remaining = r.remaining[count:]
	return count, nil
}

func (r *contentReader) Close() error {
	r.release()
	return nil
}

// Finding is something that a command could not do, or found wrong.
type Finding struct {
	Kind string `json:"kind"`
	// Subject is a path or an object key.
	Subject string `json:"subject"`
	Detail  string `json:"detail"`
}

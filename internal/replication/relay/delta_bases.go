package relay

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"sitefs/internal/replication/relay/relaypb"
	"sitefs/internal/storage/cache/chunker"
	"sitefs/internal/storage/cache/packdelta"
	"sitefs/internal/storage/objectstore"
	"sitefs/internal/storage/record"
)

// Bases that are at most maxBaseGapBytes apart in one object share a GET.
const maxBaseGapBytes = 64 << 10

// baseDecoder returns the bytes of one of the bases that it was read for.
type baseDecoder func(base *record.Chunk) ([]byte, error)

// readBases returns a function for each base of parsed that gives its bytes.
func (s *Server) readBases(ctx context.Context, parsed *packdelta.Pack) (map[*record.Chunk]func() ([]byte, error), error) {
	var mu sync.Mutex
	decoders := map[*record.Chunk]func() ([]byte, error){}
	reading, ctx := errgroup.WithContext(ctx)
	reading.SetLimit(maxBaseReadCount)
	for _, group := range groupAdjacentChunks(parsed.Bases()) {
		reading.Go(func() (err error) {
			var decode baseDecoder
			switch location := parsed.FindBaseObject(group[0]); {
			case location == nil:
				decode, err = s.readPackedBases(ctx, group)
			case location.IsAdopted:
				decode, err = s.readAdoptedBases(ctx, location, group)
			default:
				decode, err = s.readInlineBases(ctx, location)
			}
			if err != nil {
				return fmt.Errorf("read the bases in pack %x: %w", group[0].PackId, err)
			}
			mu.Lock()
			defer mu.Unlock()
			for _, base := range group {
				decoders[base] = sync.OnceValues(func() ([]byte, error) { return decode(base) })
			}
			return nil
		})
	}
	return decoders, reading.Wait()
}

// readBaseObject reads the range of group, or the whole object if that is empty.
func (s *Server) readBaseObject(ctx context.Context, key, versionID string, group []*record.Chunk) (objectstore.Object, error) {
	request := &relaypb.Request{VolumeId: s.VolumeID, Key: key, VersionId: versionID, MaxStoreSilenceNanoseconds: int64(maxStoreSilence)}
	if len(group) > 0 {
		first, last := group[0], group[len(group)-1]
		request.Offset, request.Length = first.Offset, last.Offset+last.StoredSize-first.Offset
	}
	return s.executeHedged(ctx, request, nil, s.baseHedging)
}

func (s *Server) readPackedBases(ctx context.Context, group []*record.Chunk) (baseDecoder, error) {
	key := s.formatPackKey(group[0].PackId)
	if body := s.recentPacks.findPack(key); body != nil {
		return func(base *record.Chunk) ([]byte, error) { return chunker.DecodeChunk(body, 0, base) }, nil
	}
	object, err := s.readBaseObject(ctx, key, "", group)
	return func(base *record.Chunk) ([]byte, error) {
		return chunker.DecodeChunk(object.Body, group[0].Offset, base)
	}, err
}

// readAdoptedBases cannot verify the blocks, which have no hashes. The hash of the rebuilt pack covers them.
func (s *Server) readAdoptedBases(ctx context.Context, location *record.Location, group []*record.Chunk) (baseDecoder, error) {
	object, err := s.readBaseObject(ctx, location.Key, location.VersionId, group)
	return func(base *record.Chunk) ([]byte, error) {
		start := base.Offset - group[0].Offset
		if base.Size > int64(len(object.Body))-start {
			return nil, fmt.Errorf("%s lacks %d bytes at offset %d: %w", location.Key, base.Size, base.Offset, record.ErrCorrupt)
		}
		return object.Body[start:][:base.Size], nil
	}, err
}

// readInlineBases finds the chunks by hash, since the gateway may have its manifest from another entry object.
func (s *Server) readInlineBases(ctx context.Context, location *record.Location) (baseDecoder, error) {
	object, err := s.readBaseObject(ctx, s.Prefix+location.Key, location.VersionId, nil)
	if err != nil {
		return nil, err
	}
	header, payload, err := record.DecodeEntryObject(object.Body)
	return func(base *record.Chunk) ([]byte, error) {
		for _, manifest := range header.Manifests {
			for _, chunk := range manifest.Chunks {
				if len(chunk.PackId) == 0 && bytes.Equal(chunk.Hash, base.Hash) {
					return chunker.DecodeChunk(payload, 0, chunk)
				}
			}
		}
		return nil, fmt.Errorf("%s lacks chunk %x: %w", location.Key, base.Hash, record.ErrCorrupt)
	}, err
}

// groupAdjacentChunks returns the chunks of each GET, ordered by offset.
func groupAdjacentChunks(chunks []*record.Chunk) (groups [][]*record.Chunk) {
	var previous *record.Chunk
	for _, chunk := range slices.SortedFunc(slices.Values(chunks), func(first, second *record.Chunk) int {
		return cmp.Or(bytes.Compare(first.PackId, second.PackId), cmp.Compare(first.Offset, second.Offset))
	}) {
		if previous == nil || !bytes.Equal(previous.PackId, chunk.PackId) || chunk.Offset-previous.Offset-previous.StoredSize > maxBaseGapBytes {
			groups = append(groups, nil)
		}
		groups[len(groups)-1], previous = append(groups[len(groups)-1], chunk), chunk
	}
	return groups
}

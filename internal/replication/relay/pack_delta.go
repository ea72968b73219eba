package relay

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"sitefs/internal/platform"
	"sitefs/internal/platform/priority"
	"sitefs/internal/replication/feed"
	"sitefs/internal/replication/feed/feedpb"
	"sitefs/internal/replication/relay/relaypb"
	"sitefs/internal/replication/transport"
	"sitefs/internal/storage/cache/packdelta"
	"sitefs/internal/storage/objectstore"
	"sitefs/internal/storage/record"
)

// A gateway may send a pack as a delta against stored chunks. The relay reads those, rebuilds the pack, checks its hash
// and stores it whole. If any of that fails, it declines and the gateway sends the pack. Sites that use the file are
// pushed the delta.

const (
	// maxRebuildBytes bounds the packdelta.Pack.WorkBytes of the packs that a relay rebuilds at once.
	maxRebuildBytes = 2 * packdelta.MaxWorkBytes
	// One rebuild has at most maxBaseReadCount GETs and maxRebuildTaskCount processors at once.
	maxBaseReadCount, maxRebuildTaskCount = 32, 4
	// packRetryInterval separates the reads of a pushed pack that is not stored yet.
	packRetryInterval = 50 * time.Millisecond
)

// CanSendDeltas reports whether the relay that carries content now takes the delta of a pack. It does not block.
func (c *Client) CanSendDeltas() bool {
	r, _ := c.selectRoute(nil)
	return r != nil && r.acceptsDeltas.Load()
}

// sendPreferringDelta sends a put as the delta in ctx, if there is one. That request is not marked as a put, so a relay
// that does not know deltas could not store one.
func (r *route) sendPreferringDelta(ctx context.Context, session *transport.Session, request *relaypb.Request, body []byte, limits abandonment) (objectstore.Object, error) {
	if encoded := objectstore.GetPackDelta(ctx); encoded != nil && request.IsPut && r.acceptsDeltas.Load() {
		deltaRequest := &relaypb.Request{VolumeId: request.VolumeId, Key: request.Key, MaxStoreSilenceNanoseconds: request.MaxStoreSilenceNanoseconds, IsDeltaPut: true}
		object, err := sendThroughPauses(ctx, session, serviceContent, deltaRequest, encoded, limits)
		if !errors.Is(err, errDeclined) && !errors.Is(err, objectstore.ErrNotFound) {
			return object, err
		}
	}
	return sendThroughPauses(ctx, session, serviceContent, request, body, limits)
}

// executeDeltaPut stores the pack that encoded stands for. The error matches errDeclined if it cannot be rebuilt.
func (s *Server) executeDeltaPut(ctx context.Context, request *relaypb.Request, encoded []byte) (objectstore.Object, error) {
	if err := s.checkVolume(request.VolumeId); err != nil {
		return objectstore.Object{}, err
	}
	parsed, err := packdelta.Parse(encoded)
	var body []byte
	if err == nil {
		defer s.uploads.addDelta(request.Key, encoded)()
		body, err = s.rebuildPack(ctx, parsed)
	}
	if errors.Is(err, record.ErrCorrupt) || objectstore.IsClassified(err) {
		s.Logger.Info("cannot rebuild a pack from its delta; the gateway sends it whole", "key", request.Key, "error", err)
		return objectstore.Object{}, errDeclined
	} else if err != nil {
		return objectstore.Object{}, err
	}
	request.IsPut = true
	object, err := s.execute(ctx, request, body)
	if err == nil { // A pack that arrives whole is not recorded, since it may be a repair with zeros for its lost chunks.
		s.verifier.AddRange(strings.TrimPrefix(request.Key, s.Prefix), object.Version, 0, int64(len(body)))
	}
	return object, err
}

func (s *Server) rebuildPack(ctx context.Context, parsed *packdelta.Pack) ([]byte, error) {
	if err := s.rebuilding.Acquire(ctx, parsed.WorkBytes()); err != nil {
		return nil, err
	}
	defer s.rebuilding.Release(parsed.WorkBytes())
	decoders, err := s.readBases(ctx, parsed)
	if err != nil {
		return nil, err
	}
	storedChunks := make([][]byte, parsed.ChunkCount())
	var building errgroup.Group
	building.SetLimit(maxRebuildTaskCount)
	for index := range storedChunks {
		building.Go(func() (err error) {
			storedChunks[index], err = parsed.BuildStoredChunk(index, func(baseIndex int) ([]byte, error) { return decoders[parsed.Bases()[baseIndex]]() })
			return err
		})
	}
	if err := building.Wait(); err != nil {
		return nil, err
	}
	return parsed.JoinChunks(storedChunks)
}

// acceptPushedPack passes body to handler. If that is a delta whose bases the site lacks, it reads the whole pack,
// which may still be on its way to the store.
func (r *route) acceptPushedPack(ctx context.Context, session *transport.Session, handler feed.PushHandler, pack *feedpb.Pack, body []byte) error {
	if err := handler.Accept(body, pack.Chunks); !errors.Is(err, packdelta.ErrBaseMissing) {
		return err
	}
	ctx, cancel := context.WithTimeout(priority.AddWork(ctx, pack.WorkBytes), pushTimeout)
	defer cancel()
	request := &relaypb.Request{VolumeId: r.config.VolumeID, Key: r.config.Prefix + record.FormatPackKey(pack.Chunks[0].PackId), WorkBytes: pack.WorkBytes}
	for {
		object, err := sendToRelay(ctx, session, serviceContent, request, nil)
		if err == nil {
			return handler.Accept(object.Body, pack.Chunks)
		}
		if !errors.Is(err, objectstore.ErrNotFound) || platform.Sleep(ctx, platform.System{}, packRetryInterval) != nil {
			return fmt.Errorf("read %q, whose delta has an uncached base: %w", request.Key, err)
		}
	}
}

package s3store

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"sitefs/internal/storage/objectstore"
)

// The store's TCP halves its rate at each lost packet, so on a long link one connection carries a few
// Mbit/s. A ranged read is therefore split into parts that one connection delivers in partDuration, which
// is about what a download window takes on a full link.
const (
	partDuration     = 400 * time.Millisecond
	minReadPartBytes = 128 << 10
	maxReadPartCount = 32
)

// partSizer learns what one connection delivers. Its zero value splits nothing.
type partSizer struct{ partBytes atomic.Int64 }

// addSample takes the duration of a response body, so that the store's own latency splits nothing.
func (p *partSizer) addSample(sizeBytes int, duration time.Duration) {
	if sizeBytes < minReadPartBytes/2 {
		return // It says little about a connection's rate.
	}
	sample := int64(float64(sizeBytes) * partDuration.Seconds() / max(duration, time.Millisecond).Seconds())
	// The harmonic mean follows slow requests, which decide when a read ends.
	previous := cmp.Or(p.partBytes.Load(), sample)
	p.partBytes.Store(max(int64(8/(7/float64(previous)+1/float64(sample))), minReadPartBytes))
}

func (p *partSizer) countParts(length int64) int64 {
	partBytes := p.partBytes.Load()
	if partBytes == 0 {
		return 1
	}
	return min((length+partBytes/2)/partBytes, maxReadPartCount)
}

// Get implements objectstore.Store.
func (s *Store) Get(ctx context.Context, key string, options objectstore.GetOptions) (objectstore.Object, error) {
	partCount := s.partSizer.countParts(options.Length)
	if partCount <= 1 {
		return s.getPart(ctx, key, options)
	}
	parts := make([]objectstore.Object, partCount)
	requests, partCtx := errgroup.WithContext(ctx)
	for index := range partCount {
		start, end := options.Length*index/partCount, options.Length*(index+1)/partCount
		requests.Go(func() (err error) {
			parts[index], err = s.getPart(partCtx, key, objectstore.GetOptions{VersionID: options.VersionID, Offset: options.Offset + start, Length: end - start})
			return err
		})
	}
	err := requests.Wait()
	isReplaced := err == nil && slices.ContainsFunc(parts, func(part objectstore.Object) bool { return !part.Equal(parts[0].Version) })
	if isReplaced || errors.Is(err, objectstore.ErrInvalidRange) { // The whole range may extend past the end.
		return s.getPart(ctx, key, options)
	} else if err != nil {
		return objectstore.Object{}, err
	}
	object := parts[0]
	for _, part := range parts[1:] {
		object.Body = append(object.Body, part.Body...)
	}
	return object, nil
}

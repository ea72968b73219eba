package link

import (
	"bytes"
	"context"
	"io"
	"slices"
	"sync"
	"time"
)

const (
	// segmentBytes is the scheduling quantum: 0.13 ms at 500 Mbit/s.
	segmentBytes = 8 << 10
	readBytes    = 64 << 10
	// queueBytes bounds the data of one flow that waits for transmission.
	queueBytes = 512 << 10
	// windowBytes bounds the data of one flow that is not yet written to its
	// destination. It exceeds the bandwidth-delay product of every profile.
	windowBytes = 32 << 20
)

type segment struct {
	flow *flow
	data []byte
	// end is the source's read error. It is set on the last segment only.
	end        error
	deliveryAt time.Time
}

// flow is one direction of one connection. The shaper's mutex guards its fields.
type flow struct {
	shaper *shaper
	// queued segments wait for transmission; delivered ones have crossed the link.
	queued, delivered        []segment
	queuedBytes, unsentBytes int
	isClosed                 bool
	hasSpace                 *sync.Cond
	hasDelivery              chan struct{}
}

func newFlow(shaper *shaper) *flow {
	return &flow{shaper: shaper, hasSpace: sync.NewCond(&shaper.mu), hasDelivery: make(chan struct{}, 1)}
}

// readFrom feeds source into the shaper until source fails or the flow is closed.
func (f *flow) readFrom(source io.Reader) {
	buffer := make([]byte, readBytes)
	for f.waitForSpace() {
		byteCount, err := source.Read(buffer)
		var segments []segment
		for data := range slices.Chunk(bytes.Clone(buffer[:byteCount]), segmentBytes) {
			segments = append(segments, segment{flow: f, data: data})
		}
		if err != nil {
			segments = append(segments, segment{flow: f, end: err})
		}
		f.shaper.enqueueSegments(f, segments)
		if err != nil {
			return
		}
	}
}

func (f *flow) waitForSpace() (isOpen bool) {
	f.shaper.mu.Lock()
	defer f.shaper.mu.Unlock()
	for !f.isClosed && (f.queuedBytes >= queueBytes || f.unsentBytes >= windowBytes) {
		f.hasSpace.Wait()
	}
	return !f.isClosed
}

// waitForDelivery returns one or more segments that have crossed the link.
func (f *flow) waitForDelivery(ctx context.Context) ([]segment, error) {
	for {
		select {
		case <-ctx.Done():
			return nil, ctx.Err()
		case <-f.hasDelivery:
		}
		f.shaper.mu.Lock()
		segments := f.delivered
		f.delivered = nil
		f.shaper.mu.Unlock()
		if len(segments) > 0 {
			return segments, nil
		}
	}
}

func (f *flow) releaseWindow(segments []segment) {
	f.shaper.mu.Lock()
	defer f.shaper.mu.Unlock()
	for _, segment := range segments {
		f.unsentBytes -= len(segment.data)
	}
	f.hasSpace.Signal()
}

func (f *flow) close() {
	f.shaper.mu.Lock()
	defer f.shaper.mu.Unlock()
	f.isClosed = true
	f.hasSpace.Signal()
}

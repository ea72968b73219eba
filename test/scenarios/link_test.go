package scenarios

import (
	"context"
	"errors"
	"io"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"sitefs/internal/platform"
	"sitefs/internal/replication/feed"
	"sitefs/internal/storage/objectstore"
)

var errLinkDown = errors.New("link is down")

// link is one site's connection to the bucket and the sequencer.
type link struct {
	mu        sync.Mutex
	faults    linkFaults
	listCount int // Listings of entries/.

	entryPutCount, entryGetCount atomic.Int64
}

type linkFaults struct {
	isPartitioned bool
	latency       time.Duration
	// refusesPuts fails every put, and failedPutCount the next so many puts of entries.
	refusesPuts    bool
	failedPutCount int
	// refusesPutsAfterEntry sets refusesPuts once the next put of an entry has been made.
	refusesPutsAfterEntry bool
	// refusedKey is an object whose puts fail.
	refusedKey       string
	refusesPackReads bool
	packReadDelay    time.Duration
	// partitionsAfterPut cuts the link between the next put of an entry and its reply.
	partitionsAfterPut bool
}

func (l *link) change(edit func(*linkFaults)) linkFaults {
	l.mu.Lock()
	defer l.mu.Unlock()
	edit(&l.faults)
	return l.faults
}

func (l *link) getFaults() linkFaults { return l.change(func(*linkFaults) {}) }

// linkedStore is the bucket as one gateway process reaches it.
type linkedStore struct {
	link   *link
	bucket objectstore.Store
	// process ends when the gateway crashes.
	process context.Context
}

func (s linkedStore) transmit(ctx context.Context) error {
	faults := s.link.getFaults()
	if faults.isPartitioned {
		return errors.Join(errLinkDown, platform.Sleep(ctx, platform.System{}, time.Second))
	}
	return errors.Join(platform.Sleep(ctx, platform.System{}, faults.latency), s.process.Err())
}

func request[T any](ctx context.Context, s linkedStore, send func() (T, error)) (result T, err error) {
	if err := s.transmit(ctx); err != nil {
		return result, err
	}
	reply, err := send()
	if err := s.transmit(ctx); err != nil {
		return result, err
	}
	return reply, err
}

func (s linkedStore) Put(ctx context.Context, key string, body []byte, condition objectstore.Condition) (objectstore.Version, error) {
	if strings.Contains(key, "entries/") {
		s.link.entryPutCount.Add(1)
	}
	return request(ctx, s, func() (objectstore.Version, error) {
		var isRefused bool
		s.link.change(func(faults *linkFaults) {
			isRefused = faults.refusesPuts || faults.isPartitioned || key == faults.refusedKey
			if isEntry := strings.Contains(key, "entries/"); isEntry && faults.failedPutCount > 0 {
				isRefused, faults.failedPutCount = true, faults.failedPutCount-1
			} else if isEntry && faults.partitionsAfterPut {
				faults.isPartitioned, faults.partitionsAfterPut = true, false
			} else if isEntry && faults.refusesPutsAfterEntry {
				faults.refusesPuts = true
			}
		})
		if isRefused {
			return objectstore.Version{}, errors.New("409 ConditionalRequestConflict")
		}
		return s.bucket.Put(ctx, key, body, condition)
	})
}

func (s linkedStore) Get(ctx context.Context, key string, options objectstore.GetOptions) (objectstore.Object, error) {
	if faults := s.link.getFaults(); strings.HasPrefix(key, bucketPrefix+"packs/") {
		if faults.refusesPackReads || faults.packReadDelay > 0 && platform.Sleep(ctx, platform.System{}, faults.packReadDelay) != nil {
			return objectstore.Object{}, errLinkDown
		}
	}
	if strings.Contains(key, "entries/") {
		s.link.entryGetCount.Add(1)
	}
	return request(ctx, s, func() (objectstore.Object, error) { return s.bucket.Get(ctx, key, options) })
}

func (s linkedStore) Delete(ctx context.Context, key, versionID string) error {
	_, err := request(ctx, s, func() (any, error) { return nil, s.bucket.Delete(ctx, key, versionID) })
	return err
}

func (s linkedStore) List(ctx context.Context, options objectstore.ListOptions) (objectstore.Page, error) {
	if !strings.HasPrefix(options.Prefix, bucketPrefix) || strings.HasPrefix(bucketPrefix+"entries/", options.Prefix) || strings.Contains(options.Prefix, "entries/") {
		s.link.mu.Lock()
		s.link.listCount++
		s.link.mu.Unlock()
	}
	return request(ctx, s, func() (objectstore.Page, error) { return s.bucket.List(ctx, options) })
}

func (s linkedStore) ListVersions(ctx context.Context, options objectstore.ListOptions) (objectstore.Page, error) {
	return request(ctx, s, func() (objectstore.Page, error) { return s.bucket.ListVersions(ctx, options) })
}

// sequencerDialer connects a gateway to the sequencer. A fault of puts takes the stream down too,
// because the sequencer would otherwise do the puts for the gateway.
type sequencerDialer struct {
	store linkedStore
	serve func(feed.Conn)
}

func (d sequencerDialer) isDown() bool {
	faults := d.store.link.getFaults()
	return faults.isPartitioned || faults.refusesPuts || faults.partitionsAfterPut || faults.failedPutCount > 0 || d.store.process.Err() != nil
}

func (d sequencerDialer) Dial(ctx context.Context, _ bool) (feed.Conn, error) {
	if err := d.store.transmit(ctx); err != nil || d.isDown() {
		return nil, errors.Join(err, errLinkDown)
	}
	const queueLength = 1 << 12
	upstream, downstream := make(chan packet, queueLength), make(chan packet, queueLength)
	open, closeStream := context.WithCancel(context.Background())
	d.serve(&streamEnd{d, open, closeStream, downstream, upstream})
	return &streamEnd{d, open, closeStream, upstream, downstream}, nil
}

type packet struct {
	message     []byte
	arrivalTime time.Time
}

type streamEnd struct {
	dialer             sequencerDialer
	open               context.Context
	closeStream        context.CancelFunc
	outgoing, incoming chan packet
}

func (e *streamEnd) Send(_ context.Context, message []byte) error {
	if e.dialer.isDown() {
		e.closeStream()
		return errLinkDown
	}
	select {
	case e.outgoing <- packet{append([]byte(nil), message...), time.Now().Add(e.dialer.store.link.getFaults().latency)}:
		return nil
	case <-e.open.Done():
		return io.ErrClosedPipe
	}
}

func (e *streamEnd) Receive() ([]byte, error) {
	select {
	case received := <-e.incoming:
		return received.message, platform.Sleep(e.open, platform.System{}, time.Until(received.arrivalTime))
	case <-e.open.Done():
		return nil, io.EOF
	}
}

func (e *streamEnd) Close() error {
	e.closeStream()
	return nil
}

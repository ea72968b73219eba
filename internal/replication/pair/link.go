package pair

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"

	"sitefs/internal/platform"
	"sitefs/internal/replication/pair/pairpb"
)

// Conn is an authenticated, encrypted, reliable and ordered exchange of messages. One task calls Send and one
// Receive. Both may block until Close, which is idempotent and does not block.
type Conn interface {
	// Send may keep messages.
	Send(messages [][]byte) error
	// Receive returns a message that is valid until the next call.
	Receive() ([]byte, error)
	Close() error
}

// priority selects a queue of a link. Messages of one priority keep their order, and overtake those of later ones.
type priority int

const (
	priorityControl priority = iota
	priorityJournal
	priorityBlob
	priorityCache
	priorityCount
)

const (
	// chunkBytes bounds a write in one message, and so the wait of a more urgent one.
	chunkBytes = 128 << 10
	// maxQueuedBytes of one priority make its writers wait.
	maxQueuedBytes = 8 << 20
	// syncTimeout is how much longer than the primary's disk a standby may take over a small write.
	syncTimeout = 3 * time.Second
	// bulkTimeout is the same for a write that may be behind maxQueuedBytes.
	bulkTimeout = 20 * time.Second
)

var errLinkClosed = errors.New("the connection to the peer is closed")

// link is one connection between the members, with its send queues and its outstanding requests.
type link struct {
	runtime   platform.Runtime
	conn      Conn
	sentBytes *atomic.Int64
	// ctx ends when the link is closed.
	ctx             context.Context
	cancel          context.CancelFunc
	queued, drained *platform.Signal
	// hasSession is guarded by Member.mu.
	hasSession bool

	mu            sync.Mutex
	queues        [priorityCount][][]byte
	queuedBytes   [priorityCount]int64
	lastRequestID uint64
	requests      map[uint64]*request
	err           error
}

// request is a message that the peer answers.
type request struct {
	link *link
	// done is set by the response or by the end of the link.
	done       platform.Event
	isAnswered atomic.Bool
	response   []byte
}

func newLink(ctx context.Context, runtime platform.Runtime, conn Conn, sentBytes *atomic.Int64) *link {
	l := &link{
		runtime: runtime, conn: conn, sentBytes: sentBytes, requests: map[uint64]*request{},
		queued: platform.NewSignal(runtime), drained: platform.NewSignal(runtime),
	}
	l.ctx, l.cancel = runtime.WithCancel(ctx)
	return l
}

// marshal panics on invalid UTF-8, which names that come from configuration or from the peer cannot have.
func marshal(message proto.Message) []byte {
	data, err := proto.Marshal(message)
	if err != nil {
		panic(fmt.Sprintf("encode %T: %v", message, err))
	}
	return data
}

// encodeMessage returns the length of header as a varint, header, and the parts of the body.
func encodeMessage(header *pairpb.Header, body ...[]byte) []byte {
	return slices.Concat(append([][]byte{protowire.AppendBytes(nil, marshal(header))}, body...)...)
}

func decodeMessage(message []byte) (header *pairpb.Header, body []byte, err error) {
	encoded, length := protowire.ConsumeBytes(message)
	if length < 0 {
		return nil, nil, fmt.Errorf("decode a message of %d bytes: %w", len(message), protowire.ParseError(length))
	}
	header = &pairpb.Header{}
	return header, message[length:], proto.Unmarshal(encoded, header)
}

// send copies body and does not block.
func (l *link) send(queue priority, header *pairpb.Header, body ...[]byte) {
	message := encodeMessage(header, body...)
	l.mu.Lock()
	if l.err == nil {
		l.queues[queue] = append(l.queues[queue], message)
		l.queuedBytes[queue] += int64(len(message))
	}
	l.mu.Unlock()
	l.queued.Broadcast()
}

// sendRequest is send for a message that the peer answers.
func (l *link) sendRequest(queue priority, header *pairpb.Header, body ...[]byte) *request {
	r := &request{link: l, done: l.runtime.NewEvent()}
	l.mu.Lock()
	l.lastRequestID++
	if header.RequestId = l.lastRequestID; l.err == nil {
		l.requests[header.RequestId] = r
	} else {
		r.done.Set()
	}
	l.mu.Unlock()
	l.send(queue, header, body...)
	return r
}

func (l *link) sendResponse(requestID uint64, body []byte) {
	if requestID != 0 {
		l.send(priorityControl, &pairpb.Header{Kind: pairpb.Header_KIND_RESPONSE, RequestId: requestID}, body)
	}
}

func (l *link) completeRequest(requestID uint64, response []byte) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if r := l.requests[requestID]; r != nil {
		delete(l.requests, requestID)
		r.isAnswered.Store(true)
		r.response = slices.Clone(response)
		r.done.Set()
	}
}

// wait returns nil once the peer has answered. A timeout closes the link.
func (r *request) wait(timeout time.Duration) error {
	if !platform.WaitTimeout(context.Background(), r.link.runtime, r.done, timeout) {
		r.link.close(fmt.Errorf("the standby did not confirm a write within %s", timeout))
	}
	return r.waitForLink()
}

// waitForLink is wait for as long as the link lasts.
func (r *request) waitForLink() error {
	if _ = r.done.Wait(context.Background()); !r.isAnswered.Load() {
		return errLinkClosed
	}
	return nil
}

// waitForSpace returns once queue holds at most limitBytes, or the link is closed. A timeout closes it.
func (l *link) waitForSpace(queue priority, limitBytes int64) {
	hasSpace := func() bool { return l.getQueuedBytes(queue) <= limitBytes }
	if hasSpace() {
		return
	}
	ctx, cancel := l.runtime.WithTimeout(l.ctx, bulkTimeout)
	defer cancel()
	if l.drained.WaitUntil(ctx, hasSpace) != nil {
		l.close(fmt.Errorf("more than %d bytes were queued for the standby for %s", limitBytes, bulkTimeout))
	}
}

func (l *link) getQueuedBytes(queue priority) int64 {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.queuedBytes[queue]
}

// takeMessages returns about chunkBytes of the most urgent messages.
func (l *link) takeMessages() (messages [][]byte) {
	l.mu.Lock()
	defer l.mu.Unlock()
	var takenBytes int64
	for queue := range l.queues {
		for ; len(l.queues[queue]) > 0 && takenBytes < chunkBytes; l.queues[queue] = l.queues[queue][1:] {
			message := l.queues[queue][0]
			l.queues[queue][0] = nil
			messages = append(messages, message)
			takenBytes += int64(len(message))
			l.queuedBytes[queue] -= int64(len(message))
		}
	}
	l.sentBytes.Add(takenBytes)
	return messages
}

// sendQueued runs until the link is closed.
func (l *link) sendQueued() error {
	for {
		var messages [][]byte
		err := l.queued.WaitUntil(l.ctx, func() bool {
			messages = l.takeMessages()
			return len(messages) > 0
		})
		if err != nil {
			return err
		}
		l.drained.Broadcast()
		if err := l.conn.Send(messages); err != nil {
			return err
		}
	}
}

// close is idempotent, and does not block.
func (l *link) close(cause error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.err != nil {
		return
	}
	l.err = cause
	l.cancel()
	_ = l.conn.Close() // Nothing more is sent or received.
	for _, id := range slices.Sorted(maps.Keys(l.requests)) {
		l.requests[id].done.Set()
	}
	clear(l.requests)
	clear(l.queues[:])
	clear(l.queuedBytes[:])
}

// getError returns the cause of the first close, or nil.
func (l *link) getError() error {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.err
}

// startTask runs task in group. Its error closes the link.
func (l *link) startTask(group *platform.Group, task func() error) {
	group.Go(func() error {
		err := task()
		if err != nil {
			l.close(err)
		}
		return err
	})
}

package consensus

import (
	"context"
	"sync"

	pb "go.etcd.io/raft/v3/raftpb"
)

// workItem is a storage message, or a barrier that is closed once all earlier items are done.
type workItem struct {
	message *pb.Message
	barrier chan struct{}
}

// workQueue hands batches of storage messages to one goroutine. Adding never blocks; Raft's flow
// control bounds the length.
type workQueue struct {
	mu       sync.Mutex
	items    []workItem
	nonEmpty chan struct{}
}

func newWorkQueue() *workQueue { return &workQueue{nonEmpty: make(chan struct{}, 1)} }

func (q *workQueue) add(item workItem) {
	q.mu.Lock()
	q.items = append(q.items, item)
	q.mu.Unlock()
	select {
	case q.nonEmpty <- struct{}{}:
	default:
	}
}

// waitForEarlierItems returns once everything added before the call has been processed.
func (q *workQueue) waitForEarlierItems(ctx context.Context) error {
	barrier := make(chan struct{})
	q.add(workItem{barrier: barrier})
	return waitForClose(ctx, barrier)
}

func (q *workQueue) run(ctx context.Context, process func([]*pb.Message) error) error {
	for {
		if err := waitForClose(ctx, q.nonEmpty); err != nil {
			return err
		}
		q.mu.Lock()
		items := q.items
		q.items = nil
		q.mu.Unlock()
		var messages []*pb.Message
		for _, item := range items {
			if item.message != nil {
				messages = append(messages, item.message)
			}
		}
		if err := process(messages); err != nil {
			return err
		}
		for _, item := range items {
			if item.barrier != nil {
				close(item.barrier)
			}
		}
	}
}

func waitForClose(ctx context.Context, channel <-chan struct{}) error {
	select {
	case <-channel:
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}

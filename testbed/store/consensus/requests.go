package consensus

import (
	"context"
	"encoding/binary"
	"fmt"
	"slices"

	"go.etcd.io/raft/v3"
)

// leaderTimeout is how long a proposal waits for an election.
const leaderTimeout = 2 * electionTicks * tickInterval

// Propose replicates command and returns the result of applying it. After an error the outcome is
// unknown. An entry is an 8-byte request ID followed by the command.
func (n *Node) Propose(ctx context.Context, command []byte) (any, error) {
	n.mu.Lock()
	leaderFound := n.leaderFound
	n.lastRequestID++
	id := n.lastRequestID
	n.mu.Unlock()
	leaderCtx, cancel := context.WithTimeout(ctx, leaderTimeout)
	defer cancel()
	if err := waitForClose(leaderCtx, leaderFound); err != nil {
		return nil, fmt.Errorf("%w: %w", ErrUnavailable, err)
	}
	data := slices.Concat(binary.BigEndian.AppendUint64(nil, id), command)
	results := make(chan any, 1)
	isProposed := false
	n.update(func() {
		if isProposed = n.raft.Propose(data) == nil; isProposed {
			n.proposals[id] = results
		}
	})
	if !isProposed {
		return nil, ErrUnavailable
	}
	select {
	case result, isApplied := <-results:
		if !isApplied {
			return nil, ErrUnavailable
		}
		return result, nil
	case <-ctx.Done():
		n.update(func() { delete(n.proposals, id) })
		return nil, fmt.Errorf("%w: %w", ErrUnavailable, ctx.Err())
	}
}

func (n *Node) failProposals() {
	for id, result := range n.proposals {
		close(result)
		delete(n.proposals, id)
	}
}

// readBatch is a set of reads that share one read index.
type readBatch struct {
	id    uint64
	index uint64
	done  chan struct{}
}

// readQueue keeps one read index request in flight. A read joins only a batch that is not yet sent.
type readQueue struct {
	unsent, sent  *readBatch
	sentTickCount int
	confirmed     []*readBatch // Waiting for their index to be applied.
}

// WaitForReadIndex returns once the local state includes every command that had committed when it
// was called. It is valid only after a proposal by this process has succeeded, because the commit
// index of a single node is not restored until then.
func (n *Node) WaitForReadIndex(ctx context.Context) error {
	var done chan struct{}
	n.update(func() {
		if n.reads.unsent == nil {
			n.lastRequestID++
			n.reads.unsent = &readBatch{id: n.lastRequestID, done: make(chan struct{})}
		}
		done = n.reads.unsent.done
		if n.reads.sent == nil {
			n.requestReadIndex()
		}
	})
	if err := waitForClose(ctx, done); err != nil {
		return fmt.Errorf("%w: %w", ErrUnavailable, err)
	}
	return nil
}

// requestReadIndex repeats the request in flight, or sends the next one.
func (n *Node) requestReadIndex() {
	if n.reads.sent == nil {
		n.reads.sent, n.reads.unsent = n.reads.unsent, nil
	}
	n.reads.sentTickCount = 0
	if n.reads.sent != nil && n.leaderID != raft.None {
		n.raft.ReadIndex(binary.BigEndian.AppendUint64(nil, n.reads.sent.id))
	}
}

func (n *Node) retryReads() {
	if n.reads.sentTickCount++; n.reads.sentTickCount >= electionTicks/2 {
		n.requestReadIndex()
	}
}

func (n *Node) confirmReads(state raft.ReadState) {
	batch := n.reads.sent
	if batch == nil || batch.id != binary.BigEndian.Uint64(state.RequestCtx) {
		return
	}
	batch.index = state.Index
	n.reads.sent, n.reads.confirmed = nil, append(n.reads.confirmed, batch)
	n.releaseReads()
	n.requestReadIndex()
}

func (n *Node) releaseReads() {
	n.reads.confirmed = slices.DeleteFunc(n.reads.confirmed, func(batch *readBatch) bool {
		if batch.index > n.appliedIndex {
			return false
		}
		close(batch.done)
		return true
	})
}

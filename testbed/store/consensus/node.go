// Package consensus replicates a state machine that is kept in a Pebble database, using etcd's Raft.
//
// A node cannot tell whether its disk is current, an old copy or empty, so after every start it
// recovers its term and its obligations from all other nodes before it takes part (recovery.go).
package consensus

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"
)

const (
	tickInterval   = 20 * time.Millisecond
	heartbeatTicks = 2
	electionTicks  = 20 // Raft draws the timeout from 400 to 800 ms.
)

// ErrUnavailable means that the node has no leader or lost it. A proposal may still commit.
var ErrUnavailable = errors.New("no quorum is available")

// StateMachine is the replicated state. All its keys start with StatePrefix.
type StateMachine interface {
	// Apply deterministically adds the effect of command to an indexed batch. An error stops the node.
	Apply(batch *pebble.Batch, index uint64, command []byte) (result any, err error)
	// HandleResult is called once the effect of a command is visible.
	HandleResult(result any)
	// HandleSnapshot is called after a snapshot has replaced the state.
	HandleSnapshot()
}

// Config describes one node.
type Config struct {
	ID           uint64   // From 1.
	Peers        []string // The addresses of all nodes, in ID order.
	Database     *Database
	StateMachine StateMachine
	// RetainedEntryCount bounds the applied entries that are kept for followers that are behind.
	RetainedEntryCount int
	Logger             *slog.Logger
}

// Node is one member of the cluster.
type Node struct {
	config      Config
	log         *logStorage
	peers       map[uint64]*peer
	client      *http.Client
	ctx         context.Context
	stop        context.CancelCauseFunc
	tasks       sync.WaitGroup
	appendQueue *workQueue
	applyQueue  *workQueue

	applyMu           sync.Mutex   // Serializes changes to the state machine.
	snapshotMu        sync.Mutex   // Serializes incoming snapshots.
	snapshotSendCount atomic.Int64 // The log is not compacted while a snapshot is being sent.

	mu          sync.Mutex
	raft        *raft.RawNode // Nil until recovery has finished.
	leaderID    uint64
	leaderTerm  uint64
	leaderFound chan struct{} // Closed while leaderID is not raft.None.
	// voteFloor is the most advanced log among the peers at recovery. It stands in for the entries
	// that this node may have acknowledged and then lost.
	voteFloor logPosition
	// While vacantTerm is the current term and has no leader, the node campaigns without waiting for
	// the election timeout.
	vacantTerm      uint64
	vacantTickCount uint64
	appliedIndex    uint64
	lastRequestID   uint64
	proposals       map[uint64]chan any
	reads           readQueue
}

// NewNode loads the node's log and adds its handlers to mux, which must be served at the node's address.
func NewNode(config Config, mux *http.ServeMux) (*Node, error) {
	log, err := loadLog(config.Database.DB, len(config.Peers))
	if err != nil {
		return nil, fmt.Errorf("load the log: %w", err)
	}
	n := &Node{
		config: config, log: log, peers: map[uint64]*peer{}, client: &http.Client{Transport: &http.Transport{DisableKeepAlives: true}},
		appendQueue: newWorkQueue(), applyQueue: newWorkQueue(),
		leaderFound: make(chan struct{}), appliedIndex: log.getApplied().Index,
		lastRequestID: rand.Uint64(), proposals: map[uint64]chan any{},
	}
	n.ctx, n.stop = context.WithCancelCause(context.Background())
	for index, address := range config.Peers {
		if id := uint64(index + 1); id != config.ID {
			n.peers[id] = &peer{id: id, address: address, messages: make(chan *pb.Message, 8192)}
		}
	}
	mux.HandleFunc("POST /v1/raft/{from}/stream", n.wrapHandler(n.handleStream))
	mux.HandleFunc("POST /v1/raft/{from}/recover", n.wrapHandler(n.handleRecover))
	mux.HandleFunc("POST /v1/raft/{from}/snapshot", n.wrapHandler(n.handleSnapshot))
	return n, nil
}

// Run takes part in the cluster until ctx ends or the disk fails, and returns the cause.
func (n *Node) Run(ctx context.Context) error {
	defer context.AfterFunc(ctx, func() { n.stop(ctx.Err()) })()
	n.tasks.Go(func() { n.stop(n.appendQueue.run(n.ctx, n.appendEntries)) })
	n.tasks.Go(func() { n.stop(n.applyQueue.run(n.ctx, n.applyEntries)) })
	for _, target := range n.peers {
		n.tasks.Go(func() { n.sendMessages(target) })
	}
	if err := n.recoverFromPeers(); err != nil {
		n.stop(err)
	}
	ticker := time.NewTicker(tickInterval)
	defer ticker.Stop()
	for n.ctx.Err() == nil {
		n.update(n.tick)
		<-ticker.C
	}
	n.tasks.Wait()
	return context.Cause(n.ctx)
}

// IsLeader reports whether the node believes that it is the leader.
func (n *Node) IsLeader() bool {
	n.mu.Lock()
	defer n.mu.Unlock()
	return n.leaderID == n.config.ID
}

// update calls change and dispatches the work that results. It does nothing before recovery has
// finished or after the node has stopped. Nothing under n.mu waits for the disk or the network, so a
// slow fsync does not delay heartbeats.
func (n *Node) update(change func()) {
	n.mu.Lock()
	defer n.mu.Unlock()
	if n.raft == nil || n.ctx.Err() != nil {
		return
	}
	change()
	for n.raft.HasReady() {
		ready := n.raft.Ready()
		n.observeLeader()
		for _, message := range ready.Messages {
			n.routeMessage(message)
		}
		for _, state := range ready.ReadStates {
			n.confirmReads(state)
		}
	}
}

func (n *Node) tick() {
	n.raft.Tick()
	n.retryReads()
	status := n.raft.BasicStatus()
	if status.Lead != raft.None || status.GetTerm() != n.vacantTerm {
		return
	}
	// Nodes campaign in turn, which avoids split votes. Pre-vote protects a leader that is alive.
	const ticksPerNode = 3
	if n.vacantTickCount%uint64(ticksPerNode*len(n.config.Peers)) == ticksPerNode*(n.config.ID-1) {
		_ = n.raft.Campaign() // Raft returns no error for a local campaign.
	}
	n.vacantTickCount++
}

func (n *Node) markTermVacant() {
	n.vacantTerm, n.vacantTickCount = n.raft.BasicStatus().GetTerm(), 0
}

// observeLeader fails the pending proposals when the leader changes, because they may be lost.
func (n *Node) observeLeader() {
	status := n.raft.BasicStatus()
	if status.Lead == n.leaderID && (status.Lead == raft.None || status.GetTerm() == n.leaderTerm) {
		return
	}
	if n.leaderID == n.config.ID && status.GetVote() == raft.None {
		n.markTermVacant() // A recovering node raised the term; there is no candidate.
	}
	if n.leaderID != raft.None {
		n.leaderFound = make(chan struct{})
	}
	n.leaderID, n.leaderTerm = status.Lead, status.GetTerm()
	n.failProposals()
	n.config.Logger.Info("leader changed", "leader", n.leaderID, "term", n.leaderTerm)
	if n.leaderID != raft.None {
		close(n.leaderFound)
		n.requestReadIndex()
	}
}

func (n *Node) routeMessage(message *pb.Message) {
	switch to := message.GetTo(); {
	case to == raft.LocalAppendThread:
		n.appendQueue.add(workItem{message: message})
	case to == raft.LocalApplyThread:
		n.applyQueue.add(workItem{message: message})
	case to == n.config.ID:
		_ = n.raft.Step(message) // Raft refuses no response that it addressed to itself.
	case n.isBelowVoteFloor(message):
	case message.GetType() == pb.MsgSnap:
		n.tasks.Go(func() { n.sendSnapshot(message) })
	default:
		select {
		case n.peers[to].messages <- message:
		default: // Raft retransmits.
		}
	}
}

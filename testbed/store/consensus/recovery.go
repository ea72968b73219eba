package consensus

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"
)

// peerState is what a node tells a peer that has just started.
type peerState struct {
	Term     uint64
	Last     logPosition
	IsLeader bool
	// MatchIndex is the last entry that the leader believes the peer to have.
	MatchIndex uint64
}

// recoverFromPeers starts Raft in a state that is safe whatever this node has forgotten:
//
//   - Any vote that it cast went to a peer, which knows that term. It casts no vote in the highest
//     term of any peer.
//   - Any committed entry that it acknowledged is also on a peer. It supports no candidate, itself
//     included, whose log is behind that of any peer.
//   - A leader never resends what it believes a follower to have. If that belief is wrong, the node
//     raises the term, which forces an election.
//
// Each argument needs the answers of all peers.
func (n *Node) recoverFromPeers() error {
	last := *n.log.last.Load()
	term, voteFloor := n.log.hardState.Load().GetTerm(), logPosition{}
	var leader peerState
	for _, target := range n.peers {
		state, err := n.waitForPeerState(target)
		if err != nil {
			return err
		}
		term = max(term, state.Term)
		if voteFloor.isBefore(state.Last) {
			voteFloor = state.Last
		}
		if state.IsLeader && state.Term > leader.Term {
			leader = state
		}
	}
	if isConsistent := leader.MatchIndex == 0 || last.Term == leader.Term && last.Index >= leader.MatchIndex; leader.Term != term || !isConsistent {
		term++
	}
	hardState := &pb.HardState{Term: &term, Vote: &n.config.ID, Commit: new(n.log.getApplied().Index)}
	batch := n.config.Database.NewBatch()
	defer batch.Close()
	if err := errors.Join(setMessage(batch, []byte(hardStateKey), hardState), batch.Commit(pebble.Sync)); err != nil {
		return fmt.Errorf("store term %d: %w", term, err)
	}
	n.log.hardState.Store(hardState)
	n.config.Logger.Info("recovered", "term", term, "last_index", last.Index, "peer_last_index", voteFloor.Index)
	return n.startRaft(voteFloor)
}

func (n *Node) startRaft(voteFloor logPosition) (err error) {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.voteFloor = voteFloor
	n.raft, err = raft.NewRawNode(&raft.Config{
		ID: n.config.ID, ElectionTick: electionTicks, HeartbeatTick: heartbeatTicks,
		Storage: n.log, Applied: n.appliedIndex, AsyncStorageWrites: true, CheckQuorum: true, PreVote: true,
		MaxSizePerMsg: 1 << 20, MaxCommittedSizePerReady: 16 << 20, MaxUncommittedEntriesSize: 256 << 20,
		MaxInflightMsgs: 2048, MaxInflightBytes: 32 << 20, Logger: newLibraryLogger(n.config.Logger),
	})
	if err == nil {
		n.markTermVacant()
	}
	return err
}

func (n *Node) isBelowVoteFloor(message *pb.Message) bool {
	isVoteRequest := message.GetType() == pb.MsgVote || message.GetType() == pb.MsgPreVote
	return isVoteRequest && logPosition{message.GetLogTerm(), message.GetIndex()}.isBefore(n.voteFloor)
}

func (n *Node) waitForPeerState(target *peer) (state peerState, err error) {
	for attempt := 0; n.ctx.Err() == nil; attempt++ {
		ctx, cancel := context.WithTimeout(n.ctx, 10*time.Second)
		body, err := n.postToPeer(ctx, target, "recover", nil)
		cancel()
		if err == nil {
			return state, json.Unmarshal(body, &state)
		}
		if attempt%250 == 50 {
			n.config.Logger.Warn("a node that starts needs every peer to prove that its disk is current", "peer", target.id, "error", err)
		}
		time.Sleep(tickInterval)
	}
	return state, n.ctx.Err()
}

func (n *Node) handleRecover(writer http.ResponseWriter, _ *http.Request, source *peer) error {
	var state peerState
	n.mu.Lock()
	source.streamGeneration++ // Messages from the peer's previous process no longer count.
	state.Term = n.log.hardState.Load().GetTerm()
	if n.raft != nil {
		status := n.raft.BasicStatus()
		state.Term, state.IsLeader = status.GetTerm(), status.RaftState == raft.StateLeader
		n.raft.WithProgress(func(id uint64, _ raft.ProgressType, progress tracker.Progress) {
			if id == source.id {
				state.MatchIndex = progress.Match
			}
		})
	}
	n.mu.Unlock()
	// The peer may have acknowledged entries that are not yet durable here.
	if err := n.appendQueue.waitForEarlierItems(n.ctx); err != nil {
		return err
	}
	state.Last = *n.log.last.Load()
	return json.NewEncoder(writer).Encode(state)
}

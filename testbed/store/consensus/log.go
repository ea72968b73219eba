package consensus

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"
	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"
)

// maxRetainedBytes bounds the applied entries in memory, together with Config.RetainedEntryCount.
const maxRetainedBytes = 256 << 20

// logPosition identifies an entry. Positions are ordered as Raft orders logs in an election.
type logPosition struct{ Term, Index uint64 }

func getPosition(entry *pb.Entry) logPosition { return logPosition{entry.GetTerm(), entry.GetIndex()} }

func (p logPosition) isBefore(other logPosition) bool {
	return cmp.Or(cmp.Compare(p.Term, other.Term), cmp.Compare(p.Index, other.Index)) < 0
}

func (p logPosition) toEntry() *pb.Entry { return &pb.Entry{Term: &p.Term, Index: &p.Index} }

// logStorage is the in-memory copy of the durable log.
type logStorage struct {
	*raft.MemoryStorage
	members       *pb.ConfState
	hardState     atomic.Pointer[pb.HardState] // MemoryStorage reads its own without a lock.
	applied       atomic.Pointer[logPosition]
	last          atomic.Pointer[logPosition] // The last durable entry.
	retainedBytes int                         // Of applied entries. Guarded by Node.applyMu.
}

func loadLog(db *pebble.DB, nodeCount int) (*logStorage, error) {
	log := &logStorage{MemoryStorage: raft.NewMemoryStorage(), members: &pb.ConfState{}}
	for index := range nodeCount {
		log.members.Voters = append(log.members.Voters, uint64(index+1))
	}
	hardState, applied := &pb.HardState{}, &pb.Entry{}
	var entries []*pb.Entry
	err := ScanRange(db, entryPrefix, entryLimit, func(_, value []byte) error {
		entry := &pb.Entry{}
		entries = append(entries, entry)
		return proto.Unmarshal(value, entry)
	})
	if err = errors.Join(err, getMessage(db, hardStateKey, hardState), getMessage(db, appliedKey, applied)); err != nil {
		return nil, err
	}
	if len(entries) == 0 {
		return nil, errors.New("the database has no log entry")
	}
	log.applied.Store(new(getPosition(applied)))
	log.last.Store(new(getPosition(entries[len(entries)-1])))
	for _, entry := range entries[1 : applied.GetIndex()-entries[0].GetIndex()+1] {
		log.retainedBytes += len(entry.Data)
	}
	// A snapshot is installed before the hard state of its message is written.
	hardState.Term, hardState.Commit = new(max(hardState.GetTerm(), log.last.Load().Term)), applied.Index
	log.hardState.Store(hardState)
	return log, errors.Join(log.ApplySnapshot(log.newSnapshot(getPosition(entries[0]))), log.Append(entries[1:]))
}

func (l *logStorage) getApplied() logPosition { return *l.applied.Load() }

func (l *logStorage) newSnapshot(position logPosition) *pb.Snapshot {
	return &pb.Snapshot{Metadata: &pb.SnapshotMetadata{ConfState: l.members, Term: &position.Term, Index: &position.Index}}
}

// InitialState implements raft.Storage.
func (l *logStorage) InitialState() (*pb.HardState, *pb.ConfState, error) {
	return l.hardState.Load(), l.members, nil
}

// Snapshot implements raft.Storage. The content is read from the database when it is sent.
func (l *logStorage) Snapshot() (*pb.Snapshot, error) { return l.newSnapshot(l.getApplied()), nil }

// appendEntries makes storage messages durable with one sync and delivers their responses.
func (n *Node) appendEntries(messages []*pb.Message) error {
	for index, message := range messages {
		hasSnapshot := !raft.IsEmptySnap(message.GetSnapshot())
		if hasSnapshot && index > 0 {
			if err := n.appendEntries(messages[:index]); err != nil {
				return err
			}
			return n.appendEntries(messages[index:])
		}
	}
	if len(messages) > 0 && !raft.IsEmptySnap(messages[0].GetSnapshot()) {
		if err := n.installSnapshot(messages[0].GetSnapshot()); err != nil {
			return fmt.Errorf("install a snapshot: %w", err)
		}
	}
	if err := n.writeEntries(messages); err != nil {
		return fmt.Errorf("append to the log: %w", err)
	}
	n.update(func() { n.routeResponses(messages) })
	return nil
}

func (n *Node) writeEntries(messages []*pb.Message) (err error) {
	batch := n.config.Database.NewBatch()
	defer batch.Close()
	last := *n.log.last.Load()
	hardState := n.log.hardState.Load()
	for _, message := range messages {
		// The commit index is not stored: a node restarts from its applied index.
		if message.GetTerm() != 0 && (message.GetTerm() != hardState.GetTerm() || message.GetVote() != hardState.GetVote()) {
			hardState = &pb.HardState{Term: message.Term, Vote: message.Vote}
			err = errors.Join(err, setMessage(batch, []byte(hardStateKey), hardState))
		}
		for _, entry := range message.Entries {
			if entry.GetIndex() <= last.Index {
				err = errors.Join(err, batch.DeleteRange(getEntryKey(entry.GetIndex()), []byte(entryLimit), nil))
			}
			err = errors.Join(err, setMessage(batch, getEntryKey(entry.GetIndex()), entry))
			last = getPosition(entry)
		}
	}
	if err != nil || batch.Empty() {
		return err
	}
	if err := batch.Commit(pebble.Sync); err != nil {
		return err
	}
	n.log.last.Store(&last)
	for _, message := range messages {
		err = errors.Join(err, n.log.Append(message.Entries))
	}
	n.log.hardState.Store(hardState)
	return err
}

func (n *Node) routeResponses(messages []*pb.Message) {
	for _, message := range messages {
		for _, response := range message.Responses {
			n.routeMessage(response)
		}
	}
}

// applyEntries applies committed entries in one batch and answers their proposals.
func (n *Node) applyEntries(messages []*pb.Message) error {
	n.applyMu.Lock()
	defer n.applyMu.Unlock()
	batch := n.config.Database.NewIndexedBatch()
	defer batch.Close()
	applied := n.log.getApplied()
	var requestIDs []uint64
	var results []any
	for _, message := range messages {
		for _, entry := range message.Entries {
			if entry.GetIndex() <= applied.Index {
				continue // A snapshot has overtaken it.
			}
			applied = getPosition(entry)
			n.log.retainedBytes += len(entry.Data)
			if len(entry.Data) == 0 {
				continue
			}
			result, err := n.config.StateMachine.Apply(batch, applied.Index, entry.Data[8:])
			if err != nil {
				return fmt.Errorf("apply entry %d: %w", applied.Index, err)
			}
			requestIDs, results = append(requestIDs, binary.BigEndian.Uint64(entry.Data)), append(results, result)
		}
	}
	if err := errors.Join(setMessage(batch, []byte(appliedKey), applied.toEntry()), batch.Commit(pebble.NoSync)); err != nil {
		return fmt.Errorf("commit the state at entry %d: %w", applied.Index, err)
	}
	n.log.applied.Store(&applied)
	n.update(func() {
		for index, id := range requestIDs {
			if waiter := n.proposals[id]; waiter != nil {
				waiter <- results[index]
				delete(n.proposals, id)
			}
		}
		n.appliedIndex = applied.Index
		n.releaseReads()
		n.routeResponses(messages)
	})
	for _, result := range results {
		n.config.StateMachine.HandleResult(result)
	}
	return n.compactLog(applied.Index)
}

// compactLog drops the oldest quarter of the applied entries once they exceed a bound.
func (n *Node) compactLog(appliedIndex uint64) error {
	firstIndex, _ := n.log.FirstIndex()
	entryCount := appliedIndex + 1 - firstIndex
	isOverBound := entryCount > uint64(n.config.RetainedEntryCount) || n.log.retainedBytes > maxRetainedBytes
	if !isOverBound || entryCount < 4 || n.snapshotSendCount.Load() > 0 {
		return nil
	}
	startIndex := firstIndex + entryCount/4
	dropped, err := n.log.Entries(firstIndex, startIndex+1, math.MaxUint64)
	if err != nil {
		return fmt.Errorf("compact the log to entry %d: %w", startIndex, err)
	}
	for _, entry := range dropped {
		n.log.retainedBytes -= len(entry.Data)
	}
	// Raft reads the log under n.mu and does not expect it to shrink between two reads.
	n.update(func() { err = n.log.Compact(startIndex) })
	return errors.Join(err, n.config.Database.DeleteRange([]byte(entryPrefix), getEntryKey(startIndex), pebble.NoSync))
}

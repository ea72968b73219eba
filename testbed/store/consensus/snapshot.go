package consensus

import (
	"bufio"
	"context"
	"encoding/gob"
	"errors"
	"io"
	"net/http"
	"os"
	"time"

	"github.com/cockroachdb/pebble/v2/objstorage/objstorageprovider"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"
	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"
)

// snapshotStallTimeout ends a transfer that makes no progress.
const snapshotStallTimeout = 30 * time.Second

// A snapshot travels as a gob stream: a snapshotHeader, the records in key order, and a record
// without a key. The receiver writes them to one table, which replaces its state and log atomically.
type snapshotHeader struct {
	Term    uint64
	Applied logPosition
}

type snapshotRecord struct{ Key, Value []byte }

func (n *Node) sendSnapshot(message *pb.Message) {
	n.snapshotSendCount.Add(1)
	defer n.snapshotSendCount.Add(-1)
	ctx, cancel := context.WithCancel(n.ctx)
	defer cancel()
	stallTimer := time.AfterFunc(snapshotStallTimeout, cancel)
	defer stallTimer.Stop()
	reader, writer := io.Pipe()
	defer reader.Close()
	n.tasks.Go(func() { writer.CloseWithError(n.writeSnapshot(writer, message.GetTerm(), stallTimer)) })
	status := raft.SnapshotFinish
	_, err := n.postToPeer(ctx, n.peers[message.GetTo()], "snapshot", reader)
	if err != nil {
		status = raft.SnapshotFailure
	}
	n.config.Logger.Info("sent a snapshot", "peer", message.GetTo(), "error", err)
	n.update(func() { n.raft.ReportSnapshot(message.GetTo(), status) })
}

func (n *Node) writeSnapshot(writer io.Writer, term uint64, stallTimer *time.Timer) error {
	view := n.config.Database.NewSnapshot()
	defer view.Close()
	applied := &pb.Entry{}
	buffered := bufio.NewWriterSize(writer, 256<<10)
	encoder := gob.NewEncoder(buffered)
	if err := errors.Join(getMessage(view, appliedKey, applied), encoder.Encode(snapshotHeader{term, getPosition(applied)})); err != nil {
		return err
	}
	err := ScanRange(view, StatePrefix, stateLimit, func(key, value []byte) error {
		stallTimer.Reset(snapshotStallTimeout)
		return encoder.Encode(snapshotRecord{key, value})
	})
	if err != nil {
		return err
	}
	return errors.Join(encoder.Encode(snapshotRecord{}), buffered.Flush())
}

func (n *Node) handleSnapshot(writer http.ResponseWriter, request *http.Request, source *peer) error {
	n.snapshotMu.Lock()
	defer n.snapshotMu.Unlock()
	defer os.Remove(n.config.Database.snapshotPath) // It remains if Raft ignores the snapshot.
	header, err := n.receiveTable(http.NewResponseController(writer), request.Body)
	if err != nil {
		return err
	}
	err = ErrUnavailable
	n.update(func() {
		err = n.raft.Step(&pb.Message{Type: pb.MsgSnap.Enum(), From: &source.id, To: &n.config.ID, Term: &header.Term, Snapshot: n.log.newSnapshot(header.Applied)})
	})
	return errors.Join(err, n.appendQueue.waitForEarlierItems(n.ctx))
}

func (n *Node) receiveTable(controller *http.ResponseController, body io.Reader) (header snapshotHeader, err error) {
	decoder := gob.NewDecoder(bufio.NewReaderSize(body, 256<<10))
	decode := func(value any) error {
		return errors.Join(controller.SetReadDeadline(time.Now().Add(snapshotStallTimeout)), decoder.Decode(value))
	}
	if err := decode(&header); err != nil {
		return header, err
	}
	database := n.config.Database
	file, err := vfs.Default.Create(database.snapshotPath, vfs.WriteCategoryUnspecified)
	if err != nil {
		return header, err
	}
	table := sstable.NewWriter(objstorageprovider.NewFileWritable(file), database.options.MakeWriterOptions(0, database.TableFormat()))
	firstEntry, err := proto.Marshal(header.Applied.toEntry())
	// A range deletion does not cover the points of its own table.
	err = errors.Join(err, table.DeleteRange([]byte(entryPrefix), []byte(stateLimit)), table.Set(getEntryKey(header.Applied.Index), firstEntry))
	for err == nil {
		var record snapshotRecord
		if err = decode(&record); err != nil || len(record.Key) == 0 {
			break
		}
		err = table.Set(record.Key, record.Value)
	}
	return header, errors.Join(err, table.Close())
}

func (n *Node) installSnapshot(snapshot *pb.Snapshot) error {
	n.applyMu.Lock()
	defer n.applyMu.Unlock()
	if err := n.config.Database.Ingest(context.Background(), []string{n.config.Database.snapshotPath}); err != nil {
		return err
	}
	position := logPosition{snapshot.GetMetadata().GetTerm(), snapshot.GetMetadata().GetIndex()}
	n.log.applied.Store(&position)
	n.log.last.Store(&position)
	n.log.retainedBytes = 0
	n.config.StateMachine.HandleSnapshot()
	n.config.Logger.Info("installed a snapshot", "index", position.Index)
	n.mu.Lock()
	defer n.mu.Unlock()
	n.appliedIndex = position.Index
	n.releaseReads()
	n.failProposals() // The snapshot may contain them, without their results.
	return n.log.ApplySnapshot(snapshot)
}

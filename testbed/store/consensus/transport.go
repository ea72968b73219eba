package consensus

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"strconv"
	"sync/atomic"
	"time"

	pb "go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/encoding/protodelim"
)

// streamTimeout bounds dialing, writing, and sending to a peer from which nothing is received.
const streamTimeout = 3 * time.Second

const streamAccepted = "HTTP/1.1 101 Switching Protocols\r\n\r\n"

type peer struct {
	id              uint64
	address         string
	messages        chan *pb.Message
	lastReceiveTime atomic.Int64 // Unix nanoseconds.
	// streamGeneration identifies the only incoming stream whose messages count. Guarded by Node.mu.
	streamGeneration uint64
}

// outgoingStream carries length-delimited messages to one peer.
type outgoingStream struct {
	connection net.Conn
	writer     *bufio.Writer
	dialTime   time.Time
	isClosed   atomic.Bool
}

func (n *Node) sendMessages(target *peer) {
	var stream *outgoingStream
	for {
		var message *pb.Message
		select {
		case message = <-target.messages:
		case <-n.ctx.Done():
			return
		}
		if stream != nil && !stream.isUsable(target) {
			stream.connection.Close()
			stream = nil
		}
		var err error
		if stream == nil {
			stream, err = n.dialStream(target)
		}
		if err == nil {
			err = stream.writeMessages(message, target.messages)
		}
		if err != nil {
			for len(target.messages) > 0 {
				<-target.messages
			}
			n.update(func() { n.raft.ReportUnreachable(target.id) })
		}
	}
}

// isUsable is false for a silent peer, because after a partition TCP's backoff would delay recovery.
func (s *outgoingStream) isUsable(target *peer) bool {
	isSilent := time.Since(s.dialTime) > streamTimeout && time.Since(time.Unix(0, target.lastReceiveTime.Load())) > streamTimeout
	return !isSilent && !s.isClosed.Load()
}

func (s *outgoingStream) writeMessages(first *pb.Message, queued chan *pb.Message) error {
	err := s.connection.SetWriteDeadline(time.Now().Add(streamTimeout))
	for remaining, message := len(queued), first; err == nil; remaining, message = remaining-1, <-queued {
		if _, err = protodelim.MarshalTo(s.writer, message); remaining == 0 {
			break
		}
	}
	if err = errors.Join(err, s.writer.Flush()); err != nil {
		s.isClosed.Store(true)
	}
	return err
}

// dialStream waits for the peer to accept the stream. So no message is sent on a stream that the peer
// could accept after this process has died and its successor has recovered.
func (n *Node) dialStream(target *peer) (*outgoingStream, error) {
	connection, err := (&net.Dialer{Timeout: time.Second}).DialContext(n.ctx, "tcp", target.address)
	if err != nil {
		return nil, err
	}
	cancelClose := context.AfterFunc(n.ctx, func() { connection.Close() })
	_ = connection.SetDeadline(time.Now().Add(streamTimeout)) // A closed connection fails below.
	fmt.Fprintf(connection, "POST /v1/raft/%d/stream HTTP/1.1\r\nHost: %s\r\n\r\n", n.config.ID, target.address)
	response := make([]byte, len(streamAccepted))
	if _, err = io.ReadFull(connection, response); err != nil || string(response) != streamAccepted {
		cancelClose()
		return nil, errors.Join(fmt.Errorf("node %d refused the stream with %q", target.id, response), err, connection.Close())
	}
	stream := &outgoingStream{connection: connection, writer: bufio.NewWriterSize(connection, 256<<10), dialTime: time.Now()}
	n.tasks.Go(func() {
		defer cancelClose()
		defer connection.Close()
		_ = connection.SetReadDeadline(time.Time{})
		_, _ = connection.Read(response) // The peer sends nothing more, so this detects the close.
		stream.isClosed.Store(true)
	})
	return stream, nil
}

func (n *Node) handleStream(writer http.ResponseWriter, _ *http.Request, source *peer) error {
	var generation uint64
	n.update(func() {
		source.streamGeneration++
		generation = source.streamGeneration
	})
	if generation == 0 {
		return ErrUnavailable
	}
	connection, _, err := http.NewResponseController(writer).Hijack()
	if err != nil {
		return err
	}
	defer connection.Close()
	defer context.AfterFunc(n.ctx, func() { connection.Close() })()
	_, err = io.WriteString(connection, streamAccepted)
	reader := bufio.NewReaderSize(connection, 256<<10)
	for isCurrent := true; isCurrent && err == nil; {
		message := &pb.Message{}
		err = protodelim.UnmarshalFrom(reader, message)
		n.update(func() {
			if isCurrent = source.streamGeneration == generation; isCurrent {
				n.receiveMessage(source, message, err)
			}
		})
	}
	return nil
}

func (n *Node) receiveMessage(source *peer, message *pb.Message, streamErr error) {
	switch {
	case streamErr != nil && source.id == n.leaderID:
		// The leader's process has probably died, so the election timeout is skipped.
		_ = n.raft.ForgetLeader()
		n.markTermVacant()
	case streamErr == nil && !n.isBelowVoteFloor(message):
		source.lastReceiveTime.Store(time.Now().UnixNano())
		_ = n.raft.Step(message) // The proposer of a dropped proposal times out.
	}
}

func (n *Node) wrapHandler(handle func(http.ResponseWriter, *http.Request, *peer) error) http.HandlerFunc {
	return func(writer http.ResponseWriter, request *http.Request) {
		id, _ := strconv.ParseUint(request.PathValue("from"), 10, 64)
		if source := n.peers[id]; source == nil {
			http.Error(writer, fmt.Sprintf("node %d is not a peer of node %d", id, n.config.ID), http.StatusBadRequest)
		} else if err := handle(writer, request, source); err != nil {
			http.Error(writer, err.Error(), http.StatusServiceUnavailable)
		}
	}
}

func (n *Node) postToPeer(ctx context.Context, target *peer, action string, body io.Reader) ([]byte, error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, fmt.Sprintf("http://%s/v1/raft/%d/%s", target.address, n.config.ID, action), body)
	if err != nil {
		return nil, err
	}
	response, err := n.client.Do(request)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	responseBody, err := io.ReadAll(response.Body)
	if err == nil && response.StatusCode != http.StatusOK {
		err = fmt.Errorf("node %d answered %s with status %d: %q", target.id, action, response.StatusCode, responseBody)
	}
	return responseBody, err
}

// Package relay moves content between an office and the bucket by way of a process beside the bucket.
//
// The store's own TCP cannot be tuned, and carries little on a long link with loss. A relay has no state:
// it makes a gateway's content requests, and package transport carries them over the link. Every
// sequencer is also a relay. A gateway that reaches none uses the store directly.
package relay

import (
	"context"

	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"

	"sitefs/internal/replication/transport"
)

// The services that share a session.
const (
	serviceFeed transport.Service = iota
	serviceContent
	servicePush
	servicePeer
	serviceBroadcast
	serviceCheck
)

// sendMessage sends the length of header as a varint, header and body.
func sendMessage(ctx context.Context, stream *transport.Stream, header proto.Message, body []byte) error {
	encoded, err := proto.Marshal(header)
	if err != nil {
		return err
	}
	return stream.Send(ctx, append(protowire.AppendBytes(nil, encoded), body...))
}

// receiveMessage decodes the next message of stream into header, and returns its body.
func receiveMessage(stream *transport.Stream, header proto.Message) (body []byte, err error) {
	message, err := stream.Receive()
	if err != nil {
		return nil, err
	}
	encoded, length := protowire.ConsumeBytes(message)
	if length < 0 {
		return nil, protowire.ParseError(length)
	}
	return message[length:], proto.Unmarshal(encoded, header)
}

package transport

import (
	"encoding/binary"
	"errors"
	"fmt"
	"time"
)

// MaxMessageBytes bounds one message.
const MaxMessageBytes = 16 << 20

var errMalformedFrame = errors.New("malformed frame")

type frameType byte

const (
	frameShards frameType = iota + 1
	// framePing asks for an acknowledgement. Its data is padding.
	framePing
	frameAcknowledgement
)

// Bits of messageHeader.flags.
const (
	flagControl = 1 << iota
	// flagClose ends a stream. The message's sequence is the number of messages before it.
	flagClose
	// The bits from serviceShift up hold the stream's Service.
	serviceShift = iota
)

// messageHeader is repeated in every frame of a message, so that any of them can be lost.
type messageHeader struct {
	id, sizeBytes, streamID, sequence, flags uint64
}

// frame is the content of one datagram, or one unit on a connection.
type frame struct {
	frameType frameType
	// floor is the lowest message ID that the sender of the frame may still send.
	floor uint64

	// A frameShards has shardCount consecutive shards of one block as its data.
	header                             messageHeader
	blockIndex, firstShard, shardCount uint64

	// In a frameAcknowledgement, number is the highest packet number received or, on a connection, the
	// count of frames received. pauseMicroseconds asks the peer to keep to a download limit.
	number, pauseMicroseconds uint64
	// It also has when that arrived. On the UDP path it has the bytes received until then, and its data is
	// a packetWindow.
	receiveMicroseconds, receivedBytes uint64

	data []byte
}

func (f *frame) getReceiveTime() time.Duration {
	return time.Duration(f.receiveMicroseconds) * time.Microsecond
}

// listFields returns the varints of the frame's type in wire order, in storage.
func (f *frame) listFields(storage *[9]*uint64) []*uint64 {
	switch h := &f.header; f.frameType {
	case frameShards:
		return append(storage[:0], &f.floor, &h.id, &h.sizeBytes, &h.streamID, &h.sequence, &h.flags, &f.blockIndex, &f.firstShard, &f.shardCount)
	case framePing:
		return append(storage[:0], &f.floor)
	case frameAcknowledgement:
		return append(storage[:0], &f.floor, &f.number, &f.pauseMicroseconds, &f.receiveMicroseconds, &f.receivedBytes)
	}
	return nil
}

func appendFrame(buffer []byte, f *frame) []byte {
	buffer = append(buffer, byte(f.frameType))
	for _, field := range f.listFields(new([9]*uint64)) {
		buffer = binary.AppendUvarint(buffer, *field)
	}
	return append(buffer, f.data...)
}

// parse replaces f by the frame in data, which f.data then aliases. A parsed frameShards lies within its message.
func (f *frame) parse(data []byte) error {
	if len(data) == 0 {
		return fmt.Errorf("%w: it is empty", errMalformedFrame)
	}
	*f = frame{frameType: frameType(data[0]), data: data[1:]}
	fields := f.listFields(new([9]*uint64))
	if fields == nil {
		return fmt.Errorf("%w: type %d is unknown", errMalformedFrame, f.frameType)
	}
	for _, field := range fields {
		value, length := binary.Uvarint(f.data)
		if length <= 0 {
			return fmt.Errorf("%w: type %d is truncated", errMalformedFrame, f.frameType)
		}
		*field = value
		f.data = f.data[length:]
	}
	if f.frameType == frameShards && !f.hasValidShards() {
		return fmt.Errorf("%w: %d bytes are not %d shards from index %d of block %d of a message of %d bytes",
			errMalformedFrame, len(f.data), f.shardCount, f.firstShard, f.blockIndex, f.header.sizeBytes)
	}
	return nil
}

func (f *frame) hasValidShards() bool {
	if f.header.sizeBytes > MaxMessageBytes || f.firstShard >= maxBlockShards || f.shardCount == 0 || f.shardCount > maxDataShards {
		return false
	}
	l := layout(f.header.sizeBytes)
	if f.blockIndex >= uint64(l.countBlocks()) {
		return false
	}
	blockIndex, first, count := int(f.blockIndex), int(f.firstShard), int(f.shardCount)
	dataCount := l.countDataShards(blockIndex)
	if isRepair := first >= dataCount; isRepair {
		return count == 1 && first < dataCount+maxRepairShards && len(f.data) == l.getShardBytes()
	}
	start, end := l.getRange(blockIndex, first, count)
	return first+count <= dataCount && len(f.data) == end-start
}

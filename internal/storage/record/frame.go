package record

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"

	"google.golang.org/protobuf/proto"
)

// A frame is, in little-endian order: magic (4 bytes), frame version (2), message length (4), the
// protobuf message, and the CRC-32C of all preceding bytes (4).
const (
	frameMagic        = "SiFs"
	frameVersion      = 1
	frameHeaderBytes  = 10
	frameTrailerBytes = 4
	// acknowledgementFrameVersion has the same layout. A collector must read the Acknowledgement of every
	// gateway before it deletes, so this stops one that does not retain handoff versions.
	acknowledgementFrameVersion = 2
)

var (
	// ErrCorrupt means that the bytes are not what sitefs wrote.
	ErrCorrupt = errors.New("corrupt record")
	// ErrNewerFormat means that the bytes are intact but need a newer release of sitefs.
	ErrNewerFormat = errors.New("record has a newer format; upgrade sitefs")
	// ErrTruncated means that the prefix given to DecodeEntryHeader ends within the header.
	ErrTruncated = errors.New("truncated record")
)

func computeChecksum(data []byte) uint32 {
	return crc32.Checksum(data, crc32.MakeTable(crc32.Castagnoli))
}

// Encode returns message in a frame. It panics if a string field is not valid UTF-8.
func Encode(message proto.Message) []byte { return encodeFrame(message, 0) }

func encodeFrame(message proto.Message, extraCapacity int) []byte {
	messageBytes := proto.Size(message)
	frame := make([]byte, 0, frameHeaderBytes+messageBytes+frameTrailerBytes+extraCapacity)
	version := uint16(frameVersion)
	if _, isAcknowledgement := message.(*Acknowledgement); isAcknowledgement {
		version = acknowledgementFrameVersion
	}
	frame = binary.LittleEndian.AppendUint16(append(frame, frameMagic...), version)
	frame = binary.LittleEndian.AppendUint32(frame, uint32(messageBytes))
	frame, err := proto.MarshalOptions{UseCachedSize: true}.MarshalAppend(frame, message)
	if err != nil {
		panic(fmt.Sprintf("encode %T: %v", message, err))
	}
	return binary.LittleEndian.AppendUint32(frame, computeChecksum(frame))
}

// Decode parses data, which must be exactly one frame, into message. message does not alias data.
func Decode(data []byte, message proto.Message) error {
	frameBytes, err := decodeFrame(data, message)
	if errors.Is(err, ErrTruncated) || err == nil && frameBytes != int64(len(data)) {
		return fmt.Errorf("%w: frame of %d bytes in an object of %d", ErrCorrupt, frameBytes, len(data))
	}
	return err
}

// DecodePrefix is Decode for a frame that other bytes may follow.
func DecodePrefix(data []byte, message proto.Message) error {
	_, err := decodeFrame(data, message)
	return err
}

func decodeFrame(data []byte, message proto.Message) (frameBytes int64, err error) {
	if len(data) < frameHeaderBytes {
		return frameHeaderBytes + frameTrailerBytes, ErrTruncated
	}
	if string(data[:4]) != frameMagic {
		return 0, fmt.Errorf("%w: magic is %q, expected %q", ErrCorrupt, data[:4], frameMagic)
	}
	messageEnd := frameHeaderBytes + int64(binary.LittleEndian.Uint32(data[6:]))
	frameBytes = messageEnd + frameTrailerBytes
	if int64(len(data)) < frameBytes {
		return frameBytes, ErrTruncated
	}
	if computeChecksum(data[:messageEnd]) != binary.LittleEndian.Uint32(data[messageEnd:]) {
		return 0, fmt.Errorf("%w: checksum mismatch", ErrCorrupt)
	}
	if version := binary.LittleEndian.Uint16(data[4:]); version != frameVersion && version != acknowledgementFrameVersion {
		return 0, fmt.Errorf("%w: frame version is %d, expected at most %d", ErrNewerFormat, version, acknowledgementFrameVersion)
	}
	if err := proto.Unmarshal(data[frameHeaderBytes:messageEnd], message); err != nil {
		return 0, fmt.Errorf("%w: %w", ErrCorrupt, err)
	}
	return frameBytes, nil
}

// EncodeEntryObject returns the framed header followed by the inline payload.
func EncodeEntryObject(header *EntryHeader, payload []byte) []byte {
	return append(encodeFrame(header, len(payload)), payload...)
}

// DecodeEntryObject parses a whole entry object. The payload aliases object, and is verified by the
// chunk hashes of the header, not here.
func DecodeEntryObject(object []byte) (*EntryHeader, []byte, error) {
	header, payloadOffset, err := DecodeEntryHeader(object)
	if errors.Is(err, ErrTruncated) {
		return nil, nil, fmt.Errorf("%w: header of %d bytes in an object of %d", ErrCorrupt, payloadOffset, len(object))
	}
	if err != nil {
		return nil, nil, err
	}
	return header, object[payloadOffset:], nil
}

// DecodeEntryHeader parses the header from a prefix of an entry object. With ErrTruncated,
// payloadOffset is the prefix length to try next.
func DecodeEntryHeader(prefix []byte) (header *EntryHeader, payloadOffset int64, err error) {
	header = new(EntryHeader)
	if payloadOffset, err = decodeFrame(prefix, header); err != nil {
		return nil, payloadOffset, err
	}
	if header.Head == nil {
		return nil, 0, fmt.Errorf("%w: entry header has no head", ErrCorrupt)
	}
	return header, payloadOffset, nil
}

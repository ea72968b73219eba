package remote

import (
	"errors"

	"sitefs/internal/filesystem/security"
	"sitefs/internal/server/smb/wire"
)

// This file is a client of DCE/RPC (C706 12) with NDR 2.0, for calls and replies of one fragment.

// PipeShare is the share of a server's named pipes.
const PipeShare = "IPC$"

const (
	packetRequest, packetResponse, packetBind, packetBindAcknowledgement = 0, 2, 11, 12
	packetHeaderSize, maxPacketBytes, singleFragmentFlags                = 16, 4280, 3

	// transferSyntax, like an interface, is a UUID and a version.
	transferSyntax = "\x04\x5d\x88\x8a\xeb\x1c\xc9\x11\x9f\xe8\x08\x00\x2b\x10\x48\x60\x02\x00\x00\x00"
)

var errMalformedPacket = errors.New("malformed RPC reply")

// openPipe opens a named pipe and binds it to rpcInterface.
func (s *Share) openPipe(name, rpcInterface string) (*File, error) {
	pipe, err := s.Open(name, OpenOptions{Access: security.FileGenericRead | security.FileGenericWrite})
	if err != nil {
		return nil, err
	}
	bind := appendFields(nil, []uint16{maxPacketBytes, maxPacketBytes}, []uint32{0, 1}, []uint16{0, 1}, []byte(rpcInterface+transferSyntax))
	if _, err := pipe.exchangePackets(packetBind, packetBindAcknowledgement, bind); err != nil {
		return nil, errors.Join(err, pipe.Close())
	}
	return pipe, nil
}

func (f *File) callProcedure(operation uint16, parameters ...any) (output []byte, err error) {
	const callHeaderSize = 8
	input := appendFields(nil, parameters...)
	body, err := f.exchangePackets(packetRequest, packetResponse, appendFields(nil, uint32(len(input)), []uint16{0, operation}, input))
	if err != nil {
		return nil, err
	}
	return body[callHeaderSize:], nil
}

// exchangePackets returns the body of the reply, which has at least 8 bytes.
func (f *File) exchangePackets(requestType, replyType uint8, body []byte) ([]byte, error) {
	const littleEndian = 0x10
	packet := appendFields(nil, []uint8{5, 0, requestType, singleFragmentFlags}, []uint32{littleEndian, uint32(packetHeaderSize + len(body)), 1}, body)
	if err := f.Write(packet, 0); err != nil {
		return nil, err
	}
	reply, err := f.Read(0, maxPacketBytes)
	if err != nil {
		return nil, err
	}
	if len(reply) < packetHeaderSize+8 || reply[2] != replyType || reply[3]&singleFragmentFlags != singleFragmentFlags || reply[4] != littleEndian {
		return nil, errMalformedPacket
	}
	return reply[packetHeaderSize:], nil
}

// outputReader decodes the output of a procedure. Past its end it returns zero values.
type outputReader struct {
	output []byte
	offset int
}

func (r *outputReader) readBytes(size int) []byte {
	start := wire.Align(r.offset, 4)
	if r.offset = start + size; r.offset > len(r.output) {
		return nil
	}
	return r.output[start:r.offset]
}

func (r *outputReader) readWord() int {
	if word := r.readBytes(4); word != nil {
		return int(wire.Uint32(word, 0))
	}
	return 0
}

func (r *outputReader) skipString() {
	r.readBytes(8) // The maximum count and the offset.
	r.readBytes(2 * r.readWord())
}

package remote

import (
	"errors"
	"fmt"

	"sitefs/internal/filesystem/security"
	"sitefs/internal/server/smb/wire"
)

// This file is a client of LsarLookupSids (MS-LSAT 3.1.4.11), over DCE/RPC (C706 12) with NDR 2.0.

// PipeShare is the share of a server's named pipes.
const PipeShare = "IPC$"

// AccountKind says what a SID stands for.
type AccountKind int

// Values of AccountKind.
const (
	AccountUnknown AccountKind = iota
	AccountUser
	AccountGroup
)

const (
	packetRequest, packetResponse, packetBind, packetBindAcknowledgement = 0, 2, 11, 12
	packetHeaderSize, maxPacketBytes, singleFragmentFlags                = 16, 4280, 3

	// Each is a UUID and a version.
	lookupInterface = "\x78\x57\x34\x12\x34\x12\xcd\xab\xef\x00\x01\x23\x45\x67\x89\xab\x00\x00\x00\x00"
	transferSyntax  = "\x04\x5d\x88\x8a\xeb\x1c\xc9\x11\x9f\xe8\x08\x00\x2b\x10\x48\x60\x02\x00\x00\x00"
)

var errMalformedPacket = errors.New("malformed RPC reply")

// LookUpAccount asks the server whether sid is a user or a group. s must be a connection to PipeShare.
func (s *Share) LookUpAccount(sid security.SID) (AccountKind, error) {
	const openPolicy2, lookupSIDs, lookupNamesAccess, policyHandleSize, pointer = 44, 15, 0x800, 20, 0x20000
	pipe, err := s.Open("lsarpc", OpenOptions{Access: security.FileGenericRead | security.FileGenericWrite})
	if err != nil {
		return AccountUnknown, err
	}
	defer pipe.Close()
	bind := appendFields(nil, []uint16{maxPacketBytes, maxPacketBytes}, []uint32{0, 1}, []uint16{0, 1}, []byte(lookupInterface+transferSyntax))
	if _, err := pipe.exchangePackets(packetBind, packetBindAcknowledgement, bind); err != nil {
		return AccountUnknown, err
	}
	// The parameters are no server name, empty object attributes and the access.
	policy, err := pipe.callProcedure(openPolicy2, []uint32{0, 24, 0, 0, 0, 0, 0, lookupNamesAccess})
	if err != nil {
		return AccountUnknown, err
	}
	if len(policy) != policyHandleSize+4 || wire.Uint32(policy, policyHandleSize) != 0 {
		return AccountUnknown, fmt.Errorf("LsarOpenPolicy2 returned %x, expected a handle and the status 0", policy)
	}
	// The parameters are the handle, a list of one SID, an empty list of names, the lookup level 1 and a count of 0.
	output, err := pipe.callProcedure(lookupSIDs, policy[:policyHandleSize], []uint32{1, pointer, 1, pointer + 4, uint32(sid[1])}, []byte(sid), []uint32{0, 0, 1, 0})
	if err != nil {
		return AccountUnknown, err
	}
	return parseAccountKind(output)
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

// parseAccountKind skips the referenced domains in the output of LsarLookupSids, and decodes the SID_NAME_USE of the first name.
func parseAccountKind(output []byte) (AccountKind, error) {
	offset := 0
	readWord := func() int {
		if offset = wire.Align(offset, 4) + 4; offset > len(output) {
			return 0
		}
		return int(wire.Uint32(output, offset-4))
	}
	if hasDomains := readWord() != 0; hasDomains {
		_, hasArray, _ := readWord(), readWord() != 0, readWord()
		var referents [][2]bool // Whether each domain has a name and a SID.
		if hasArray {
			for range min(readWord(), len(output)) {
				_, hasName, hasSID := readWord(), readWord() != 0, readWord() != 0
				referents = append(referents, [2]bool{hasName, hasSID})
			}
		}
		for _, referent := range referents {
			if referent[0] {
				_, _, characterCount := readWord(), readWord(), readWord()
				offset += 2 * characterCount
			}
			if referent[1] {
				subAuthorityCount := readWord()
				offset += 8 + 4*subAuthorityCount
			}
		}
	}
	if nameCount, hasNames := readWord(), readWord() != 0; nameCount != 1 || !hasNames || readWord() != 1 {
		return AccountUnknown, errMalformedPacket
	}
	const typeUser, typeGroup, typeAlias, typeWellKnownGroup, typeComputer = 1, 2, 4, 5, 9
	switch uint16(readWord()) {
	case typeUser, typeComputer:
		return AccountUser, nil
	case typeGroup, typeAlias, typeWellKnownGroup:
		return AccountGroup, nil
	}
	return AccountUnknown, nil
}

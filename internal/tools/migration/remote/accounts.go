package remote

import (
	"fmt"

	"sitefs/internal/filesystem/security"
	"sitefs/internal/server/smb/wire"
)

// This file is a client of LsarLookupSids (MS-LSAT 3.1.4.11).

// AccountKind says what a SID stands for.
type AccountKind int

// Values of AccountKind.
const (
	AccountUnknown AccountKind = iota
	AccountUser
	AccountGroup
)

const lookupInterface = "\x78\x57\x34\x12\x34\x12\xcd\xab\xef\x00\x01\x23\x45\x67\x89\xab\x00\x00\x00\x00"

// LookUpAccount asks the server whether sid is a user or a group. s must be a connection to PipeShare.
func (s *Share) LookUpAccount(sid security.SID) (AccountKind, error) {
	const openPolicy2, lookupSIDs, lookupNamesAccess, policyHandleSize, pointer = 44, 15, 0x800, 20, 0x20000
	pipe, err := s.openPipe("lsarpc", lookupInterface)
	if err != nil {
		return AccountUnknown, err
	}
	defer pipe.Close()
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

// parseAccountKind skips the referenced domains in the output of LsarLookupSids, and decodes the SID_NAME_USE of the first name.
func parseAccountKind(output []byte) (AccountKind, error) {
	reader := &outputReader{output: output}
	readWord := reader.readWord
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
				reader.skipString()
			}
			if referent[1] {
				reader.readBytes(8 + 4*readWord())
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

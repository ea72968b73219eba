// Package security implements the NT access control model: security identifiers, tokens, security
// descriptors, the access check and inheritance (MS-DTYP 2.4 and 2.5). It does no I/O.
package security

import (
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"strconv"
	"strings"
)

// SID is a security identifier in its binary encoding. The empty value means "absent".
type SID string

// Well-known SIDs.
const (
	Everyone           SID = "\x01\x01\x00\x00\x00\x00\x00\x01\x00\x00\x00\x00"                 // S-1-1-0
	CreatorOwner       SID = "\x01\x01\x00\x00\x00\x00\x00\x03\x00\x00\x00\x00"                 // S-1-3-0
	CreatorGroup       SID = "\x01\x01\x00\x00\x00\x00\x00\x03\x01\x00\x00\x00"                 // S-1-3-1
	OwnerRights        SID = "\x01\x01\x00\x00\x00\x00\x00\x03\x04\x00\x00\x00"                 // S-1-3-4
	Network            SID = "\x01\x01\x00\x00\x00\x00\x00\x05\x02\x00\x00\x00"                 // S-1-5-2
	Anonymous          SID = "\x01\x01\x00\x00\x00\x00\x00\x05\x07\x00\x00\x00"                 // S-1-5-7
	AuthenticatedUsers SID = "\x01\x01\x00\x00\x00\x00\x00\x05\x0b\x00\x00\x00"                 // S-1-5-11
	LocalSystem        SID = "\x01\x01\x00\x00\x00\x00\x00\x05\x12\x00\x00\x00"                 // S-1-5-18
	BuiltinDomain      SID = "\x01\x01\x00\x00\x00\x00\x00\x05\x20\x00\x00\x00"                 // S-1-5-32
	Administrators     SID = "\x01\x02\x00\x00\x00\x00\x00\x05\x20\x00\x00\x00\x20\x02\x00\x00" // S-1-5-32-544
	Users              SID = "\x01\x02\x00\x00\x00\x00\x00\x05\x20\x00\x00\x00\x21\x02\x00\x00" // S-1-5-32-545
	BackupOperators    SID = "\x01\x02\x00\x00\x00\x00\x00\x05\x20\x00\x00\x00\x27\x02\x00\x00" // S-1-5-32-551
)

const (
	sidHeaderSize     = 8
	maxSubAuthorities = 15
)

// NewSID builds a SID from a 48-bit authority and at most 15 sub-authorities.
func NewSID(authority uint64, subAuthorities ...uint32) SID {
	encoded := binary.BigEndian.AppendUint64(nil, authority)
	encoded[0], encoded[1] = 1, byte(len(subAuthorities))
	for _, value := range subAuthorities {
		encoded = binary.LittleEndian.AppendUint32(encoded, value)
	}
	return SID(encoded)
}

// ParseSID parses the text form, such as "S-1-5-32-544".
func ParseSID(text string) (SID, error) {
	remainder, hasPrefix := strings.CutPrefix(strings.ToUpper(text), "S-1-")
	fields := strings.Split(remainder, "-")
	authority, err := strconv.ParseUint(fields[0], 10, 48)
	if !hasPrefix || err != nil || len(fields)-1 > maxSubAuthorities {
		return "", fmt.Errorf("invalid SID %q: expected S-1-<authority> and at most %d sub-authorities", text, maxSubAuthorities)
	}
	subAuthorities := make([]uint32, len(fields)-1)
	for index, field := range fields[1:] {
		value, err := strconv.ParseUint(field, 10, 32)
		if err != nil {
			return "", fmt.Errorf("invalid SID %q: %w", text, err)
		}
		subAuthorities[index] = uint32(value)
	}
	return NewSID(authority, subAuthorities...), nil
}

// DecodeSID returns the binary SID at the start of encoded, or false if there is none.
func DecodeSID[T string | []byte](encoded T) (SID, bool) {
	if len(encoded) < sidHeaderSize || encoded[0] != 1 || encoded[1] > maxSubAuthorities {
		return "", false
	}
	size := sidHeaderSize + 4*int(encoded[1])
	if len(encoded) < size {
		return "", false
	}
	return SID(encoded[:size]), true
}

// String returns the text form, or "" for the absent SID.
func (s SID) String() string {
	if len(s) < sidHeaderSize {
		return ""
	}
	text := fmt.Appendf(nil, "S-1-%d", binary.BigEndian.Uint64([]byte(s))&(1<<48-1))
	for offset := sidHeaderSize; offset < len(s); offset += 4 {
		text = fmt.Appendf(text, "-%d", readUint32(string(s), offset))
	}
	return string(text)
}

// Split returns the SID's domain and its last sub-authority, the relative identifier.
func (s SID) Split() (domain SID, relativeID uint32) {
	if len(s) <= sidHeaderSize {
		return s, 0
	}
	encoded := []byte(s[:len(s)-4])
	encoded[1]--
	return SID(encoded), readUint32(string(s), len(s)-4)
}

// Join appends a relative identifier to a domain SID.
func (s SID) Join(relativeID uint32) SID {
	encoded := binary.LittleEndian.AppendUint32([]byte(s), relativeID)
	encoded[1]++
	return SID(encoded)
}

// DeriveUserSID returns the SID of the local user name, ignoring letter case. It is the same at every
// site. Stored descriptors contain it, so the derivation is part of the storage format.
func DeriveUserSID(name string) SID { return deriveSID("user", name) }

// DeriveGroupSID is DeriveUserSID for a local group.
func DeriveGroupSID(name string) SID { return deriveSID("group", name) }

// deriveSID puts 96 bits of the hash into the domain part: a collision in a 32-bit relative identifier
// alone would give one account another's access.
func deriveSID(kind, name string) SID {
	digest := sha256.Sum256([]byte("sitefs local " + kind + " v1\x00" + strings.ToLower(name)))
	text := string(digest[:])
	return NewSID(5, 21, readUint32(text, 0), readUint32(text, 4), readUint32(text, 8), 1000)
}

func readUint16(encoded string, offset int) uint16 {
	return uint16(encoded[offset]) | uint16(encoded[offset+1])<<8
}

func readUint32(encoded string, offset int) uint32 {
	return uint32(readUint16(encoded, offset)) | uint32(readUint16(encoded, offset+2))<<16
}

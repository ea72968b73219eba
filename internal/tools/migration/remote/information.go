package remote

import (
	"errors"
	"strings"
	"unicode/utf16"

	"sitefs/internal/server/smb/files/fscc"
	"sitefs/internal/server/smb/wire"
)

// This file decodes the information classes of MS-FSCC 2.4.

const attributeReparsePoint = 0x0400

var errMalformedList = errors.New("malformed list of directory entries or streams")

// Basic is FileBasicInformation. A zero field is left unchanged by File.SetBasic.
type Basic struct {
	CreationTime, AccessTime, WriteTime, ChangeTime int64
	Attributes                                      uint32
}

// Info describes a file, a stream or a directory.
type Info struct {
	Basic
	Size int64
}

// IsDirectory reports whether the attributes are those of a directory.
func (b Basic) IsDirectory() bool { return b.Attributes&fscc.AttributeDirectory != 0 }

// Entry is one name in a directory.
type Entry struct {
	Info
	Name string
	// FileID is 0 if the server has none.
	FileID uint64
	// ReparseTag is 0 unless the entry is a reparse point.
	ReparseTag uint32
}

// IsLink reports whether the entry stands for another path: a symbolic link, a junction or a DFS link.
// Other reparse points, such as deduplicated files, have content of their own.
func (e Entry) IsLink() bool {
	const nameSurrogateBit, dfsTag = 0x20000000, 0x8000000A
	return e.ReparseTag&nameSurrogateBit != 0 || e.ReparseTag == dfsTag
}

// parseInfo decodes four times at the start of buffer, and the fields at the given offsets.
func parseInfo(buffer []byte, sizeOffset, attributesOffset int) Info {
	getInt64 := func(offset int) int64 { return int64(wire.Uint64(buffer, offset)) }
	return Info{Basic{getInt64(0), getInt64(8), getInt64(16), getInt64(24), wire.Uint32(buffer, attributesOffset)}, getInt64(sizeOffset)}
}

// parseOpenInfo decodes the body of a CREATE or CLOSE reply.
func parseOpenInfo(body []byte) Info { return parseInfo(body[8:], 40, 48) }

// visitChain calls visit for each element of a list that is linked by offsets.
func visitChain(buffer []byte, nameLengthOffset, nameOffset int, visit func(element []byte, name string)) error {
	for len(buffer) > 0 {
		if len(buffer) < nameOffset {
			return errMalformedList
		}
		name, isValid := wire.Slice(buffer, uint32(nameOffset), wire.Uint32(buffer, nameLengthOffset))
		nextOffset := int(wire.Uint32(buffer, 0))
		if !isValid || nextOffset > len(buffer) {
			return errMalformedList
		}
		if visit(buffer, decodeName(name)); nextOffset == 0 {
			break
		}
		buffer = buffer[nextOffset:]
	}
	return nil
}

// decodeName replaces an unpaired surrogate by U+FFFD. The server does not find that name, so the file is reported.
func decodeName(encoded []byte) string {
	units := make([]uint16, len(encoded)/2)
	for index := range units {
		units[index] = wire.Uint16(encoded, 2*index)
	}
	return string(utf16.Decode(units))
}

// Listing is the content of a directory.
type Listing struct {
	Entries []Entry
	// ParentID is the file ID of the entry "..", or 0.
	ParentID uint64
}

// addPage decodes FileIdFullDirectoryInformation.
func (l *Listing) addPage(buffer []byte) error {
	return visitChain(buffer, 60, 80, func(element []byte, name string) {
		entry := Entry{Info: parseInfo(element[8:], 32, 48), Name: name, FileID: wire.Uint64(element, 72)}
		if entry.Attributes&attributeReparsePoint != 0 {
			entry.ReparseTag = wire.Uint32(element, 64)
		}
		if name == ".." {
			l.ParentID = entry.FileID
		} else if name != "." {
			l.Entries = append(l.Entries, entry)
		}
	})
}

// parseStreamNames decodes FileStreamInformation, and omits the unnamed stream.
func parseStreamNames(buffer []byte) (names []string, err error) {
	err = visitChain(buffer, 4, 24, func(_ []byte, name string) {
		if name = strings.TrimSuffix(strings.TrimPrefix(name, ":"), ":$DATA"); name != "" {
			names = append(names, name)
		}
	})
	return names, err
}

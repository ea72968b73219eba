// Package wire holds what every SMB2 command shares: the message header, status codes, dialects and
// little-endian encoding helpers (MS-SMB2 2.2).
package wire

import (
	"encoding/binary"
	"fmt"
)

// HeaderSize is the size of the SMB2 header. Buffer offsets in a message count from its first byte.
const HeaderSize = 64

// Protocol identifiers: the first four bytes of a message, read as a little-endian integer.
const (
	ProtocolSMB1      = 0x424D53FF
	ProtocolSMB2      = 0x424D53FE
	ProtocolTransform = 0x424D53FD
)

// Dialect is an SMB2 dialect revision. Later revisions compare greater.
type Dialect uint16

// Dialect revisions.
const (
	Dialect202      Dialect = 0x0202
	Dialect210      Dialect = 0x0210
	DialectWildcard Dialect = 0x02FF // Answers an SMB1 NEGOTIATE.
	Dialect300      Dialect = 0x0300
	Dialect302      Dialect = 0x0302
	Dialect311      Dialect = 0x0311
)

// String returns the dotted form, such as "3.1.1".
func (d Dialect) String() string {
	return fmt.Sprintf("%d.%d.%d", uint16(d)>>8, uint16(d)>>4&0xF, uint16(d)&0xF)
}

// Command is an SMB2 command code.
type Command uint16

// Command codes.
const (
	CommandNegotiate Command = iota
	CommandSessionSetup
	CommandLogoff
	CommandTreeConnect
	CommandTreeDisconnect
	CommandCreate
	CommandClose
	CommandFlush
	CommandRead
	CommandWrite
	CommandLock
	CommandIoctl
	CommandCancel
	CommandEcho
	CommandQueryDirectory
	CommandChangeNotify
	CommandQueryInfo
	CommandSetInfo
	CommandOplockBreak
	// CommandCount is the number of defined commands.
	CommandCount
)

var commandNames = [CommandCount]string{
	"NEGOTIATE", "SESSION_SETUP", "LOGOFF", "TREE_CONNECT", "TREE_DISCONNECT", "CREATE", "CLOSE", "FLUSH",
	"READ", "WRITE", "LOCK", "IOCTL", "CANCEL", "ECHO", "QUERY_DIRECTORY", "CHANGE_NOTIFY", "QUERY_INFO",
	"SET_INFO", "OPLOCK_BREAK",
}

// String returns the specification's name, or the code in hexadecimal.
func (c Command) String() string {
	if c < CommandCount {
		return commandNames[c]
	}
	return fmt.Sprintf("0x%04X", uint16(c))
}

// Bits of Header.Flags.
const (
	FlagResponse = 0x00000001
	FlagAsync    = 0x00000002
	FlagRelated  = 0x00000004
	FlagSigned   = 0x00000008
	FlagPriority = 0x00000070
	FlagReplay   = 0x20000000
)

// Byte offsets of the header fields that are read or changed in an encoded message.
const (
	OffsetCommand     = 12
	OffsetFlags       = 16
	OffsetNextCommand = 20
	OffsetMessageID   = 24
	OffsetSignature   = 48
)

// Header is the SMB2 header without its signature.
type Header struct {
	CreditCharge uint16
	Status       Status // In an SMB 3 request, the low 16 bits are the channel sequence.
	Command      Command
	Credits      uint16 // Requested or granted.
	Flags        uint32
	NextCommand  uint32
	MessageID    uint64
	AsyncID      uint64 // Only with FlagAsync.
	ProcessID    uint32 // Only without FlagAsync.
	TreeID       uint32 // Only without FlagAsync.
	SessionID    uint64
}

// ParseHeader decodes the header at the start of message. It reports false if message is too short or
// is not SMB2.
func ParseHeader(message []byte) (Header, bool) {
	if len(message) < HeaderSize || Uint32(message, 0) != ProtocolSMB2 || Uint16(message, 4) != HeaderSize {
		return Header{}, false
	}
	header := Header{
		CreditCharge: Uint16(message, 6),
		Status:       Status(Uint32(message, 8)),
		Command:      Command(Uint16(message, OffsetCommand)),
		Credits:      Uint16(message, 14),
		Flags:        Uint32(message, OffsetFlags),
		NextCommand:  Uint32(message, OffsetNextCommand),
		MessageID:    Uint64(message, OffsetMessageID),
		SessionID:    Uint64(message, 40),
	}
	if header.Flags&FlagAsync != 0 {
		header.AsyncID = Uint64(message, 32)
	} else {
		header.ProcessID, header.TreeID = Uint32(message, 32), Uint32(message, 36)
	}
	return header, true
}

// Encode writes the header, with a zero signature, into the first HeaderSize bytes of message.
func (h *Header) Encode(message []byte) {
	_ = message[HeaderSize-1]
	PutUint32(message, 0, ProtocolSMB2)
	PutUint16(message, 4, HeaderSize)
	PutUint16(message, 6, h.CreditCharge)
	PutUint32(message, 8, uint32(h.Status))
	PutUint16(message, OffsetCommand, uint16(h.Command))
	PutUint16(message, 14, h.Credits)
	PutUint32(message, OffsetFlags, h.Flags)
	PutUint32(message, OffsetNextCommand, h.NextCommand)
	PutUint64(message, OffsetMessageID, h.MessageID)
	if h.Flags&FlagAsync != 0 {
		PutUint64(message, 32, h.AsyncID)
	} else {
		PutUint32(message, 32, h.ProcessID)
		PutUint32(message, 36, h.TreeID)
	}
	PutUint64(message, 40, h.SessionID)
	clear(message[OffsetSignature:HeaderSize])
}

// FileID is the 16-byte identifier of an open.
type FileID struct {
	Persistent, Volatile uint64
}

// ParseFileID decodes the FileID at buffer[offset:].
func ParseFileID(buffer []byte, offset int) FileID {
	return FileID{Persistent: Uint64(buffer, offset), Volatile: Uint64(buffer, offset+8)}
}

// IsPlaceholder reports whether all bits are set, which refers to the previous member of a compound.
func (id FileID) IsPlaceholder() bool { return id.Persistent&id.Volatile == ^uint64(0) }

// Append appends the encoded FileID to buffer.
func (id FileID) Append(buffer []byte) []byte {
	return binary.LittleEndian.AppendUint64(binary.LittleEndian.AppendUint64(buffer, id.Persistent), id.Volatile)
}

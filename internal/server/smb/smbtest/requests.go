package smbtest

import (
	"encoding/binary"

	"sitefs/internal/server/smb/smbcrypto"
	"sitefs/internal/server/smb/wire"
)

// CREATE dispositions and options (MS-SMB2 2.2.13).
const (
	DispositionOpen        = 1
	DispositionCreate      = 2
	DispositionOpenIf      = 3
	DispositionOverwriteIf = 5

	OptionDirectory = 0x00000001
)

// Flags of a LOCK element (MS-SMB2 2.2.26.1).
const (
	LockShared    = 1
	LockExclusive = 2
	LockUnlock    = 4
)

var defaultGUID = [16]byte{1}

// PreviousFile refers to the handle of the previous member of a compound.
var PreviousFile = wire.FileID{Persistent: ^uint64(0), Volatile: ^uint64(0)}

// Encode concatenates the little-endian encodings of fixed-size values and byte slices.
func Encode(values ...any) (encoded []byte) {
	for _, value := range values {
		var err error
		if encoded, err = binary.Append(encoded, binary.LittleEndian, value); err != nil {
			panic(err)
		}
	}
	return encoded
}

func newRequest(command wire.Command, structureSize uint16, fields ...any) Request {
	body := Encode(append([]any{structureSize}, fields...)...)
	return Request{Command: command, Body: wire.AppendZeros(body, max(int(structureSize)-len(body), 0))}
}

func computeCharge(size int) uint16 { return uint16((size + 0xFFFF) >> 16) }

// NewNegotiate offers SMB 3.1.1 with leasing, multichannel, AES-128-GCM and one signing algorithm.
func NewNegotiate(signing smbcrypto.SigningAlgorithm) Request {
	const capabilities, contextOffset = 0x0E, wire.HeaderSize + 40
	return newRequest(wire.CommandNegotiate, 36, []uint16{1, 1, 0}, uint32(capabilities), defaultGUID, uint32(contextOffset),
		[]uint16{3, 0, uint16(wire.Dialect311), 0},
		[]uint16{1, 38, 0, 0, 1, 32, 1}, [34]byte{}, // Preauthentication integrity, with a salt and padding.
		[]uint16{2, 4, 0, 0, 1, uint16(smbcrypto.CipherAES128GCM), 0, 0},
		[]uint16{8, 4, 0, 0, 1, uint16(signing)})
}

// NewSessionSetup carries token.
func NewSessionSetup(token []byte, options LogonOptions) Request {
	return newRequest(wire.CommandSessionSetup, 25, options.IsBinding, uint8(1), uint64(0),
		[]uint16{wire.HeaderSize + 24, uint16(len(token))}, options.PreviousSessionID, token)
}

// NewTreeConnect connects to share.
func NewTreeConnect(share string) Request {
	path := wire.AppendUTF16(nil, `\\127.0.0.1\`+share)
	return newRequest(wire.CommandTreeConnect, 9, []uint16{0, wire.HeaderSize + 8, uint16(len(path))}, path)
}

// NewEmpty returns an ECHO, LOGOFF or TREE_DISCONNECT request.
func NewEmpty(command wire.Command) Request { return newRequest(command, 4) }

// Create holds the parameters of CREATE.
type Create struct {
	Name                         string
	Access, Disposition, Options uint32
	OplockLevel                  uint8
	Contexts                     []CreateContext
	// DeniedSharing holds the share mode bits to clear. By default the share mode allows everything.
	DeniedSharing uint32
}

// CreateContext is a create context with a four-character name.
type CreateContext struct {
	Name string
	Data []byte
}

// NewCreate encodes create.
func NewCreate(create Create) Request {
	const nameOffset, impersonation, shareAll = wire.HeaderSize + 56, 2, 7
	var contexts []byte
	for index, context := range create.Contexts {
		encoded := Encode(uint32(0), []uint16{16, 4, 0, uint16(24 * min(len(context.Data), 1))}, uint32(len(context.Data)), []byte(context.Name), uint32(0), context.Data)
		if index+1 < len(create.Contexts) {
			encoded = wire.AppendPadding(encoded, 8)
			wire.PutUint32(encoded, 0, uint32(len(encoded)))
		}
		contexts = append(contexts, encoded...)
	}
	name := wire.AppendUTF16(nil, create.Name)
	nameSize, contextsOffset := len(name), 0
	if name = wire.AppendPadding(name, 8); contexts != nil {
		contextsOffset = nameOffset + len(name)
	}
	return newRequest(wire.CommandCreate, 57, uint8(0), create.OplockLevel, uint32(impersonation), [16]byte{},
		[]uint32{create.Access, 0, shareAll &^ create.DeniedSharing, create.Disposition, create.Options}, []uint16{nameOffset, uint16(nameSize)},
		[]uint32{uint32(contextsOffset), uint32(len(contexts))}, name, contexts)
}

// NewClose closes file.
func NewClose(file wire.FileID) Request { return newRequest(wire.CommandClose, 24, [6]byte{}, file) }

// NewFlush flushes file.
func NewFlush(file wire.FileID) Request { return newRequest(wire.CommandFlush, 24, [6]byte{}, file) }

// NewRead reads size bytes.
func NewRead(file wire.FileID, offset uint64, size int) Request {
	request := newRequest(wire.CommandRead, 49, uint16(0), uint32(size), offset, file)
	request.CreditCharge = computeCharge(size)
	return request
}

// ReadData returns the data of a READ reply.
func (r Reply) ReadData() []byte { return r.Message[r.Body()[2]:][:wire.Uint32(r.Body(), 4)] }

// NewWrite writes data.
func NewWrite(file wire.FileID, offset uint64, data []byte) Request {
	request := newRequest(wire.CommandWrite, 49, uint16(wire.HeaderSize+48), uint32(len(data)), offset, file, [16]byte{}, data)
	request.CreditCharge = computeCharge(len(data))
	return request
}

// NewLock locks or unlocks one byte range.
func NewLock(file wire.FileID, offset, length, flags uint64) Request {
	return newRequest(wire.CommandLock, 48, []uint16{1, 0, 0}, file, []uint64{offset, length, flags})
}

// NewIoctl sends the file system control code.
func NewIoctl(file wire.FileID, code uint32, input []byte, maxOutputSize uint32) Request {
	return newRequest(wire.CommandIoctl, 57, uint16(0), code, file, []uint32{wire.HeaderSize + 56, uint32(len(input)), 0, 0, 0, maxOutputSize, 1, 0}, input)
}

// NewQueryDirectory lists the names that match pattern.
func NewQueryDirectory(file wire.FileID, class uint8, pattern string) Request {
	encoded := wire.AppendUTF16(nil, pattern)
	return newRequest(wire.CommandQueryDirectory, 33, class, [5]byte{}, file, []uint16{wire.HeaderSize + 32, uint16(len(encoded))}, uint32(0x10000), encoded)
}

// NewChangeNotify watches a directory for every kind of change.
func NewChangeNotify(file wire.FileID) Request {
	return newRequest(wire.CommandChangeNotify, 32, uint16(0), uint32(4096), file, uint32(0xFFF))
}

// NewQueryInfo queries an information class. selector is the AdditionalInformation field.
func NewQueryInfo(file wire.FileID, infoType, class uint8, selector, maxOutputSize uint32) Request {
	return newRequest(wire.CommandQueryInfo, 41, infoType, class, []uint32{maxOutputSize, 0, 0, selector, 0}, file)
}

// NewSetInfo sets an information class. selector is the AdditionalInformation field.
func NewSetInfo(file wire.FileID, infoType, class uint8, selector uint32, input []byte) Request {
	return newRequest(wire.CommandSetInfo, 33, infoType, class, []uint32{uint32(len(input)), wire.HeaderSize + 32, selector}, file, input)
}

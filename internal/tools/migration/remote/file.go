package remote

import (
	"fmt"
	"strings"

	"sitefs/internal/filesystem/security"
	"sitefs/internal/server/smb/wire"
)

// Information types and classes (MS-SMB2 2.2.37, MS-FSCC 2.4 and 2.5).
const (
	infoFile       = 1
	infoFileSystem = 2
	infoSecurity   = 3

	classBasic       = 4
	classInternal    = 6
	classRename      = 10
	classDisposition = 13
	classFullEA      = 15
	classStream      = 22

	classVolumeSize     = 3
	classVolumeObjectID = 8
)

const descriptorParts = security.InformationOwner | security.InformationGroup | security.InformationDACL

// File is an open file, stream or directory.
type File struct {
	// Info is as of the open, and after Close as of the close.
	Info     Info
	share    *Share
	id       wire.FileID
	isClosed bool
	leaseKey leaseKey
}

func newQueryInfo(file wire.FileID, infoType, class uint8, selector uint32) request {
	return newRequest(wire.CommandQueryInfo, 41, infoType, class, []uint32{creditBytes, 0, 0, selector, 0}, file.Append(nil)).withData(nil)
}

func newWrite(file wire.FileID, data []byte, offset int64) request {
	return newRequest(wire.CommandWrite, 49, uint16(wire.HeaderSize+48), uint32(len(data)), offset, file.Append(nil)).withData(data)
}

func checkWritten(r reply, size int) error {
	body, err := r.getBody(8)
	if err == nil && int(wire.Uint32(body, 4)) != size {
		return fmt.Errorf("WRITE stored %d bytes, expected %d", wire.Uint32(body, 4), size)
	}
	return err
}

// Read returns up to maxSize bytes at offset, and nothing at the end of the file. The caller owns the result.
func (f *File) Read(offset, maxSize int64) ([]byte, error) {
	if f.leaseKey != (leaseKey{}) && f.leaseKey == f.share.brokenLeaseKey {
		return nil, ErrLeaseBroken
	}
	size := int(min(maxSize, int64(f.share.GetTransferLimit())))
	data, err := f.share.callForOutput(newRequest(wire.CommandRead, 49, uint16(0), uint32(size), offset, f.id.Append(nil)).withData(nil).withReplyBytes(size))
	if HasStatus(err, wire.StatusEndOfFile) {
		return nil, nil
	}
	return data, err
}

// Write writes all of data at offset.
func (f *File) Write(data []byte, offset int64) error {
	for len(data) > 0 {
		size := min(len(data), f.share.GetTransferLimit())
		replies, err := f.share.call(newWrite(f.id, data[:size], offset))
		if err == nil {
			err = checkWritten(replies[0], size)
		}
		if err != nil {
			return err
		}
		data, offset = data[size:], offset+int64(size)
	}
	return nil
}

// List returns the entries of a directory.
func (f *File) List() (listing Listing, err error) {
	const classIDFullDirectory = 38
	for {
		size := min(f.share.GetTransferLimit(), 4*creditBytes)
		output, err := f.share.callForOutput(newRequest(wire.CommandQueryDirectory, 33, uint8(classIDFullDirectory), [5]byte{}, f.id.Append(nil),
			[]uint16{wire.HeaderSize + 32, 2}, uint32(size)).withData([]byte{'*', 0}).withReplyBytes(size))
		if HasStatus(err, wire.StatusNoMoreFiles, wire.StatusNoSuchFile) {
			return listing, nil
		} else if err != nil {
			return Listing{}, err
		}
		if err := listing.addPage(output); err != nil || len(output) == 0 {
			return Listing{}, errMalformedList
		}
	}
}

func (f *File) setInfo(infoType, class uint8, selector uint32, input []byte) error {
	replies, err := f.share.call(newRequest(wire.CommandSetInfo, 33, infoType, class,
		[]uint32{uint32(len(input)), wire.HeaderSize + 32, selector}, f.id.Append(nil)).withData(input))
	if err != nil {
		return err
	}
	return replies[0].getError()
}

// SetBasic sets times and attributes.
func (f *File) SetBasic(basic Basic) error {
	return f.setInfo(infoFile, classBasic, 0, appendFields(nil, basic, uint32(0)))
}

// SetDescriptor sets the owner, the group and the DACL.
func (f *File) SetDescriptor(encoded []byte) error {
	return f.setInfo(infoSecurity, 0, descriptorParts, encoded)
}

// SetExtendedAttributes applies an encoded list, in which an empty value deletes an attribute.
func (f *File) SetExtendedAttributes(encoded []byte) error {
	return f.setInfo(infoFile, classFullEA, 0, encoded)
}

// Rename moves the file to path.
func (f *File) Rename(path string, replaces bool) error {
	name := wire.AppendUTF16(nil, strings.ReplaceAll(path, "/", `\`))
	return f.setInfo(infoFile, classRename, 0, appendFields(nil, replaces, [15]byte{}, uint32(len(name)), name, uint32(0)))
}

// Delete removes the file when it is closed.
func (f *File) Delete() error { return f.setInfo(infoFile, classDisposition, 0, []byte{1}) }

// QueryUsedBytes returns the size of the file's volume less its free space.
func (f *File) QueryUsedBytes() (int64, error) {
	output, err := f.share.callForOutput(newQueryInfo(f.id, infoFileSystem, classVolumeSize, 0))
	if err != nil {
		return 0, err
	}
	if len(output) < 24 {
		return 0, fmt.Errorf("FileFsSizeInformation has %d bytes, expected 24", len(output))
	}
	return int64(wire.Uint64(output, 0)-wire.Uint64(output, 8)) * int64(wire.Uint32(output, 16)) * int64(wire.Uint32(output, 20)), nil
}

// IsServedBySamba reports whether the volume's object ID has Samba's signature in its extended information.
func (f *File) IsServedBySamba() (bool, error) {
	const signatureOffset, signature = 16, 0x536D4261
	replies, err := f.share.call(newQueryInfo(f.id, infoFileSystem, classVolumeObjectID, 0))
	if err != nil {
		return false, err
	}
	output, err := getOptionalOutput(replies[0])
	return len(output) >= signatureOffset+4 && wire.Uint32(output, signatureOffset) == signature, err
}

// Close updates Info. A second call does nothing.
func (f *File) Close() error {
	const queryAttributes = 1
	if f.isClosed {
		return nil
	}
	f.isClosed = true
	replies, err := f.share.call(newRequest(wire.CommandClose, 24, uint16(queryAttributes), uint32(0), f.id.Append(nil)))
	if err != nil {
		return err
	}
	body, err := replies[0].getBody(60)
	if err == nil && wire.Uint16(body, 2)&queryAttributes != 0 {
		f.Info = parseOpenInfo(body)
	}
	return err
}

package remote

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"

	"sitefs/internal/filesystem/security"
	"sitefs/internal/server/smb/files/fscc"
	"sitefs/internal/server/smb/wire"
)

// Disposition says whether an open may create or empty its file.
type Disposition uint32

// Dispositions (MS-SMB2 2.2.13).
const (
	OpenExisting      Disposition = 1
	CreateNew         Disposition = 2
	CreateOrOverwrite Disposition = 5
)

// previousFile refers to the handle of the previous member of a compound.
var previousFile = wire.FileID{Persistent: ^uint64(0), Volatile: ^uint64(0)}

// OpenOptions holds the parameters of CREATE. Every open has backup intent, and shares all access,
// so that it keeps nobody from saving.
type OpenOptions struct {
	Access uint32
	// Disposition defaults to OpenExisting.
	Disposition Disposition
	IsDirectory bool
	// Descriptor and ExtendedAttributes are encoded, and apply to a created file.
	Descriptor, ExtendedAttributes []byte
	// leaseKey is zero unless the open requests a lease.
	leaseKey leaseKey
}

// newCreate takes a slash-separated path, which may end in :STREAM.
func newCreate(path string, options OpenOptions) request {
	const nameOffset, impersonation, shareAll, directoryFile, backupIntent = wire.HeaderSize + 56, 2, 7, 0x0001, 0x4000
	name := wire.AppendUTF16(nil, strings.ReplaceAll(path, "/", `\`))
	nameSize := len(name)
	contexts := fscc.Chain{Alignment: 8}
	for index, data := range [][]byte{options.Descriptor, options.ExtendedAttributes, options.leaseKey.encodeRequest()} {
		if len(data) > 0 {
			contexts.BeginEntry()
			contexts.Buffer = appendFields(contexts.Buffer, []uint16{16, 4, 0, 24}, uint32(len(data)), []byte([...]string{"SecD", "ExtA", "RqLs"}[index]), uint32(0), data)
		}
	}
	createOptions, contextsOffset := uint32(backupIntent), 0
	if options.IsDirectory {
		createOptions |= directoryFile
	}
	if name = wire.AppendPadding(name, 8); contexts.Count > 0 {
		contextsOffset = nameOffset + len(name)
	}
	oplockLevel := uint8(0)
	if options.leaseKey != (leaseKey{}) {
		oplockLevel = oplockLevelLease
	}
	return newRequest(wire.CommandCreate, 57, uint8(0), oplockLevel, uint32(impersonation), [16]byte{},
		[]uint32{options.Access | security.FileReadAttributes, 0, shareAll, uint32(cmp.Or(options.Disposition, OpenExisting)), createOptions},
		[]uint16{nameOffset, uint16(nameSize)}, []uint32{uint32(contextsOffset), uint32(len(contexts.Buffer))}).withData(append(name, contexts.Buffer...))
}

// openWith sends CREATE and followers as one compound, and returns the replies to followers.
func (s *Share) openWith(path string, options OpenOptions, followers ...request) (*File, []reply, error) {
	replies, err := s.call(append([]request{newCreate(path, options)}, followers...)...)
	if err != nil {
		return nil, nil, err
	}
	body, err := replies[0].getBody(80)
	if err != nil {
		return nil, nil, err
	}
	return &File{share: s, id: wire.ParseFileID(body, 64), Info: parseOpenInfo(body), leaseKey: options.leaseKey}, replies[1:], nil
}

// Open opens or creates path, which is slash-separated and may end in :STREAM.
func (s *Share) Open(path string, options OpenOptions) (*File, error) {
	file, _, err := s.openWith(path, options)
	return file, err
}

// OpenAndWrite sends the first data in the same message as the open, so that a lost connection leaves no empty file.
// If only the write fails, it returns the file with the error. data has at most GetTransferLimit bytes.
func (s *Share) OpenAndWrite(path string, options OpenOptions, data []byte) (*File, error) {
	if len(data) == 0 {
		return s.Open(path, options)
	}
	file, replies, err := s.openWith(path, options, newWrite(previousFile, data, 0))
	if err != nil {
		return nil, err
	}
	return file, checkWritten(replies[0], len(data))
}

// Update opens path, calls update and closes it.
func (s *Share) Update(path string, access uint32, update func(*File) error) error {
	file, err := s.Open(path, OpenOptions{Access: access})
	if err != nil {
		return err
	}
	return cmp.Or(update(file), file.Close())
}

// Metadata is what a file has besides its Info and its data.
type Metadata struct {
	// Descriptor has the owner, the group and the DACL.
	Descriptor *security.Descriptor
	// StreamNames is sorted.
	StreamNames        []string
	ExtendedAttributes []byte
	// FileID is 0 if the server has none.
	FileID uint64
}

// OpenForReading opens an existing file or directory, and queries its metadata in the same round trip.
func (s *Share) OpenForReading(path string) (*File, Metadata, error) {
	queries := []request{
		newQueryInfo(previousFile, infoSecurity, 0, descriptorParts), newQueryInfo(previousFile, infoFile, classInternal, 0),
		newQueryInfo(previousFile, infoFile, classStream, 0), newQueryInfo(previousFile, infoFile, classFullEA, 0),
	}
	file, replies, err := s.openWith(path, OpenOptions{Access: security.FileGenericRead, leaseKey: s.newLeaseKey()}, queries...)
	if err != nil {
		return nil, Metadata{}, err
	}
	// A server may repeat an error for the rest of a compound (MS-SMB2 3.3.5.2.7.2), which would hide streams.
	for index := len(replies) - 1; index > 0; index-- {
		if status := replies[index].Status; status != wire.StatusSuccess && status == replies[index-1].Status {
			repeated, err := s.call(newQueryInfo(file.id, infoFile, queries[index].fixed[3], 0))
			if err != nil {
				return nil, Metadata{}, err
			}
			replies[index] = repeated[0]
		}
	}
	metadata, err := parseMetadata(replies[0], replies[1], replies[2], replies[3])
	if err != nil {
		return nil, Metadata{}, errors.Join(err, file.Close())
	}
	return file, metadata, nil
}

func parseMetadata(descriptor, fileID, streams, extendedAttributes reply) (metadata Metadata, err error) {
	output, err := descriptor.getOutput()
	if err == nil {
		metadata.Descriptor, err = security.ParseDescriptor(output)
	}
	if err != nil {
		return metadata, fmt.Errorf("query the security descriptor: %w", err)
	}
	if output, _ = fileID.getOutput(); len(output) >= 8 {
		metadata.FileID = wire.Uint64(output, 0)
	}
	if output, err = getOptionalOutput(streams); err == nil {
		metadata.StreamNames, err = parseStreamNames(output)
	}
	if err != nil {
		return metadata, fmt.Errorf("list the named streams: %w", err)
	}
	slices.Sort(metadata.StreamNames)
	if metadata.ExtendedAttributes, err = getOptionalOutput(extendedAttributes); err != nil {
		return metadata, fmt.Errorf("query the extended attributes: %w", err)
	}
	return metadata, nil
}

// getOptionalOutput returns nothing if the file or its file system has no such information.
func getOptionalOutput(r reply) ([]byte, error) {
	switch r.Status {
	case wire.StatusNoEAsOnFile, wire.StatusNoMoreEAs, wire.StatusEAsNotSupported, wire.StatusNotSupported, wire.StatusNotImplemented,
		wire.StatusInvalidInfoClass, wire.StatusInvalidParameter, wire.StatusInvalidDeviceRequest, wire.StatusObjectNameNotFound:
		return nil, nil
	}
	return r.getOutput()
}

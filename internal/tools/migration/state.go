package migration

import (
	"cmp"
	"crypto/sha256"
	"errors"
	"fmt"
	"slices"
	"strings"

	"sitefs/internal/filesystem/security"
	"sitefs/internal/server/smb/files/fscc"
	"sitefs/internal/tools/migration/remote"
)

// copiedAttributes are the attributes that describe the file and not its storage.
const copiedAttributes = fscc.AttributeReadOnly | fscc.AttributeHidden | fscc.AttributeSystem | fscc.AttributeArchive | fscc.AttributeNotIndexed

var errChangedDuringRead = errors.New("the file changed while it was read")

type digest [16]byte

func hashBytes(data []byte) digest {
	sum := sha256.Sum256(data)
	return digest(sum[:])
}

// fileState is what the migration compares of a file or directory.
type fileState struct {
	IsDirectory bool
	Basic       basicState
	Descriptor  digest
	Content     contentState
}

type basicState struct {
	Attributes              uint32
	CreationTime, WriteTime int64
}

type contentState struct {
	Size int64
	// Data is zero for a directory, and until the data has been read.
	Data, Streams, ExtendedAttributes digest
}

// withoutData returns the parts that are known without reading the data.
func (s fileState) withoutData() fileState {
	s.Content.Data = digest{}
	return s
}

// stream is a named stream with its data.
type stream struct {
	name string
	data []byte
}

// maxStreamBytes is more than a gateway stores in the named streams of one file.
const maxStreamBytes = 64 << 20

// openFile is a file or directory that is open for reading.
type openFile struct {
	*remote.File
	remote.Metadata
	// traversal is set for a source directory whose ACL also protects the files beneath it.
	traversal *security.ACL
	streams   []stream
	state     fileState
}

// inspectFile opens path and reads everything but its data.
func inspectFile(share *remote.Share, path string) (*openFile, error) {
	file, metadata, err := share.OpenForReading(path)
	if err != nil {
		return nil, err
	}
	info := file.Info
	opened := &openFile{File: file, Metadata: metadata, state: fileState{
		IsDirectory: info.IsDirectory(), Basic: basicState{info.Attributes & copiedAttributes, info.CreationTime, info.WriteTime},
		Descriptor: hashDescriptor(metadata.Descriptor), Content: contentState{ExtendedAttributes: hashExtendedAttributes(metadata.ExtendedAttributes)},
	}}
	if !info.IsDirectory() {
		opened.state.Content.Size = info.Size
	}
	var streamList []byte
	remainingBytes := int64(maxStreamBytes)
	for _, name := range metadata.StreamNames {
		data, err := readStream(share, path+":"+name, remainingBytes)
		if err != nil {
			return nil, errors.Join(fmt.Errorf("read the named stream %q: %w", name, err), file.Close())
		}
		remainingBytes -= int64(len(data))
		opened.streams = append(opened.streams, stream{name, data})
		streamList = fmt.Appendf(streamList, "%q %x\n", name, hashBytes(data))
	}
	opened.state.Content.Streams = hashBytes(streamList)
	return opened, nil
}

// hashExtendedAttributes ignores the order of the list and the letter case of its names, as servers do.
func hashExtendedAttributes(encoded []byte) digest {
	attributes, _ := fscc.ParseExtendedAttributes(encoded) // The destination refuses an invalid list.
	lines := make([]string, 0, len(attributes))
	for _, attribute := range attributes {
		if len(attribute.Value) > 0 {
			lines = append(lines, fmt.Sprintf("%q %q", strings.ToUpper(attribute.Name), attribute.Value))
		}
	}
	slices.Sort(lines)
	return hashBytes([]byte(strings.Join(lines, "\n")))
}

func readStream(share *remote.Share, path string, maxBytes int64) (data []byte, err error) {
	file, err := share.Open(path, remote.OpenOptions{Access: readDataAccess})
	if err != nil {
		return nil, err
	}
	if file.Info.Size > maxBytes {
		return nil, errors.Join(fmt.Errorf("the file's named streams have more than %d bytes", maxStreamBytes), file.Close())
	}
	err = readAndClose(file, func(chunk []byte) error {
		data = append(data, chunk...)
		return nil
	})
	return data, err
}

// readAndClose passes the data to consume in order. It fails with errChangedDuringRead if that may be a mix of two states.
func readAndClose(file *remote.File, consume func(chunk []byte) error) error {
	defer file.Close()
	opened := file.Info
	for offset := int64(0); offset < opened.Size; {
		chunk, err := file.Read(offset, opened.Size-offset)
		if err != nil || len(chunk) == 0 {
			return cmp.Or(err, errChangedDuringRead)
		}
		if err := consume(chunk); err != nil {
			return err
		}
		offset += int64(len(chunk))
	}
	if err := file.Close(); err != nil {
		return err
	}
	if closed := file.Info; closed.Size != opened.Size || closed.WriteTime != opened.WriteTime {
		return errChangedDuringRead
	}
	return nil
}

// readData completes f.state and closes the file. consume may be nil.
func (f *openFile) readData(consume func(chunk []byte) error) error {
	if f.state.IsDirectory {
		return f.Close()
	}
	hash := sha256.New()
	err := readAndClose(f.File, func(chunk []byte) error {
		if hash.Write(chunk); consume == nil {
			return nil
		}
		return consume(chunk)
	})
	f.state.Content.Data = digest(hash.Sum(nil))
	return err
}

// readFile reads all of path, and closes it.
func readFile(share *remote.Share, path string) (*openFile, error) {
	file, err := inspectFile(share, path)
	if err != nil {
		return nil, err
	}
	return file, file.readData(nil)
}

func (f *openFile) getIdentity() sourceIdentity { return sourceIdentity{f.FileID, f.Info.ChangeTime} }

// getBasic returns the times and attributes to set on a copy of f.
func (f *openFile) getBasic() remote.Basic {
	// A time before 1601 would have a special meaning.
	return remote.Basic{
		CreationTime: max(f.state.Basic.CreationTime, 0), AccessTime: max(f.Info.AccessTime, 0), WriteTime: max(f.state.Basic.WriteTime, 0),
		Attributes: cmp.Or(f.state.Basic.Attributes, fscc.AttributeNormal),
	}
}

func (f *openFile) encodeDescriptor() []byte { return requestAutoInheritance(f.Descriptor).Encode() }

// checkCopy returns an error that names a part in which copied differs from source.
func checkCopy(source, copied fileState) error {
	var part string
	switch {
	case source.IsDirectory != copied.IsDirectory || source.Content != copied.Content:
		part = "data, named streams or extended attributes"
	case source.Descriptor != copied.Descriptor:
		part = "owner or ACL"
	case source.Basic.Attributes != copied.Basic.Attributes:
		part = fmt.Sprintf("attributes (%#x, expected %#x)", copied.Basic.Attributes, source.Basic.Attributes)
	case source.Basic.WriteTime > 0 && source.Basic.WriteTime != copied.Basic.WriteTime:
		part = "write time"
	case source.Basic.CreationTime > 0 && source.Basic.CreationTime != copied.Basic.CreationTime:
		part = "creation time"
	default:
		return nil
	}
	return fmt.Errorf("the copy differs from the source in its %s", part)
}

package index

import (
	"bytes"
	"encoding/binary"

	"sitefs/internal/filesystem/namespace"
	"sitefs/internal/storage/record"
)

// Files and directories have a handwritten encoding: the digest needs one that never varies, and
// the rows are half the size of their protobuf form.

// The first byte of a row of the children or tombstones table.
const (
	childFile = iota
	childDirectory
)

// The flags of a version.
const (
	flagTombstone = 1 << iota
	flagMetadata
	flagContent
	flagLocation
	flagAdopted
	flagDerivedHash // The hash is namespace.HashAdoptedContent of the location, and is omitted.
	flagRareFields  // Streams, renamed_from and conflict_of follow.
	flagReplaced
	flagStoredWhenRenamed
	flagRemoval // A directory row ends with the time and user of its removal.
	flagRenamed
	flagOwnAuthor // The author has the version's user and site, so only its device ID is stored.
	flagExtensions
)

// maxReplacedDepth bounds recursion. A tombstone's replaced version is live, so the depth is 1.
const maxReplacedDepth = 4

func selectFlag(isSet bool, flag uint64) uint64 {
	if isSet {
		return flag
	}
	return 0
}

// encoder encodes rows. internDescriptor returns the ID of a security descriptor, 0 if it is empty.
type encoder struct{ internDescriptor func([]byte) uint64 }

// decoder decodes one row. The messages do not alias the row.
type decoder struct {
	parser
	rows *rowReader
}

func (e encoder) encodeEntry(entry *record.Entry, foldedName string) []byte {
	row := append(make([]byte, 0, 192), childFile)
	row = binary.AppendUvarint(binary.AppendUvarint(row, entry.Generation), entry.Sequence)
	row = e.appendVersion(row, entry.Version, foldedName, 0)
	return appendToken(appendToken(row, entry.Etag), entry.VersionId)
}

func (d *decoder) readEntry(key namespace.Key) *record.Entry {
	if d.readUvarint() != childFile {
		d.failMalformed()
	}
	entry := &record.Entry{DirectoryId: key.DirectoryID, Generation: d.readUvarint(), Sequence: d.readUvarint()}
	entry.Version = d.readVersion(key.Name, 0)
	entry.Etag, entry.VersionId = d.readToken(), d.readToken()
	return entry
}

// parseLastSave returns the sequence and save time in the row of an entry, without decoding what follows them.
func parseLastSave(key namespace.Key, row []byte) (sequence uint64, saveTime int64, _ error) {
	p := parser{data: row}
	for range 3 { // The kind, generation and sequence.
		sequence = p.readUvarint()
	}
	p.readUvarint() // The flags.
	for range 2 {   // The site and user.
		p.readRaw(p.readUvarint())
	}
	p.readSpelling(key.Name)
	p.readFixed() // The save ID.
	saveTime = int64(p.readFixed())
	return sequence, saveTime, p.err
}

func (e encoder) appendVersion(row []byte, version *record.Version, foldedName string, depth int) []byte {
	content, location := version.Content, version.Content.GetLocation()
	flags := selectFlag(version.IsTombstone, flagTombstone) | selectFlag(version.Metadata != nil, flagMetadata) |
		selectFlag(content != nil, flagContent) | selectFlag(location != nil, flagLocation) | selectFlag(location.GetIsAdopted(), flagAdopted) |
		selectFlag(location.GetIsAdopted() && bytes.Equal(content.Hash, namespace.HashAdoptedContent(location.Key, location.VersionId)), flagDerivedHash) |
		selectFlag(len(version.Streams)+len(version.RenamedFrom)+len(version.ConflictOf) > 0, flagRareFields) |
		selectFlag(version.Replaced != nil && depth < maxReplacedDepth, flagReplaced) | selectFlag(version.WasStoredWhenRenamed, flagStoredWhenRenamed) |
		selectFlag(version.IsRenamed, flagRenamed)
	extended := version
	if author := version.Author; author != nil && author.User == version.User && author.Site == version.Site && author.SaveTime == 0 {
		flags |= flagOwnAuthor
		extended = namespace.CopyVersion(version)
		extended.Author = nil
	}
	extensions := encodeExtensions(listVersionParts(extended))
	flags |= selectFlag(extensions != nil, flagExtensions)
	row = appendBytes(appendBytes(binary.AppendUvarint(row, flags), version.Site), version.User)
	row = appendSpelling(row, version.Name, foldedName)
	row = binary.LittleEndian.AppendUint64(binary.LittleEndian.AppendUint64(row, version.SaveId), uint64(version.SaveTime))
	if version.Metadata != nil {
		row = e.appendMetadata(row, version.Metadata, version.SaveTime)
	}
	if content != nil {
		row = binary.AppendUvarint(row, uint64(content.Size))
		if location != nil {
			row = appendToken(appendBytes(row, location.Key), location.VersionId)
		}
		if flags&flagDerivedHash == 0 {
			row = appendBytes(row, content.Hash)
		}
	}
	if flags&flagRareFields != 0 {
		row = binary.AppendUvarint(row, uint64(len(version.Streams)))
		for _, stream := range version.Streams {
			row = binary.AppendUvarint(appendBytes(row, stream.GetName()), uint64(stream.GetSize()))
		}
		row = appendBytes(appendBytes(row, version.RenamedFrom), version.ConflictOf)
	}
	if flags&flagOwnAuthor != 0 {
		row = binary.LittleEndian.AppendUint64(row, version.Author.DeviceId)
	}
	row = append(row, extensions...)
	if flags&flagReplaced != 0 {
		row = e.appendVersion(row, version.Replaced, foldedName, depth+1)
	}
	return row
}

func (d *decoder) readVersion(foldedName string, depth int) *record.Version {
	messages := new(struct { // One allocation.
		version  record.Version
		metadata record.Metadata
		content  record.Content
	})
	version, flags := &messages.version, d.readUvarint()
	version.IsTombstone, version.WasStoredWhenRenamed = flags&flagTombstone != 0, flags&flagStoredWhenRenamed != 0
	version.IsRenamed = flags&flagRenamed != 0
	version.Site, version.User, version.Name = d.readString(), d.readString(), d.readSpelling(foldedName)
	version.SaveId, version.SaveTime = d.readFixed(), int64(d.readFixed())
	if flags&flagMetadata != 0 {
		version.Metadata = d.readMetadata(&messages.metadata, version.SaveTime)
	}
	if flags&flagContent != 0 {
		content := &messages.content
		version.Content, content.Size = content, int64(d.readUvarint())
		if flags&flagLocation != 0 {
			content.Location = &record.Location{Key: d.readString(), VersionId: d.readToken(), IsAdopted: flags&flagAdopted != 0}
		}
		if flags&flagDerivedHash == 0 {
			content.Hash = d.readBytes()
		} else {
			content.Hash = namespace.HashAdoptedContent(content.Location.GetKey(), content.Location.GetVersionId())
		}
	}
	if flags&flagRareFields != 0 {
		for range d.readCount() {
			version.Streams = append(version.Streams, &record.Stream{Name: d.readString(), Size: int64(d.readUvarint())})
		}
		version.RenamedFrom, version.ConflictOf = d.readString(), d.readString()
	}
	if flags&flagOwnAuthor != 0 {
		version.Author = &record.Author{User: version.User, DeviceId: d.readFixed(), Site: version.Site}
	}
	if flags&flagExtensions != 0 {
		d.readExtensions(listVersionParts(version))
	}
	if flags&flagReplaced != 0 && depth < maxReplacedDepth {
		version.Replaced = d.readVersion(foldedName, depth+1)
	}
	return version
}

func (e encoder) appendMetadata(row []byte, metadata *record.Metadata, saveTime int64) []byte {
	row = binary.LittleEndian.AppendUint64(row, metadata.FileId)
	row = binary.AppendUvarint(row, uint64(metadata.Attributes))
	row = binary.AppendUvarint(row, e.internDescriptor(metadata.SecurityDescriptor))
	row = appendBytes(row, metadata.ExtendedAttributes)
	row = appendRelative(row, metadata.WriteTime, namespace.ConvertToFileTime(saveTime))
	row = appendRelative(row, metadata.ChangeTime, metadata.WriteTime)
	row = appendRelative(row, metadata.AccessTime, metadata.WriteTime)
	row = appendRelative(row, metadata.CreationTime, metadata.WriteTime)
	row = appendRelative(row, metadata.AttributesStamp, saveTime)
	return appendRelative(row, metadata.SecurityStamp, metadata.AttributesStamp)
}

func (d *decoder) readMetadata(metadata *record.Metadata, saveTime int64) *record.Metadata {
	metadata.FileId, metadata.Attributes = d.readFixed(), uint32(d.readUvarint())
	descriptor, err := d.rows.getDescriptor(d.readUvarint())
	if err != nil {
		d.fail(err)
	}
	metadata.SecurityDescriptor, metadata.ExtendedAttributes = descriptor, d.readBytes()
	metadata.WriteTime = d.readRelative(namespace.ConvertToFileTime(saveTime))
	metadata.ChangeTime = d.readRelative(metadata.WriteTime)
	metadata.AccessTime = d.readRelative(metadata.WriteTime)
	metadata.CreationTime = d.readRelative(metadata.WriteTime)
	metadata.AttributesStamp = d.readRelative(saveTime)
	metadata.SecurityStamp = d.readRelative(metadata.AttributesStamp)
	return metadata
}

func (e encoder) encodeDirectory(directory *record.Directory) []byte {
	hasRemoval := directory.RemovalTime != 0 || directory.RemovedBy != ""
	flags := selectFlag(directory.IsRemoved, flagTombstone) | selectFlag(directory.Metadata != nil, flagMetadata) | selectFlag(hasRemoval, flagRemoval)
	extensions := encodeExtensions(listDirectoryParts(directory))
	flags |= selectFlag(extensions != nil, flagExtensions)
	row := binary.AppendUvarint(make([]byte, 0, 128), flags)
	row = binary.AppendUvarint(binary.LittleEndian.AppendUint64(row, directory.ParentId), directory.LastMoveId)
	row = appendBytes(appendBytes(row, directory.Name), directory.Site)
	if directory.Metadata != nil {
		row = e.appendMetadata(row, directory.Metadata, 0)
	}
	row = binary.AppendUvarint(row, uint64(len(directory.Streams)))
	for _, stream := range directory.Streams {
		row = appendBytes(appendBytes(row, stream.GetName()), stream.GetData())
	}
	if hasRemoval {
		row = appendBytes(binary.LittleEndian.AppendUint64(row, uint64(directory.RemovalTime)), directory.RemovedBy)
	}
	return append(row, extensions...)
}

func (d *decoder) readDirectory(id uint64) *record.Directory {
	flags := d.readUvarint()
	directory := &record.Directory{
		Id: id, IsRemoved: flags&flagTombstone != 0, ParentId: d.readFixed(), LastMoveId: d.readUvarint(), Name: d.readString(), Site: d.readString(),
	}
	if flags&flagMetadata != 0 {
		directory.Metadata = d.readMetadata(new(record.Metadata), 0)
	}
	for range d.readCount() {
		directory.Streams = append(directory.Streams, &record.InlineStream{Name: d.readString(), Data: d.readBytes()})
	}
	if flags&flagRemoval != 0 {
		directory.RemovalTime, directory.RemovedBy = int64(d.readFixed()), d.readString()
	}
	if flags&flagExtensions != 0 {
		d.readExtensions(listDirectoryParts(directory))
	}
	return directory
}

func encodeSubdirectory(id uint64) []byte {
	return binary.LittleEndian.AppendUint64([]byte{childDirectory}, id)
}

// parseSubdirectory returns the directory ID in a row of the children table, or 0 for a file.
func parseSubdirectory(row []byte) uint64 {
	if len(row) != 9 || row[0] != childDirectory {
		return 0
	}
	return binary.LittleEndian.Uint64(row[1:])
}

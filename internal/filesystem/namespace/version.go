package namespace

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"slices"
	"time"

	"sitefs/internal/storage/record"
)

// IsLive reports whether version is neither nil nor a tombstone.
func IsLive(version *record.Version) bool { return version != nil && !version.IsTombstone }

// GetLastLive returns version or, for a tombstone, the version it replaced.
func GetLastLive(version *record.Version) *record.Version {
	if version.GetIsTombstone() {
		return version.Replaced
	}
	return version
}

// IsLater orders versions by save time, then site, then save ID.
func IsLater(a, b *record.Version) bool {
	return cmp.Or(cmp.Compare(a.GetSaveTime(), b.GetSaveTime()), cmp.Compare(a.GetSite(), b.GetSite()),
		cmp.Compare(a.GetSaveId(), b.GetSaveId())) > 0
}

// HaveSameContent reports whether both versions are live and are known to have equal data and streams.
func HaveSameContent(a, b *record.Version) bool {
	if !IsLive(a) || !IsLive(b) {
		return false
	}
	hash, localID := a.Content.GetHash(), a.Content.GetLocalId()
	haveSameBytes := len(hash) > 0 && bytes.Equal(hash, b.Content.GetHash()) || localID != 0 && localID == b.Content.GetLocalId()
	return haveSameBytes && slices.EqualFunc(a.Streams, b.Streams, func(a, b *record.Stream) bool {
		return a.GetName() == b.GetName() && a.GetSize() == b.GetSize()
	})
}

// DataSize returns the size of the file's data, without its named streams.
func DataSize(version *record.Version) int64 {
	size := version.GetContent().GetSize()
	for _, stream := range version.GetStreams() {
		size -= stream.GetSize()
	}
	return size
}

// HashAdoptedContent returns the content hash of one version of a plain object.
func HashAdoptedContent(key, versionID string) []byte {
	hash := sha256.Sum256([]byte("sitefs adopted\x00" + versionID + "\x00" + key))
	return hash[:]
}

// NewEntry returns the outcome that describes an entry object.
func NewEntry(header *record.EntryHeader, etag, versionID string) *record.Entry {
	return &record.Entry{
		DirectoryId: header.DirectoryId, Version: header.Head, Generation: header.Generation,
		Etag: etag, VersionId: versionID, ParentSaveId: header.ParentSaveId,
	}
}

// CompareKeys orders keys by directory ID, then by name.
func CompareKeys(a, b Key) int {
	return cmp.Or(cmp.Compare(a.DirectoryID, b.DirectoryID), cmp.Compare(a.Name, b.Name))
}

// GetEntryKey returns the key of entry.
func GetEntryKey(entry *record.Entry) Key { return NewKey(entry.DirectoryId, entry.Version.GetName()) }

// GetNameKey returns the key of name, or the zero key if it is nil.
func GetNameKey(name *record.FileName) Key { return NewKey(name.GetDirectoryId(), name.GetName()) }

// GetDirectoryKey returns the key of directory in its parent.
func GetDirectoryKey(directory *record.Directory) Key {
	return NewKey(directory.ParentId, directory.Name)
}

// LocateVersion returns the head of entry, with a location in each content that refers to the entry
// object itself. It returns nil if entry is nil.
func LocateVersion(entry *record.Entry) *record.Version {
	version := entry.GetVersion()
	if !needsLocation(version) {
		return version
	}
	return setLocation(version, &record.Location{Key: GetEntryKey(entry).ObjectKey(), VersionId: entry.VersionId})
}

func needsLocation(version *record.Version) bool {
	return version != nil && (isUnlocated(version.Content) || needsLocation(version.Replaced))
}

func isUnlocated(content *record.Content) bool {
	return content != nil && content.Location == nil && content.LocalId == 0
}

func setLocation(version *record.Version, location *record.Location) *record.Version {
	if !needsLocation(version) {
		return version
	}
	version = CopyVersion(version)
	if content := version.Content; isUnlocated(content) {
		version.Content = &record.Content{Size: content.Size, Hash: content.Hash, Location: location}
	}
	version.Replaced = setLocation(version.Replaced, location)
	return version
}

// CopyVersion returns a shallow copy of version, which is much cheaper than proto.Clone.
func CopyVersion(version *record.Version) *record.Version {
	return &record.Version{
		SaveId: version.SaveId, Name: version.Name, IsTombstone: version.IsTombstone, Site: version.Site, User: version.User,
		SaveTime: version.SaveTime, Metadata: version.Metadata, Content: version.Content, Streams: version.Streams,
		Replaced: version.Replaced, RenamedFrom: version.RenamedFrom, WasStoredWhenRenamed: version.WasStoredWhenRenamed,
		FollowsHandoff: version.FollowsHandoff, UneditedDataIds: version.UneditedDataIds, HasStoredFileId: version.HasStoredFileId,
		UnchangedFields: version.UnchangedFields, PreviousNames: version.PreviousNames, Predecessors: version.Predecessors,
		ConflictOf: version.ConflictOf, IsRenamed: version.IsRenamed, DocumentNames: version.DocumentNames,
		Author: version.Author, MovedTo: version.MovedTo, MovedFrom: version.MovedFrom,
		DataId: version.DataId, LineId: version.LineId, PossiblyOverwrittenSaveId: version.PossiblyOverwrittenSaveId,
		ShownTime: version.ShownTime, AcceptTime: version.AcceptTime, IsConfirmation: version.IsConfirmation,
		RenamesParent: version.RenamesParent, RacesRename: version.RacesRename, SeenSequence: version.SeenSequence,
		ReplacedDescriptor: version.ReplacedDescriptor,
	}
}

const unixEpochFileTime = 116444736000000000

// ConvertFromFileTime converts a time of record.Metadata. The value 0, which means unknown, gives the Unix epoch.
func ConvertFromFileTime(fileTime int64) time.Time {
	const intervalsPerSecond = 10_000_000
	elapsed := cmp.Or(fileTime, unixEpochFileTime) - unixEpochFileTime
	return time.Unix(elapsed/intervalsPerSecond, elapsed%intervalsPerSecond*100)
}

// ConvertToFileTime converts Unix nanoseconds to the unit of record.Metadata.
func ConvertToFileTime(unixNanoseconds int64) int64 {
	return unixNanoseconds/100 + unixEpochFileTime
}

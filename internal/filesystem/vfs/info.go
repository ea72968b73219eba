package vfs

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"sitefs/internal/filesystem/namespace"
	"sitefs/internal/replication/replica"
	"sitefs/internal/storage/record"
)

func toFileTime(instant time.Time) int64 { return namespace.ConvertToFileTime(instant.UnixNano()) }

// Stat implements FileSystem.
func (v *Volume) Stat(client Client, path string) (info Info, err error) {
	if err := validatePath(path); err != nil {
		return Info{}, err
	}
	err = v.readIn(v.preloadPath(path).DirectoryID, func(view *replica.View) error {
		target, err := v.resolveAndLock(view, client, path, false)
		if err != nil {
			return err
		}
		requestedKey := target.key
		if target.child, err = v.resolveExchangedName(view, client, target.child); err != nil {
			return err
		}
		var exists bool
		if info, exists = v.describeName(client, target.shown, v.findShownFile(target.key, target.shown.Version)); !exists {
			return ErrNotFound
		}
		err = cmp.Or(v.addDerivedInfo(view, target.key.DirectoryID, &info), v.describeFallback(view, client, target.key.DirectoryID, &info))
		if err == nil && (target.key != requestedKey || info.IsDirectory && path != "") {
			err = v.exchangeListedName(view, client, target.key.DirectoryID, &info, false)
		}
		return err
	})
	return info, err
}

// addDerivedInfo completes the description of an entry of parentID with what is not stored.
func (v *Volume) addDerivedInfo(view *replica.View, parentID uint64, info *Info) (err error) {
	info.ListedName, err = v.getListedName(view, parentID, info.Name)
	if err != nil || !info.IsDirectory {
		return err
	}
	return addDirectoryTimes(view, info)
}

// describeUnsaved describes a stream of file with its unsaved changes, if it has any that client sees. It needs node.mu.
func (v *Volume) describeUnsaved(file *node, client Client, stream string, shown *record.Version) (info Info, exists bool) {
	b := v.findClientBranch(file, client, stream, shown, true)
	if b != nil && b.findDeviceSession("", client) == nil {
		b = v.findClientBranch(file, client, stream, shown, false)
	}
	if b == nil {
		return Info{}, false
	}
	return b.describe(shown, client), true
}

// describeName describes what a name shows to client, with the unsaved changes of file, which may be nil.
func (v *Volume) describeName(client Client, shown replica.Node, file *node) (info Info, exists bool) {
	if file != nil && shown.Directory == nil {
		isOwnVersion := namespace.IsLive(shown.Version) && file.ownsVersion(shown.Version)
		file.mu.Lock()
		defer file.mu.Unlock()
		if info, exists = v.describeUnsaved(file, client, "", shown.Version); exists {
			// Another site may have renamed the file, and the file ID went with it.
			if !isOwnVersion && !file.getDirtyBranch().isNew {
				info.FileID = namespace.DeriveFileID(info.FileID, file.key)
			}
			return info, true
		}
	}
	info, exists = describeShown(shown)
	v.describeHoles(&info, shown.Version)
	return info, exists
}

func describeShown(shown replica.Node) (info Info, exists bool) {
	if shown.Directory != nil {
		return describeDirectory(shown.Directory), true
	}
	if !namespace.IsLive(shown.Version) {
		return Info{}, false
	}
	return describeVersion(shown.Version), true
}

func describeMetadata(name string, metadata *record.Metadata) Info {
	return Info{
		Name: name, FileID: metadata.GetFileId(), Attributes: metadata.GetAttributes(),
		CreationTime: metadata.GetCreationTime(), AccessTime: metadata.GetAccessTime(),
		WriteTime: metadata.GetWriteTime(), ChangeTime: metadata.GetChangeTime(),
		SecurityDescriptor: metadata.GetSecurityDescriptor(), ExtendedAttributes: metadata.GetExtendedAttributes(),
	}
}

func describeVersion(version *record.Version) Info {
	info := describeMetadata(version.Name, version.Metadata)
	info.Size, info.Streams = namespace.DataSize(version), describeStreams(version.Streams)
	return info
}

func describeStreams(streams []*record.Stream) (infos []StreamInfo) {
	for _, stream := range streams {
		infos = append(infos, StreamInfo{stream.Name, stream.Size})
	}
	return infos
}

func describeDirectory(directory *record.Directory) Info {
	info := describeMetadata(directory.Name, directory.Metadata)
	info.FileID, info.IsDirectory = directory.Id, true
	for _, stream := range directory.Streams {
		info.Streams = append(info.Streams, StreamInfo{stream.Name, int64(len(stream.Data))})
	}
	return info
}

// SelectStream sets Size to that of a named stream, and reports whether the stream exists.
func (info *Info) SelectStream(name string) bool {
	if name == "" {
		return true
	}
	info.RemoveFallback()
	info.Size = 0
	index := slices.IndexFunc(info.Streams, func(stream StreamInfo) bool { return namespace.IsSameName(stream.Name, name) })
	if index >= 0 {
		info.Size = info.Streams[index].Size
	}
	return index >= 0
}

func (v *Volume) newMetadata(options OpenOptions) *record.Metadata {
	now := toFileTime(v.now())
	return &record.Metadata{
		Attributes: options.Attributes, SecurityDescriptor: slices.Clone(options.SecurityDescriptor),
		CreationTime: now, AccessTime: now, WriteTime: now, ChangeTime: now,
	}
}

func cloneMetadata(metadata *record.Metadata) *record.Metadata {
	if metadata == nil {
		return &record.Metadata{}
	}
	return proto.CloneOf(metadata)
}

// withContentTimes returns metadata with the times that writing changes taken from source.
func withContentTimes(metadata, source *record.Metadata) *record.Metadata {
	metadata = cloneMetadata(metadata)
	metadata.AccessTime, metadata.WriteTime, metadata.ChangeTime = source.GetAccessTime(), source.GetWriteTime(), source.GetChangeTime()
	return metadata
}

func validateMetadataSize(value []byte) error {
	if len(value) > MaxMetadataBytes {
		return fmt.Errorf("%w: security descriptor or extended attributes of %d bytes, expected at most %d", ErrTooLarge, len(value), MaxMetadataBytes)
	}
	return nil
}

func (change MetadataChange) validate() error {
	if change.ExtendedAttributes != nil {
		if err := validateMetadataSize(*change.ExtendedAttributes); err != nil {
			return err
		}
	}
	return validateMetadataSize(change.SecurityDescriptor)
}

// withChangeTime returns change, which also sets the change time to now unless the client controls it.
func (change MetadataChange) withChangeTime(now time.Time) MetadataChange {
	if change.ChangeTime == nil && !change.KeepChangeTime {
		change.ChangeTime = new(toFileTime(now))
	}
	return change
}

// applyTo returns a changed copy of metadata.
func (change MetadataChange) applyTo(metadata *record.Metadata) *record.Metadata {
	metadata = cloneMetadata(metadata)
	assignIfSet(&metadata.Attributes, change.Attributes)
	assignIfSet(&metadata.CreationTime, change.CreationTime)
	assignIfSet(&metadata.AccessTime, change.AccessTime)
	assignIfSet(&metadata.WriteTime, change.WriteTime)
	assignIfSet(&metadata.ChangeTime, change.ChangeTime)
	if change.ExtendedAttributes != nil {
		metadata.ExtendedAttributes = slices.Clone(*change.ExtendedAttributes)
	}
	if change.SecurityDescriptor != nil {
		metadata.SecurityDescriptor = slices.Clone(change.SecurityDescriptor)
	}
	return metadata
}

func assignIfSet[T any](target, source *T) {
	if source != nil {
		*target = *source
	}
}

package namespace

import (
	"sitefs/internal/filesystem/merge"
	"sitefs/internal/storage/record"
)

// A change that writes no data carries the spelling and the times of its base. It must not undo a racing change of those.

// The bits of Version.unchanged_fields.
const (
	fieldSpelling = 1 << iota
	fieldCreationTime
	fieldAccessTime
	fieldWriteTime
)

// FindUnchangedFields returns the Version.unchanged_fields of version, a change of base, which may be nil.
func FindUnchangedFields(version, base *record.Version) (fields uint32) {
	if !haveSameDataID(version, base) {
		return 0
	}
	next, previous := version.Metadata, base.Metadata
	for bit, isEqual := range [...]bool{
		version.Name == base.Name, next.CreationTime == previous.CreationTime, next.AccessTime == previous.AccessTime, next.WriteTime == previous.WriteTime,
	} {
		if isEqual {
			fields |= 1 << bit
		}
	}
	return fields
}

// ChangesSpelling reports whether version, a change that writes no data, gives its name another spelling.
func ChangesSpelling(version *record.Version) bool {
	return version.UnchangedFields != 0 && version.UnchangedFields&fieldSpelling == 0
}

// haveSameDataID reports whether a and b are live versions of one file with the same write of its data.
func haveSameDataID(a, b *record.Version) bool {
	return IsLive(a) && IsLive(b) && GetDataID(a) == GetDataID(b) && merge.IsSameDocument(a.Metadata, b.Metadata)
}

// InheritUnchangedFields returns version with the values that stored, the head of its name, has in its unchanged fields.
func InheritUnchangedFields(version, stored *record.Version, formatVersion uint32) *record.Version {
	if formatVersion < FormatVersion3 || version.UnchangedFields == 0 || !haveSameDataID(version, stored) {
		return version
	}
	inherited := WithMetadata(version, merge.CopyMetadata(version.Metadata))
	inherited.Metadata.Ancestors = version.Metadata.Ancestors
	copyFields(inherited, stored, version.UnchangedFields)
	return inherited
}

// copyFields modifies destination and its metadata.
func copyFields(destination, source *record.Version, fields uint32) {
	if fields&fieldSpelling != 0 {
		destination.Name = source.Name
	}
	if fields&fieldCreationTime != 0 {
		destination.Metadata.CreationTime = source.Metadata.GetCreationTime()
	}
	if fields&fieldAccessTime != 0 {
		destination.Metadata.AccessTime = source.Metadata.GetAccessTime()
	}
	if fields&fieldWriteTime != 0 {
		destination.Metadata.WriteTime = source.Metadata.GetWriteTime()
	}
}

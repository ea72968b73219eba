package namespace

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"slices"

	"google.golang.org/protobuf/proto"

	"sitefs/internal/storage/record"
)

// DirectoryTimes is what a gateway derives from the changes in a directory, so that they need no feed
// record of their own. The fields are file times, and 0 if there was no such change.
type DirectoryTimes struct {
	// FirstEntryTime and LastEntryTime are when a name was first and last added, removed or renamed.
	FirstEntryTime, LastEntryTime int64
	// SetTime is when a client last set the stored write time.
	SetTime int64
	// LateArrivalTime is shown in place of an earlier LastEntryTime. It does not outrank SetTime.
	LateArrivalTime int64
}

// AddEntryChange always advances LastEntryTime, also for a change that arrives out of order.
func (t *DirectoryTimes) AddEntryChange(fileTime int64) {
	t.LastEntryTime = max(fileTime, t.LastEntryTime+1)
	t.FirstEntryTime = cmp.Or(t.FirstEntryTime, fileTime)
}

// Merge returns the times that result from the changes behind both t and other.
func (t DirectoryTimes) Merge(other DirectoryTimes) DirectoryTimes {
	return DirectoryTimes{
		FirstEntryTime:  cmp.Or(min(t.FirstEntryTime, other.FirstEntryTime), t.FirstEntryTime, other.FirstEntryTime),
		LastEntryTime:   max(t.LastEntryTime, other.LastEntryTime),
		SetTime:         max(t.SetTime, other.SetTime),
		LateArrivalTime: max(t.LateArrivalTime, other.LateArrivalTime),
	}
}

// GetShownEntryTime returns the time that stands for the last entry change.
func (t DirectoryTimes) GetShownEntryTime() int64 { return max(t.LastEntryTime, t.LateArrivalTime) }

// DeriveTime returns the write or access time to show, given the stored one.
func (t DirectoryTimes) DeriveTime(storedTime int64) int64 {
	switch {
	case t.SetTime == 0:
		return max(storedTime, t.GetShownEntryTime())
	case t.LastEntryTime > t.SetTime:
		return t.GetShownEntryTime()
	}
	return storedTime
}

// Encode returns the fields in order, little-endian.
func (t DirectoryTimes) Encode() []byte {
	encoded, _ := binary.Append(nil, binary.LittleEndian, []int64{t.FirstEntryTime, t.LastEntryTime, t.SetTime, t.LateArrivalTime})
	return encoded
}

// DecodeDirectoryTimes returns the zero value for an absent or truncated encoding.
func DecodeDirectoryTimes(encoded []byte) DirectoryTimes {
	var fields [4]int64
	for index := range min(len(fields), len(encoded)/8) {
		fields[index] = int64(binary.LittleEndian.Uint64(encoded[8*index:]))
	}
	return DirectoryTimes{fields[0], fields[1], fields[2], fields[3]}
}

// GetEntryChangeTime returns the file time at which replacing before by after changed their directory,
// or 0 if it did not, as for a write in place (MS-FSA 2.1.5.1.1, 2.1.5.15.12).
func GetEntryChangeTime(before, after *record.Version) int64 {
	saveTime, metadata := ConvertToFileTime(after.GetSaveTime()), after.GetMetadata()
	if IsLive(before) != IsLive(after) {
		return saveTime
	}
	if !IsLive(after) {
		return 0
	}
	// A rename sets the change time to its save time. A write sets it together with the write time.
	isRenamed := metadata.GetChangeTime() == saveTime && metadata.GetWriteTime() != saveTime
	isOtherFile := metadata.GetFileId() != before.Metadata.GetFileId()
	switch {
	case before.SaveId != after.SaveId && (isRenamed || isOtherFile):
		return saveTime
	case before.Name != after.Name:
		return max(saveTime, metadata.GetChangeTime())
	}
	return 0
}

// GetWriteTimeSetTime returns the file time at which the change of a directory from before to after set
// its write time, or 0 if it did not. A change of nothing but times does, even if it repeats the value.
func GetWriteTimeSetTime(before, after *record.Directory) int64 {
	old, next := before.Metadata, after.Metadata
	isEqualStream := func(a, b *record.InlineStream) bool { return proto.Equal(a, b) }
	changesOnlyTimes := old.GetAttributes() == next.GetAttributes() && slices.EqualFunc(before.Streams, after.Streams, isEqualStream) &&
		bytes.Equal(old.GetSecurityDescriptor(), next.GetSecurityDescriptor()) && bytes.Equal(old.GetExtendedAttributes(), next.GetExtendedAttributes())
	setsWriteTime := changesOnlyTimes || old.GetWriteTime() != next.GetWriteTime()
	if !setsWriteTime || old.GetAttributesStamp() == next.GetAttributesStamp() {
		return 0
	}
	return ConvertToFileTime(next.GetAttributesStamp())
}

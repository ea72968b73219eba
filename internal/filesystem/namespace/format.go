package namespace

import (
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	"sitefs/internal/storage/record"
)

// The versions of the apply function and of the shared rows. A volume is at FormatVersion1 until its
// feed has a format_version record.
const (
	FormatVersion1 = 1
	FormatVersion2 = 2
	FormatVersion3 = 3
	FormatVersion4 = 4
	FormatVersion5 = 5
	FormatVersion6 = 6
	// FormatVersion is the highest version that this release implements.
	FormatVersion = FormatVersion6
)

// FirstFormat2Field is the lowest field number, in any message, that version 1 does not know.
const FirstFormat2Field = 40

// NewFormatVersionRecord returns the record that raises a volume to FormatVersion.
func NewFormatVersionRecord() *record.Record { return NewRaiseRecord(FormatVersion) }

// NewRaiseRecord returns the record that raises a volume to formatVersion.
func NewRaiseRecord(formatVersion uint32) *record.Record {
	return &record.Record{Kind: &record.Record_FormatVersion{FormatVersion: formatVersion}}
}

// convertToFormat1 returns the part of change that a version 1 gateway applies, so that the rows of
// old and new gateways stay equal.
func convertToFormat1(change *record.Record) *record.Record {
	switch change.GetKind().(type) {
	case nil, *record.Record_Intent, *record.Record_Report, *record.Record_SiteStatus, *record.Record_ImportedObject:
		return change // Their rows are the messages themselves, unknown fields included.
	}
	change = proto.CloneOf(change)
	clearFormat2Fields(change.ProtoReflect())
	return change
}

func clearFormat2Fields(message protoreflect.Message) {
	message.Range(func(field protoreflect.FieldDescriptor, value protoreflect.Value) bool {
		switch {
		case field.Number() >= FirstFormat2Field:
			message.Clear(field)
		case field.Message() == nil:
		case field.IsList():
			for index := range value.List().Len() {
				clearFormat2Fields(value.List().Get(index).Message())
			}
		default:
			clearFormat2Fields(value.Message())
		}
		return true
	})
}

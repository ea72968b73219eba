package index

import (
	"encoding/binary"
	"fmt"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	"sitefs/internal/filesystem/namespace"
	"sitefs/internal/storage/record"
)

// A row keeps every field from namespace.FirstFormat2Field on as an extension: the number of the part
// that has the fields, counted from 1, and a protobuf message with only those. Part 0 ends the list.

func listVersionParts(version *record.Version) []proto.Message {
	parts := append(make([]proto.Message, 0, 4), version, version.Metadata, version.Content)
	for _, stream := range version.Streams {
		parts = append(parts, stream)
	}
	return append(parts, version.Content.GetLocation())
}

func listDirectoryParts(directory *record.Directory) []proto.Message {
	parts := []proto.Message{directory, directory.Metadata}
	for _, stream := range directory.Streams {
		parts = append(parts, stream)
	}
	return parts
}

// encodeExtensions returns nil if no part has an extension.
func encodeExtensions(parts []proto.Message) (encoded []byte) {
	for index, part := range parts {
		extension := extractExtension(part.ProtoReflect())
		if extension == nil {
			continue
		}
		value, err := proto.MarshalOptions{Deterministic: true}.Marshal(extension.Interface())
		if err != nil { // The part was decoded from a feed batch, so its strings are valid.
			panic(fmt.Sprintf("encode the extension of %T: %v", part, err))
		}
		encoded = appendBytes(binary.AppendUvarint(encoded, uint64(index+1)), value)
	}
	if encoded == nil {
		return nil
	}
	return append(encoded, 0)
}

func extractExtension(part protoreflect.Message) (extension protoreflect.Message) {
	fields := part.Descriptor().Fields()
	for index := range fields.Len() {
		if field := fields.Get(index); field.Number() >= namespace.FirstFormat2Field && part.Has(field) {
			if extension == nil {
				extension = part.New()
			}
			extension.Set(field, part.Get(field))
		}
	}
	return extension
}

func (p *parser) readExtensions(parts []proto.Message) {
	for number := p.readUvarint(); number != 0; number = p.readUvarint() {
		value := p.readRaw(p.readUvarint())
		hasPart := number <= uint64(len(parts)) && parts[number-1].ProtoReflect().IsValid()
		if !hasPart || (proto.UnmarshalOptions{Merge: true}).Unmarshal(value, parts[number-1]) != nil {
			p.failMalformed()
		}
	}
}

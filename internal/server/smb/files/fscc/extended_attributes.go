package fscc

import (
	"slices"
	"strings"

	"sitefs/internal/server/smb/wire"
)

// MaxExtendedAttributesSize limits the encoded extended attributes of one file, as on NTFS.
const MaxExtendedAttributesSize = 65535

// ExtendedAttribute is one FILE_FULL_EA_INFORMATION entry. A list of them is also the stored form.
type ExtendedAttribute struct {
	Flags uint8
	Name  string
	Value []byte
}

// ParseExtendedAttributes decodes a FILE_FULL_EA_INFORMATION list. Values refer to buffer.
func ParseExtendedAttributes(buffer []byte) ([]ExtendedAttribute, wire.Status) {
	var attributes []ExtendedAttribute
	status := visitEntries(buffer, 8, func(entry []byte) wire.Status {
		nameEnd := 8 + int(entry[5])
		valueEnd := nameEnd + 1 + int(wire.Uint16(entry, 6))
		if valueEnd > len(entry) {
			return wire.StatusEAListInconsistent
		}
		name := string(entry[8:nameEnd])
		if name == "" || entry[4]&0x7F != 0 || strings.ContainsFunc(name, isForbiddenInAttributeName) {
			return wire.StatusInvalidEAName
		}
		attributes = append(attributes, ExtendedAttribute{entry[4], name, entry[nameEnd+1 : valueEnd]})
		return wire.StatusSuccess
	})
	return attributes, status
}

func isForbiddenInAttributeName(character rune) bool {
	return character < ' ' || strings.ContainsRune(`\/:*?"<>|,+=[];`, character)
}

// SelectExtendedAttributes returns the attributes that a FILE_GET_EA_INFORMATION list names. An absent
// one has an empty value. A repeated name counts once, which bounds the reply.
func SelectExtendedAttributes(attributes []ExtendedAttribute, nameList []byte) ([]ExtendedAttribute, wire.Status) {
	var selected []ExtendedAttribute
	isSelected := map[string]bool{}
	status := visitEntries(nameList, 5, func(entry []byte) wire.Status {
		if 5+int(entry[4]) > len(entry) {
			return wire.StatusEAListInconsistent
		}
		attribute := ExtendedAttribute{Name: string(entry[5 : 5+int(entry[4])])}
		if index := findAttribute(attributes, attribute.Name); index >= 0 {
			attribute = attributes[index]
		}
		if name := strings.ToUpper(attribute.Name); !isSelected[name] {
			isSelected[name], selected = true, append(selected, attribute)
		}
		return wire.StatusSuccess
	})
	return selected, status
}

func findAttribute(attributes []ExtendedAttribute, name string) int {
	return slices.IndexFunc(attributes, func(attribute ExtendedAttribute) bool { return strings.EqualFold(attribute.Name, name) })
}

func visitEntries(buffer []byte, minimumSize int, visit func(entry []byte) wire.Status) wire.Status {
	if len(buffer) > MaxExtendedAttributesSize {
		return wire.StatusEATooLarge
	}
	for len(buffer) > 0 {
		if len(buffer) < minimumSize {
			return wire.StatusEAListInconsistent
		}
		length := uint64(wire.Uint32(buffer, 0))
		if length == 0 {
			length = uint64(len(buffer))
		}
		if length < uint64(minimumSize) || length > uint64(len(buffer)) {
			return wire.StatusEAListInconsistent
		}
		if status := visit(buffer[:length]); status != wire.StatusSuccess {
			return status
		}
		buffer = buffer[length:]
	}
	return wire.StatusSuccess
}

// AppendTo appends the attribute to a chain with an alignment of 4.
func (a ExtendedAttribute) AppendTo(chain *Chain) {
	chain.BeginEntry()
	entry := wire.AppendUint16(append(chain.Buffer, a.Flags, uint8(len(a.Name))), uint16(len(a.Value)))
	chain.Buffer = append(append(append(entry, a.Name...), 0), a.Value...)
}

// MergeExtendedAttributes applies the encoded list changes to the encoded list current. An empty value
// deletes an attribute.
func MergeExtendedAttributes(current, changes []byte) ([]byte, wire.Status) {
	attributes, status := ParseExtendedAttributes(current)
	if status != wire.StatusSuccess {
		return nil, wire.StatusFileCorruptError
	}
	changed, status := ParseExtendedAttributes(changes)
	if status != wire.StatusSuccess {
		return nil, status
	}
	for _, attribute := range changed {
		if index := findAttribute(attributes, attribute.Name); index >= 0 {
			attributes = slices.Delete(attributes, index, index+1)
		}
		if len(attribute.Value) > 0 {
			attributes = append(attributes, attribute)
		}
	}
	chain := Chain{Alignment: 4}
	for _, attribute := range attributes {
		attribute.AppendTo(&chain)
	}
	if len(chain.Buffer) > MaxExtendedAttributesSize {
		return nil, wire.StatusEATooLarge
	}
	return chain.Buffer, wire.StatusSuccess
}

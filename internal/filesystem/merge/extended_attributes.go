package merge

import (
	"encoding/binary"
	"maps"
	"math"
	"slices"

	"sitefs/internal/storage/record"
)

// Metadata.extended_attributes is a list of FILE_FULL_EA_INFORMATION entries (MS-FSCC 2.4.15).
const (
	nextOffsetBytes      = 4
	attributeHeaderBytes = 8
	attributeAlignment   = 4
)

// ExtendedAttributes merges those of local and remote by their names, which foldName normalizes. isMerged is false
// if only one side has changed them, or if a list is malformed or too large. The result of Metadata then stands.
func ExtendedAttributes(local, remote *record.Metadata, mayBeRepeated bool, foldName func(string) string) (merged []byte, isMerged bool) {
	if len(local.GetAncestors()) == 0 || remote == nil || mayBeRepeated && remote.AttributesStamp >= local.AttributesStamp {
		return nil, false
	}
	bases := slices.DeleteFunc(listBases(local, remote), func(base *record.Metadata) bool {
		return slices.Equal(base.ExtendedAttributes, local.ExtendedAttributes)
	})
	if len(bases) == 0 || slices.Equal(local.ExtendedAttributes, remote.ExtendedAttributes) {
		return nil, false
	}
	localEntries, entries := splitAttributes(local.ExtendedAttributes, foldName), splitAttributes(remote.ExtendedAttributes, foldName)
	for _, base := range bases {
		baseEntries := splitAttributes(base.ExtendedAttributes, foldName)
		if localEntries == nil || entries == nil || baseEntries == nil {
			return nil, false
		}
		applyEntryChanges(entries, baseEntries, localEntries)
	}
	merged = joinAttributes(entries)
	return merged, len(merged) <= math.MaxUint16
}

// ApplyExtendedAttributeChanges returns target with the changes from base to edited. It returns target as it is if a
// list is malformed or the result too large.
func ApplyExtendedAttributeChanges(target, base, edited []byte, foldName func(string) string) []byte {
	entries, baseEntries, editedEntries := splitAttributes(target, foldName), splitAttributes(base, foldName), splitAttributes(edited, foldName)
	if entries == nil || baseEntries == nil || editedEntries == nil {
		return target
	}
	applyEntryChanges(entries, baseEntries, editedEntries)
	if merged := joinAttributes(entries); len(merged) <= math.MaxUint16 {
		return merged
	}
	return target
}

func applyEntryChanges(entries, base, edited map[string]string) {
	// A write outranks a removal.
	maps.DeleteFunc(entries, func(name, entry string) bool { return edited[name] == "" && entry == base[name] })
	for _, name := range slices.Sorted(maps.Keys(edited)) {
		if edited[name] != base[name] {
			entries[name] = edited[name]
		}
	}
}

// splitAttributes returns the entries of list, without their offsets, by folded name. It returns nil if list is malformed.
func splitAttributes(list []byte, foldName func(string) string) map[string]string {
	entries := map[string]string{}
	for len(list) > 0 {
		if len(list) < attributeHeaderBytes {
			return nil
		}
		nameEnd := attributeHeaderBytes + int(list[5])
		end, nextOffset := nameEnd+1+int(binary.LittleEndian.Uint16(list[6:])), int(binary.LittleEndian.Uint32(list))
		if nextOffset == 0 {
			nextOffset = len(list)
		}
		if end > nextOffset || nextOffset > len(list) {
			return nil
		}
		entries[foldName(string(list[attributeHeaderBytes:nameEnd]))] = string(list[nextOffsetBytes:end])
		list = list[nextOffset:]
	}
	return entries
}

func joinAttributes(entries map[string]string) (list []byte) {
	for index, name := range slices.Sorted(maps.Keys(entries)) {
		entry, nextOffset := []byte(entries[name]), 0
		if index < len(entries)-1 {
			entry = append(entry, make([]byte, -len(entry)&(attributeAlignment-1))...)
			nextOffset = nextOffsetBytes + len(entry)
		}
		list = append(binary.LittleEndian.AppendUint32(list, uint32(nextOffset)), entry...)
	}
	return list
}

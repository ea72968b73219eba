package vfs

import (
	"bytes"

	"sitefs/internal/filesystem/namespace"
	"sitefs/internal/storage/record"
)

func isSameVersion(a, b *record.Version) bool {
	return a.GetSaveId() == b.GetSaveId() || namespace.HaveSameContent(a, b)
}

// haveSameData reports whether a and b are known, without reading them, to have equal unnamed streams.
func (v *Volume) haveSameData(a, b *record.Version) bool {
	return a.GetSaveId() == b.GetSaveId() || namespace.GetDataID(a) == namespace.GetDataID(b) || v.isSameContent(a.GetContent(), b.GetContent())
}

// isSameContent also recognizes a local save that has been stored since.
func (v *Volume) isSameContent(a, b *record.Content) bool {
	if a == nil || a.Size != b.GetSize() {
		return false
	}
	if a.LocalId != 0 && a.LocalId == b.GetLocalId() {
		return true
	}
	hash := v.config.Cache.GetHash(a)
	return len(hash) > 0 && bytes.Equal(hash, v.config.Cache.GetHash(b))
}

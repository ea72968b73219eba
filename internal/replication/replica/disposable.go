package replica

import (
	"sitefs/internal/filesystem/conflict"
	"sitefs/internal/filesystem/namespace"
	"sitefs/internal/storage/record"
)

// ClassifyName is conflict.ClassifyName for version at key, with the exception of namespace.ListLockedNames.
func (v *View) ClassifyName(key namespace.Key, version *record.Version) conflict.NameClass {
	class := conflict.ClassifyName(key.Name, version)
	lockedNames := namespace.ListLockedNames(key.Name)
	if lockedNames == nil || class != conflict.NameAuxiliary {
		return class
	}
	for _, name := range lockedNames {
		// After an error, the file gets the protection of a document.
		if node, err := v.Lookup(namespace.Key{DirectoryID: key.DirectoryID, Name: name}); err == nil && (node.Version != nil || node.Directory != nil) {
			return class
		}
	}
	return conflict.NameDocument
}

// IsDisposable is namespace.IsDisposable with the exception of ClassifyName.
func (v *View) IsDisposable(key namespace.Key, version *record.Version) bool {
	return v.ClassifyName(key, version) == conflict.NameAuxiliary
}

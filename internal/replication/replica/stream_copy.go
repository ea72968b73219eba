package replica

import (
	"sitefs/internal/filesystem/namespace"
	"sitefs/internal/storage/record"
)

// AddStreamConflictCopy is AddConflictCopy for a version of which a merge replaces only a named stream.
func (t *Transaction) AddStreamConflictCopy(directoryID uint64, version *record.Version) (string, error) {
	copied := namespace.CopyForStreamConflict(version)
	// The merged file keeps the data of version, and may need a conflict copy of its own.
	if namespace.GetDataID(version) == version.SaveId {
		copied.DataId = namespace.DeriveFileID(version.SaveId, namespace.Key{})
	}
	return t.AddConflictCopy(directoryID, copied)
}

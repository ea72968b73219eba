package replica

import (
	"cmp"

	"sitefs/internal/filesystem/namespace"
	"sitefs/internal/storage/record"
)

// GetStoredDirectoryTimes returns the times that the feed has given to a directory.
func (v *View) GetStoredDirectoryTimes(id uint64) (namespace.DirectoryTimes, error) {
	times, err := v.replica.config.Index.GetDirectoryTimes(id)
	if err != nil || !v.replica.hasEarlyOutcomeIn(id) {
		return times, err
	}
	return v.replica.addEarlyTimes(id, times)
}

// VisitTimeChanges calls visit with what each staged change will add to a directory's times once it is stored.
func (t *Transaction) VisitTimeChanges(visit func(directoryID uint64, added namespace.DirectoryTimes)) error {
	for _, change := range t.changes {
		if file := change.GetFile(); file != nil {
			shown, err := t.Lookup(GetKey(file))
			if err != nil {
				return err
			}
			visit(file.DirectoryId, namespace.DirectoryTimes{LastEntryTime: namespace.GetEntryChangeTime(shown.Version, file.Version)})
		}
		operation := change.GetDirectoryOperation()
		if operation == nil {
			continue
		}
		before, err := t.GetDirectory(operation.DirectoryId)
		if err != nil {
			return err
		}
		if operation.Kind == record.DirectoryOperation_KIND_SET_METADATA {
			after := &record.Directory{Metadata: operation.Metadata, Streams: operation.Streams}
			visit(operation.DirectoryId, namespace.DirectoryTimes{SetTime: namespace.GetWriteTimeSetTime(before, after)})
			continue
		}
		entryTime := cmp.Or(operation.Metadata.GetCreationTime(), namespace.ConvertToFileTime(operation.Time))
		for _, parentID := range [...]uint64{before.GetParentId(), operation.ParentId} {
			if parentID != 0 {
				visit(parentID, namespace.DirectoryTimes{LastEntryTime: entryTime})
			}
		}
	}
	return nil
}

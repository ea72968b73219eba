package replica

import "sitefs/internal/filesystem/namespace"

// AwaitStagedCopy makes a later write to key in this transaction wait for the last conflict copy that it has staged, if any.
// That is the copy of the content at key, which belongs to another name.
func (t *Transaction) AwaitStagedCopy(key namespace.Key) {
	key.DirectoryID = t.ResolveDirectoryID(key.DirectoryID)
	for _, change := range t.changes {
		if !change.GetFile().GetIsConflictCopy() {
			continue
		}
		if t.copyIDs == nil {
			t.copyIDs = map[namespace.Key]uint64{}
		}
		t.copyIDs[key] = change.Id
	}
}

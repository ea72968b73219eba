package replica

import (
	"sitefs/internal/filesystem/merge"
	"sitefs/internal/filesystem/namespace"
	"sitefs/internal/storage/record"
)

// SaveRestoredFile is SaveFile for a new file with content that had the metadata source at sourceKey. The descriptor of draft
// must account for the revocations on that document that this site shows. Those that it has not received reach the new file.
func (t *Transaction) SaveRestoredFile(directoryID uint64, draft *record.Version, sourceKey namespace.Key, source *record.Metadata) (*record.Version, error) {
	if t.FormatVersion() < namespace.FormatVersion5 {
		return t.SaveFile(directoryID, draft)
	}
	sourceKey.DirectoryID = t.ResolveDirectoryID(sourceKey.DirectoryID)
	shown, err := t.Lookup(sourceKey)
	if err != nil {
		return nil, err
	}
	if last := namespace.GetLastLive(shown.Version).GetMetadata(); merge.IsSameDocument(last, source) {
		source = last
	}
	if source, err = t.ApplyDocumentRevocations(source, shown.Version); err != nil {
		return nil, err
	}
	origin := merge.NewRestoredOrigin(draft.Metadata, source)
	origin.Inheritance = t.DescribeInheritance(t.ResolveDirectoryID(directoryID), draft.Metadata, nil)
	return t.saveDraft(directoryID, draft, nil, namespace.GetAuthor(draft), origin)
}

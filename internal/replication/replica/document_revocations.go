package replica

import (
	"cmp"

	"sitefs/internal/filesystem/merge"
	"sitefs/internal/filesystem/namespace"
	"sitefs/internal/storage/record"
)

// ApplyDocumentRevocations returns metadata, that of an unsaved draft, without what has been revoked on its document under
// any name. shown is what the name of the draft shows. The result is metadata itself if it lacks no revocation.
func (v *View) ApplyDocumentRevocations(metadata *record.Metadata, shown *record.Version) (*record.Metadata, error) {
	_, renamed, err := v.FindRenamedFile(metadata, shown.GetMovedTo())
	for _, version := range []*record.Version{namespace.GetLastLive(shown), renamed.Version} {
		if merge.IsSameDocument(version.GetMetadata(), metadata) {
			metadata = merge.LineageRule.Apply(metadata, version.Metadata)
		}
	}
	reader := v.replica.newFileReader()
	metadata = merge.LineageRule.Apply(metadata, reader.GetLineageRevocations(merge.GetDocumentID(metadata)).GetRevocations())
	return metadata, cmp.Or(err, reader.err)
}

package namespace

import (
	"sitefs/internal/merge"
	"sitefs/internal/record"
)

// A site that was cut off can bring a file back after another file has taken its name, or after its tombstone
// was collected. So the revocations of a file outlive it, under its file ID and under its document and name.

func getDocumentNameID(metadata *record.Metadata, key Key) uint64 {
	return ^DeriveFileID(merge.GetDocumentID(metadata), key)
}

// keepRevocations stores the revocations of metadata, a state of the file at key, unless successor has them.
// Either may be nil.
func (a applier) keepRevocations(key Key, metadata, successor *record.Metadata) {
	if !merge.IsSameDocument(metadata, successor) {
		successor = nil
	}
	// A stale change at other names finds a revocation only by its file ID.
	losesFileID := successor.GetFileId() != metadata.GetFileId() && merge.HasOwnRevocation(metadata)
	if !losesFileID && !merge.LacksRevocation(successor, metadata) {
		return
	}
	for _, id := range [...]uint64{metadata.FileId, getDocumentNameID(metadata, key)} {
		merged, _ := merge.Metadata(metadata, a.GetRevocations(id), true)
		a.PutRevocations(id, merge.CopyForIndex(merged))
	}
}

// applyRevocations returns metadata, whose document has its file ID at none of names, without what has been revoked at
// any of them.
func applyRevocations(state FileReader, names []Key, metadata *record.Metadata) *record.Metadata {
	metadata = merge.ApplyRevocations(metadata, state.GetRevocations(metadata.GetFileId()))
	for _, name := range names {
		version := GetLastLive(state.GetEntry(name).GetVersion())
		if isBackup := version.GetRenamedFrom() != ""; isBackup { // Each save replaces it with a separate file.
			continue
		}
		stored := version.GetMetadata()
		if !merge.IsSameDocument(metadata, stored) {
			stored = state.GetRevocations(getDocumentNameID(metadata, name))
		}
		metadata = merge.ApplyRevocations(metadata, stored)
	}
	return metadata
}

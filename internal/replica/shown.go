package replica

import (
	"cmp"
	"slices"

	"sitefs/internal/index"
	"sitefs/internal/merge"
	"sitefs/internal/namespace"
	"sitefs/internal/record"
)

// This file predicts what the apply function will make of the pending changes.

// fileReader is a namespace.FileReader on the index. It keeps its first error.
type fileReader struct {
	index *index.Index
	// skipsLocations saves the one read that no cache serves.
	skipsLocations bool
	err            error
}

func (f *fileReader) GetEntry(key namespace.Key) *record.Entry {
	entry, err := f.index.GetEntry(key)
	f.err = cmp.Or(f.err, err)
	return entry
}

func (f *fileReader) GetFileLocation(id uint64) namespace.Key {
	if f.skipsLocations {
		return namespace.Key{}
	}
	location, err := f.index.GetFileLocation(id)
	f.err = cmp.Or(f.err, err)
	return location
}

// showFile merges the pending changes of key with entry, its stored head.
func (v *View) showFile(key namespace.Key, entry *record.Entry, locate func(*record.Entry) *record.Version) (Node, error) {
	r := v.replica
	queue := r.pending.queues.get(key)
	if len(queue) > 0 && !IsOverridden(queue, entry) {
		last, err := v.resolvePending(key, queue[len(queue)-1].GetFile().Version, isNewHead(entry, queue))
		// A pending write of named streams shows the data of the stored head.
		hasRecentData := last.DataId != 0 && last.DataId == namespace.GetDataID(entry.GetVersion()) && entry.Sequence > r.arrivals.settledPosition
		return Node{Version: last, IsPending: true, ArrivedRecently: hasRecentData || r.isRecentConflictCopy(queue[0], last)}, err
	}
	if entry == nil {
		return Node{}, nil
	}
	node := Node{Version: locate(entry), ArrivedRecently: entry.Sequence > r.arrivals.settledPosition, Sequence: entry.Sequence}
	superseded := r.pending.superseded.get(key)
	if len(superseded)+len(queue) == 0 {
		return node, nil
	}
	// Pending saves may have hidden the entry until their delete, however long ago it arrived.
	node.ArrivedRecently = node.ArrivedRecently || !IsMetadataOnly(queue)
	reader := &fileReader{index: r.config.Index}
	for _, change := range slices.Concat(superseded, queue) {
		node.Version = v.applyOverridden(reader, change, node.Version)
	}
	return node, reader.err
}

// resolvePending returns version, the last pending one of key, with the metadata that it will be stored with.
func (v *View) resolvePending(key namespace.Key, version *record.Version, isRacing bool) (*record.Version, error) {
	if version.IsTombstone || v.FormatVersion() < namespace.FormatVersion2 {
		return version, nil
	}
	version = v.ResolveNames(version)
	reader := &fileReader{index: v.replica.config.Index, skipsLocations: true}
	reader.skipsLocations = !version.HasStoredFileId && !isRacing && !mayHaveLostFileID(reader, key, version)
	result := namespace.Resolve(reader, key, version)
	version.Metadata = result.Metadata
	if version.HasStoredFileId = result.Holder != (namespace.Key{}); result.Holder == key {
		version.PreviousNames = nil
	}
	return version, reader.err
}

// mayHaveLostFileID reports whether an earlier save of version's new file may have been stored, and then renamed by another site.
func mayHaveLostFileID(reader *fileReader, key namespace.Key, version *record.Version) bool {
	return slices.ContainsFunc(namespace.ListNames(key, version), func(name namespace.Key) bool {
		stored := namespace.GetLastLive(reader.GetEntry(name).GetVersion()).GetMetadata()
		if name != key {
			return stored != nil
		}
		return merge.IsSameDocument(stored, version.Metadata) && stored.FileId == namespace.ReplaceFileID(reader, name, version.Metadata).FileId
	})
}

// applyOverridden returns stored with the effects that change has although it does not become the head.
func (v *View) applyOverridden(reader *fileReader, change *record.Change, stored *record.Version) *record.Version {
	file := change.GetFile()
	if !namespace.IsLive(stored) {
		return stored
	}
	if file.IsMetadataOnly && merge.IsSameDocument(file.Version.Metadata, stored.Metadata) {
		stored, _ = namespace.ChangeMetadata(stored, NewMetadataChange(file))
	}
	if v.GetPendingDestination(change) != nil && file.Version.Replaced.Metadata.GetFileId() == stored.Metadata.GetFileId() {
		stored = namespace.WithMetadata(stored, namespace.ReplaceFileID(reader, GetKey(file), stored.Metadata))
	}
	return stored
}

// GetPendingDestination returns the other half of the rename that left the tombstone change, or nil.
func (v *View) GetPendingDestination(change *record.Change) *record.Change {
	if !change.GetFile().IsRenameSource {
		return nil
	}
	return v.GetChange(change.PrerequisiteIds[0])
}

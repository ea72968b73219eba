package replica

import (
	"cmp"
	"slices"
	"time"

	"sitefs/internal/filesystem/namespace"
	"sitefs/internal/storage/index"
	"sitefs/internal/storage/record"
)

// This file predicts what the apply function will make of the pending changes.

// fileReader is a namespace.FileReader on the index. It keeps its first error.
type fileReader struct {
	index *index.Index
	// early is on top of index.
	early namespace.Preview
	// skipsLocations saves the reads by file ID, which miss the cache for a new file.
	skipsLocations bool
	// newFileID is the ID of that file, which has no lineage.
	newFileID uint64
	err       error
}

func (f *fileReader) GetFormatVersion() uint32 { return f.index.FormatVersion() }

func (f *fileReader) GetEntry(key namespace.Key) *record.Entry {
	if entry := f.early.Entries[key]; entry != nil {
		return entry
	}
	entry, err := f.index.GetEntry(key)
	f.err = cmp.Or(f.err, err)
	return entry
}

func (f *fileReader) GetFileLocation(id uint64) namespace.Key {
	if f.skipsLocations {
		return namespace.Key{}
	}
	if location, isChanged := f.early.Locations[id]; isChanged {
		return location
	}
	location, err := f.index.GetFileLocation(id)
	f.err = cmp.Or(f.err, err)
	return location
}

func (f *fileReader) GetRevocations(id uint64) *record.Metadata {
	if f.skipsLocations {
		return nil
	}
	metadata, err := f.index.GetRevocations(id)
	f.err = cmp.Or(f.err, err)
	return metadata
}

func (f *fileReader) GetLineageRevocations(id uint64) *record.Lineage {
	if id == f.newFileID {
		return nil
	}
	lineage, err := f.index.GetLineageRevocations(id)
	f.err = cmp.Or(f.err, err)
	return lineage
}

func (f *fileReader) GetLineage(id uint64) *record.Lineage {
	lineage, err := f.index.GetLineage(id)
	f.err = cmp.Or(f.err, err)
	return lineage
}

// showFile merges the pending changes of key with entry, its stored head.
func (v *View) showFile(key namespace.Key, entry *record.Entry, locate func(*record.Entry) *record.Version) (Node, error) {
	r := v.replica
	queue := r.pending.queues.get(key)
	if len(queue) > 0 && !IsOverridden(queue, entry) {
		last, err := v.resolvePending(key, queue[len(queue)-1])
		if err != nil {
			return Node{}, err
		}
		// A pending write of named streams shows the data of the stored head.
		hasRecentData := last.DataId != 0 && last.DataId == namespace.GetDataID(entry.GetVersion()) && entry.Sequence > r.arrivals.settledPosition
		return Node{Version: last, IsPending: true, ArrivedRecently: hasRecentData || r.isRecentConflictCopy(queue[0], last)}, err
	}
	if entry == nil {
		return Node{}, nil
	}
	node := Node{Version: locate(entry), ArrivedRecently: entry.Sequence > r.arrivals.settledPosition, Sequence: entry.Sequence}
	// Pending saves may have hidden the entry until their delete, however long ago it arrived.
	node.ArrivedRecently = node.ArrivedRecently || !IsMetadataOnly(queue)
	for _, changes := range [...][]*record.Change{r.pending.superseded.get(key), queue} {
		for _, change := range changes {
			node.Version = v.applyOverridden(change, node.Version)
		}
	}
	var err error
	node.Version, err = v.yieldFileID(key, node.Version, 0)
	return node, err
}

// resolvePending returns the version of last, the last pending change of key, with the metadata that it will be stored with.
func (v *View) resolvePending(key namespace.Key, last *record.Change) (*record.Version, error) {
	version := last.GetFile().Version
	if version.IsTombstone {
		return version, nil
	}
	version = v.ResolveNames(version)
	reader := v.replica.newFileReader()
	if version.UnchangedFields != 0 {
		version = namespace.InheritUnchangedFields(version, reader.GetEntry(key).GetVersion(), v.FormatVersion())
	}
	if reader.skipsLocations = v.isUnsharedFile(reader, key, last, version); reader.skipsLocations {
		reader.newFileID = version.Metadata.GetFileId()
	}
	result := namespace.Resolve(reader, key, v.addDroppedName(reader, version))
	if reader.err != nil {
		return nil, reader.err
	}
	var renameID uint64
	if len(version.PreviousNames) > 0 && result.Metadata.GetFileId() == version.Metadata.GetFileId() {
		renameID = last.Id
	}
	version.Metadata = result.Metadata
	if version.HasStoredFileId = result.Holder != (namespace.Key{}); result.Holder == key && !slices.ContainsFunc(v.GetQueue(key), isTombstone) {
		version.PreviousNames, version.DocumentNames = nil, nil // Otherwise a pending rename will take the ID to one of them first.
	}
	return v.yieldFileID(key, version, renameID)
}

// isUnsharedFile reports whether no other site can know the file ID of version, which change gives to key.
func (v *View) isUnsharedFile(reader *fileReader, key namespace.Key, change *record.Change, version *record.Version) bool {
	// An older change may precede a tombstone that has been collected.
	const maxAge = 2 * time.Second
	mayBeFromOldDisk := v.replica.firstNewChangeID == 0 || v.WasReplayed(change.Id)
	if version.HasStoredFileId || mayBeFromOldDisk || v.replica.config.Runtime.Now().Sub(time.Unix(0, change.AcceptTime)).Abs() > maxAge {
		return false
	}
	return !slices.ContainsFunc(namespace.ListNames(key, version.PreviousNames), func(name namespace.Key) bool {
		return reader.GetEntry(name).GetSequence() > change.AcceptSequence
	})
}

// applyOverridden returns stored with the effect that change has although it does not become the head.
func (v *View) applyOverridden(change *record.Change, stored *record.Version) *record.Version {
	if !change.GetFile().IsMetadataOnly {
		return stored
	}
	if metadataChange := v.NewMetadataChange(change); namespace.AppliesToName(metadataChange, stored) {
		stored, _ = namespace.ChangeMetadata(stored, metadataChange, v.FormatVersion())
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

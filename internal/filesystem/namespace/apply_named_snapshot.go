package namespace

import (
	"path"
	"slices"

	"sitefs/internal/filesystem/merge"
	"sitefs/internal/storage/record"
)

// NamedSnapshotState is the part of State that holds named snapshots. While one exists, the state keeps the values
// that the files and directories in it had at its sequence.
type NamedSnapshotState interface {
	// ListNamedSnapshots returns the snapshots of exactly that directory.
	ListNamedSnapshots(directoryID uint64) []*record.NamedSnapshot
	AddNamedSnapshot(snapshot *record.NamedSnapshot)
	// ReleaseNamedSnapshot ignores an unknown id, and PruneRow an invalid key.
	ReleaseNamedSnapshot(id uint64)
	PruneRow(key []byte)
}

// NewSnapshotRecord returns the feed record of change.
func NewSnapshotRecord(change *record.NamedSnapshotChange) *record.Record {
	return &record.Record{Kind: &record.Record_NamedSnapshotChange{NamedSnapshotChange: change}}
}

// snapshotChange waits for the end of its batch, so that a snapshot is a state that gateways have shown.
type snapshotChange struct {
	applier
	message *record.NamedSnapshotChange
}

func (c snapshotChange) applyAt(batchTime int64) {
	switch kind := c.message.Kind.(type) {
	case *record.NamedSnapshotChange_Creation:
		c.createNamedSnapshot(kind.Creation, batchTime)
	case *record.NamedSnapshotChange_ReleasedId:
		c.AddOperationID(kind.ReleasedId) // It also cancels a creation that arrives later.
		c.ReleaseNamedSnapshot(kind.ReleasedId)
	case *record.NamedSnapshotChange_PrunedKey:
		c.PruneRow(kind.PrunedKey)
	}
}

func (a applier) createNamedSnapshot(creation *record.NamedSnapshot, batchTime int64) {
	if creation.GetId() == 0 || !isValidName(creation.DirectoryId, creation.Name) || !a.AddOperationID(creation.Id) {
		return
	}
	hasSameName := func(other *record.NamedSnapshot) bool { return FoldName(other.Name) == FoldName(creation.Name) }
	directory := a.GetDirectory(creation.DirectoryId)
	if directory == nil || directory.IsRemoved || slices.ContainsFunc(a.ListNamedSnapshots(directory.Id), hasSameName) {
		return
	}
	snapshot := &record.NamedSnapshot{
		Id: creation.Id, Name: creation.Name, DirectoryId: directory.Id, User: creation.User, UnconfirmedSites: creation.UnconfirmedSites,
		Sequence: a.sequence, Time: batchTime, Site: a.site,
	}
	var ancestors []*record.Directory
	for ; directory != nil; directory = a.GetDirectory(directory.ParentId) {
		ancestors, snapshot.Path = append(ancestors, directory), path.Join(directory.Name, snapshot.Path)
	}
	slices.Reverse(ancestors)
	var err error
	if snapshot.SecurityDescriptor, err = merge.InheritAlongPath(ancestors); err == nil {
		a.AddNamedSnapshot(snapshot)
	}
}

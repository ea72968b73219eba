package replica

import (
	"encoding/binary"
	"maps"
	"slices"

	"sitefs/internal/filesystem/merge"
	"sitefs/internal/filesystem/namespace"
	"sitefs/internal/platform"
	"sitefs/internal/storage/record"
)

const mergedDirectoryPrefix = "\x00merged/"

func (r *Replica) loadMergedDirectories() error {
	return (&View{replica: r}).ScanLocal([]byte(mergedDirectoryPrefix), func(key, value []byte) bool {
		r.mergedDirectories[binary.BigEndian.Uint64(key[len(mergedDirectoryPrefix):])] = binary.BigEndian.Uint64(value)
		return true
	})
}

// getMergeTarget returns the directory that the make of id was merged into. The merge is void once the index has id:
// another disk with the same make, such as that of a split pair's other member, has created the directory after all.
func (r *Replica) getMergeTarget(id uint64) (targetID uint64, isMerged bool) {
	if targetID, isMerged = r.mergedDirectories[id]; !isMerged {
		return 0, false
	}
	created, _ := r.config.Index.GetDirectory(id) // The caller's own read of the index reports an error.
	return targetID, created == nil
}

// ListMergedDirectoryIDs returns, sorted, the IDs that ResolveDirectoryID maps to another.
func (v *View) ListMergedDirectoryIDs() []uint64 {
	return slices.DeleteFunc(slices.Sorted(maps.Keys(v.replica.mergedDirectories)), func(id uint64) bool { return v.ResolveDirectoryID(id) == id })
}

// CompleteMake handles a make that the feed has applied. If it created the directory, it is
// retired. If the name was taken, the pending changes inside move to the directory that has the name, or,
// where that would be wrong, the make stays pending to be published again.
func (r *Reconciliation) CompleteMake(change *record.Change) (isCreated bool, err error) {
	index, operation := r.replica.config.Index, change.GetDirectoryOperation()
	created, err := index.GetDirectory(operation.DirectoryId)
	if err != nil {
		return false, err
	}
	if created != nil {
		r.Retire(change)
		r.reportDisplacedMake(change, created)
		return true, nil
	}
	existing, err := index.GetSubdirectory(namespace.NewKey(operation.ParentId, operation.Name))
	if existing != nil && namespace.AreDistinctNames(operation.Name, existing.Name) {
		existing, err = index.GetSubdirectory(namespace.NewKey(operation.ParentId, namespace.FormatVariantName(operation.Name)))
	}
	if err != nil {
		return false, err
	}
	removal := r.getAwaitedRemoval(change, existing)
	mayBeRemoved := removal != nil && !r.awaitsFileChange(removal, map[uint64]bool{})
	if existing == nil || mayBeRemoved || r.changesAccessOfOtherOwner(operation, existing) || !r.canMerge(operation.DirectoryId, existing.Id, removal) {
		retry := r.Modify(change).GetDirectoryOperation()
		retry.NeverMerge, retry.OperationId = removal == nil, platform.NewID(r.replica.config.Runtime)
		return false, nil
	}
	r.Retire(change)
	if removal != nil {
		r.Retire(removal)
	}
	r.mergeDirectory(change, existing)
	if removal != nil && operation.Name != existing.Name && !namespace.AreDistinctNames(operation.Name, existing.Name) {
		r.stageOperation(&record.DirectoryOperation{
			Kind: record.DirectoryOperation_KIND_MOVE, DirectoryId: existing.Id, ParentId: existing.ParentId, Name: operation.Name,
			PreviousMoveId: existing.LastMoveId, User: operation.User, SeenSequence: r.Position(),
		})
	}
	return false, nil
}

// changesAccessOfOtherOwner reports whether a merge of the make operation into target would give target a pending change
// of access rights, which its user could make only as the owner of the new directory.
func (r *Reconciliation) changesAccessOfOtherOwner(operation *record.DirectoryOperation, target *record.Directory) bool {
	last := operation.Metadata
	for _, change := range r.replica.pending.operations[operation.DirectoryId] {
		if later := change.GetDirectoryOperation(); later.Kind == record.DirectoryOperation_KIND_SET_METADATA {
			last = later.Metadata
		}
	}
	isChanged := !merge.HaveSameDACL(last, operation.Metadata) || !merge.HaveSameOwner(last, operation.Metadata)
	isRepeated := merge.HaveSameDACL(last, target.Metadata) && (merge.HaveSameOwner(last, target.Metadata) || merge.HaveSameOwner(last, operation.Metadata))
	return isChanged && !isRepeated && !merge.HaveSameOwner(operation.Metadata, target.Metadata)
}

// canMerge reports whether sourceID still has the name it was made with and its pending changes
// can join those of targetID, apart from removal, which may be nil.
func (r *Reconciliation) canMerge(sourceID, targetID uint64, removal *record.Change) bool {
	pending := r.replica.pending
	changesName := func(change *record.Change) bool {
		kind := change.GetDirectoryOperation().Kind
		return kind == record.DirectoryOperation_KIND_MOVE || kind == record.DirectoryOperation_KIND_REMOVE && change != removal
	}
	if slices.ContainsFunc(pending.operations[sourceID], changesName) || slices.ContainsFunc(pending.operations[targetID], changesName) {
		return false
	}
	canJoin := true
	pending.queues.visitDirectory(sourceID, "", func(key namespace.Key, queue []*record.Change) bool {
		earlier := pending.queues.get(namespace.Key{DirectoryID: targetID, Name: key.Name})
		canJoin = earlier == nil || removal != nil && isTombstone(earlier[len(earlier)-1]) && getLastID(earlier) < queue[0].Id && !r.HasRace(earlier)
		return canJoin
	})
	return canJoin
}

// HasRace reports whether another gateway may have changed the name of queue, which may be empty, since its base.
func (v *View) HasRace(queue []*record.Change) bool {
	if len(queue) == 0 {
		return false
	}
	entry, err := v.GetEntry(GetKey(queue[0].GetFile()))
	return err != nil || isNewHead(entry, queue)
}

func (r *Reconciliation) mergeDirectory(makeChange *record.Change, target *record.Directory) {
	pending, sourceID := r.replica.pending, makeChange.GetDirectoryOperation().DirectoryId
	pending.queues.visitDirectory(sourceID, "", func(key namespace.Key, queue []*record.Change) bool {
		earlier := pending.queues.get(namespace.Key{DirectoryID: target.Id, Name: key.Name})
		for index, change := range queue {
			modified := r.Modify(change)
			file := modified.GetFile()
			r.awaitEarlierUses(modified, target.Id, file.Version.Name)
			file.DirectoryId = target.Id
			if index == 0 && earlier != nil {
				setBase(file, earlier[len(earlier)-1].GetFile().Version)
			}
			// This is a rename, and a put that knows only the old directory may claim the file ID too.
			if version := file.Version; !version.IsTombstone && len(version.PreviousNames) == 0 {
				version.PreviousNames = []*record.FileName{{DirectoryId: sourceID, Name: version.Name}}
			}
		}
		return true
	})
	var operations []*record.Change
	for _, changes := range pending.operations {
		for _, change := range changes {
			if operation := change.GetDirectoryOperation(); change != makeChange && (operation.DirectoryId == sourceID || operation.ParentId == sourceID) {
				operations = insertChange(operations, change)
			}
		}
	}
	for _, change := range operations {
		modified := r.Modify(change)
		if operation := modified.GetDirectoryOperation(); operation.ParentId == sourceID {
			r.awaitEarlierUses(modified, target.Id, operation.Name)
			operation.ParentId = target.Id
		} else {
			operation.DirectoryId = target.Id
		}
	}
	r.PutLocal(binary.BigEndian.AppendUint64([]byte(mergedDirectoryPrefix), sourceID), binary.BigEndian.AppendUint64(nil, target.Id))
	r.merge = &Event{Kind: EventMerge, OldDirectory: r.replica.overlay.byID[sourceID], Directory: target}
}

// awaitEarlierUses makes modified wait for the earlier changes that free name in directoryID.
func (r *Reconciliation) awaitEarlierUses(modified *record.Change, directoryID uint64, name string) {
	for _, id := range r.listDestinationPrerequisites(directoryID, name) {
		if id < modified.Id && r.GetChange(id) != nil {
			modified.PrerequisiteIds = append(modified.PrerequisiteIds, id)
		}
	}
}

// ResolveNames returns a copy of version whose links to other names do not refer to merged directories.
func (v *View) ResolveNames(version *record.Version) *record.Version {
	resolve := func(name *record.FileName) *record.FileName {
		if id := v.ResolveDirectoryID(name.GetDirectoryId()); id != name.GetDirectoryId() {
			return &record.FileName{DirectoryId: id, Name: name.Name}
		}
		return name
	}
	version = namespace.CopyVersion(version)
	version.MovedFrom, version.MovedTo = resolve(version.MovedFrom), resolve(version.MovedTo)
	version.PreviousNames, version.DocumentNames = slices.Clone(version.PreviousNames), slices.Clone(version.DocumentNames)
	for _, names := range [...][]*record.FileName{version.PreviousNames, version.DocumentNames} {
		for index, name := range names {
			names[index] = resolve(name)
		}
	}
	return version
}

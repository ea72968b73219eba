package vfs

import (
	"context"
	"encoding/binary"
	"errors"
	"path"
	"slices"
	"time"

	"sitefs/internal/filesystem/conflict"
	"sitefs/internal/filesystem/localstate"
	"sitefs/internal/filesystem/merge"
	"sitefs/internal/filesystem/namespace"
	"sitefs/internal/filesystem/savestep"
	"sitefs/internal/filesystem/staleness"
	"sitefs/internal/replication/replica"
	"sitefs/internal/storage/record"
)

// The feed applies a directory's rename or removal whatever other sites have done meanwhile. Only the gateway whose client asked
// for it knows what that client had seen. So it records each such change, and repairs two races:
//   - Another site has saved a file in a directory that a package's save has replaced. It becomes a conflict copy in the successor.
//   - Another site has moved a directory that the client has deleted by its earlier path. Its files and subdirectories come back.

// directoryCheckDelay is the time before each attempt at a repair.
const directoryCheckDelay = 200 * time.Millisecond

// pendingRemovalTimeout bounds the wait of errRemovalPending. A removal can wait for the upload of a large file.
const pendingRemovalTimeout = 4 * time.Second

// errRemovalPending delays the repair of a removal that the feed lacks so far.
var errRemovalPending = errors.New("the removal of the directory is not stored yet")

func getDirectoryChange(view *replica.View, directoryID uint64) (*record.DirectoryChange, error) {
	return localstate.Get[record.DirectoryChange](view, localstate.MakeKey(localstate.DirectoryChangeTable, directoryID))
}

func getFormerKey(change *record.DirectoryChange) namespace.Key {
	return namespace.Key{DirectoryID: change.FormerParentId, Name: change.FormerName}
}

// recordDirectoryMove runs before client renames directory.
func (t *transaction) recordDirectoryMove(client Client, directory *record.Directory) {
	now, key := t.volume.now().UnixNano(), namespace.GetDirectoryKey(directory)
	change := &record.DirectoryChange{Time: now, Client: localstate.EncodeClient(client)}
	if !isTemporaryDirectoryName(t.View, getRequestedKey(directory)) { // The next directory of such a name is another save's.
		change.FormerParentId, change.FormerName, change.MoveTime, change.MovePosition = key.DirectoryID, key.Name, now, t.Position()
		change.EarlySaveIds = t.ListEarlySaveIDsBeneath(directory.Id)
	} else if earlier, _ := getDirectoryChange(t.View, directory.Id); earlier.GetMoveTime() != 0 && !earlier.IsRemoved {
		return // The save has moved it aside in two steps.
	}
	t.putDirectoryChange(directory.Id, change)
}

// recordDirectoryRemoval runs before client removes directory.
func (t *transaction) recordDirectoryRemoval(client Client, directory *record.Directory) error {
	change, err := getDirectoryChange(t.View, directory.Id)
	if change == nil || !change.IsSwapped && t.volume.getAge(change.MoveTime) > localstate.MaxReplacementDelay {
		change = &record.DirectoryChange{}
	}
	change.Time, change.Client, change.IsRemoved, change.LastMoveId = t.volume.now().UnixNano(), localstate.EncodeClient(client), true, directory.LastMoveId
	change.MoverPosition = 0
	t.putDirectoryChange(directory.Id, change)
	return err
}

// recordSwap runs when client renames a directory to key.
func (t *transaction) recordSwap(client Client, key namespace.Key, directoryID uint64) error {
	vacated, err := localstate.Get[record.VacatedName](t.View, localstate.MakeVacatedKey(key, client))
	if vacated == nil || vacated.DirectoryId == directoryID || t.volume.getAge(vacated.Time) > savestep.GapTimeout {
		return err
	}
	change, err := getDirectoryChange(t.View, vacated.DirectoryId)
	if change != nil && getFormerKey(change) == key {
		change.IsSwapped = true
		t.putDirectoryChange(vacated.DirectoryId, change)
	}
	return err
}

func isKeptAfterSwap(change *record.DirectoryChange) bool {
	return change.GetIsSwapped() && !change.IsRemoved
}

// putDirectoryChange deletes the record if change is nil.
func (t *transaction) putDirectoryChange(directoryID uint64, change *record.DirectoryChange) {
	if localKey := localstate.MakeKey(localstate.DirectoryChangeTable, directoryID); change == nil {
		t.PutLocal(localKey, nil)
	} else {
		t.PutRecord(localKey, change)
	}
	t.onCommit(func() {
		if delete(t.volume.keptDirectoryIDs, directoryID); isKeptAfterSwap(change) {
			t.volume.keptDirectoryIDs[directoryID] = true
		}
	})
}

func (v *Volume) loadKeptDirectories() error {
	v.keptDirectoryIDs = map[uint64]bool{}
	return v.read(func(view *replica.View) error {
		return localstate.Scan(view, []byte{localstate.DirectoryChangeTable}, func(localKey []byte, change *record.DirectoryChange) {
			if isKeptAfterSwap(change) {
				v.keptDirectoryIDs[binary.BigEndian.Uint64(localKey[1:])] = true
			}
		})
	})
}

// successor describes the path that a directory had before it, or an ancestor, left a name that another directory has now.
type successor struct {
	// formerRootID is the directory that left the name, and rootID the one that has it.
	formerRootID, rootID uint64
	// id is the directory at the path or, unless isExact, its nearest ancestor.
	id      uint64
	isExact bool
	// names is the folded path, last first, beneath parentID.
	parentID uint64
	names    []string
}

// findSuccessor returns nil unless directoryID is beneath formerRootID, and another directory has taken formerKey from that.
func findSuccessor(view *replica.View, directoryID, formerRootID uint64, formerKey namespace.Key) (*successor, error) {
	formerKey.DirectoryID = view.ResolveDirectoryID(formerKey.DirectoryID)
	shown, err := view.Lookup(formerKey)
	if shown.Directory == nil || shown.Directory.Id == formerRootID {
		return nil, err
	}
	found := &successor{formerRootID: formerRootID, rootID: shown.Directory.Id, id: shown.Directory.Id, isExact: true, parentID: formerKey.DirectoryID}
	for directoryID != formerRootID {
		directory, err := view.GetRemovedDirectory(directoryID)
		if err != nil || directory.ParentId == 0 || len(found.names) == MaxPathDepth {
			return nil, err
		}
		found.names, directoryID = append(found.names, namespace.FoldName(directory.Name)), directory.ParentId
	}
	for _, name := range slices.Backward(found.names) {
		shown, err = view.Lookup(namespace.Key{DirectoryID: found.id, Name: name})
		if found.isExact = shown.Directory != nil; !found.isExact {
			break
		}
		found.id = shown.Directory.Id
	}
	found.names = append(found.names, formerKey.Name)
	return found, err
}

// findReplacedAncestor returns the successor of directoryID, and the change of the nearest directory on its path that isSelected
// accepts and whose former name another has taken. Both are nil if there is none.
func findReplacedAncestor(view *replica.View, directoryID uint64, isSelected func(*record.DirectoryChange) bool) (*successor, *record.DirectoryChange, error) {
	for id, depth := directoryID, 0; id != namespace.RootID && id != 0 && depth < MaxPathDepth; depth++ {
		change, err := getDirectoryChange(view, id)
		if err == nil && change.GetMoveTime() != 0 && isSelected(change) {
			var found *successor
			if found, err = findSuccessor(view, directoryID, id, getFormerKey(change)); found != nil {
				return found, change, err
			}
		}
		directory, directoryErr := view.GetRemovedDirectory(id)
		if err = errors.Join(err, directoryErr); err != nil {
			return nil, nil, err
		}
		id = directory.ParentId
	}
	return nil, nil, nil
}

// lookUpMember returns the live file of name at the path of s, or nil.
func (s *successor) lookUpMember(view *replica.View, name string) (*record.Version, error) {
	shown, err := view.Lookup(namespace.NewKey(s.id, name))
	if !s.isExact || !namespace.IsLive(shown.Version) {
		return nil, err
	}
	return shown.Version, err
}

// scheduleDirectoryChecks is a listener of the replica.
func (v *Volume) scheduleDirectoryChecks(events []replica.Event) {
	var hasKeptDirectories bool
	_ = v.read(func(*replica.View) error { // The callback returns no error.
		hasKeptDirectories = len(v.keptDirectoryIDs) > 0
		return nil
	})
	isInKeptTree := map[uint64]bool{}
	for _, event := range events {
		switch event.Kind {
		case replica.EventFile:
			if hasKeptDirectories {
				v.checkBackupArrival(event, isInKeptTree)
			}
		case replica.EventDirectory, replica.EventRemovedMove:
			v.scheduleMoveCheck(event)
			if event.Directory != nil && (event.OldDirectory == nil || event.OldDirectory.LastMoveId != event.Directory.LastMoveId) {
				v.restoreAfterVoidSwap(event.OldDirectory)
				v.scheduleDirectoryCheck(event)
			}
			if event.Kind == replica.EventDirectory && event.OldDirectory != nil && event.Directory != nil && event.OldDirectory.LastMoveId != event.Directory.LastMoveId {
				v.reportInterruptedTreeDelete(event)
			}
		case replica.EventMerge: // A new directory has taken the place of a removed one.
			v.recordDirectoryMerge(event.Directory.Id)
		case replica.EventRescan:
			v.background.Go(func() error { return v.scheduleAllDirectoryChecks(v.lifetime) })
		}
	}
}

func (v *Volume) scheduleDirectoryCheck(event replica.Event) {
	directoryID := event.Directory.Id
	var change *record.DirectoryChange
	_ = v.read(func(view *replica.View) error { // After an error, the next start checks the directory.
		change, _ = getDirectoryChange(view, directoryID)
		return nil
	})
	if !change.GetIsRemoved() {
		return
	}
	if event.MoverPosition != 0 && event.Directory.LastMoveId != change.LastMoveId {
		v.updateRecords(func(t *transaction) error {
			change, err := getDirectoryChange(t.View, directoryID)
			if change.GetIsRemoved() && change.MoverPosition == 0 {
				change.MoverPosition = event.MoverPosition
				t.putDirectoryChange(directoryID, change)
			}
			return err
		})
	}
	v.directoryChecks.Add(directoryID)
}

// scheduleAllDirectoryChecks covers the events that a crash or a snapshot has lost.
func (v *Volume) scheduleAllDirectoryChecks(ctx context.Context) error {
	for next := []byte{localstate.DirectoryChangeTable}; next != nil && ctx.Err() == nil; {
		start, visitedCount := next, 0
		next = nil
		err := v.read(func(view *replica.View) error {
			return view.ScanLocalRange(start, []byte{localstate.DirectoryChangeTable + 1}, func(key, value []byte) bool {
				if visitedCount++; visitedCount > expiryPageSize {
					next = slices.Clone(key)
					return false
				}
				change, _ := localstate.Decode[record.DirectoryChange](key, value)
				directory, _ := view.GetRemovedDirectory(binary.BigEndian.Uint64(key[1:]))
				if change.GetIsRemoved() && (!directory.IsRemoved || directory.LastMoveId != change.LastMoveId) {
					v.directoryChecks.Add(binary.BigEndian.Uint64(key[1:]))
				} else if mayNeedMoveCheck(view, directory.GetId(), change) {
					v.moveChecks.Add(directory.GetId())
				}
				return true
			})
		})
		if err != nil {
			v.config.Logger.Warn("cannot check removed directories", "error", err)
		}
	}
	return nil
}

func (v *Volume) forgetDirectoryChange(directoryID uint64) {
	v.updateRecords(func(t *transaction) error {
		t.putDirectoryChange(directoryID, nil)
		return nil
	})
}

// checkRemovedDirectory repairs the races of the removal of a directory that has come back or has been moved.
func (v *Volume) checkRemovedDirectory(ctx context.Context, directoryID uint64) (isDone bool) {
	var change *record.DirectoryChange
	var directory *record.Directory
	var isTemporary, hasSuccessor bool
	var moverPosition uint64
	err := v.read(func(view *replica.View) (err error) {
		if change, err = getDirectoryChange(view, directoryID); !change.GetIsRemoved() {
			return err
		}
		if moverPosition = change.MoverPosition; moverPosition == 0 { // A snapshot or a crash has lost the event.
			if moverPosition, err = view.FindMoverPosition(directoryID, change.LastMoveId); err != nil {
				return err
			}
		}
		directory, err = view.GetRemovedDirectory(directoryID)
		isTemporary = isTemporaryDirectoryName(view, getRequestedKey(directory))
		if err == nil && change.MoveTime != 0 {
			var found *successor
			found, err = findSuccessor(view, directoryID, directoryID, getFormerKey(change))
			hasSuccessor = found != nil
		}
		return err
	})
	switch {
	case err != nil || directory == nil:
	case directory.LastMoveId != change.LastMoveId && !isTemporary: // Under a temporary name, the other site is deleting it too.
		if v.config.IsFeedCurrent != nil && !v.config.IsFeedCurrent() { // A later batch may have that site's removal.
			return false
		}
		if err = v.restoreDeletedTree(localstate.DecodeClient(change.Client), directoryID, change.Time-int64(localstate.MaxReplacementDelay), moverPosition); err == nil {
			v.forgetDirectoryChange(directoryID)
		}
	case directory.IsRemoved:
	case hasSuccessor:
		var isRemoved bool
		if isRemoved, err = v.evacuateDirectory(change, directoryID, directoryID); isRemoved && err == nil {
			err = v.removeTemporaryParent(localstate.DecodeClient(change.Client), directory.ParentId)
		}
		if isRemoved || err != nil {
			break
		}
		fallthrough
	default:
		err = v.update(func(t *transaction) error { return t.reportRevival(change, directory) })
	}
	if errors.Is(err, ErrDiskFull) || errors.Is(err, ErrNotEmpty) || errors.Is(err, errRemovalPending) {
		return false
	}
	if err != nil && ctx.Err() == nil {
		v.config.Logger.Warn("the check of a removed directory waits for the next start", "directory_id", directoryID, "error", err)
	}
	return true
}

// reportRevival ends change, and reports its directory if that has not come back under the name by which users knew it.
func (t *transaction) reportRevival(change *record.DirectoryChange, directory *record.Directory) error {
	t.putDirectoryChange(directory.Id, nil)
	key := getRequestedKey(directory)
	if key != namespace.GetDirectoryKey(directory) || change.MoveTime != 0 {
		t.Report(&record.Report{
			Id: directory.Id, Kind: record.Report_KIND_VOID_MOVE, User: change.Client.GetUser(), DirectoryId: directory.ParentId, Name: directory.Name,
			Detail: "directory was deleted while another site saved in it, and holds those saves under this name",
		})
	}
	return nil
}

// evacuateDirectory moves the files beneath directoryID to the successor of rootID, which has change, and removes it again.
// It leaves whole each directory that is new there, or whose path the successor lacks or has with another DACL. Its ancestors are then not removed.
func (v *Volume) evacuateDirectory(change *record.DirectoryChange, rootID, directoryID uint64) (isRemoved bool, err error) {
	client := localstate.DecodeClient(change.Client)
	err = v.read(func(view *replica.View) error {
		found, err := findSuccessor(view, directoryID, rootID, getFormerKey(change))
		if found == nil || !found.isExact {
			return err
		}
		former, err := view.ResolveDirectoryDescriptor(directoryID)
		current, currentErr := view.ResolveDirectoryDescriptor(found.id)
		isRemoved = haveSameDACL(former, current)
		return errors.Join(err, currentErr)
	})
	if err != nil || !isRemoved {
		return false, err
	}
	err = v.visitChildren(directoryID, func(child replica.Node) error {
		if child.Directory != nil {
			if wasRemoved, err := v.wasRemovedBy(client, child.Directory); !wasRemoved { // Another site has made it, or has moved it here.
				isRemoved = false
				return err
			}
			isChildRemoved, err := v.evacuateDirectory(change, rootID, child.Directory.Id)
			isRemoved = isRemoved && isChildRemoved
			return err
		}
		return v.update(func(t *transaction) error {
			found, err := findSuccessor(t.View, directoryID, rootID, getFormerKey(change))
			if found == nil || !found.isExact {
				return err
			}
			return t.evacuateFile(client, namespace.NewKey(directoryID, child.Version.Name), found)
		})
	})
	if err != nil || !isRemoved {
		return false, err
	}
	return true, v.removeEmptyDirectory(client, directoryID)
}

// removeTemporaryParent removes the directory with directoryID again if client has used it for a swap, and it has come back only
// with the replaced package.
func (v *Volume) removeTemporaryParent(client Client, directoryID uint64) error {
	var directory *record.Directory
	err := v.read(func(view *replica.View) (err error) {
		if directory, err = view.GetDirectory(directoryID); directory != nil && !isTemporaryDirectoryName(view, getRequestedKey(directory)) {
			directory = nil
		}
		return err
	})
	if directory == nil {
		return err
	}
	if wasRemoved, err := v.wasRemovedBy(client, directory); !wasRemoved {
		return err
	}
	if err := v.removeEmptyDirectory(client, directoryID); !errors.Is(err, ErrNotEmpty) {
		return err
	}
	return nil
}

func (v *Volume) removeEmptyDirectory(client Client, directoryID uint64) error {
	return v.update(func(t *transaction) error {
		directory, err := t.GetDirectory(directoryID)
		if directory == nil {
			return err
		}
		if children, err := v.listChildren(t.View, client, directoryID, "", 1); err != nil || len(children) > 0 {
			return errors.Join(err, ErrNotEmpty)
		}
		t.emit(Event{Kind: EventRemoved, Path: getDirectoryPath(t.View, directory), IsDirectory: true})
		return t.RemoveDirectory(directoryID, client.User)
	})
}

// wasRemovedBy reports whether client has taken directory from the name under which it has come back.
func (v *Volume) wasRemovedBy(client Client, directory *record.Directory) (wasRemoved bool, err error) {
	err = v.read(func(view *replica.View) error {
		vacated, err := localstate.Get[record.VacatedName](view, localstate.MakeVacatedKey(getRequestedKey(directory), client))
		wasRemoved = vacated.GetDirectoryId() == directory.Id
		return err
	})
	return wasRemoved, err
}

// evacuateFile leaves a file that is open. client has replaced its directory.
func (t *transaction) evacuateFile(client Client, key namespace.Key, found *successor) error {
	shown, err := t.Lookup(key)
	if err != nil || !namespace.IsLive(shown.Version) || t.volume.findFile(key) != nil {
		return err
	}
	member, memberErr := found.lookUpMember(t.View, key.Name)
	copied, err := t.prepareCarriedVersion(key.DirectoryID, shown.Version)
	if err = errors.Join(err, memberErr); err != nil {
		return err
	}
	t.emit(Event{Kind: EventRemoved, Path: t.GetChildPath(key.DirectoryID, shown.Version.Name)})
	actor, decision := t.NewAuthor(client.User, client.GUID), conflict.DecideCollision(copied, false)
	if t.volume.haveSameData(member, copied) {
		return t.DeleteFile(key, actor)
	}
	if decision.Verdict != conflict.VerdictDiverged {
		return errors.Join(t.applyDecision(decision, staleness.Replacement{Client: client, DirectoryID: found.id, Version: copied}), t.DeleteFile(key, actor))
	}
	name, err := t.ReplaceWithConflictCopy(key, found.id, copied, actor)
	if err != nil {
		return err
	}
	return t.announceCopy(found.id, name)
}

// prepareCarriedVersion returns version, of a file in directoryID, for a conflict copy in another directory. It has the name
// of its original, and the access rights that it has inherited.
func (t *transaction) prepareCarriedVersion(directoryID uint64, version *record.Version) (*record.Version, error) {
	carried := namespace.CopyVersion(version)
	if carried.ConflictOf != "" {
		carried.Name = carried.ConflictOf
	}
	descriptor, err := t.ResolveFileDescriptor(directoryID, version.Metadata)
	if parent, _ := t.ListPathDirectories(directoryID); slices.ContainsFunc(parent, hasDescriptor) && version.Metadata != nil {
		carried.Metadata = cloneMetadata(version.Metadata)
		carried.Metadata.SecurityDescriptor = descriptor
	}
	return carried, err
}

func haveSameDACL(a, b []byte) bool {
	return merge.HaveSameDACL(&record.Metadata{SecurityDescriptor: a}, &record.Metadata{SecurityDescriptor: b})
}

// hasBackupName reports whether the directory with directoryID has a name that a package's save would give it after formerKey.
func hasBackupName(view *replica.View, directoryID uint64, formerKey namespace.Key) (bool, error) {
	directory, err := view.GetRemovedDirectory(directoryID)
	if err != nil {
		return false, err
	}
	key := getRequestedKey(directory)
	return isTemporaryDirectoryName(view, key) || savestep.IsDerivedName(key, formerKey), nil
}

func hasDescriptor(directory *record.Directory) bool {
	return len(directory.GetMetadata().GetSecurityDescriptor()) > 0
}

// checkBackupArrival protects another site's save in a directory that a package's save keeps as its backup, which the next save
// deletes. isInKeptTree caches the directories of one batch of events.
func (v *Volume) checkBackupArrival(event replica.Event, isInKeptTree map[uint64]bool) {
	version, directoryID := event.Version, event.Key.DirectoryID
	if !namespace.IsLive(version) || version.Site == v.config.Replica.Site() {
		return
	}
	kind := staleness.ReplacesEarlier
	if v.haveSameData(version, event.OldVersion) {
		if kind = staleness.ReplacesStream; !hasWrittenUserStream(event.OldVersion, version) {
			return
		}
	}
	if _, isKnown := isInKeptTree[directoryID]; !isKnown {
		v.config.Replica.PreloadAncestors(directoryID)
		_ = v.read(func(view *replica.View) error { // The transaction reports an error.
			isKept, err := view.HasAncestor(directoryID, func(id uint64) bool { return v.keptDirectoryIDs[id] })
			isInKeptTree[directoryID] = isKept || err != nil
			return nil
		})
	}
	if !isInKeptTree[directoryID] {
		return
	}
	v.updateRecords(func(t *transaction) error {
		found, change, err := findReplacedAncestor(t.View, directoryID, isKeptAfterSwap)
		if found == nil {
			return err
		}
		isBackup, err := hasBackupName(t.View, found.formerRootID, getFormerKey(change))
		shown, lookupErr := t.Lookup(event.Key)
		if err = errors.Join(err, lookupErr); err != nil || !isBackup || shown.Version.GetSaveId() != version.SaveId {
			return err
		}
		member, memberErr := found.lookUpMember(t.View, version.Name)
		carried, err := t.prepareCarriedVersion(directoryID, shown.Version)
		backup, backupErr := t.GetRemovedDirectory(found.formerRootID)
		if err = errors.Join(err, memberErr, backupErr); err != nil {
			return err
		}
		// Users also edit a directory that was kept on purpose, and later changes of its access rights would not reach a copy.
		// So only a save that was meant for the former path, of a file that a package still has, gets one.
		isPackageMember := member != nil && path.Ext(change.FormerName) != ""
		mayBeDeliberate := !isPackageMember || t.IsSavedAfterMove(version.SaveId, backup) || time.Duration(version.SaveTime-change.MoveTime) > localstate.MaxReplacementDelay
		return t.applyInSuccessor(conflict.DecideCollision(carried, mayBeDeliberate), found, staleness.Replacement{Client: localstate.DecodeClient(change.Client), DirectoryID: directoryID, Version: carried, Kind: kind})
	})
}

// restoreAfterVoidSwap runs when another site's move takes a directory, which may be nil, from the name under which a package's
// save is deleting it. It restores nothing if the save's rename has applied: the other site has then moved the backup.
func (v *Volume) restoreAfterVoidSwap(before *record.Directory) {
	var change *record.DirectoryChange
	var hasApplied bool
	err := v.read(func(view *replica.View) (err error) {
		after, err := view.GetDirectory(before.GetId())
		if after != nil && after.Site != v.config.Replica.Site() && !isTemporaryDirectoryName(view, getRequestedKey(after)) {
			change, err = getDirectoryChange(view, after.Id)
		}
		if isKeptAfterSwap(change) {
			hasApplied, err = view.HasLeftName(before, change.MoveTime)
			hasApplied = hasApplied || namespace.GetDirectoryKey(after) == namespace.GetDirectoryKey(before)
		}
		return err
	})
	if isKeptAfterSwap(change) {
		if !hasApplied && v.getAge(change.MoveTime) <= savestep.AbandonTimeout {
			err = v.restoreDeletedTree(localstate.DecodeClient(change.Client), before.Id, change.MoveTime, 0)
		}
		v.forgetDirectoryChange(before.Id)
	}
	if err != nil {
		v.config.Logger.Warn("cannot restore the files of a moved directory", "directory_id", before.GetId(), "error", err)
	}
}

// visitDeletedFiles calls visit, with no lock held, for each file in directoryID that client has deleted since startTime.
func (v *Volume) visitDeletedFiles(client Client, directoryID uint64, startTime int64, visit func(key namespace.Key, tombstone replica.Node) error) error {
	return v.visitDeletesIf(directoryID, startTime, func(tombstone *record.Version) bool { return v.localState.IsOwnRemoval(tombstone, client) }, visit)
}

// visitDeletesIf is visitDeletedFiles for the tombstones that isSelected accepts.
func (v *Volume) visitDeletesIf(directoryID uint64, startTime int64, isSelected func(*record.Version) bool, visit func(key namespace.Key, tombstone replica.Node) error) error {
	for afterName, isFirstPage := "", true; isFirstPage || afterName != ""; isFirstPage = false {
		var deleted []replica.Node
		err := v.read(func(view *replica.View) (err error) {
			deleted, afterName, err = view.ListDeletedFiles(directoryID, afterName, replacedPageSize)
			return err
		})
		for _, node := range deleted {
			if err == nil && isSelected(node.Version) && !node.Version.IsRenamed && node.Version.SaveTime >= startTime {
				err = visit(namespace.NewKey(directoryID, node.Version.Name), node)
			}
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// visitDeletedTree is visitDeletedFiles for directoryID and its descendants.
func (v *Volume) visitDeletedTree(client Client, directoryID uint64, startTime int64, visit func(key namespace.Key, tombstone replica.Node) error) error {
	if err := v.visitDeletedFiles(client, directoryID, startTime, visit); err != nil {
		return err
	}
	childIDs, err := v.listFormerChildIDs(directoryID, startTime)
	for _, id := range childIDs {
		err = errors.Join(err, v.visitDeletedTree(client, id, startTime, visit))
	}
	return err
}

// listFormerChildIDs returns the subdirectories of directoryID, and those that clients have removed from it since startTime.
func (v *Volume) listFormerChildIDs(directoryID uint64, startTime int64) (childIDs []uint64, err error) {
	err = v.read(func(view *replica.View) error {
		return localstate.Scan(view, localstate.MakeKey(localstate.VacatedTable, directoryID), func(_ []byte, vacated *record.VacatedName) {
			child, _ := view.GetRemovedDirectory(vacated.DirectoryId)
			if vacated.Time >= startTime && child.ParentId == directoryID && !slices.Contains(childIDs, child.Id) {
				childIDs = append(childIDs, child.Id)
			}
		})
	})
	err = errors.Join(err, v.visitChildren(directoryID, func(child replica.Node) error {
		if child.Directory != nil && !slices.Contains(childIDs, child.Directory.Id) {
			childIDs = append(childIDs, child.Directory.Id)
		}
		return nil
	}))
	return childIDs, err
}

// reportRestoredTree reports the restore of what user has deleted beneath directoryID, unless isReported is set, and sets that.
// The report replaces the one that makes the moving gateway restore the tree, so it follows the restored files.
func (t *transaction) reportRestoredTree(user string, directoryID uint64, isReported *bool) error {
	directory, err := t.GetRemovedDirectory(directoryID)
	if err == nil && !*isReported {
		t.onCommit(func() { *isReported = true })
		return t.ReportAfterTree(&record.Report{
			Id: directory.LastMoveId, Kind: record.Report_KIND_VOID_MOVE, User: user, DirectoryId: directory.ParentId, Name: directory.Name,
			Detail: "directory was deleted while another site moved it, so it has come back under this name with what was deleted in it",
		}, directoryID)
	}
	return err
}

// restoreReplaced saves the file again that tombstone, which key shows, has deleted.
func (t *transaction) restoreReplaced(key namespace.Key, tombstone *record.Version) error {
	restored := namespace.CopyVersion(tombstone.Replaced)
	restored.Author, restored.DataId, restored.SaveId, restored.SaveTime = namespace.GetAuthor(restored), namespace.GetDataID(restored), 0, 0
	var err error
	if restored.Metadata, err = t.RestrictRevivedFile(key.DirectoryID, restored.Metadata, tombstone.SaveTime); err != nil {
		return err
	}
	return t.saveRestoredFile(key, restored)
}

// restoreDeletedTree undoes the deletes beneath directoryID that client has made since startTime, except those that the
// feed had at moverPosition: the site that has moved the directory had seen these.
func (v *Volume) restoreDeletedTree(client Client, directoryID uint64, startTime int64, moverPosition uint64) error {
	var isReported, hasRestoredFile bool
	report := func(t *transaction) error { return t.reportRestoredTree(client.User, directoryID, &isReported) }
	restoreTime := v.now()
	earlierTime, areFilesRestored := v.restoredTreeIDs.LoadAndDelete(directoryID)
	if areFilesRestored {
		restoreTime = earlierTime.(time.Time)
	}
	mayWait := v.now().Sub(restoreTime).Abs() < pendingRemovalTimeout
	restoreFile := func(key namespace.Key, tombstone replica.Node) error {
		return v.update(func(t *transaction) error {
			shown, err := t.Lookup(key)
			if err != nil || shown.Version.GetSaveId() != tombstone.Version.SaveId || t.IsDisposable(key, shown.Version.Replaced) {
				return err
			}
			entry, err := t.GetEntry(key)
			isStored := !shown.IsPending || entry.GetVersion().GetSaveId() == shown.Version.SaveId // It is retired after its outcome.
			wasSeen, wasNeverStored := isStored && entry.GetSequence() != 0 && entry.Sequence <= moverPosition, !isStored && !namespace.IsLive(entry.GetVersion())
			if err != nil || wasSeen || wasNeverStored || t.IsRemovedByMover(key.DirectoryID, directoryID, moverPosition) {
				return err
			}
			t.onCommit(func() { hasRestoredFile = true })
			return t.restoreReplaced(key, shown.Version)
		})
	}
	var restoreDirectory func(id uint64) error
	restoreDirectory = func(id uint64) error {
		childIDs, err := v.listFormerChildIDs(id, startTime)
		for _, childID := range childIDs {
			err = errors.Join(err, restoreDirectory(childID))
		}
		return errors.Join(err, v.update(func(t *transaction) error {
			change, err := getDirectoryChange(t.View, id)
			live, lookupErr := t.GetDirectory(id)
			isOwnRemoval := change.GetIsRemoved() && change.Time >= startTime && localstate.MatchesClient(change.Client, client)
			if err = errors.Join(err, lookupErr); err != nil || live != nil || !isOwnRemoval || t.WasRemovedAt(id, moverPosition) || t.IsRemovedByMover(id, directoryID, moverPosition) {
				return err
			}
			if moverPosition != 0 && mayWait && t.HasPendingRemoval(id) { // The feed before it may have the other site's removal too.
				return errRemovalPending
			}
			t.ReviveDirectory(id, client.User)
			return report(t)
		}))
	}
	if !areFilesRestored { // A second pass could not tell the files that were never stored.
		if err := v.visitDeletedTree(client, directoryID, startTime, restoreFile); err != nil {
			return err
		}
	}
	if hasRestoredFile {
		if err := v.update(report); err != nil {
			return err
		}
	}
	err := restoreDirectory(directoryID)
	if errors.Is(err, errRemovalPending) {
		v.restoredTreeIDs.Store(directoryID, restoreTime)
	}
	return err
}

// findLiveSuccessor returns directoryID or, if a package's save has replaced and removed that, the directory that has its path.
func (t *transaction) findLiveSuccessor(directoryID uint64) (uint64, error) {
	if directory, err := t.GetDirectory(directoryID); directory != nil || err != nil {
		return directoryID, err
	}
	found, _, err := findReplacedAncestor(t.View, directoryID, func(change *record.DirectoryChange) bool { return change.IsRemoved })
	if found == nil {
		return directoryID, err
	}
	return found.id, errors.Join(err, t.RequireScope(found.id))
}

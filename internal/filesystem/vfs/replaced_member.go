package vfs

import (
	"bytes"
	"cmp"
	"errors"
	"path"
	"slices"
	"time"

	"sitefs/internal/filesystem/conflict"
	"sitefs/internal/filesystem/localstate"
	"sitefs/internal/filesystem/namespace"
	"sitefs/internal/filesystem/savestep"
	"sitefs/internal/filesystem/staleness"
	"sitefs/internal/replication/replica"
	"sitefs/internal/storage/record"
)

// A save of a package ends, or begins, with the delete of the package's earlier directory. No user has asked for the delete of any of
// its files. So each that the device has not loaded gets a conflict copy or a notice in the successor.

// maxIndexedEntryCount bounds the entries that a rename reads to find the subdirectories of a package.
const maxIndexedEntryCount = 1024

const maxTreeNoticeCount = 16

// indexRenamedTree lets the new path of a directory that client has renamed, and those beneath it, lead to their load records.
func (v *Volume) indexRenamedTree(client Client, directoryID uint64) {
	for ids, entryCount := []uint64{directoryID}, 0; len(ids) > 0 && entryCount < maxIndexedEntryCount; ids = ids[1:] {
		id := ids[0]
		var children []replica.Node
		v.updateRecordsIn(id, func(t *transaction) (err error) {
			if children, err = t.List(id, "", maxIndexedEntryCount-entryCount); err != nil {
				return err
			}
			return errors.Join(t.AddDevicePath(localstate.ListPathHashes(t.View, id), client, id), t.staleness.ResendRecords(client, id, children))
		})
		for _, child := range children {
			if entryCount++; child.Directory != nil {
				ids = append(ids, child.Directory.Id)
			}
		}
	}
}

// hasUsedEarlierDirectory reports whether the device has used the path of directoryID, or else that of the tree that found has replaced,
// only while another directory had it.
func (v *Volume) hasUsedEarlierDirectory(view *replica.View, client Client, directoryID uint64, found *successor) (bool, error) {
	for _, names := range [...][]string{found.names, found.names[len(found.names)-1:]} {
		ids, err := v.localState.ListDeviceDirectories(view, localstate.ListPathHashes(view, found.parentID, names...), client)
		if ids = slices.DeleteFunc(ids, func(id uint64) bool { return id == found.id || id == found.rootID }); len(ids) > 0 || err != nil {
			return !slices.Contains(ids, directoryID) && !slices.Contains(ids, found.formerRootID), err
		}
	}
	return false, nil
}

// hasUsedAsMember reports whether the device's records in directoryID count for the tree that found has replaced. They do not if
// that directory has been moved there, and the device has used it only under another path.
func (v *Volume) hasUsedAsMember(view *replica.View, client Client, directoryID uint64, found *successor) (bool, error) {
	wasMoved := false
	for id, depth := directoryID, 1; depth < len(found.names); depth++ {
		directory, err := view.GetRemovedDirectory(id)
		if err != nil {
			return false, err
		}
		wasMoved, id = wasMoved || directory.LastMoveId != 0, directory.ParentId
	}
	if !wasMoved {
		return true, nil
	}
	ids, err := v.localState.ListDeviceDirectories(view, localstate.ListPathHashes(view, found.parentID, found.names...), client)
	return slices.Contains(ids, directoryID), err
}

// hasOnlyEarlierRecords reports whether the device has used files in directoryIDs, but none since saveTime. It reads at most
// maxIndexedEntryCount records of each directory.
func hasOnlyEarlierRecords(view *replica.View, client Client, saveTime int64, directoryIDs ...uint64) (bool, error) {
	var lastTime int64
	device := localstate.MakeDeviceSuffix(client)
	for _, id := range slices.Compact(directoryIDs) {
		visitedCount := 0
		err := view.ScanLocal(localstate.MakeKey(localstate.LoadTable, id), func(localKey, encoded []byte) bool {
			if bytes.Contains(localKey, device) {
				loaded, _ := localstate.Decode[record.LoadRecord](localKey, encoded) // The save of that file reports a damaged record.
				lastTime = max(lastTime, loaded.GetTime())
			}
			visitedCount++
			return lastTime < saveTime && visitedCount < maxIndexedEntryCount
		})
		if err != nil {
			return false, err
		}
	}
	return lastTime != 0 && lastTime < saveTime, nil
}

// replacedMember is a file that client deletes with a directory that has a successor.
type replacedMember struct {
	client Client
	key    namespace.Key
	// shown is the file or its tombstone.
	shown     replica.Node
	successor *successor
	// mayBeDeliberate is set if the requests are also those of a user who discards a directory.
	mayBeDeliberate bool
	// isComplete is set if the successor had all its files when it took the name.
	isComplete bool
}

// protectReplacedMember runs before client deletes the live file at key. It reports whether that is a step of a package's save,
// and needs no other verdict.
func (t *transaction) protectReplacedMember(client Client, key namespace.Key, shown replica.Node) (isJudged bool, err error) {
	v := t.volume
	if namespace.IsDeletedName(key.Name) { // The rename to that name was judged.
		return false, nil
	}
	found, change, err := findReplacedAncestor(t.View, key.DirectoryID, func(change *record.DirectoryChange) bool {
		hadArrived := localstate.WasShownAt(shown, change.MovePosition, change.EarlySaveIds)
		return change.Client.GetUser() == client.User && (hadArrived || time.Duration(shown.Version.SaveTime-change.MoveTime) <= savestep.GapTimeout)
	})
	if found == nil {
		return false, err
	}
	if own, err := v.localState.GetLoadRecord(t.View, key, client); err != nil || own.GetReplacedAt() != nil { // judgeFormerFile has deferred its verdict.
		return false, err
	}
	if hasJoined, err := t.hasJoinedAfterMove(client, key.DirectoryID, found, change); hasJoined || err != nil {
		return false, err
	}
	if isSingleFile, err := t.deletesSingleFile(client, key, shown, found, change); isSingleFile || err != nil {
		return false, err
	}
	isKept := v.getAge(change.MoveTime) > localstate.MaxReplacementDelay && !shown.ArrivedRecently
	return true, t.judgeMember(replacedMember{client: client, key: key, shown: shown, successor: found, mayBeDeliberate: isKept, isComplete: change.IsSwapped})
}

// hasJoinedAfterMove reports whether the user of client has moved directoryID, or an ancestor, into the tree that found has replaced
// after change, the rename of that tree. Its files then never had the replaced path.
func (t *transaction) hasJoinedAfterMove(client Client, directoryID uint64, found *successor, change *record.DirectoryChange) (bool, error) {
	for id, depth := directoryID, 1; depth < len(found.names); depth++ {
		directory, err := t.GetRemovedDirectory(id)
		move, moveErr := getDirectoryChange(t.View, id)
		if err = errors.Join(err, moveErr); err != nil {
			return false, err
		}
		if move.GetMoveTime() > change.MoveTime && move.Client.GetUser() == client.User && directory.Site == t.volume.config.Replica.Site() {
			// The former parent may have left the tree since, or may be removed.
			source, err := t.GetDirectory(t.ResolveDirectoryID(move.FormerParentId))
			sourceMove, moveErr := getDirectoryChange(t.View, source.GetId())
			wasInTree, ancestorErr := t.HasAncestor(source.GetId(), func(id uint64) bool { return id == found.formerRootID })
			if err = errors.Join(err, moveErr, ancestorErr); err != nil || source != nil && !wasInTree && sourceMove.GetMoveTime() < change.MoveTime {
				return err == nil, err
			}
		}
		id = directory.ParentId
	}
	return false, nil
}

// deletesSingleFile reports whether client, by deleting shown at key, resolves a conflict or saves a file in a directory that
// it has kept under another name. change is the rename of that directory.
func (t *transaction) deletesSingleFile(client Client, key namespace.Key, shown replica.Node, found *successor, change *record.DirectoryChange) (bool, error) {
	v, version := t.volume, shown.Version
	isBackup, err := hasBackupName(t.View, found.formerRootID, getFormerKey(change))
	if err != nil || isBackup && path.Ext(change.FormerName) != "" || change.IsSwapped && v.getAge(change.MoveTime) <= savestep.SlowStepTimeout {
		return false, err
	}
	if temporaryKey, exists := v.findTemporaryFile(client, key.DirectoryID); exists && temporaryKey != key {
		return true, nil
	}
	own, err := v.staleness.FindOwnRecord(t.View, key, client, version)
	wasReadAfterMove := own.State.HasVersion() && own.Record.GetTime() > change.MoveTime
	return version.ConflictOf != "" && (wasReadAfterMove || !shown.ArrivedRecently), err // protectDeletedCopies judges an unread one.
}

// protectDeletedCopies runs before client removes the directory with directoryID. If that has been replaced, its conflict copies
// were deleted with it, and not one by one as deletesSingleFile has presumed.
func (v *Volume) protectDeletedCopies(client Client, directoryID uint64) error {
	var change *record.DirectoryChange
	isOwnMove := func(change *record.DirectoryChange) bool { return change.Client.GetUser() == client.User }
	err := v.read(func(view *replica.View) (err error) {
		_, change, err = findReplacedAncestor(view, directoryID, isOwnMove)
		return err
	})
	if change == nil {
		return err
	}
	return v.visitDeletedFiles(client, directoryID, change.MoveTime, func(key namespace.Key, tombstone replica.Node) error {
		if tombstone.Version.Replaced.ConflictOf == "" {
			return nil
		}
		return v.update(func(t *transaction) error {
			found, _, err := findReplacedAncestor(t.View, directoryID, isOwnMove)
			shown, lookupErr := t.Lookup(key)
			if err = errors.Join(err, lookupErr); err != nil || found == nil || shown.Version.GetSaveId() != tombstone.Version.SaveId {
				return err
			}
			own, err := v.staleness.FindOwnRecord(t.View, key, client, shown.Version.Replaced)
			if err != nil || own.State.HasVersion() && own.Record.GetTime() > change.MoveTime {
				return err
			}
			mayBeDeliberate := v.getAge(change.MoveTime) > localstate.MaxReplacementDelay || v.getAge(shown.Version.SaveTime) > savestep.SlowStepTimeout
			return t.judgeMember(replacedMember{client: client, key: key, shown: shown, successor: found, mayBeDeliberate: mayBeDeliberate, isComplete: change.IsSwapped})
		})
	})
}

// protectBackupTree runs after client has renamed the directory with directoryID. If that ends a package's save that keeps the earlier
// directory as its backup, it judges the files of that now: any device's next save deletes them.
func (v *Volume) protectBackupTree(client Client, directoryID uint64) error {
	var key namespace.Key
	var backup *record.Directory
	err := v.read(func(view *replica.View) error {
		directory, err := view.GetDirectory(directoryID)
		if key = namespace.NewKey(directory.GetParentId(), directory.GetName()); path.Ext(key.Name) == "" {
			return err
		}
		vacated, err := localstate.Get[record.VacatedName](view, localstate.MakeVacatedKey(key, client))
		if v.keptDirectoryIDs[vacated.GetDirectoryId()] && v.getAge(vacated.Time) <= savestep.GapTimeout {
			if backup, err = view.GetDirectory(vacated.DirectoryId); backup != nil && isTemporaryDirectoryName(view, getRequestedKey(backup)) {
				backup = nil // This save deletes it.
			}
		}
		return err
	})
	if err != nil || backup == nil || !savestep.IsDerivedName(namespace.GetDirectoryKey(backup), key) {
		return err
	}
	var visitDirectory func(id uint64) error
	visitDirectory = func(id uint64) error {
		return v.visitChildren(id, func(child replica.Node) error {
			if child.Directory != nil {
				return visitDirectory(child.Directory.Id)
			}
			return v.updateIn(id, func(t *transaction) (err error) {
				kept := replacedMember{client: client, key: namespace.NewKey(id, child.Version.Name), isComplete: true}
				if kept.shown, err = t.Lookup(kept.key); err != nil || !namespace.IsLive(kept.shown.Version) {
					return err
				}
				if kept.successor, err = findSuccessor(t.View, id, backup.Id, key); kept.successor == nil {
					return err
				}
				return t.judgeMember(kept)
			})
		})
	}
	return visitDirectory(backup.Id)
}

// protectDeletedTree runs after client has given the directory with directoryID a name from which it has deleted another.
// isComplete says that the directory has all its files.
func (v *Volume) protectDeletedTree(client Client, directoryID uint64, isComplete bool) error {
	var key namespace.Key
	var vacated *record.VacatedName
	err := v.read(func(view *replica.View) error {
		directory, err := view.GetDirectory(directoryID)
		if directory == nil {
			return err
		}
		key = namespace.GetDirectoryKey(directory)
		if vacated, err = localstate.Get[record.VacatedName](view, localstate.MakeVacatedKey(key, client)); vacated == nil {
			return err
		}
		change, err := getDirectoryChange(view, vacated.DirectoryId)
		if !change.GetIsRemoved() || v.getAge(vacated.Time) > localstate.MaxReplacementDelay {
			vacated = nil
		}
		return err
	})
	if err != nil || vacated == nil {
		return err
	}
	return v.visitDeletedTree(client, vacated.DirectoryId, vacated.Time-int64(savestep.AbandonTimeout), func(deletedKey namespace.Key, tombstone replica.Node) error {
		if localstate.IsOwnSave(tombstone.Version.Replaced, client, nil) {
			return nil
		}
		return v.updateIn(directoryID, func(t *transaction) error {
			found, err := findSuccessor(t.View, deletedKey.DirectoryID, vacated.DirectoryId, key)
			shown, lookupErr := t.Lookup(deletedKey)
			if err = errors.Join(err, lookupErr); err != nil || found == nil || shown.Version.GetSaveId() != tombstone.Version.SaveId {
				return err
			}
			if member, err := found.lookUpMember(t.View, deletedKey.Name); err != nil || member != nil { // JudgeFormerFiles has judged it.
				return err
			}
			// A user who has resolved a conflict has deleted its copy before the save.
			isCopyInSave := shown.Version.Replaced.ConflictOf != "" && time.Duration(vacated.Time-shown.Version.SaveTime) <= savestep.SlowStepTimeout
			mayBeDeliberate := !isCopyInSave && (!isComplete || shown.Version.Replaced.ConflictOf != "")
			return t.judgeMember(replacedMember{client: client, key: deletedKey, shown: shown, successor: found, mayBeDeliberate: mayBeDeliberate, isComplete: isComplete})
		})
	})
}

// judgeMember carries out the decision on deleted in its successor.
func (t *transaction) judgeMember(deleted replacedMember) error {
	v, client, found, version := t.volume, deleted.client, deleted.successor, namespace.GetLastLive(deleted.shown.Version)
	member, memberErr := found.lookUpMember(t.View, version.Name)
	state, err := localstate.GetNameState(t.View, deleted.key)
	if err = errors.Join(err, memberErr); err != nil {
		return err
	}
	isKept, dropsStream := v.haveSameData(member, version), version.DataId != 0 && hasWrittenUserStream(cmp.Or(member, &record.Version{}), version)
	if dropsStream = dropsStream && (version.User != client.User || version.Site != v.config.Replica.Site()); isKept && !dropsStream {
		return nil
	}
	save := staleness.Save{Client: client, Key: namespace.NewKey(found.id, version.Name), Incoming: member}
	check, err := t.staleness.CheckMember(save, deleted.key, v.localState.NewSnapshot(state, deleted.shown), localstate.ListPathHashes(t.View, found.parentID, found.names...))
	// An application may read a conflict copy with the other files, and does not save it.
	isDroppedCopy := version.ConflictOf != "" && !deleted.mayBeDeliberate
	isKnown := check.Found.State.HasVersion() || check.Found.HasMovedAside(version) || localstate.IsWrittenBy(version, client) && version.ConflictOf == "" && member != nil
	if err == nil && isKnown && member == nil {
		isKnown, err = v.hasUsedAsMember(t.View, client, deleted.key.DirectoryID, found)
	}
	if err != nil {
		return err
	}
	if isKept || isKnown && !isDroppedCopy {
		if !dropsStream || check.Found.Record == nil || check.Found.Record.SaveId == version.SaveId {
			return nil
		}
		carried, err := t.prepareCarriedVersion(deleted.key.DirectoryID, version) // Its stream was written after the device's load.
		if err = errors.Join(err, t.RequireScope(found.id)); err != nil {
			return err
		}
		return t.applyInSuccessor(conflict.DecideCollision(carried, deleted.mayBeDeliberate), found, staleness.Replacement{Client: client, DirectoryID: deleted.key.DirectoryID, Version: carried, Kind: staleness.ReplacesStream})
	}
	isEarlierUsed, useErr := v.hasUsedEarlierDirectory(t.View, client, deleted.key.DirectoryID, found)
	carried, err := t.prepareCarriedVersion(deleted.key.DirectoryID, version)
	if err = errors.Join(err, useErr, t.RequireScope(found.id)); err != nil {
		return err
	}
	hasEarlierPackage := deleted.isComplete && !deleted.mayBeDeliberate && isEarlierUsed
	isStale := check.Found.State != conflict.RecordNone || hasEarlierPackage || version.ConflictOf != "" || check.Replaced.IsRecentArrival
	if !isStale && member == nil {
		if isAdded, err := t.countAddedMember(deleted, isEarlierUsed); err != nil {
			return err
		} else if isAdded {
			return t.applyInSuccessor(conflict.DecideCollision(carried, false), found, staleness.Replacement{Client: client, DirectoryID: deleted.key.DirectoryID, Version: carried})
		}
	}
	if !isStale && (member == nil || deleted.mayBeDeliberate) {
		return t.reportUnreadTree(client, found, deleted.key.DirectoryID, version)
	}
	// However long the directory was kept, the device has saved an edit of an earlier version in this file's place.
	hasStaleSave := check.Found.State == conflict.RecordOther && member != nil && localstate.IsWrittenBy(member, client)
	if check.Decision = conflict.DecideCollision(carried, deleted.mayBeDeliberate && !hasStaleSave || !isStale); !isStale {
		t.staleness.ScheduleMemberRecheck(check) // The device may have loaded the package in another office.
	}
	return t.applyInSuccessor(check.Decision, found, staleness.Replacement{Client: client, DirectoryID: deleted.key.DirectoryID, Version: carried})
}

// countAddedMember reports whether deleted, of which its device has no record, was added to a package after the device loaded that.
// Users also replace whole trees with such names, so it counts against maxTreeNoticeCount.
func (t *transaction) countAddedMember(deleted replacedMember, isEarlierUsed bool) (isAdded bool, err error) {
	found, shown := deleted.successor, deleted.shown.Version
	isRecreated := !deleted.isComplete && shown.IsTombstone && t.volume.getAge(shown.SaveTime) <= savestep.SlowStepTimeout
	isSave := isRecreated || deleted.isComplete && !deleted.mayBeDeliberate
	if !isSave || !namespace.IsPackageName(found.names[len(found.names)-1]) {
		return false, nil
	}
	change, err := getDirectoryChange(t.View, found.formerRootID)
	if change == nil || change.NoticeCount+1 >= maxTreeNoticeCount {
		return false, err
	}
	if isAdded = isEarlierUsed; !isAdded {
		isAdded, err = hasOnlyEarlierRecords(t.View, deleted.client, namespace.GetLastLive(shown).SaveTime, found.formerRootID, deleted.key.DirectoryID)
	}
	if isAdded {
		change.NoticeCount++
		t.putDirectoryChange(found.formerRootID, change)
	}
	return isAdded, err
}

// applyInSuccessor applies decision to replaced in found. A notice stays in replaced.directoryID if found lacks that path.
func (t *transaction) applyInSuccessor(decision conflict.Decision, found *successor, replaced staleness.Replacement) error {
	if found.isExact || decision.Verdict == conflict.VerdictDiverged {
		replaced.DirectoryID = found.id
	}
	return t.applyDecision(decision, replaced)
}

// reportUnreadTree makes a notice for a file of which the device has no record. Users replace whole trees, so the
// last of maxTreeNoticeCount stands for all further files of its author, and each other author gets one more.
func (t *transaction) reportUnreadTree(client Client, found *successor, directoryID uint64, version *record.Version) error {
	change, err := getDirectoryChange(t.View, found.formerRootID)
	author := namespace.GetAuthor(version).User
	if change == nil || slices.Contains(change.SummarizedAuthors, author) || t.IsDisposable(namespace.NewKey(directoryID, version.Name), version) {
		return err
	}
	if change.NoticeCount = min(change.NoticeCount+1, maxTreeNoticeCount); change.NoticeCount == maxTreeNoticeCount {
		change.SummarizedAuthors = append(change.SummarizedAuthors, author)
	}
	t.putDirectoryChange(found.formerRootID, change)
	if change.NoticeCount < maxTreeNoticeCount {
		return t.applyInSuccessor(conflict.DecideCollision(version, true), found, staleness.Replacement{Client: client, DirectoryID: directoryID, Version: version})
	}
	if found.isExact {
		directoryID = found.id
	}
	t.AddTreeNotice(client.User, directoryID, version)
	return nil
}

// formerPath is a name that an ancestor of an open file has lost to another site's rename or removal.
type formerPath struct {
	directoryID uint64
	key         namespace.Key
}

// recordFormerPaths runs when directory has lost its name to another site. It returns the open files beneath it.
func (t *transaction) recordFormerPaths(directory *record.Directory, openFiles *openFileIndex) ([]*node, error) {
	const maxFormerPathCount = 8
	files, _, err := openFiles.listOpenNodesBeneath(t.volume, t.View, directory.Id)
	t.onCommit(func() {
		for _, file := range files {
			file.mu.Lock()
			if len(file.formerPaths) < maxFormerPathCount {
				file.formerPaths = append(file.formerPaths, formerPath{directory.Id, namespace.GetDirectoryKey(directory)})
			}
			file.refreshRecords()
			file.mu.Unlock()
		}
	})
	return files, err
}

// followReplacedDirectory returns draft at the file that has its path now, if another site has replaced and removed its directory
// while it was open, and that file has the same access rights. Otherwise it returns draft.
func (t *transaction) followReplacedDirectory(draft *record.Draft) (*record.Draft, error) {
	key := namespace.NewKey(t.ResolveDirectoryID(draft.DirectoryId), draft.Version.Name)
	for _, file := range t.volume.listFiles(key) {
		for _, former := range file.formerPaths {
			if isRemoved, err := t.IsDirectoryRemoved(key.DirectoryID); !isRemoved || !draft.IsDataModified || draft.IsNew {
				return draft, err
			}
			found, err := findSuccessor(t.View, key.DirectoryID, former.directoryID, former.key)
			var member *record.Version
			if found != nil && err == nil {
				member, err = found.lookUpMember(t.View, key.Name)
			}
			if err != nil {
				return nil, err
			} else if member == nil {
				continue
			}
			if isReplaceable, err := t.hasSameAccess(key, draft.Version, found.id, member); err != nil {
				return nil, err
			} else if !isReplaceable {
				continue
			}
			followed := copyDraft(draft)
			followed.DirectoryId, followed.Version = found.id, namespace.CopyVersion(draft.Version)
			followed.Version.Metadata = withContentTimes(member.Metadata, draft.Version.Metadata)
			t.emit(Event{Kind: EventModified, Path: t.GetChildPath(found.id, member.Name), Node: t.volume.findFile(namespace.NewKey(found.id, key.Name)).getID(), HasNewData: true})
			return followed, t.RequireScope(found.id)
		}
	}
	return draft, nil
}

// markSaveByFormerPath lowers the SeenSequence of saved, which is staged at key, if the file was open when another site moved its
// directory aside. That site then treats it as a save that has raced the move.
func (t *transaction) markSaveByFormerPath(key namespace.Key, saved *record.Version) {
	for _, file := range t.volume.listFiles(key) {
		for _, former := range file.formerPaths {
			directory, _ := t.GetDirectory(former.directoryID) // After an error, the save gets only a notice.
			if isBackup, _ := hasBackupName(t.View, former.directoryID, former.key); isBackup && directory != nil {
				moveSequence, _ := t.FindMoveSequence(directory)
				saved.SeenSequence = min(saved.SeenSequence, max(moveSequence, 2)-1) // The value 0 means unknown.
			}
		}
	}
}

// hasSameAccess reports whether member, in memberDirectoryID, is writable and has the DACL of both saved and the last version at key.
// The access check of an open of key then holds for member, and no other user can read the save there.
func (t *transaction) hasSameAccess(key namespace.Key, saved *record.Version, memberDirectoryID uint64, member *record.Version) (bool, error) {
	const attributeReadOnly = 0x1
	shown, lookupErr := t.Lookup(key)
	expected, err := t.ResolveFileDescriptor(memberDirectoryID, member.Metadata)
	if err = errors.Join(err, lookupErr); err != nil || member.Metadata.GetAttributes()&attributeReadOnly != 0 {
		return false, err
	}
	for _, version := range []*record.Version{saved, cmp.Or(namespace.GetLastLive(shown.Version), saved)} {
		if descriptor, err := t.ResolveFileDescriptor(key.DirectoryID, version.Metadata); err != nil || !haveSameDACL(descriptor, expected) {
			return false, err
		}
	}
	return true, nil
}

package vfs

import (
	"cmp"

	"sitefs/internal/filesystem/byterange"
	"sitefs/internal/filesystem/conflict"
	"sitefs/internal/filesystem/localstate"
	"sitefs/internal/filesystem/namespace"
	"sitefs/internal/filesystem/savestep"
	"sitefs/internal/replication/replica"
	"sitefs/internal/storage/record"
)

// This file gathers the facts for package conflict. The uploader's conditional put cannot see that a
// client edited an older version than the one that its gateway shows.

// overwrite is a save that gives a name new content.
type overwrite struct {
	client   Client
	key      namespace.Key
	shown    replica.Node
	spelling pathSpelling
	// incoming is nil if the save has only made its backup so far.
	incoming *record.Version
	// A save by a working copy has a draft, and a save by a rename has a sourceKey.
	draft     *record.Draft
	sourceKey namespace.Key
	// isProvisional is conflict.Evidence.IsJudgedAgain.
	isProvisional bool
}

// saveCheck is a save with the evidence about it.
type saveCheck struct {
	overwrite
	// replaced is nil, and Decision is zero, if the save replaces no data.
	replaced *localstate.Snapshot
	// series holds the partial writes that the save ends so far, if its device may not have loaded their base.
	series *record.WriteSeries
	// rewritten is that base, if replaced is only an intermediate state of the series.
	rewritten *record.Version
	// evictedBase is set instead of rewritten if the content of that base has left this gateway.
	evictedBase *record.Version
	// isRewrite is set if the series has replaced most of rewritten.
	isRewrite bool
	// source describes incoming at sourceKey, for a rename.
	source *localstate.Snapshot
	// found is about replaced, and sourceRecord about incoming at sourceKey.
	found, sourceRecord deviceRecord
	evidence            conflict.Evidence
	conflict.Decision
	// origins holds the results of the comparisons that the decision has needed.
	origins map[conflict.Comparison]conflict.Origin
	// isComparisonDeferred is set if the verdict was reached without the content, to save time.
	isComparisonDeferred bool
	// mayReviewSpareNotice is set if that comparison can run at once, and owesNotice if the notice then waits for it.
	mayReviewSpareNotice, owesNotice bool
	// defersPredecessor is set if conflict.ComparePredecessor was too slow for the save, but suits a review.
	defersPredecessor bool
	// rebased, if not nil, is the content to save in place of that of incoming.
	rebased *record.Content
	// otherReads covers what the device has read of replaced through other handles, where no load accounts for that.
	otherReads byterange.Set
	// isLoaderOpen is set if one of those handles has made the device's load of replaced, and is still open.
	isLoaderOpen bool
	// viewCopyLineID is record.LoadRecord.ViewCopyLineId for after the save.
	viewCopyLineID uint64
}

// isPartial reports whether the save carries the data of the version that its handle has opened along.
func (check *saveCheck) isPartial() bool {
	return check.draft != nil && isPartialWrite(check.draft) && !check.isRewrite
}

// isOwnEdit reports whether the client's device wrote the data of incoming.
func (check *saveCheck) isOwnEdit() bool {
	if check.draft != nil {
		return check.draft.IsDataModified
	}
	return check.sourceRecord.NamesCurrentVersion && check.sourceRecord.Record.LineId != 0
}

// checkSave finds the version that save replaces, and the decision on it.
func (t *transaction) checkSave(save overwrite) (check saveCheck, err error) {
	v := t.volume
	check.overwrite = save
	if save.sourceKey != (namespace.Key{}) {
		if check.source, err = v.localState.LookUpSnapshot(t.View, save.sourceKey); err != nil {
			return check, err
		}
		if check.sourceRecord, err = v.findRecord(t.View, save.sourceKey, save.client, check.source); err != nil {
			return check, err
		}
	}
	version, err := t.findReplaced(&check)
	if err != nil {
		return check, err
	}
	replacesOtherData := version != nil && !t.isReturn(save) && !v.haveSameData(version, save.incoming)
	if !replacesOtherData {
		// The save may continue a version that it has removed from the name.
		check.found, err = v.findOwnRecord(t.View, save.key, save.client, namespace.GetLastLive(save.shown.Version))
		if err != nil || !t.followsOwnRemoval(&check) && !v.replacesOtherSpelling(&check) {
			return check, err
		}
	}
	state, err := localstate.GetNameState(t.View, save.key)
	if err != nil {
		return check, err
	}
	check.replaced = v.localState.NewSnapshot(state, save.shown)
	if replacesOtherData {
		err = t.describeReplacedName(&check)
	}
	if err == nil {
		err = t.judgeReplacement(&check)
	}
	return check, err
}

// findReplaced returns the version that the name of check shows or has just lost, unless the device is known to have it.
func (t *transaction) findReplaced(check *saveCheck) (*record.Version, error) {
	v, client, shown := t.volume, check.client, check.shown.Version
	if !shown.GetIsTombstone() {
		return shown, nil
	}
	version := conflict.GetReplaced(shown, t.NewAuthor(client.User, client.GUID))
	if removed := v.findRemovedOwnData(shown, client); version == nil && removed != nil {
		found, err := v.findRecord(t.View, check.key, client, &localstate.Snapshot{Version: removed, Tombstone: shown})
		if err != nil || !v.mayLackOwnData(found, removed, client) {
			return nil, err
		}
		version, check.evidence.KeepsFormerFile = removed, t.isRotation(check.overwrite, found)
	}
	if version == nil || check.shown.IsPending {
		return version, nil
	}
	// A later file that was renamed away before it was stored leaves the earlier tombstone at the name. One that
	// was deleted leaves a tombstone of the last version that was stored.
	removalTime := shown.SaveTime
	if version.Site == v.config.Replica.Site() {
		removalTime = version.SaveTime
	}
	// The client's own rename to a backup name was judged. Another's may hold an edit that raced the later file.
	mayBeUnjudged := namespace.IsBackupTombstone(shown) && !v.isOwnRemoval(shown, client)
	own, err := v.localState.GetLoadRecord(t.View, check.key, client)
	// So does one of another office, if the device's save over it was judged, and was deleted unstored.
	hasDeletedLaterSave := isRecordOfWholeSave(own) && own.SaveTime > version.SaveTime && v.isOwnRemoval(shown, client) && !shown.IsRenamed
	if (own.GetSaveTime() > removalTime || hasDeletedLaterSave) && !mayBeUnjudged {
		return nil, err
	}
	return version, err
}

// describeReplacedName adds to check the record about its replaced version, and what earlier renames say about that.
func (t *transaction) describeReplacedName(check *saveCheck) (err error) {
	v, version := t.volume, check.replaced.Version
	if check.found, err = v.findRecord(t.View, check.key, check.client, check.replaced); err != nil {
		return err
	}
	if check.source == nil || !t.movesOtherFile(check) { // Such a rename may be the next rotation.
		if _, err = v.inheritRecordOfFormerName(t.View, check.key, check.client, version, &check.found, false); err != nil {
			return err
		}
	}
	// The next save discards what the last one has moved aside. An editor that writes to that name does not.
	isSaveStep := check.draft == nil && (check.source == nil || savestep.IsRenameAside(t, check.sourceKey, check.key))
	check.evidence.WasJudged = isSaveStep && check.found.hasMovedAside(version)
	if check.evidence.IsLiveElsewhere, err = t.isKeptByColleague(check); err != nil || check.source == nil {
		return err
	}
	check.evidence.RenamesConflictCopy = check.sourceKey.DirectoryID == check.key.DirectoryID && namespace.FoldName(check.incoming.ConflictOf) == check.key.Name
	if isNewContent := check.isOwnEdit() || localstate.IsWrittenBy(check.incoming, check.client) && check.incoming.MovedFrom == nil; isNewContent {
		return nil
	}
	_, check.evidence.KeepsFormerFile, err = t.findOwnRenameDestination(check)
	return err
}

// findOwnRenameDestination returns the name to which the client of check has renamed the replaced version, if that still has it.
func (t *transaction) findOwnRenameDestination(check *saveCheck) (key namespace.Key, exists bool, err error) {
	tombstone := check.shown.Version
	if !t.volume.isOwnRemoval(tombstone, check.client) || tombstone.MovedTo == nil || namespace.IsDeletedName(tombstone.MovedTo.Name) {
		return key, false, nil
	}
	key = namespace.NewKey(t.ResolveDirectoryID(tombstone.MovedTo.DirectoryId), tombstone.MovedTo.Name)
	destination, err := t.Lookup(key)
	return key, namespace.IsLive(destination.Version) && t.volume.haveSameData(destination.Version, check.replaced.Version), err
}

// isKeptByColleague reports whether check creates a file at, or renames a document onto, a name from which a colleague has renamed the replaced
// version to another ordinary name, which still has it.
func (t *transaction) isKeptByColleague(check *saveCheck) (bool, error) {
	tombstone := check.shown.Version
	isOtherFile := check.draft.GetIsNew() || check.source != nil && t.movesOtherFile(check)
	if tombstone.GetMovedTo() == nil || t.volume.isOwnRemoval(tombstone, check.client) || !isOtherFile {
		return false, nil
	}
	key := namespace.NewKey(t.ResolveDirectoryID(tombstone.MovedTo.DirectoryId), tombstone.MovedTo.Name)
	if namespace.IsDeletedName(key.Name) || !savestep.IsRenameAway(t, check.key, key) {
		return false, nil
	}
	destination, err := t.Lookup(key)
	return namespace.IsLive(destination.Version) && t.volume.haveSameData(destination.Version, check.replaced.Version), err
}

// isOwnRemoval reports whether shown is the tombstone of a delete or rename by client in this office.
func (v *Volume) isOwnRemoval(shown *record.Version, client Client) bool {
	return shown.GetIsTombstone() && shown.Site == v.config.Replica.Site() && localstate.IsWrittenBy(shown, client)
}

// followsOwnRemoval reports whether the save has first taken the device's own version from the name, which may be that of
// another of its programs.
func (t *transaction) followsOwnRemoval(check *saveCheck) bool {
	v, tombstone := t.volume, check.shown.Version
	if !mayHaveSecondProgram(check.found.Record) || check.incoming == nil || !tombstone.GetIsTombstone() {
		return false
	}
	isSaveStep := localstate.IsWrittenBy(tombstone, check.client) && v.getAge(tombstone.SaveTime) <= savestep.GapTimeout && !t.mayStartNewFile(check)
	return isSaveStep && !v.haveSameData(tombstone.Replaced, check.incoming)
}

// findRemovedOwnData returns the version that client has just taken from a name that shows shown, if the client also wrote
// its data. conflict.GetReplaced omits it, because programs remove their own files all day.
func (v *Volume) findRemovedOwnData(shown *record.Version, client Client) *record.Version {
	if !v.isOwnRemoval(shown, client) || v.getAge(shown.SaveTime) > savestep.AbandonTimeout || !localstate.IsWrittenBy(shown.Replaced, client) {
		return nil
	}
	return shown.Replaced
}

// mayLackOwnData reports whether the device with found may have another version of the name than version, whose data it
// wrote: a rename or a gateway has put that there, or the device wrote only a part of it.
func (v *Volume) mayLackOwnData(found deviceRecord, version *record.Version, client Client) bool {
	isPutByOther := version.ConflictOf != "" || version.MovedFrom != nil && (version.Site != v.config.Replica.Site() || version.User != client.User)
	isPartlyWritten := found.Record.GetUnloadedDataId() == namespace.GetDataID(version)
	return !found.hasMovedAside(version) && (found.state == conflict.RecordOther || found.state == conflict.RecordBoth && (isPutByOther || isPartlyWritten))
}

// isRotation reports whether save starts a new file after the device with found has removed the previous one for good, as
// with a log: the device has never read it, and either never had a version of it or has given it a permanent name.
func (t *transaction) isRotation(save overwrite, found deviceRecord) bool {
	removed, movedTo := save.shown.Version.Replaced, save.shown.Version.MovedTo
	if found.Record.PartialBytes >= 0 || save.draft == nil || removed.MovedFrom != nil || removed.ConflictOf != "" {
		return false
	}
	isKept := movedTo != nil && !namespace.IsDeletedName(movedTo.Name) && !savestep.IsRenameAside(t, save.key, namespace.GetNameKey(movedTo))
	return isKept || found.Record.Content.GetSize() < 0
}

// judgeReplacement completes the evidence of check, which has a replaced version and the record about it, and sets its Decision.
func (t *transaction) judgeReplacement(check *saveCheck) (err error) {
	v, version, evidence := t.volume, check.replaced.Version, &check.evidence
	evidence.Name = t.ClassifyName(check.key, version)
	evidence.IsJudgedAgain, evidence.CopiesAmbiguous = check.isProvisional, v.copiesAmbiguous(t.View, check.key)
	evidence.IsOtherSpelling = v.replacesOtherSpelling(check)
	if evidence.BaseEvidence, err = t.describeBase(check); err != nil {
		return err
	}
	if err := t.describeWrites(check); err != nil {
		return err
	}
	// The record no longer says whether the device wrote all of the version that its series began on.
	evidence.IsOwnSave = check.rewritten == nil && v.isOwnLocalSave(version, check.client, check.found.Record)
	evidence.Programs = check.describePrograms()
	hasSameSource := check.sourceKey != (namespace.Key{}) && check.sourceKey == savestep.GetRenameSource(check.key.DirectoryID, version)
	if hasSameSource && !savestep.IsRenameAside(t, check.key, check.sourceKey) { // A document is no backup of its temporary file.
		evidence.DiscardsBackup = savestep.DiscardsBackup(savestep.BackupEvidence{
			Backup: version, Successor: check.incoming,
			HasLoadedFile: check.sourceRecord.hasLoadedFile(), RenamesOthersSave: !localstate.IsWrittenBy(check.incoming, check.client),
		})
	}
	check.origins = map[conflict.Comparison]conflict.Origin{}
	check.Decision = conflict.Decide(*evidence, func(kind conflict.Comparison) conflict.Origin {
		if err == nil && check.incoming != nil { // After an error, the decision is discarded.
			check.origins[kind], err = t.compareSave(check, kind)
		}
		return check.origins[kind]
	})
	if evidence.IsOtherSpelling && !evidence.KeepsOtherBytes {
		check.found = deviceRecord{} // The record is about the other file.
	}
	check.isComparisonDeferred = check.isComparisonDeferred || check.dependsOnLostRecord()
	if check.Rebases = check.Rebases && !check.mayHaveCutView(check.getView()); check.Rebases && err == nil {
		check.rebased, err = t.rebaseWrites(check, check.getView())
	} else if check.continuesViewCopy() && err == nil {
		t.continueViewCopy(check)
	}
	return err
}

// copiesAmbiguous returns conflict.Evidence.CopiesAmbiguous for the file at key.
func (v *Volume) copiesAmbiguous(view *replica.View, key namespace.Key) bool {
	return v.config.CopiesAmbiguousSaves != nil && v.config.CopiesAmbiguousSaves(view.GetChildPath(view.ResolveDirectoryID(key.DirectoryID), key.Name))
}

// getOriginal returns the version that the decision is about.
func (check *saveCheck) getOriginal() *record.Version {
	return cmp.Or(check.rewritten, check.replaced.Version)
}

func (v *Volume) isOwnLocalSave(version *record.Version, client Client, loaded *record.LoadRecord) bool {
	return isOwnSave(version, client, loaded) && version.Site == v.config.Replica.Site()
}

func (t *transaction) describeBase(check *saveCheck) (conflict.BaseEvidence, error) {
	v, found := t.volume, check.found
	evidence := found.describeBase(check.replaced.Version)
	evidence.Lock = v.describeLockAtSave(check.key, check.client, check.replaced, found)
	evidence.ArrivedRecently = check.replaced.IsRecent || check.draft.GetWasBaseRecent()
	evidence.IsPartialLoad = found.NamesCurrentVersion && found.Record.PartialBytes > 0 && !localstate.IsWrittenBy(check.replaced.Version, check.client)
	if v.renamesOwnCopy(check) {
		evidence.Record = conflict.RecordBoth
	}
	if evidence.Record != conflict.RecordNone {
		return evidence, nil
	}
	mayBeLost, err := v.mayLackRecordSinceRestart(t.View, check.replaced)
	if !mayBeLost && err == nil {
		mayBeLost, err = hasExpiredLoad(t.View, check.key, check.client.User, check.replaced.Version)
	}
	if mayBeLost {
		evidence.Record = conflict.RecordLost
	}
	return evidence, err
}

func (check *saveCheck) describePrograms() conflict.ProgramEvidence {
	loaded := check.found.Record
	replacesOwnSave := mayHaveSecondProgram(loaded) && check.found.NamesCurrentVersion && namespace.DataSize(check.replaced.Version) > 0
	if !replacesOwnSave || check.incoming == nil {
		return conflict.ProgramEvidence{}
	}
	if check.isPartial() && !check.draft.IsNew {
		overwritesUnreadData := len(listUnreadRanges(check.draft).Clip(namespace.DataSize(check.replaced.Version))) > 0
		return conflict.ProgramEvidence{HasRepeatedUse: overwritesUnreadData, KeepsHandle: check.draft.FirstBase != nil}
	}
	return conflict.ProgramEvidence{
		HasRepeatedUse: true, MayBeSeveral: loaded.Earlier != nil, HadTwoVersions: loaded.Earlier.GetPrevious() != nil, KeepsHandle: check.draft.GetFirstBase() != nil,
		HasLoadedSave: loaded.ReaderId != 0, FollowsSeveralSaves: loaded.Earlier.GetPrecedesSeveralSaves(), IsSecondLoadUnseen: loaded.Earlier.GetIsPossibleLoad(),
	}
}

// decideWithRecord returns the verdict that the save would get, without its content, if the device's record had state.
func (check *saveCheck) decideWithRecord(state conflict.RecordState) conflict.Verdict {
	evidence := check.evidence
	evidence.Record, evidence.IsOwnSave, evidence.Patch, evidence.Programs = state, false, conflict.PatchEvidence{}, conflict.ProgramEvidence{}
	return conflict.Decide(evidence, conflict.CompareNothing).Verdict
}

// isReturn reports whether save undoes a user's rename. Any edit since was checked under the other name.
func (t *transaction) isReturn(save overwrite) bool {
	destination := save.shown.Version.GetMovedTo()
	return destination != nil && namespace.NewKey(destination.DirectoryId, destination.Name) == save.sourceKey && !savestep.IsRenameAside(t, save.key, save.sourceKey)
}

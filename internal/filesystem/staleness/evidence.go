package staleness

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

// Save is a save that gives a name new content.
type Save struct {
	Client   localstate.Client
	Key      namespace.Key
	Shown    replica.Node
	Spelling namespace.PathSpelling
	// Incoming is nil if the save has only made its backup so far.
	Incoming *record.Version
	// A save by a working copy has a draft, and a save by a rename has a sourceKey.
	Draft     *record.Draft
	SourceKey namespace.Key
	// isProvisional is conflict.Evidence.IsJudgedAgain.
	isProvisional bool
}

// Check is a save with the evidence about it.
type Check struct {
	Save
	// Replaced is nil, and Decision is zero, if the save replaces no data.
	Replaced *localstate.Snapshot
	// series holds the partial writes that the save ends so far, if its device may not have loaded their base.
	series *record.WriteSeries
	// rewritten is that base, if replaced is only an intermediate state of the series.
	rewritten *record.Version
	// evictedBase is set instead of rewritten if the content of that base has left this gateway.
	evictedBase *record.Version
	// isRewrite is set if the series has replaced most of rewritten.
	isRewrite bool
	// Source describes incoming at sourceKey, for a rename.
	Source *localstate.Snapshot
	// Found is about replaced, and sourceRecord about incoming at sourceKey.
	Found, sourceRecord DeviceRecord
	evidence            conflict.Evidence
	conflict.Decision
	// origins holds the results of the comparisons that the decision has needed.
	origins map[conflict.Comparison]conflict.Origin
	// isComparisonDeferred is set if the verdict was reached without the content, to save time.
	isComparisonDeferred bool
	// mayRecheckSpareNotice is set if that comparison can run at once, and owesNotice if the notice then waits for it.
	mayRecheckSpareNotice, owesNotice bool
	// defersPredecessor is set if conflict.ComparePredecessor was too slow for the save, but suits a recheck.
	defersPredecessor bool
	// rebased, if not nil, is the content to save in place of that of incoming.
	Rebased *record.Content
	// otherReads covers what the device has read of replaced through other handles, where no load accounts for that.
	otherReads byterange.Set
	// isLoaderOpen is set if one of those handles has made the device's load of replaced, and is still open.
	isLoaderOpen bool
	// viewCopyChainID is record.LoadRecord.ViewCopyLineId for after the save.
	viewCopyChainID uint64
	// markedRemovalID is the save ID of a possibly overwritten version that the device had taken from the name, or 0.
	markedRemovalID uint64
}

// isPartial reports whether the save carries the data of the version that its handle has opened along.
func (check *Check) isPartial() bool {
	return check.Draft != nil && conflict.IsPartialWrite(check.Draft) && !check.isRewrite
}

// isOwnEdit reports whether the client's device wrote the data of incoming.
func (check *Check) isOwnEdit() bool {
	if check.Draft != nil {
		return check.Draft.IsDataModified
	}
	return check.sourceRecord.NamesCurrentVersion && check.sourceRecord.Record.LineId != 0
}

// checkSave finds the version that save replaces, and the decision on it.
func (t *Transaction) checkSave(save Save) (check Check, err error) {
	tracker := t.Tracker
	check.Save = save
	if save.SourceKey != (namespace.Key{}) {
		if check.Source, err = tracker.config.State.LookUpSnapshot(t.View, save.SourceKey); err != nil {
			return check, err
		}
		if check.sourceRecord, err = tracker.FindRecord(t.View, save.SourceKey, save.Client, check.Source); err != nil {
			return check, err
		}
	}
	version, err := t.findReplaced(&check)
	if err != nil {
		return check, err
	}
	replacesOtherData := version != nil && !t.isReturn(save) && !tracker.config.Contents.HaveSameData(version, save.Incoming)
	if !replacesOtherData {
		// The save may continue a version that it has removed from the name.
		check.Found, err = tracker.FindOwnRecord(t.View, save.Key, save.Client, namespace.GetLastLive(save.Shown.Version))
		if err != nil || !t.followsOwnRemoval(&check) && !tracker.replacesOtherSpelling(&check) {
			return check, err
		}
	}
	state, err := localstate.GetNameState(t.View, save.Key)
	if err != nil {
		return check, err
	}
	check.Replaced = tracker.config.State.NewSnapshot(state, save.Shown)
	if replacesOtherData {
		err = t.describeReplacedName(&check)
	}
	if err == nil {
		err = t.judgeReplacement(&check)
	}
	return check, err
}

// findReplaced returns the version that the name of check shows or has just lost, unless the device is known to have it.
func (t *Transaction) findReplaced(check *Check) (*record.Version, error) {
	tracker, client, shown := t.Tracker, check.Client, check.Shown.Version
	if !shown.GetIsTombstone() {
		return shown, nil
	}
	version := conflict.GetReplaced(shown, t.NewAuthor(client.User, client.GUID))
	if removed := tracker.findRemovedOwnData(shown, client); version == nil && removed != nil {
		found, err := tracker.FindRecord(t.View, check.Key, client, &localstate.Snapshot{Version: removed, Tombstone: shown})
		if err != nil || !tracker.mayLackOwnData(found, removed, client) {
			return nil, err
		}
		version, check.evidence.KeepsFormerFile = removed, t.isRotation(check.Save, found)
	}
	if version == nil || check.Shown.IsPending {
		return version, nil
	}
	// A later file that was renamed away before it was stored leaves the earlier tombstone at the name. One that
	// was deleted leaves a tombstone of the last version that was stored.
	removalTime := shown.SaveTime
	if version.Site == tracker.config.Replica.Site() {
		removalTime = version.SaveTime
	}
	// The client's own rename to a backup name was judged. Another's may hold an edit that raced the later file.
	mayBeUnjudged := namespace.IsBackupTombstone(shown) && !tracker.config.State.IsOwnRemoval(shown, client)
	own, err := tracker.config.State.GetLoadRecord(t.View, check.Key, client)
	// So does one of another office, if the device's save over it was judged, and was deleted unstored.
	hasDeletedLaterSave := isRecordOfWholeSave(own) && own.SaveTime > version.SaveTime && tracker.config.State.IsOwnRemoval(shown, client) && !shown.IsRenamed
	if (own.GetSaveTime() > removalTime || hasDeletedLaterSave) && !mayBeUnjudged {
		return nil, err
	}
	return version, err
}

// describeReplacedName adds to check the record about its replaced version, and what earlier renames say about that.
func (t *Transaction) describeReplacedName(check *Check) (err error) {
	tracker, version := t.Tracker, check.Replaced.Version
	if check.Found, err = tracker.FindRecord(t.View, check.Key, check.Client, check.Replaced); err != nil {
		return err
	}
	if check.Source == nil || !t.movesOtherFile(check) { // Such a rename may be the next rotation.
		if _, err = tracker.inheritRecordOfFormerName(t.View, check.Key, check.Client, version, &check.Found, false); err != nil {
			return err
		}
	}
	// The next save discards what the last one has moved aside. An editor that writes to that name does not.
	isSaveStep := check.Draft == nil && (check.Source == nil || savestep.IsRenameAside(t, check.SourceKey, check.Key))
	check.evidence.WasJudged = isSaveStep && check.Found.HasMovedAside(version)
	if check.evidence.IsLiveElsewhere, err = t.isKeptByColleague(check); err != nil || check.Source == nil {
		return err
	}
	check.evidence.RenamesConflictCopy = check.SourceKey.DirectoryID == check.Key.DirectoryID && namespace.FoldName(check.Incoming.ConflictOf) == check.Key.Name
	if isNewContent := check.isOwnEdit() || localstate.IsWrittenBy(check.Incoming, check.Client) && check.Incoming.MovedFrom == nil; isNewContent {
		return nil
	}
	_, check.evidence.KeepsFormerFile, err = t.findOwnRenameDestination(check)
	return err
}

// findOwnRenameDestination returns the name to which the client of check has renamed the replaced version, if that still has it.
func (t *Transaction) findOwnRenameDestination(check *Check) (key namespace.Key, exists bool, err error) {
	tombstone := check.Shown.Version
	if !t.Tracker.config.State.IsOwnRemoval(tombstone, check.Client) || tombstone.MovedTo == nil || namespace.IsDeletedName(tombstone.MovedTo.Name) {
		return key, false, nil
	}
	key = namespace.NewKey(t.ResolveDirectoryID(tombstone.MovedTo.DirectoryId), tombstone.MovedTo.Name)
	destination, err := t.Lookup(key)
	return key, namespace.IsLive(destination.Version) && t.Tracker.config.Contents.HaveSameData(destination.Version, check.Replaced.Version), err
}

// isKeptByColleague reports whether check creates a file at, or renames a document onto, a name from which a colleague has renamed the replaced
// version to another ordinary name, which still has it.
func (t *Transaction) isKeptByColleague(check *Check) (bool, error) {
	tombstone := check.Shown.Version
	isOtherFile := check.Draft.GetIsNew() || check.Source != nil && t.movesOtherFile(check)
	if tombstone.GetMovedTo() == nil || t.Tracker.config.State.IsOwnRemoval(tombstone, check.Client) || !isOtherFile {
		return false, nil
	}
	key := namespace.NewKey(t.ResolveDirectoryID(tombstone.MovedTo.DirectoryId), tombstone.MovedTo.Name)
	if namespace.IsDeletedName(key.Name) || !savestep.IsRenameAway(t, check.Key, key) {
		return false, nil
	}
	destination, err := t.Lookup(key)
	return namespace.IsLive(destination.Version) && t.Tracker.config.Contents.HaveSameData(destination.Version, check.Replaced.Version), err
}

// followsOwnRemoval reports whether the save has first taken the device's own version from the name, which may be that of
// another of its programs.
func (t *Transaction) followsOwnRemoval(check *Check) bool {
	tracker, tombstone := t.Tracker, check.Shown.Version
	if !mayHaveSecondProgram(check.Found.Record) || check.Incoming == nil || !tombstone.GetIsTombstone() {
		return false
	}
	isSaveStep := localstate.IsWrittenBy(tombstone, check.Client) && tracker.config.State.GetAge(tombstone.SaveTime) <= savestep.GapTimeout && !t.mayStartNewFile(check)
	return isSaveStep && !tracker.config.Contents.HaveSameData(tombstone.Replaced, check.Incoming)
}

// findRemovedOwnData returns the version that client has just taken from a name that shows shown, if the client also wrote
// its data. conflict.GetReplaced omits it, because programs remove their own files all day.
func (tracker *Tracker) findRemovedOwnData(shown *record.Version, client localstate.Client) *record.Version {
	if !tracker.config.State.IsOwnRemoval(shown, client) || tracker.config.State.GetAge(shown.SaveTime) > savestep.AbandonTimeout || !localstate.IsWrittenBy(shown.Replaced, client) {
		return nil
	}
	return shown.Replaced
}

// mayLackOwnData reports whether the device with found may have another version of the name than version, whose data it
// wrote: a rename or a gateway has put that there, or the device wrote only a part of it.
func (tracker *Tracker) mayLackOwnData(found DeviceRecord, version *record.Version, client localstate.Client) bool {
	isPutByOther := version.ConflictOf != "" || version.MovedFrom != nil && (version.Site != tracker.config.Replica.Site() || version.User != client.User)
	isPartlyWritten := found.Record.GetUnloadedDataId() == namespace.GetDataID(version)
	return !found.HasMovedAside(version) && (found.State == conflict.RecordOther || found.State == conflict.RecordBoth && (isPutByOther || isPartlyWritten))
}

// isRotation reports whether save starts a new file after the device with found has removed the previous one for good, as
// with a log: the device has never read it, and either never had a version of it or has given it a permanent name.
func (t *Transaction) isRotation(save Save, found DeviceRecord) bool {
	removed, movedTo := save.Shown.Version.Replaced, save.Shown.Version.MovedTo
	if found.Record.PartialBytes >= 0 || save.Draft == nil || removed.MovedFrom != nil || removed.ConflictOf != "" {
		return false
	}
	isKept := movedTo != nil && !namespace.IsDeletedName(movedTo.Name) && !savestep.IsRenameAside(t, save.Key, namespace.GetNameKey(movedTo))
	return isKept || found.Record.Content.GetSize() < 0
}

// judgeReplacement completes the evidence of check, which has a replaced version and the record about it, and sets its Decision.
func (t *Transaction) judgeReplacement(check *Check) (err error) {
	tracker, version, evidence := t.Tracker, check.Replaced.Version, &check.evidence
	evidence.Name = t.ClassifyName(check.Key, version)
	evidence.IsJudgedAgain, evidence.CopiesAmbiguous = check.isProvisional, tracker.copiesAmbiguous(t.View, check.Key)
	evidence.IsOtherSpelling = tracker.replacesOtherSpelling(check)
	if evidence.BaseEvidence, err = t.describeBase(check); err != nil {
		return err
	}
	if err := t.describeWrites(check); err != nil {
		return err
	}
	// The record no longer says whether the device wrote all of the version that its series began on.
	evidence.IsOwnSave = check.rewritten == nil && tracker.isOwnLocalSave(version, check.Client, check.Found.Record)
	evidence.Programs = check.describePrograms()
	hasSameSource := check.SourceKey != (namespace.Key{}) && check.SourceKey == savestep.GetRenameSource(check.Key.DirectoryID, version)
	if hasSameSource && !savestep.IsRenameAside(t, check.Key, check.SourceKey) { // A document is no backup of its temporary file.
		evidence.DiscardsBackup = savestep.DiscardsBackup(savestep.BackupEvidence{
			Backup: version, Successor: check.Incoming,
			HasLoadedFile: check.sourceRecord.hasLoadedFile(), RenamesOthersSave: !localstate.IsWrittenBy(check.Incoming, check.Client),
		})
	}
	check.origins = map[conflict.Comparison]conflict.Origin{}
	check.Decision = t.decide(*evidence, func(kind conflict.Comparison) conflict.Origin {
		if err == nil && check.Incoming != nil { // After an error, the decision is discarded.
			check.origins[kind], err = t.compareSave(check, kind)
		}
		return check.origins[kind]
	})
	if evidence.IsOtherSpelling && !evidence.KeepsOtherBytes {
		check.Found = DeviceRecord{} // The record is about the other file.
	}
	check.isComparisonDeferred = check.isComparisonDeferred || check.dependsOnLostRecord()
	if check.Rebases = check.Rebases && !check.mayHaveCutView(check.getView()); check.Rebases && err == nil {
		check.Rebased, err = t.rebaseWrites(check, check.getView())
	} else if check.continuesViewCopy() && err == nil {
		t.continueViewCopy(check)
	}
	return err
}

// copiesAmbiguous returns conflict.Evidence.CopiesAmbiguous for the file at key.
func (tracker *Tracker) copiesAmbiguous(view *replica.View, key namespace.Key) bool {
	return tracker.config.CopiesAmbiguousSaves != nil && tracker.config.CopiesAmbiguousSaves(view.GetChildPath(view.ResolveDirectoryID(key.DirectoryID), key.Name))
}

// getOriginal returns the version that the decision is about.
func (check *Check) getOriginal() *record.Version {
	return cmp.Or(check.rewritten, check.Replaced.Version)
}

func (tracker *Tracker) isOwnLocalSave(version *record.Version, client localstate.Client, loaded *record.LoadRecord) bool {
	return localstate.IsOwnSave(version, client, loaded) && version.Site == tracker.config.Replica.Site()
}

func (t *Transaction) describeBase(check *Check) (conflict.BaseEvidence, error) {
	tracker, found := t.Tracker, check.Found
	evidence := found.describeBase(check.Replaced.Version)
	evidence.Lock = tracker.describeLockAtSave(check.Key, check.Client, check.Replaced, found)
	evidence.ArrivedRecently = check.Replaced.IsRecent || check.Draft.GetWasBaseRecent()
	evidence.IsPartialLoad = found.NamesCurrentVersion && found.Record.PartialBytes > 0 && !localstate.IsWrittenBy(check.Replaced.Version, check.Client)
	if tracker.renamesOwnCopy(check) {
		evidence.Record = conflict.RecordBoth
	}
	if evidence.Record != conflict.RecordNone {
		return evidence, nil
	}
	mayBeLost, err := tracker.mayLackRecordSinceRestart(t.View, check.Replaced)
	if !mayBeLost && err == nil {
		mayBeLost, err = localstate.HasExpiredLoad(t.View, check.Key, check.Client.User, check.Replaced.Version)
	}
	if mayBeLost {
		evidence.Record = conflict.RecordLost
	}
	return evidence, err
}

func (check *Check) describePrograms() conflict.ProgramEvidence {
	loaded := check.Found.Record
	replacesOwnSave := mayHaveSecondProgram(loaded) && check.Found.NamesCurrentVersion && namespace.DataSize(check.Replaced.Version) > 0
	if !replacesOwnSave || check.Incoming == nil {
		return conflict.ProgramEvidence{}
	}
	if check.isPartial() && !check.Draft.IsNew {
		overwritesUnreadData := len(listUnreadRanges(check.Draft).Clip(namespace.DataSize(check.Replaced.Version))) > 0
		return conflict.ProgramEvidence{HasRepeatedUse: overwritesUnreadData, KeepsHandle: check.Draft.FirstBase != nil}
	}
	return conflict.ProgramEvidence{
		HasRepeatedUse: true, MayBeSeveral: loaded.Earlier != nil, HadTwoVersions: loaded.Earlier.GetPrevious() != nil, KeepsHandle: check.Draft.GetFirstBase() != nil,
		HasLoadedSave: loaded.ReaderId != 0, FollowsSeveralSaves: loaded.Earlier.GetPrecedesSeveralSaves(), IsSecondLoadUnseen: loaded.Earlier.GetIsPossibleLoad(),
	}
}

// decideWithRecord returns the verdict that the save would get, without its content, if the device's record had state.
func (check *Check) decideWithRecord(state conflict.RecordState) conflict.Verdict {
	evidence := check.evidence
	evidence.Record, evidence.IsOwnSave, evidence.Patch, evidence.Programs = state, false, conflict.PatchEvidence{}, conflict.ProgramEvidence{}
	return conflict.Decide(evidence, conflict.CompareNothing).Verdict
}

// isReturn reports whether save undoes a user's rename. Any edit since was checked under the other name.
func (t *Transaction) isReturn(save Save) bool {
	destination := save.Shown.Version.GetMovedTo()
	return destination != nil && namespace.NewKey(destination.DirectoryId, destination.Name) == save.SourceKey && !savestep.IsRenameAside(t, save.Key, save.SourceKey)
}

// replacesOtherSpelling reports whether a save replaces content that the client has not loaded and that
// was written through another spelling.
func (tracker *Tracker) replacesOtherSpelling(check *Check) bool {
	if check.Spelling.Requested == 0 || check.Shown.Version.GetIsRenamed() || namespace.IsEphemeral(check.Key.Name) {
		return false
	}
	replaced := tracker.config.State.FindPredecessor(check.Shown.Version) // Some tools delete a file before they write it.
	losesData := replaced != nil && !tracker.config.Contents.HaveSameData(replaced, check.Incoming)
	isOtherSpelling := check.Spelling.Requested != check.Spelling.Stored
	respelledNames := check.Found.Record.GetRespelledNames()
	wereRenamed := respelledNames != 0 && respelledNames&check.Spelling.StoredNames == 0
	if hash := check.Found.Record.GetSpellingHash(); hash != 0 && !wereRenamed { // Earlier releases recorded requested.
		isOtherSpelling = hash != check.Spelling.Recorded && hash != check.Spelling.Requested
	}
	return losesData && isOtherSpelling && !check.Found.hasLoadedFile()
}

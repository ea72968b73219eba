package staleness

import (
	"slices"

	"sitefs/internal/filesystem/conflict"
	"sitefs/internal/filesystem/localstate"
	"sitefs/internal/filesystem/namespace"
	"sitefs/internal/platform"
	"sitefs/internal/replication/replica"
	"sitefs/internal/storage/record"
)

// protectReplacedPath judges a device's first save of a name against the files that it has taken from that
// path together with their directory.
func (t *Transaction) protectReplacedPath(save Save) error {
	if save.Key.DirectoryID == namespace.RootID || !isSharedWithSites(save.Key) || save.Draft != nil && !save.Draft.IsDataModified {
		return nil
	}
	if own, err := t.GetLocal(localstate.MakeLoadKey(save.Key, save.Client)); len(own) > 0 || err != nil {
		return err
	}
	former, err := localstate.ListVacatedDirectories(t.View, save.Client, save.Key.DirectoryID)
	if len(former) == 0 {
		return err
	}
	return t.JudgeFormerFiles(save, former, localstate.ListPathHashes(t.View, save.Key.DirectoryID))
}

// JudgeFormerFiles makes conflict copies beside save of the files with its name in former that it does not
// build on. pathHashes are those of the path that those directories had.
func (t *Transaction) JudgeFormerFiles(save Save, former []*record.VacatedName, pathHashes []uint64) error {
	tracker, client := t.Tracker, save.Client
	for _, vacated := range former {
		key := namespace.Key{DirectoryID: t.ResolveDirectoryID(vacated.DirectoryId), Name: save.Key.Name}
		shown, err := t.Lookup(key)
		if err != nil {
			return err
		}
		version := conflict.GetReplaced(shown.Version, t.NewAuthor(client.User, client.GUID))
		isOwnData := version == nil
		if isOwnData {
			version = tracker.findRemovedOwnData(shown.Version, client)
		}
		if version == nil || key == save.Key || tracker.config.Contents.HaveSameData(version, save.Incoming) {
			continue
		}
		state, err := localstate.GetNameState(t.View, key)
		if err != nil {
			return err
		}
		check := Check{Save: Save{Client: client, Key: key, Incoming: save.Incoming}, Replaced: tracker.config.State.NewSnapshot(state, shown)}
		if !tracker.config.State.WasTakenFromPath(shown, check.Replaced.LocalSaveTime, vacated) {
			continue
		}
		candidates, err := tracker.listPathCandidates(t.View, key, pathHashes, client, version)
		// If the device has had the version at this path, its records of the files that followed there say nothing against that.
		hasVersion := func(c conflict.Candidate) bool {
			return c.IsSameDevice && c.IsSameSite && c.NamesCurrentVersion && c.Record.PathHash == pathHashes[0]
		}
		if slices.ContainsFunc(candidates, hasVersion) {
			candidates = slices.DeleteFunc(candidates, func(c conflict.Candidate) bool {
				return !c.NamesCurrentVersion && c.IsSameSite && c.Record.SaveTime > version.SaveTime
			})
		}
		if err == nil {
			check.Found, err = tracker.selectRecord(t.View, candidates, client, check.Replaced)
		}
		if err == nil && (!isOwnData || tracker.mayLackOwnData(check.Found, version, client)) {
			check.evidence.IsLiveElsewhere = shown.IsLive()
			err = t.judgeFormerFile(save.Key, &check)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// judgeFormerFile carries out the decision on check beside key, which has the path that its replaced version had.
func (t *Transaction) judgeFormerFile(key namespace.Key, check *Check) error {
	version := check.Replaced.Version
	check.evidence.WasJudged = check.Found.HasMovedAside(version)
	if err := t.judgeReplacement(check); err != nil {
		return err
	}
	isContained := check.Found.State == conflict.RecordOther && check.Decision == conflict.Decision{}
	if check.Verdict == conflict.VerdictDiverged || isContained { // The delete of the former file, which may follow, needs no copy.
		judged := keepEvidence(newLoadRecord(version), check.Found, check.Verdict)
		judged.IsRenamedAside, judged.Time = true, t.Tracker.now().UnixNano()
		t.PutRecord(localstate.MakeLoadKey(check.Key, check.Client), judged)
	}
	if check.Verdict == conflict.VerdictDiverged {
		return t.Executor.ApplyDecision(check.Decision, Replacement{Client: check.Client, DirectoryID: key.DirectoryID, Version: version})
	}
	if check.Deferred == conflict.VerdictDiverged { // The user may be keeping the directory, or may be about to delete it.
		kept := keepEvidence(newLoadRecord(version), check.Found, check.Deferred)
		kept.DeferredVerdict, kept.Time = uint32(check.Deferred), t.Tracker.now().UnixNano()
		kept.ReplacedAt = &record.FileName{DirectoryId: key.DirectoryID, Name: version.Name}
		t.PutRecord(localstate.MakeLoadKey(check.Key, check.Client), kept)
	} else if !check.evidence.IsLiveElsewhere || check.Found.State != conflict.RecordNone { // Otherwise its delete schedules the recheck.
		check.Key = key
		t.scheduleRecheck(check, platform.NewID(t.Tracker.config.Runtime)) // The save may have other rechecks.
	}
	return t.Executor.ApplyDecision(check.Decision, Replacement{Client: check.Client, DirectoryID: key.DirectoryID, Version: version})
}

// ResendRecords tells other sites the new path of the device's records of children.
func (t *Transaction) ResendRecords(client localstate.Client, directoryID uint64, children []replica.Node) error {
	for _, child := range children {
		key := namespace.NewKey(directoryID, child.Version.GetName())
		own, err := localstate.Get[record.LoadRecord](t.View, localstate.MakeLoadKey(key, client))
		if err != nil {
			return err
		}
		if own != nil && isSharedWithSites(key) {
			own.Time++ // A site imports only a later record.
			located := locateRecord(t.View, key, client, own)
			t.OnCommit(func() { t.Tracker.config.Loads.Add(client.User, located) })
		}
	}
	return nil
}

// CheckMember returns the device's record about replaced, the file at formerKey in a package that save replaces as a whole.
// pathHashes are those of the path that its directory had. The caller sets the Decision.
func (t *Transaction) CheckMember(save Save, formerKey namespace.Key, replaced *localstate.Snapshot, pathHashes []uint64) (*Check, error) {
	check, member, version := &Check{Save: save, Replaced: replaced}, save.Incoming, replaced.Version
	check.evidence.Name = conflict.ClassifyName(version.Name, version)
	candidates, err := t.Tracker.listPathCandidates(t.View, formerKey, pathHashes, save.Client, version)
	if err != nil {
		return check, err
	}
	// The records of the save itself, and of later ones, say nothing about what it has replaced.
	candidates = slices.DeleteFunc(candidates, func(c conflict.Candidate) bool {
		return member != nil && c.Record.SaveId == member.SaveId || !c.NamesCurrentVersion && c.Record.SaveTime > version.SaveTime
	})
	check.Found, err = t.Tracker.selectRecord(t.View, candidates, save.Client, replaced)
	return check, err
}

// ScheduleMemberRecheck records a recheck of the result of CheckMember, if further evidence could show that its save has diverged.
func (t *Transaction) ScheduleMemberRecheck(check *Check) {
	t.scheduleRecheck(check, platform.NewID(t.Tracker.config.Runtime))
}

package vfs

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"sitefs/internal/filesystem/conflict"
	"sitefs/internal/filesystem/localstate"
	"sitefs/internal/filesystem/namespace"
	"sitefs/internal/platform"
	"sitefs/internal/replication/replica"
	"sitefs/internal/storage/record"
)

// A user who takes a directory from its name and puts another there replaces the files that have the same
// path in both. Each of those is judged like a save that first took the file itself from its name.

// replacedPageSize is how many names protectReplacedTree lists per hold of the locks.
const replacedPageSize = 256

// maxReplacementDelay is how soon a renamed directory must get a successor to count as replaced and not as kept.
const maxReplacementDelay = time.Hour

// recordVacatedName runs when client renames or removes directory.
func (t *transaction) recordVacatedName(client Client, directory *record.Directory) {
	t.PutRecord(localstate.MakeVacatedKey(namespace.GetDirectoryKey(directory), client), &record.VacatedName{
		Time: t.volume.now().UnixNano(), DirectoryId: directory.Id, Position: t.Position(), ClientGuid: client.GUID[:], EarlySaveIds: t.ListEarlySaveIDsBeneath(directory.Id),
	})
}

// wasTakenFromPath reports whether the last live version of shown was in the directory when that left its path,
// and the user has deleted it or may be about to. LocalSaveTime is that of its snapshot.
func (v *Volume) wasTakenFromPath(shown replica.Node, localSaveTime int64, vacated *record.VacatedName) bool {
	// The clock of another site may be ahead, which also raises the times of later changes. A local save has no feed position yet.
	saveTime := namespace.GetLastLive(shown.Version).SaveTime
	hadArrived := wasShownAt(shown, vacated.Position, vacated.EarlySaveIds) || cmp.Or(localSaveTime, saveTime) <= vacated.Time
	if shown.IsLive() {
		return hadArrived && v.getAge(vacated.Time) <= maxReplacementDelay
	}
	isTimeRaised := time.Duration(shown.Version.SaveTime-saveTime) < time.Microsecond
	return isTimeRaised || time.Duration(shown.Version.SaveTime-vacated.Time) <= maxReplacementDelay
}

// wasShownAt reports whether shown had arrived when the view had the feed position and the early outcomes of earlySaveIDs.
func wasShownAt(shown replica.Node, position uint64, earlySaveIDs []uint64) bool {
	return shown.Sequence != 0 && shown.Sequence <= position || slices.Contains(earlySaveIDs, shown.Version.SaveId)
}

// protectReplacedPath judges a device's first save of a name against the files that it has taken from that
// path together with their directory.
func (t *transaction) protectReplacedPath(save overwrite) error {
	if save.key.DirectoryID == namespace.RootID || !isSharedWithSites(save.key) || save.draft != nil && !save.draft.IsDataModified {
		return nil
	}
	if own, err := t.GetLocal(localstate.MakeLoadKey(save.key, save.client)); len(own) > 0 || err != nil {
		return err
	}
	former, err := localstate.ListVacatedDirectories(t.View, save.client, save.key.DirectoryID)
	if len(former) == 0 {
		return err
	}
	return t.protectFormerFiles(save, former, localstate.ListPathHashes(t.View, save.key.DirectoryID))
}

// protectFormerFiles makes conflict copies beside save of the files with its name in former that it does not
// build on. pathHashes are those of the path that those directories had.
func (t *transaction) protectFormerFiles(save overwrite, former []*record.VacatedName, pathHashes []uint64) error {
	v, client := t.volume, save.client
	for _, vacated := range former {
		key := namespace.Key{DirectoryID: t.ResolveDirectoryID(vacated.DirectoryId), Name: save.key.Name}
		shown, err := t.Lookup(key)
		if err != nil {
			return err
		}
		version := conflict.GetReplaced(shown.Version, t.NewAuthor(client.User, client.GUID))
		isOwnData := version == nil
		if isOwnData {
			version = v.findRemovedOwnData(shown.Version, client)
		}
		if version == nil || key == save.key || v.haveSameData(version, save.incoming) {
			continue
		}
		state, err := localstate.GetNameState(t.View, key)
		if err != nil {
			return err
		}
		check := saveCheck{overwrite: overwrite{client: client, key: key, incoming: save.incoming}, replaced: v.localState.NewSnapshot(state, shown)}
		if !v.wasTakenFromPath(shown, check.replaced.LocalSaveTime, vacated) {
			continue
		}
		candidates, err := v.listPathCandidates(t.View, key, pathHashes, client, version)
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
			check.found, err = v.selectRecord(t.View, candidates, client, check.replaced)
		}
		if err == nil && (!isOwnData || v.mayLackOwnData(check.found, version, client)) {
			check.evidence.IsLiveElsewhere = shown.IsLive()
			err = t.judgeFormerFile(save.key, &check)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// judgeFormerFile carries out the decision on check beside key, which has the path that its replaced version had.
func (t *transaction) judgeFormerFile(key namespace.Key, check *saveCheck) error {
	version := check.replaced.Version
	check.evidence.WasJudged = check.found.hasMovedAside(version)
	if err := t.judgeReplacement(check); err != nil {
		return err
	}
	isContained := check.found.state == conflict.RecordOther && check.Decision == conflict.Decision{}
	if check.Verdict == conflict.VerdictDiverged || isContained { // The delete of the former file, which may follow, needs no copy.
		judged := keepEvidence(newLoadRecord(version), check.found, check.Verdict)
		judged.IsRenamedAside, judged.Time = true, t.volume.now().UnixNano()
		t.PutRecord(localstate.MakeLoadKey(check.key, check.client), judged)
	}
	if check.Verdict == conflict.VerdictDiverged {
		return t.applyDecision(check.Decision, replacement{client: check.client, directoryID: key.DirectoryID, version: version})
	}
	if check.Deferred == conflict.VerdictDiverged { // The user may be keeping the directory, or may be about to delete it.
		kept := keepEvidence(newLoadRecord(version), check.found, check.Deferred)
		kept.DeferredVerdict, kept.Time = uint32(check.Deferred), t.volume.now().UnixNano()
		kept.ReplacedAt = &record.FileName{DirectoryId: key.DirectoryID, Name: version.Name}
		t.PutRecord(localstate.MakeLoadKey(check.key, check.client), kept)
	} else if !check.evidence.IsLiveElsewhere || check.found.state != conflict.RecordNone { // Otherwise its delete schedules the review.
		check.key = key
		t.scheduleReview(check, platform.NewID(t.volume.config.Runtime)) // The save may have other reviews.
	}
	return t.applyDecision(check.Decision, replacement{client: check.client, directoryID: key.DirectoryID, version: version})
}

// protectReplacedTree runs before client renames the directory with directoryID to newPath.
func (v *Volume) protectReplacedTree(ctx context.Context, client Client, directoryID uint64, newPath string) error {
	var target location
	err := v.read(func(view *replica.View) (err error) {
		target, err = v.resolveMoveTarget(view, client, directoryID, newPath)
		return err
	})
	if err != nil || target.shown.IsLive() {
		return err
	}
	return v.protectReplacedSubtree(ctx, client, directoryID, target.key.DirectoryID, []string{target.key.Name})
}

// protectReplacedSubtree handles a directory that will have the path names, last first, beneath parentID.
func (v *Volume) protectReplacedSubtree(ctx context.Context, client Client, directoryID, parentID uint64, names []string) error {
	var former []*record.VacatedName
	var pathHashes []uint64
	err := v.read(func(view *replica.View) (err error) {
		former, err = localstate.ListVacatedDirectories(view, client, parentID, names...)
		pathHashes = localstate.ListPathHashes(view, parentID, names...)
		return err
	})
	if former = slices.DeleteFunc(former, func(vacated *record.VacatedName) bool { return vacated.DirectoryId == directoryID }); len(former) == 0 {
		return err
	}
	update := func(change func(*transaction) error) error { return v.updateIn(directoryID, change) }
	err = v.visitChildren(directoryID, func(child replica.Node) error {
		if child.Directory != nil {
			return v.protectReplacedSubtree(ctx, client, child.Directory.Id, parentID, append([]string{namespace.FoldName(child.Directory.Name)}, names...))
		}
		save := overwrite{client: client, key: namespace.NewKey(directoryID, child.Version.Name), incoming: child.Version}
		return v.repeatWithComparison(ctx, update, func(t *transaction) error { return t.protectFormerFiles(save, former, pathHashes) })
	})
	for _, vacated := range former {
		err = errors.Join(err, v.visitChildren(vacated.DirectoryId, func(child replica.Node) error {
			if child.Directory != nil || child.Version.ConflictOf == "" || !v.wasTakenFromPath(child, 0, vacated) {
				return nil
			}
			return update(func(t *transaction) error {
				return t.carryConflictCopy(client, namespace.NewKey(vacated.DirectoryId, child.Version.Name), directoryID)
			})
		}))
	}
	if err != nil {
		return err
	}
	// The next replacement of the path must find the records of this directory.
	v.updateRecords(func(t *transaction) error { return t.AddDevicePath(pathHashes, client, directoryID) })
	return nil
}

// carryConflictCopy repeats the conflict copy at key beside its original in directoryID, unless client has loaded it.
// An application that replaces a package knows nothing of the copies in it.
func (t *transaction) carryConflictCopy(client Client, key namespace.Key, directoryID uint64) error {
	if err := t.RequireScope(key.DirectoryID); err != nil {
		return err
	}
	shown, err := t.Lookup(key)
	if err != nil || !namespace.IsLive(shown.Version) || shown.Version.ConflictOf == "" {
		return err
	}
	copied := namespace.CopyVersion(shown.Version)
	existing, existingErr := t.Lookup(namespace.NewKey(directoryID, copied.Name))
	original, originalErr := t.Lookup(namespace.NewKey(directoryID, copied.ConflictOf))
	found, err := t.volume.findOwnRecord(t.View, key, client, copied)
	if err = errors.Join(err, existingErr, originalErr); err != nil || !original.IsLive() || found.state.HasVersion() || t.volume.haveSameData(existing.Version, copied) {
		return err
	}
	copied.Name = copied.ConflictOf
	return t.copyReplaced(directoryID, copied)
}

// visitChildren calls visit, with no lock held, for each file and subdirectory of a directory.
func (v *Volume) visitChildren(directoryID uint64, visit func(replica.Node) error) error {
	for afterName := ""; ; {
		var children []replica.Node
		err := v.read(func(view *replica.View) (err error) {
			children, err = view.List(directoryID, afterName, replacedPageSize)
			return err
		})
		for index := 0; index < len(children) && err == nil; index++ {
			afterName = namespace.FoldName(cmp.Or(children[index].Directory.GetName(), children[index].Version.GetName()))
			err = visit(children[index])
		}
		if err != nil || len(children) < replacedPageSize {
			return err
		}
	}
}

package replica

import (
	"cmp"
	"slices"

	"sitefs/internal/filesystem/namespace"
	"sitefs/internal/platform"
	"sitefs/internal/storage/record"
)

// A site whose round trip is longer than the interval between another site's copies of a file loses every name of the
// series that it claims. Its copy then takes a name outside the series, which every site derives from the copy's data.

const (
	// maxLostNameCount is how many names a copy loses before it takes its hashed name.
	maxLostNameCount = 3
	// The number in a hashed name has six digits.
	minHashedNumber, hashedNumberCount = 100_000, 900_000
)

// lookUpHashedName returns the hashed name of copied. It has hasOperation set if it equals the original name, as it can
// at the length limit, so that no copy takes it.
func (v *View) lookUpHashedName(directoryID uint64, copied *record.Version) (result conflictName, err error) {
	number := minHashedNumber + int(namespace.GetDataID(copied)%hashedNumberCount)
	result.name = namespace.ConflictName(copied.ConflictOf, getCopySite(copied), number)
	result.key = namespace.NewKey(directoryID, result.name)
	if result.key.Name == namespace.FoldName(copied.ConflictOf) {
		result.hasOperation = true
		return result, nil
	}
	result.Node, err = v.Lookup(result.key)
	result.queue = v.replica.pending.queues.get(result.key)
	result.hasOperation = v.replica.pending.hasOperationOnName(result.key)
	return result, err
}

// listCopyNames returns listNamesAcrossGaps, followed by the hashed name of copied.
func (v *View) listCopyNames(directoryID uint64, copied *record.Version, endCount, maxGap int) ([]conflictName, error) {
	names, err := v.listNamesAcrossGaps(directoryID, copied, endCount, maxGap)
	hashed, hashedErr := v.lookUpHashedName(directoryID, copied)
	if !slices.ContainsFunc(names, func(name conflictName) bool { return name.key == hashed.key }) {
		names = append(names, hashed)
	}
	return names, cmp.Or(err, hashedErr)
}

// selectMoveTarget returns the name that copied moves to instead of target, and the number of names that it has lost.
// first is its first change.
func (v *View) selectMoveTarget(first *record.FileChange, copied *record.Version, target conflictName) (conflictName, uint32, error) {
	if !first.IsConflictCopy {
		return target, 0, nil
	}
	lostCount := first.LostNameCount
	left, err := v.GetEntry(GetKey(first))
	if namespace.IsLive(left.GetVersion()) {
		lostCount++
	}
	if err != nil || lostCount < maxLostNameCount || target.IsLive() {
		return target, lostCount, err
	}
	hashed, err := v.lookUpHashedName(first.DirectoryId, copied)
	if hashed.isFree() {
		target = hashed
	}
	return target, lostCount, err
}

// MoveToHashedHistory stores superseded, which have lost their puts at a busy name, as the history of a deleted file
// at the hashed name of their last save. No other site competes for that name. It reports false if the name is in use.
func (r *Reconciliation) MoveToHashedHistory(superseded []*record.Change) (bool, error) {
	last := superseded[len(superseded)-1].GetFile()
	copied := r.newConflictVersion(last.Version, last.Version.Name, platform.NewID(r.replica.config.Runtime))
	target, err := r.lookUpHashedName(last.DirectoryId, copied)
	if err != nil || !target.isFree() {
		return false, err
	}
	moved, err := r.moveChanges(superseded, target, copied)
	if err != nil {
		return false, err
	}
	for _, change := range moved {
		clear(change.PrerequisiteIds)
		change.GetFile().CannotBeHead, change.GetFile().IsConflictCopy = true, false
	}
	deleted := moved[len(moved)-1].GetFile()
	tombstone := newTombstone(target.key, deleted.Version, namespace.GetAuthor(deleted.Version))
	setBase(tombstone, deleted.Version)
	tombstone.ClientId, tombstone.SeenGeneration, tombstone.IsBehindRemoval = 0, deleted.SeenGeneration, true
	version, config := tombstone.Version, r.replica.config
	version.SaveId, version.Site = platform.NewID(config.Runtime), config.Site
	version.SaveTime = max(config.Runtime.Now().UnixNano(), deleted.Version.SaveTime+1)
	version.FollowsHandoff = true // The author did not delete the save, so it is retained.
	r.stageChange(&record.Change{Kind: &record.Change_File{File: tombstone}})
	return true, nil
}

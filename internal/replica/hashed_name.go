package replica

import (
	"cmp"
	"slices"

	"sitefs/internal/namespace"
	"sitefs/internal/record"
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

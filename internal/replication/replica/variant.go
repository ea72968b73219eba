package replica

import (
	"errors"
	"slices"

	"sitefs/internal/filesystem/namespace"
	"sitefs/internal/storage/record"
)

// MoveToVariantName gives queue its variant name if it creates a file whose name only folds like that of entry, which
// another site has stored meanwhile. It reports whether it has.
func (r *Reconciliation) MoveToVariantName(queue []*record.Change, entry *record.Entry) (isMoved bool, err error) {
	first, name := queue[0].GetFile(), queue[len(queue)-1].GetFile().Version.Name
	if !areRacingCreates(queue, entry.Version) || !namespace.AreDistinctNames(name, entry.Version.Name) || slices.ContainsFunc(queue, isTombstone) {
		return false, nil
	}
	name = namespace.FormatVariantName(name)
	key := namespace.NewKey(first.DirectoryId, name)
	variant, err := r.Lookup(key)
	stored, entryErr := r.GetEntry(key)
	if err != nil || entryErr != nil || variant.Directory != nil || len(r.GetQueue(key)) > 0 || r.replica.pending.hasOperationOnName(key) {
		return false, errors.Join(err, entryErr)
	}
	for index, change := range queue {
		file := r.Modify(change).GetFile()
		file.Version.Name, file.SeenGeneration = name, stored.GetGeneration()
		file.ClientId, file.Attempt = 0, nil
		if index == 0 && variant.IsLive() { // A third site has created it too, which is a race.
			setBase(file, nil)
		} else if index == 0 {
			setBase(file, stored.GetVersion())
		}
	}
	return true, nil
}

package replica

import (
	"slices"

	"sitefs/internal/namespace"
	"sitefs/internal/record"
)

// A lineage is a run of pending changes of one name, each based on the one before. A name has several
// only if a client changed it while it showed a head that had made a pending delete void.

// IsConflictingHead reports whether head is a live version that lineage neither contains nor was based on.
func IsConflictingHead(head *record.Version, lineage []*record.Change) bool {
	return namespace.IsLive(head) && !includesSave(lineage, head.SaveId)
}

// includesSave reports whether saveID is the base of lineage or one of its versions.
func includesSave(lineage []*record.Change, saveID uint64) bool {
	hasSaveID := func(change *record.Change) bool { return change.GetFile().Version.SaveId == saveID }
	return lineage[0].GetFile().BaseSaveId == saveID || slices.ContainsFunc(lineage, hasSaveID)
}

// IsVoidDelete reports whether lineage ends with a delete or a rename away, and another gateway has
// stored a save since its base. The view then shows entry, so no save of lineage may become the head.
// That also holds once the remote save has been deleted, because clients may have read it.
func IsVoidDelete(lineage []*record.Change, entry *record.Entry) bool {
	head := entry.GetVersion()
	switch {
	case !lineage[len(lineage)-1].GetFile().Version.IsTombstone:
		return false
	case !head.GetIsTombstone():
		return IsConflictingHead(head, lineage)
	}
	// The collector removes the replaced version from a tombstone.
	return isNewHead(entry, lineage) && (head.Replaced == nil || IsConflictingHead(head.Replaced, lineage))
}

// isNewHead reports whether entry is a save or a delete that has arrived since lineage began and is not part of it.
func isNewHead(entry *record.Entry, lineage []*record.Change) bool {
	head := entry.GetVersion()
	isFenceOfAbsentKey := head.GetIsTombstone() && head.SaveTime == 0
	return !isFenceOfAbsentKey && entry.GetGeneration() > lineage[0].GetFile().SeenGeneration && !includesSave(lineage, head.GetSaveId())
}

// SplitLineage splits the pending changes of a name, whose stored head is entry, after the first lineage.
func SplitLineage(queue []*record.Change, entry *record.Entry) (first, rest []*record.Change) {
	for index := 1; index < len(queue); index++ {
		previous, file := queue[index-1].GetFile().Version, queue[index].GetFile()
		// A put that was already in flight can replace a remote tombstone, which joins the lineages again.
		if previous.IsTombstone && file.BaseSaveId != previous.SaveId && (file.BaseWasLive || IsVoidDelete(queue[:index], entry)) {
			return queue[:index], queue[index:]
		}
	}
	return queue, nil
}

// hidesEntry reports whether a name shows its last pending change rather than entry. A remote save
// survives a pending delete, so it is shown without waiting for the uploader.
func hidesEntry(queue []*record.Change, entry *record.Entry) bool {
	for len(queue) > 0 && queue[len(queue)-1].GetFile().Version.IsTombstone {
		lineage, rest := SplitLineage(queue, entry)
		if queue = rest; len(rest) == 0 {
			return !IsVoidDelete(lineage, entry)
		}
	}
	return len(queue) > 0
}

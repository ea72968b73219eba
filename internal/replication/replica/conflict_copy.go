package replica

import (
	"fmt"
	"io/fs"
	"slices"
	"sort"

	"sitefs/internal/filesystem/conflict"
	"sitefs/internal/filesystem/merge"
	"sitefs/internal/filesystem/namespace"
	"sitefs/internal/platform"
	"sitefs/internal/storage/record"
)

const (
	// scannedCopyCount is the number of conflict names at each end of a file's series that a search reads.
	scannedCopyCount = 16
	// duplicateScanCount replaces it in the search that runs only once for each stored copy.
	duplicateScanCount = 256
	// maxSeriesGap is the number of consecutive unused names that this search passes. Copies are stored in parallel,
	// so a later name can be in use before an earlier one.
	maxSeriesGap = 16
)

// CopyShown makes a conflict copy of the last live content of key, unless one exists, and returns
// its name. A later write to key in this transaction is stored after the copy, and limits its access rights.
func (t *Transaction) CopyShown(key namespace.Key) (string, error) {
	key.DirectoryID = t.ResolveDirectoryID(key.DirectoryID)
	node, err := t.Lookup(key)
	if err != nil {
		return "", err
	}
	version := namespace.GetLastLive(node.Version)
	if version == nil {
		return "", fmt.Errorf("make a conflict copy of %q: %w", key.Name, fs.ErrNotExist)
	}
	name, changeID, err := t.stageConflictCopy(key.DirectoryID, version, version)
	if t.copyIDs == nil {
		t.copyIDs = map[namespace.Key]uint64{}
	}
	t.copyIDs[key] = changeID
	return name, err
}

// AddConflictCopy makes a conflict copy of a version that has been replaced already, unless one exists,
// and returns its name. The caller retains the version's content.
func (t *Transaction) AddConflictCopy(directoryID uint64, version *record.Version) (string, error) {
	current, err := t.Lookup(namespace.NewKey(directoryID, version.Name))
	if err != nil {
		return "", err
	}
	name, _, err := t.stageConflictCopy(directoryID, version, current.Version)
	t.markReplacement(namespace.NewKey(t.ResolveDirectoryID(directoryID), version.Name), version.SaveId)
	return name, err
}

// markReplacement sets FollowsConflictCopy in the pending change, if any, that replaced the save saveID of key. Its
// queue may have moved to a conflict name.
func (t *Transaction) markReplacement(key namespace.Key, saveID uint64) {
	t.replica.pending.queues.visitDirectory(key.DirectoryID, "", func(other namespace.Key, queue []*record.Change) bool {
		if other != key && namespace.FoldName(queue[0].GetFile().Version.ConflictOf) != key.Name {
			return true
		}
		for _, change := range queue {
			file := change.GetFile()
			isReplacement := file.BaseSaveId == saveID && !file.IsMetadataOnly
			isStaged := slices.ContainsFunc(t.changes, func(staged *record.Change) bool { return staged.Id == change.Id })
			if isReplacement && !isStaged && !file.FollowsConflictCopy {
				t.Modify(change).GetFile().FollowsConflictCopy = true
			}
		}
		return true
	})
}

// stageConflictCopy returns the name of the conflict copy of version, which loses its name to winner, and the
// ID of the change that stores it or 0 if it is stored already.
func (t *Transaction) stageConflictCopy(directoryID uint64, version, winner *record.Version) (string, uint64, error) {
	// A tombstone in a queue could be waiting for the very change that would wait for the copy.
	return t.stageJoiningCopy(directoryID, version, winner, func(queue []*record.Change) bool { return !slices.ContainsFunc(queue, isTombstone) })
}

// stageJoiningCopy is stageConflictCopy that uses a name with pending changes only if canJoin accepts them.
func (t *Transaction) stageJoiningCopy(directoryID uint64, version, winner *record.Version, canJoin func([]*record.Change) bool) (string, uint64, error) {
	copied := t.newConflictVersion(version, version.Name, platform.NewID(t.replica.config.Runtime))
	target, err := t.findConflictName(directoryID, copied, nil, canJoin)
	if err != nil || target.covers(copied) {
		return target.name, getLastID(target.queue), err
	}
	copied.Name = target.name
	t.recordWinner(copied, winner)
	// The copy exists from the moment that version loses its name.
	if copied.ShownTime = winner.GetSaveTime(); winner == version { // The winner follows in this transaction.
		copied.ShownTime = t.replica.config.Runtime.Now().UnixNano()
	}
	if err := t.restrictAccess(directoryID, copied.Metadata, winner, target.getLiveVersion()); err != nil {
		return "", 0, err
	}
	if err := t.restrictByRenamedFile(directoryID, copied.Metadata, version.Metadata); err != nil {
		return "", 0, err
	}
	changeID, err := t.stageFile(&record.FileChange{DirectoryId: directoryID, Version: copied, IsConflictCopy: true}, copied.Metadata)
	return target.name, changeID, err
}

func isTombstone(change *record.Change) bool { return change.GetFile().Version.IsTombstone }

// newConflictVersion returns version as a new file. The caller names and restricts it.
func (v *View) newConflictVersion(version *record.Version, originalName string, fileID uint64) *record.Version {
	version = namespace.CopyVersion(version)
	version.ConflictOf = originalName
	version.RenamedFrom, version.WasStoredWhenRenamed = "", false
	version.PreviousNames, version.DocumentNames, version.HasStoredFileId = nil, nil, false
	if version.Metadata != nil {
		version.Metadata = merge.CopyMetadata(version.Metadata)
		version.Metadata.CopiedDocumentId = merge.GetDocumentID(version.Metadata)
		version.Metadata.FileId, version.Metadata.DocumentId, version.Metadata.WinnerDocumentId = fileID, 0, 0
	}
	return version
}

// recordWinner notes in the conflict copy copied that winner, which may be nil, has kept the name.
func (v *View) recordWinner(copied, winner *record.Version) {
	if copied.Metadata != nil {
		copied.Metadata.WinnerDocumentId = merge.GetDocumentID(winner.GetMetadata())
		copied.Metadata.NameReuseId = namespace.GetLastLive(winner).GetMetadata().GetNameReuseId()
	}
}

// conflictName is one name in the series of a file's conflict copies from one site.
type conflictName struct {
	Node
	name  string
	key   namespace.Key
	queue []*record.Change
	// hasOperation is set if a pending directory operation takes or leaves the name.
	hasOperation bool
}

func (n conflictName) isUnused() bool {
	return n.Version == nil && n.Directory == nil && !n.hasOperation
}

func (n conflictName) isFree() bool { return !n.IsLive() && n.queue == nil && !n.hasOperation }

func (n conflictName) covers(copied *record.Version) bool {
	return n.Directory == nil && CoversCopy(n.Version, copied)
}

func (n conflictName) getLiveVersion() *record.Version {
	if namespace.IsLive(n.Version) {
		return n.Version
	}
	return nil
}

// CoversCopy reports whether existing makes the conflict copy copied redundant. Equal bytes are not enough:
// copied may be existing renamed back, with its tombstone to come.
func CoversCopy(existing, copied *record.Version) bool {
	if !namespace.IsLive(existing) {
		return false
	}
	isInHistory := copied.Content.GetLocalId() == 0
	return namespace.GetDataID(existing) == namespace.GetDataID(copied) || isInHistory && existing.ConflictOf != "" && conflict.SupersedesCopy(existing, copied)
}

// listConflictNames returns the series of names for copied, up to the first unused one. Of a long series it
// returns endCount at each end, because racing sites only compete for the first free name and for the latest copies.
func (v *View) listConflictNames(directoryID uint64, copied *record.Version, endCount int, skippedKeys ...namespace.Key) ([]conflictName, error) {
	return v.listNamesAcrossGaps(directoryID, copied, endCount, 0, skippedKeys...)
}

// getCopySite returns the site that the conflict copy copied is named after.
func getCopySite(copied *record.Version) string {
	if copied.DataId != 0 { // Tagging a file does not make its data another site's.
		return namespace.GetAuthor(copied).Site
	}
	return copied.Site
}

// listNamesAcrossGaps is listConflictNames for a series that ends only after more than maxGap consecutive unused names.
func (v *View) listNamesAcrossGaps(directoryID uint64, copied *record.Version, endCount, maxGap int, skippedKeys ...namespace.Key) (names []conflictName, err error) {
	site, unusedCount := getCopySite(copied), 0
	lookUp := func(number int) conflictName {
		result := conflictName{name: namespace.ConflictName(copied.ConflictOf, site, number)}
		if result.key = namespace.NewKey(directoryID, result.name); err == nil {
			result.Node, err = v.Lookup(result.key)
			result.queue = v.replica.pending.queues.get(result.key)
			result.hasOperation = v.replica.pending.hasOperationOnName(result.key)
		}
		return result
	}
	for number := 1; ; number++ {
		if number == endCount+1 {
			limit := number
			for !lookUp(limit).isUnused() {
				limit *= 2
			}
			number = max(number, sort.Search(limit, func(index int) bool { return lookUp(index + 1).isUnused() })-endCount)
		}
		next := lookUp(number)
		// A name at the length limit can be its own conflict name.
		if next.key.Name == namespace.FoldName(copied.ConflictOf) || slices.Contains(skippedKeys, next.key) {
			continue
		}
		if names = append(names, next); !next.isUnused() {
			unusedCount = 0
		} else if unusedCount++; unusedCount > maxGap {
			return names, err
		}
	}
}

// findConflictName returns the name that has a copy from the same line of edits as copied, or else the first
// free one. A name with pending changes qualifies only if canJoin accepts them, or they are the moving ones.
func (t *Transaction) findConflictName(directoryID uint64, copied *record.Version, moving []*record.Change, canJoin func([]*record.Change) bool) (conflictName, error) {
	var stagedKeys []namespace.Key // The view lacks the other copies of this transaction.
	for _, change := range t.changes {
		if change.GetFile().GetIsConflictCopy() && t.GetChange(change.Id) == nil {
			stagedKeys = append(stagedKeys, GetKey(change.GetFile()))
		}
	}
	names, err := t.listConflictNames(directoryID, copied, scannedCopyCount, stagedKeys...)
	if err != nil {
		return conflictName{}, err
	}
	// A copy that has lost its name to an earlier one of its line supersedes that, as the other sites will.
	if index := slices.IndexFunc(names, func(name conflictName) bool { return moving != nil && slices.Equal(name.queue, moving) }); index >= 0 {
		entry, err := t.GetEntry(names[index].key)
		if err != nil || conflict.SupersedesCopy(copied, entry.GetVersion()) {
			return conflictName{Node: Node{Version: entry.GetVersion()}, name: names[index].name, key: names[index].key}, err
		}
	}
	hasLine := func(name conflictName) bool {
		isSuperseded := conflict.SupersedesCopy(copied, name.Version)
		isAvailable := !name.hasOperation && (name.queue == nil || canJoin(name.queue))
		return isAvailable && (isSuperseded || name.covers(copied))
	}
	if index := slices.IndexFunc(names, func(name conflictName) bool { return hasLine(name) && name.covers(copied) }); index >= 0 {
		return names[index], nil
	}
	if index := slices.IndexFunc(names, hasLine); index >= 0 {
		return names[index], nil
	}
	return names[slices.IndexFunc(names, conflictName.isFree)], nil
}

// MoveToConflictName turns changes, which end with a live version, into a conflict copy. They keep their
// IDs, so whatever waited for them now waits for the copy.
func (r *Reconciliation) MoveToConflictName(changes []*record.Change) error {
	first, last := changes[0].GetFile(), changes[len(changes)-1].GetFile().Version
	originalName := last.Name
	if first.IsConflictCopy {
		originalName = first.Version.ConflictOf
	}
	copied := r.newConflictVersion(last, originalName, platform.NewID(r.replica.config.Runtime))
	if !haveOneAuthor(changes) { // A put of only some changes must not supersede a copy either.
		copied.LineId = 0
	}
	canJoin := func(queue []*record.Change) bool {
		isOlder := getLastID(queue) < changes[0].Id && !CoversCopy(queue[len(queue)-1].GetFile().Version, copied)
		return isOlder && !slices.ContainsFunc(queue, isTombstone)
	}
	target, err := r.findConflictName(first.DirectoryId, copied, changes, canJoin)
	if err != nil {
		return err
	}
	target, lostNameCount, err := r.selectMoveTarget(first, copied, target)
	if err != nil {
		return err
	}
	moved, err := r.moveChanges(changes, target, copied)
	if err != nil {
		return err
	}
	moved[0].GetFile().IsConflictCopy, moved[0].GetFile().LostNameCount = true, lostNameCount
	for _, baseCopy := range r.listPendingBaseCopies(changes[0]) { // The changes no longer replace those versions.
		moved[0].PrerequisiteIds[slices.Index(moved[0].PrerequisiteIds, baseCopy.Id)] = 0
	}
	return nil
}

// listPendingBaseCopies returns the unstored conflict copies of the versions that first, the first change of a queue, replaces.
func (v *View) listPendingBaseCopies(first *record.Change) (copies []*record.Change) {
	for _, id := range first.PrerequisiteIds {
		prerequisite := v.GetChange(id)
		version := prerequisite.GetFile().GetVersion()
		isCopyOfName := namespace.FoldName(version.GetConflictOf()) == GetKey(first.GetFile()).Name
		if isCopyOfName && version.Content.GetLocalId() == 0 && prerequisite != v.GetPendingDestination(first) {
			copies = append(copies, prerequisite)
		}
	}
	return copies
}

// moveChanges gives changes the name target and the identity of copied, and returns their new forms.
func (r *Reconciliation) moveChanges(changes []*record.Change, target conflictName, copied *record.Version) (moved []*record.Change, err error) {
	first, originalName, fileID := changes[0].GetFile(), copied.ConflictOf, copied.Metadata.GetFileId()
	winner, err := r.GetEntry(namespace.NewKey(first.DirectoryId, originalName))
	if err != nil {
		return nil, err
	}
	entry, err := r.GetEntry(target.key)
	if err != nil {
		return nil, err
	}
	// With no base, any live file at the new name counts as a race.
	var base *record.Version
	if target.IsLive() && !target.covers(copied) {
		base = target.Version
	}
	limit := winner.GetVersion()
	if first.IsConflictCopy { // It is restricted already.
		limit = &record.Version{}
	} else if areRacingCreates(changes, limit) {
		limit = nil
	}
	for index, change := range changes {
		r.keepMetadataChange(change)
		moved = append(moved, r.Modify(change))
		file := moved[index].GetFile()
		// Different files that had the name in turn stay different, or their ACLs would merge.
		copyID := namespace.DeriveFileID(fileID^merge.GetDocumentID(file.Version.Metadata), target.key)
		original := file.Version.Metadata
		file.Version = r.newConflictVersion(file.Version, originalName, copyID)
		r.recordWinner(file.Version, winner.GetVersion())
		if first.IsConflictCopy && original.GetCopiedDocumentId() != 0 { // No other site knows the ID of the unstored copy.
			file.Version.Metadata.CopiedDocumentId, file.Version.Metadata.WinnerDocumentId = original.CopiedDocumentId, original.WinnerDocumentId
		}
		if limit == nil {
			excludeRevocations(file.Version.Metadata, winner.GetVersion())
		}
		file.Version.Name, file.SaveStep = target.name, record.FileChange_SAVE_STEP_UNSPECIFIED
		if err := r.restrictAccess(first.DirectoryId, file.Version.Metadata, limit, target.getLiveVersion()); err != nil {
			return nil, err
		}
		if err := r.restrictByRenamedFile(first.DirectoryId, file.Version.Metadata, original); err != nil {
			return nil, err
		}
		file.SeenGeneration = entry.GetGeneration()
		file.IsSuperseded, file.Attempt, file.OpenedHash = false, nil, nil
		file.CannotBeHead, file.IsContested = false, true
		if index == 0 {
			setBase(file, base)
			file.IsMetadataOnly = false
		}
	}
	return moved, nil
}

// ReplacesUnrelatedCopy reports whether queue is the rest of a conflict copy whose first changes have been stored as
// head, and goes on with a save that has diverged from head. Another site may already have removed the separate copy
// of head as a duplicate, so head must keep its name.
func (v *View) ReplacesUnrelatedCopy(queue []*record.Change, head *record.Version) (bool, error) {
	first := queue[0].GetFile()
	if first.IsConflictCopy || first.Version.ConflictOf == "" || !namespace.IsLive(head) || head.ConflictOf == "" {
		return false, nil
	}
	dataID := namespace.GetDataID(head)
	index := slices.IndexFunc(queue, func(change *record.Change) bool {
		return !isTombstone(change) && namespace.GetDataID(change.GetFile().Version) != dataID
	})
	if index < 0 || queue[index].GetFile().Version.ConflictOf == "" || conflict.SupersedesCopy(queue[index].GetFile().Version, head) {
		return false, nil
	}
	if getCopySite(head) != v.replica.config.Site {
		return false, nil // The duplicates of head are searched in the series of another site.
	}
	if hashed, err := v.lookUpHashedName(first.DirectoryId, queue[len(queue)-1].GetFile().Version); err != nil || hashed.key == GetKey(first) {
		return false, err // No site searches that name for head.
	}
	return slices.ContainsFunc(queue[:index+1], func(change *record.Change) bool { return change.GetFile().FollowsConflictCopy }), nil
}

// RestartCopy makes queue a conflict copy without a base, which therefore races with the live head of its name.
func (r *Reconciliation) RestartCopy(queue []*record.Change) {
	first := r.Modify(queue[0]).GetFile()
	setBase(first, nil)
	first.IsConflictCopy, first.IsMetadataOnly = true, false
}

func haveOneAuthor(changes []*record.Change) bool {
	return !slices.ContainsFunc(changes, func(change *record.Change) bool {
		return !namespace.IsSameAuthor(namespace.GetAuthor(change.GetFile().Version), namespace.GetAuthor(changes[0].GetFile().Version))
	})
}

// keepMetadataChange lets change, if it is one of metadata, still reach its file although it leaves the name.
func (r *Reconciliation) keepMetadataChange(change *record.Change) {
	if file := change.GetFile(); file.IsMetadataOnly && len(file.Version.Metadata.GetAncestors()) > 0 {
		kept := &record.Change{Kind: &record.Change_File{File: &record.FileChange{
			DirectoryId: file.DirectoryId, Version: file.Version, IsMetadataOnly: true, IsSuperseded: true,
		}}}
		r.stageChange(kept)
		kept.AcceptSequence = change.AcceptSequence
	}
}

// ListPendingCopies returns the unstored conflict copies of this site's saves of key.
func (v *View) ListPendingCopies(key namespace.Key) (copies []*record.Version, err error) {
	names, err := v.listConflictNames(key.DirectoryID, &record.Version{ConflictOf: key.Name, Site: v.replica.config.Site}, scannedCopyCount)
	for _, name := range names {
		if name.IsPending && name.Version.ConflictOf != "" {
			copies = append(copies, name.Version)
		}
	}
	return copies, err
}

// ListCopyEntries returns the heads of this site's conflict names of key that have changed after the feed position sequence.
func (v *View) ListCopyEntries(key namespace.Key, sequence uint64) (entries []*record.Entry, err error) {
	names, err := v.listConflictNames(key.DirectoryID, &record.Version{ConflictOf: key.Name, Site: v.replica.config.Site}, scannedCopyCount)
	for _, name := range names {
		entry, err := v.GetEntry(name.key)
		if err != nil {
			return nil, err
		}
		if entry.GetGeneration() > 0 && entry.Sequence > sequence {
			entries = append(entries, entry)
		}
	}
	return entries, err
}

// FindCopy returns the name and the node of a live conflict copy of key that has the save or the content of version, or a zero Node.
func (v *View) FindCopy(key namespace.Key, version *record.Version) (namespace.Key, Node, error) {
	names, err := v.listCopyNames(key.DirectoryID, v.newConflictVersion(version, key.Name, 0), scannedCopyCount, 0)
	for _, name := range slices.Backward(names) {
		isCopy := namespace.IsLive(name.Version) && name.Version.ConflictOf != ""
		if isCopy && (name.Version.SaveId == version.SaveId || namespace.HaveSameContent(name.Version, version)) {
			return name.key, name.Node, err
		}
	}
	return namespace.Key{}, Node{}, err
}

// CompetingCopies describes the other conflict names of a pending conflict copy. Sites that each claim
// the first name not known to hold another save agree on one copy.
type CompetingCopies struct {
	// IsRedundant is set if one has stored the copy's save, or a later one of its line of edits.
	IsRedundant bool
	// HasEarlierFree is set if an earlier name is free or has stored a copy that this one supersedes.
	HasEarlierFree bool
	// EarlierPending is a change at the last earlier name that this site is still claiming, or nil.
	EarlierPending *record.Change
}

// MayBeCopiedElsewhere reports whether other sites may have seen the save of the pending conflict copy file.
func (v *View) MayBeCopiedElsewhere(file *record.FileChange) bool {
	original, err := v.GetEntry(namespace.NewKey(file.DirectoryId, file.Version.ConflictOf))
	return err != nil || file.Version.Content.GetLocalId() == 0 || original.GetVersion().GetSaveId() == file.Version.SaveId
}

// FindCompetingCopies looks at the other conflict names of copied, the pending copy at key.
func (v *View) FindCompetingCopies(key namespace.Key, copied *record.Version) (competing CompetingCopies, err error) {
	names, err := v.listConflictNames(key.DirectoryID, copied, scannedCopyCount)
	if err != nil {
		return competing, err
	}
	hashed, err := v.lookUpHashedName(key.DirectoryID, copied)
	if err != nil {
		return competing, err
	}
	if hashed.key != key && !hashed.hasOperation {
		if kept, err := v.getKeptVersion(hashed); err != nil || CoversCopy(kept, copied) {
			return CompetingCopies{IsRedundant: err == nil}, err
		}
	}
	ownIndex := slices.IndexFunc(names, func(name conflictName) bool { return name.key == key })
	for index, name := range names {
		if index == ownIndex || name.hasOperation {
			continue
		}
		kept, err := v.getKeptVersion(name)
		if err != nil || CoversCopy(kept, copied) {
			return CompetingCopies{IsRedundant: err == nil}, err
		}
		// A short series ends before key if a name in between has become unused.
		if isEarlier := index < ownIndex || ownIndex < 0 && len(names) <= scannedCopyCount; isEarlier && key != hashed.key {
			hasLine := name.queue == nil && haveOneAuthor(v.GetQueue(key)) && conflict.SupersedesCopy(copied, name.Version)
			competing.HasEarlierFree = competing.HasEarlierFree || name.isFree() || hasLine
			if name.IsPending && name.Version.ConflictOf != "" {
				competing.EarlierPending = name.queue[0]
			}
		}
	}
	return competing, nil
}

// getKeptVersion returns the stored head of name, unless a pending change may replace it. A pending
// conflict copy gives way to the head that it hides.
func (v *View) getKeptVersion(name conflictName) (*record.Version, error) {
	if !name.IsPending {
		return name.Version, nil
	}
	entry, err := v.GetEntry(name.key)
	if name.queue[0].GetFile().IsConflictCopy && isNewHead(entry, name.queue) {
		return entry.Version, nil
	}
	return nil, err
}

// RemoveDuplicateCopies leaves only the first of the stored conflict copies that hold the data of copied. One
// site can supersede a copy with a save while another, which has not seen that copy, gives the save a new name.
func (r *Reconciliation) RemoveDuplicateCopies(directoryID uint64, copied *record.Version) error {
	names, err := r.listCopyNames(directoryID, copied, duplicateScanCount, maxSeriesGap)
	names = slices.DeleteFunc(names, func(name conflictName) bool {
		isStored := !name.IsPending
		if name.IsPending { // It may be about to be retired, or have only changes of metadata left.
			entry, _ := r.GetEntry(name.key) // Lookup has just read it.
			isStored = entry.GetVersion().GetSaveId() == name.Version.SaveId
		}
		return !isStored || namespace.GetDataID(name.Version) != namespace.GetDataID(copied) || name.Version.ConflictOf == ""
	})
	for index := 1; index < len(names) && err == nil; index++ {
		err = r.DeleteFile(names[index].key, namespace.GetAuthor(copied))
	}
	return err
}

package namespace

import (
	"cmp"
	"slices"

	"sitefs/internal/storage/record"
)

// A gateway makes the puts of one client's changes in parallel, so their outcomes reach the feed in
// any order. Each names the puts that precede it, and is deferred until those are decided. Outcomes
// that precede each other apply together.
//
// Invariant: a deferred outcome is held by the open intent of its name, and it waits, directly or
// through other deferred outcomes, for an open intent that has none. Resolving that intent releases it.

// deferOutcome stores outcome in the intent of key, unless all of its predecessors are decided.
func (a applier) deferOutcome(key Key, outcome *record.Entry) (isDeferred bool) {
	predecessors := a.listUndecidedPredecessors(outcome)
	if len(predecessors) == 0 && len(a.listEmbeddingKeys(key, outcome)) == 0 {
		return false
	}
	for _, predecessor := range predecessors {
		// The predecessor's own intent may not be sequenced yet, and never will be if its gateway has died.
		intent := a.copyOrCreateIntent(key.DirectoryID, predecessor)
		intent.SuccessorNames = append(slices.Clip(intent.SuccessorNames), key.Name)
		a.PutIntent(NewKey(key.DirectoryID, predecessor.Name), intent)
	}
	intent := a.copyOrCreateIntent(key.DirectoryID, &record.PutReference{Name: outcome.Version.Name, BaseGeneration: a.GetEntry(key).GetGeneration()})
	intent.DeferredOutcome = outcome
	a.PutIntent(key, intent)
	return true
}

// copyOrCreateIntent returns an intent that stays open at least until put is decided.
func (a applier) copyOrCreateIntent(directoryID uint64, put *record.PutReference) *record.Intent {
	key := NewKey(directoryID, put.Name)
	open := cmp.Or(a.GetIntent(key), &record.Intent{Name: put.Name, ExpectedEtag: a.GetEntry(key).GetEtag()})
	return &record.Intent{
		DirectoryId: directoryID, Name: open.Name, ExpectedEtag: open.ExpectedEtag, BaseGeneration: max(open.BaseGeneration, put.BaseGeneration, a.GetEntry(key).GetGeneration()),
		DeferredOutcome: open.DeferredOutcome, SuccessorNames: open.SuccessorNames,
	}
}

func (a applier) listUndecidedPredecessors(outcome *record.Entry) (puts []*record.PutReference) {
	for _, put := range outcome.Version.Predecessors {
		if !isValidName(outcome.DirectoryId, put.GetName()) {
			continue
		}
		// An embedded put is made again if it has only lost to the collector.
		entry := a.GetEntry(NewKey(outcome.DirectoryId, put.Name))
		if entry.GetGeneration() <= put.BaseGeneration || put.ObjectSize > 0 && IsEmpty(entry) {
			puts = append(puts, put)
		}
	}
	return puts
}

// EmbedsPut reports whether the object of outcome, which may be nil, embeds a put of key.
func EmbedsPut(outcome *record.Entry, key Key) bool {
	return slices.ContainsFunc(outcome.GetVersion().GetPredecessors(), func(put *record.PutReference) bool {
		return put.ObjectSize > 0 && NewKey(outcome.DirectoryId, put.Name) == key
	})
}

// listEmbeddingKeys returns the names whose deferred outcomes embed the put of outcome at key. It applies only with
// them, also if its own predecessor has lost to the collector.
func (a applier) listEmbeddingKeys(key Key, outcome *record.Entry) (keys []Key) {
	if len(outcome.Version.Predecessors) == 0 {
		return nil
	}
	for _, name := range a.GetIntent(key).GetSuccessorNames() {
		if successor := (Key{key.DirectoryID, name}); EmbedsPut(a.GetIntent(successor).GetDeferredOutcome(), key) {
			keys = append(keys, successor)
		}
	}
	return keys
}

// IsEmpty reports whether entry has no file, live or deleted: it is nil, the fence of an absent key, or a tombstone
// whose content the collector has dropped.
func IsEmpty(entry *record.Entry) bool { return GetLastLive(entry.GetVersion()) == nil }

// closeIntent closes the intent of key if entry, which follows old, decides it, and returns the folded names whose
// outcomes waited for it. If the collector has only emptied a tombstone, those may go on waiting.
func (a applier) closeIntent(key Key, entry, old *record.Entry) (successorNames []string) {
	intent := a.GetIntent(key)
	if intent == nil || intent.BaseGeneration >= entry.Generation {
		return nil
	}
	var next *record.Intent
	isFence := entry.Version.SaveTime == 0 || repeatsHead(entry, old) && IsEmpty(old)
	isAwaited := len(intent.SuccessorNames) > 0 && intent.DeferredOutcome == nil
	if isAwaited && IsEmpty(entry) && !isFence {
		next = &record.Intent{
			DirectoryId: key.DirectoryID, Name: intent.Name, ExpectedEtag: entry.Etag, BaseGeneration: entry.Generation, SuccessorNames: intent.SuccessorNames,
		}
	}
	a.PutIntent(key, next)
	return intent.SuccessorNames
}

// releaseOutcomes applies the deferred outcomes of foldedNames that no longer have to wait, and then
// those that waited for them.
func (a applier) releaseOutcomes(directoryID uint64, foldedNames ...string) {
	for queue := slices.Clone(foldedNames); len(queue) > 0; queue = queue[1:] {
		for _, outcome := range a.listReleasable(Key{directoryID, queue[0]}) {
			queue = append(queue, a.installOutcome(GetEntryKey(outcome), outcome)...)
		}
	}
}

// listReleasable returns the deferred outcome of key and all that it waits for, or nil if one of those
// puts has no outcome yet.
func (a applier) listReleasable(key Key) (outcomes []*record.Entry) {
	isListed := map[Key]bool{key: true}
	for queue := []Key{key}; len(queue) > 0; queue = queue[1:] {
		outcome := a.GetIntent(queue[0]).GetDeferredOutcome()
		if outcome == nil {
			return nil
		}
		outcomes = append(outcomes, outcome)
		awaited := a.listEmbeddingKeys(queue[0], outcome)
		for _, put := range a.listUndecidedPredecessors(outcome) {
			// Once the intent that names the outcome has closed, the put only looks undecided.
			predecessor := NewKey(key.DirectoryID, put.Name)
			if slices.Contains(a.GetIntent(predecessor).GetSuccessorNames(), queue[0].Name) {
				awaited = append(awaited, predecessor)
			}
		}
		for _, other := range awaited {
			if !isListed[other] {
				isListed[other] = true
				queue = append(queue, other)
			}
		}
	}
	slices.Reverse(outcomes)
	// The last name of a file has to take its ID last, and a renamed file before another replaces it at its old name.
	formatVersion := a.GetFormatVersion()
	if formatVersion >= FormatVersion3 && haveRepeatedFileID(outcomes) || formatVersion >= FormatVersion4 && haveReusedName(outcomes) {
		slices.SortStableFunc(outcomes, func(a, b *record.Entry) int { return cmp.Compare(a.Version.SaveTime, b.Version.SaveTime) })
	}
	return outcomes
}

// haveRepeatedFileID reports whether two live versions of outcomes claim one file ID.
func haveRepeatedFileID(outcomes []*record.Entry) bool {
	isClaimed := map[uint64]bool{}
	return slices.ContainsFunc(outcomes, func(outcome *record.Entry) bool {
		id := outcome.Version.Metadata.GetFileId()
		isRepeated := isClaimed[id]
		isClaimed[id] = id != 0
		return isRepeated
	})
}

// haveReusedName reports whether one of outcomes is a live file at a previous name of another.
func haveReusedName(outcomes []*record.Entry) bool {
	if len(outcomes) < 2 {
		return false
	}
	isLive := map[Key]bool{}
	for _, outcome := range outcomes {
		isLive[GetEntryKey(outcome)] = IsLive(outcome.Version)
	}
	return slices.ContainsFunc(outcomes, func(outcome *record.Entry) bool {
		return slices.ContainsFunc(outcome.Version.PreviousNames, func(name *record.FileName) bool { return isLive[GetNameKey(name)] })
	})
}

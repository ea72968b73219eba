package namespace

import (
	"cmp"
	"slices"

	"google.golang.org/protobuf/proto"

	"sitefs/internal/storage/record"
)

// The puts of a record.PutBatch are parallel, and any gateway may make them. Their outcomes are held until every member
// has won or has had its race resolved.
//
// Invariant: no put replaces a held outcome, because no index shows it. So the first head in the feed that is later than
// a member's base decides that member, however many gateways read its key and however late.

// batchIntentName is no valid file name, so the row of a batch is never that of a file.
const batchIntentName = "/"

// GetBatchKey returns the key of the intent of the batch id.
func GetBatchKey(id uint64) Key { return Key{DirectoryID: id, Name: batchIntentName} }

// NewBatchIntent returns the intent that opens batch under id.
func NewBatchIntent(id uint64, batch *record.PutBatch) *record.Intent {
	return &record.Intent{DirectoryId: id, Name: batchIntentName, Batch: batch}
}

// GetMemberKey returns the name that member puts.
func GetMemberKey(member *record.BatchMember) Key {
	return NewKey(member.GetIntent().GetDirectoryId(), member.GetIntent().GetName())
}

// openBatch ignores an intent whose puts can all only fail, as a late repetition's can. Its members would count as lost
// to the saves that have followed them.
func (a applier) openBatch(intent *record.Intent) {
	isValid := a.GetFormatVersion() >= FormatVersion6 && intent.DirectoryId != 0 && intent.Name == batchIntentName
	isInvalidMember := func(member *record.BatchMember) bool {
		return !isValidName(member.GetIntent().GetDirectoryId(), member.GetIntent().GetName()) || member.State != record.BatchMember_STATE_OPEN
	}
	if !isValid || a.GetIntent(GetBatchKey(intent.DirectoryId)) != nil || slices.ContainsFunc(intent.Batch.Members, isInvalidMember) {
		return
	}
	if slices.ContainsFunc(intent.Batch.Members, func(member *record.BatchMember) bool { return a.mayStillWin(intent.Batch, member) }) {
		a.PutIntent(GetBatchKey(intent.DirectoryId), intent)
	}
}

func (a applier) mayStillWin(batch *record.PutBatch, member *record.BatchMember) bool {
	key := GetMemberKey(member)
	if a.GetEntry(key) == nil && (member.Intent.BaseGeneration > 0 || a.GetCollection().GetCollectedGeneration() > batch.Position) {
		return false // The collector may have removed a later tombstone, whose object remains.
	}
	return max(a.GetEntry(key).GetGeneration(), a.GetIntent(key).GetDeferredOutcome().GetGeneration()) <= member.Intent.BaseGeneration
}

// isBatchOutcome reports whether outcome stores a member of an open batch that is not done.
func (a applier) isBatchOutcome(outcome *record.Entry) bool {
	if outcome.Version.BatchId == 0 {
		return false
	}
	return slices.ContainsFunc(a.GetIntent(GetBatchKey(outcome.Version.BatchId)).GetBatch().GetMembers(), func(member *record.BatchMember) bool {
		return member.SaveId == outcome.Version.SaveId && member.State != record.BatchMember_STATE_DONE && GetMemberKey(member) == GetEntryKey(outcome)
	})
}

func (a applier) applyBatchProgress(progress *record.BatchProgress) {
	batchKey := GetBatchKey(progress.GetBatchId())
	intent := a.GetIntent(batchKey)
	if intent.GetBatch() == nil {
		return
	}
	batch := proto.CloneOf(intent.Batch)
	won, others := decideMembers(batch.Members, progress)
	released := a.releaseMembers(batch.Members, won, progress.IsOverdue)
	if slices.ContainsFunc(batch.Members, func(member *record.BatchMember) bool { return member.State != record.BatchMember_STATE_DONE }) {
		a.PutIntent(batchKey, NewBatchIntent(progress.BatchId, batch))
	} else {
		a.PutIntent(batchKey, nil)
	}
	for _, outcome := range others {
		if key := GetEntryKey(outcome); a.GetEntry(key) == nil { // The object of a collected tombstone applies only with an intent.
			a.applyIntent(&record.Intent{DirectoryId: key.DirectoryID, Name: outcome.Version.Name})
		}
		a.applyOutcome(outcome)
	}
	// A renamed file has to take its ID before another replaces it at its old name.
	slices.SortStableFunc(released, func(a, b *record.Entry) int { return cmp.Compare(a.Version.SaveTime, b.Version.SaveTime) })
	var successors []Key
	installer := applier{State: a.State, sequence: a.sequence, site: a.site, replaced: map[Key]*record.Entry{}}
	for _, outcome := range released {
		if key, old := GetEntryKey(outcome), a.GetEntry(GetEntryKey(outcome)); outcome.Generation > old.GetGeneration() {
			for _, name := range installer.installOutcome(key, outcome) {
				successors = append(successors, Key{key.DirectoryID, name})
			}
			installer.replaced[key] = old
		}
	}
	for _, key := range successors {
		a.releaseOutcomes(key.DirectoryID, key.Name)
	}
}

// vacatedReader shows entry at key, where another has replaced it.
type vacatedReader struct {
	FileReader
	key   Key
	entry *record.Entry
}

func (r vacatedReader) GetEntry(key Key) *record.Entry {
	if key == r.key {
		return r.entry
	}
	return r.FileReader.GetEntry(key)
}

// findVacatedSource returns the state to resolve head of key in. In a swap, another outcome of its batch has already replaced its
// file at the name vacated, and with it the ID and the metadata that head has to take.
func (a applier) findVacatedSource(key Key, head *record.Version) (state FileReader, vacated Key) {
	if len(a.replaced) == 0 || !IsLive(head) {
		return a, Key{}
	}
	id, names := head.Metadata.GetFileId(), ListNames(key, head.PreviousNames)
	isHolder := func(name Key) bool { return getStoredMetadata(a, name).GetFileId() == id }
	index := slices.IndexFunc(names, func(name Key) bool { return GetLastLive(a.replaced[name].GetVersion()).GetMetadata().GetFileId() == id })
	if index < 0 || slices.ContainsFunc(names, isHolder) || a.GetFileLocation(id) != (Key{}) {
		return a, Key{}
	}
	return vacatedReader{a, names[index], a.replaced[names[index]]}, names[index]
}

// decideMembers sets the states of members by progress. It returns the outcomes of those that have won, by index, and the
// heads that the others have lost to.
func decideMembers(members []*record.BatchMember, progress *record.BatchProgress) (won map[int]*record.Entry, others []*record.Entry) {
	indexes, won := make(map[Key]int, len(members)), map[int]*record.Entry{}
	for index, member := range members {
		indexes[GetMemberKey(member)] = index
		if progress.IsCanceled && member.State != record.BatchMember_STATE_HELD {
			member.State = record.BatchMember_STATE_DONE
		}
	}
	for _, head := range progress.Heads {
		index, isMember := indexes[GetEntryKey(head)]
		if !isMember || head.Generation <= members[index].Intent.BaseGeneration {
			continue
		}
		member := members[index]
		isUnfinished := member.State == record.BatchMember_STATE_OPEN || member.State == record.BatchMember_STATE_LOST
		if isUnfinished && head.Version.SaveId == member.SaveId {
			member.State, won[index] = record.BatchMember_STATE_HELD, head
		} else if member.State == record.BatchMember_STATE_OPEN {
			member.State, others = record.BatchMember_STATE_LOST, append(others, head)
		}
	}
	for _, index := range progress.ResolvedIndexes {
		if int(index) < len(members) && members[index].State == record.BatchMember_STATE_LOST {
			members[index].State = record.BatchMember_STATE_DONE
		}
	}
	return won, others
}

// releaseMembers returns the outcomes of the held members that apply now, and makes those done. It defers the rest of won.
func (a applier) releaseMembers(members []*record.BatchMember, won map[int]*record.Entry, isOverdue bool) (released []*record.Entry) {
	isBlocked := findBlockedComponents(members)
	mayRelease := isOverdue || len(isBlocked) == 0
	for index, member := range members {
		key, outcome := GetMemberKey(member), won[index]
		switch {
		case member.State != record.BatchMember_STATE_HELD:
		case mayRelease && !isBlocked[member.Component]:
			member.State = record.BatchMember_STATE_DONE
			if outcome == nil {
				outcome = a.GetIntent(key).GetDeferredOutcome()
			}
			if outcome != nil { // A repair may have repeated the put.
				released = append(released, outcome)
			}
		case outcome.GetGeneration() > a.GetEntry(key).GetGeneration():
			intent := a.copyOrCreateIntent(key.DirectoryID, &record.PutReference{Name: outcome.Version.Name})
			intent.DeferredOutcome = outcome
			a.PutIntent(key, intent)
		}
	}
	return released
}

// findBlockedComponents returns the components that have an open or lost member, or a removal that follows a save of such a component.
func findBlockedComponents(members []*record.BatchMember) map[uint32]bool {
	isBlocked := map[uint32]bool{}
	for _, member := range members {
		if member.State == record.BatchMember_STATE_OPEN || member.State == record.BatchMember_STATE_LOST {
			isBlocked[member.Component] = true
		}
	}
	for previousCount := 0; len(isBlocked) > previousCount; {
		previousCount = len(isBlocked)
		firstSaveIndex := slices.IndexFunc(members, func(member *record.BatchMember) bool {
			return member.HasSave && member.State != record.BatchMember_STATE_DONE && isBlocked[member.Component]
		})
		for _, member := range members {
			if member.State == record.BatchMember_STATE_HELD && firstSaveIndex >= 0 && int(member.AwaitedCount) > firstSaveIndex {
				isBlocked[member.Component] = true
			}
		}
	}
	return isBlocked
}

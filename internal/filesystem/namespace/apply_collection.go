package namespace

import (
	"google.golang.org/protobuf/proto"

	"sitefs/internal/storage/record"
)

func (a applier) applyCollection(collection *record.Collection) {
	if collection.GetId() == 0 {
		return
	}
	previous := a.GetCollection()
	next := &record.Collection{
		Id: collection.Id, CutoffTime: max(collection.CutoffTime, previous.GetCutoffTime()),
		Sequence: a.sequence, CollectedGeneration: previous.GetCollectedGeneration(),
		HandoffCutoffTime: max(collection.HandoffCutoffTime, previous.GetHandoffCutoffTime()), Release: collection.Release,
	}
	switch isRepeated := collection.Id == previous.GetId(); {
	case a.GetFormatVersion() < FormatVersion5:
	case collection.IsWithdrawal && !isRepeated: // Another collector may be deleting.
		return
	case collection.IsWithdrawal:
		next.CutoffTime, next.HandoffCutoffTime, next.Release = previous.PreviousCutoffTime, previous.PreviousHandoffCutoffTime, nil
		fallthrough
	case isRepeated:
		next.PreviousCutoffTime, next.PreviousHandoffCutoffTime = previous.PreviousCutoffTime, previous.PreviousHandoffCutoffTime
	default:
		next.PreviousCutoffTime, next.PreviousHandoffCutoffTime = previous.GetCutoffTime(), previous.GetHandoffCutoffTime()
	}
	a.PutCollection(next)
}

func (a applier) applyCollectedTombstone(collected *record.CollectedTombstone) {
	collection := a.GetCollection()
	if collection == nil || !isValidName(collected.GetDirectoryId(), collected.GetName()) {
		return
	}
	key := NewKey(collected.DirectoryId, collected.Name)
	entry := a.GetEntry(key)
	if !entry.GetVersion().GetIsTombstone() || entry.Generation != collected.Generation || a.GetIntent(key) != nil {
		return
	}
	a.releaseFile(key, entry.Version, nil)
	a.DeleteTombstone(key)
	if entry.Generation > collection.CollectedGeneration {
		collection = proto.CloneOf(collection)
		collection.CollectedGeneration = entry.Generation
		a.PutCollection(collection)
	}
}

// mayPrecedeCollectedTombstone reports whether outcome, at a key without an entry, could be a late
// repeat from before a tombstone that has left the state. The first outcome of a put has an intent, but a late
// intent can precede a late outcome. If a valid outcome is skipped, resolving its intent repeats it.
func (a applier) mayPrecedeCollectedTombstone(key Key, outcome *record.Entry) bool {
	collection := a.GetCollection()
	precedesCollection := outcome.Sequence != 0 && outcome.Sequence <= collection.GetSequence() && a.GetFormatVersion() >= FormatVersion2
	return outcome.Generation <= collection.GetCollectedGeneration() && (precedesCollection || a.GetIntent(key) == nil)
}

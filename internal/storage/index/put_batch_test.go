package index

import (
	"testing"

	"github.com/stretchr/testify/require"

	"sitefs/internal/filesystem/namespace"
	"sitefs/internal/storage/record"
)

const putBatchID = 77

// newBatchIntent returns the intent of four new files. The first two are tied, and the last has a rename that follows the first.
func newBatchIntent() *record.Record {
	batch := &record.PutBatch{}
	for index, name := range []string{"a", "b", "c", "d"} {
		member := &record.BatchMember{Intent: newIntent(root, name, 0).GetIntent(), SaveId: uint64(index + 1), Component: uint32(max(index, 1)), HasSave: true}
		batch.Members = append(batch.Members, member)
	}
	batch.Members[3].AwaitedCount = 1
	return &record.Record{Kind: &record.Record_Intent{Intent: namespace.NewBatchIntent(putBatchID, batch)}}
}

func newFixtureWithBatch(t *testing.T) fixture {
	f := newFixture(t)
	f.applyRecords(namespace.NewFormatVersionRecord(), newBatchIntent())
	return f
}

func newMemberSave(name string, generation uint64) *record.Record {
	save := newSave(root, name, generation, uint64(name[0]-'a'+1))
	save.GetOutcome().Version.BatchId = putBatchID
	return save
}

func wrapProgress(progress *record.BatchProgress, wonNames ...string) *record.Record {
	progress.BatchId = putBatchID
	for _, name := range wonNames {
		progress.Heads = append(progress.Heads, newMemberSave(name, 1).GetOutcome())
	}
	return &record.Record{Kind: &record.Record_BatchProgress{BatchProgress: progress}}
}

func (f fixture) requireNoIntents() {
	intents, err := f.ListOpenIntents()
	require.NoError(f.t, err)
	require.Empty(f.t, intents)
}

func TestOutcomesOfABatchApplyTogether(t *testing.T) {
	f := newFixtureWithBatch(t)
	f.applyRecords(newMemberSave("c", 1), wrapProgress(&record.BatchProgress{}, "a", "b"))
	require.Empty(t, f.listTree(root, ""))
	f.applyRecords(wrapProgress(&record.BatchProgress{}, "d"))
	require.Equal(t, []string{"a=1", "b=2", "c=3", "d=4"}, f.listTree(root, ""))
	f.applyRecords(newBatchIntent())
	f.requireNoIntents()
}

func TestOverdueBatchAppliesOnlyUntiedMembers(t *testing.T) {
	f := newFixtureWithBatch(t)
	f.applyRecords(wrapProgress(&record.BatchProgress{IsOverdue: true}, "b", "c", "d"))
	require.Equal(t, []string{"c=3"}, f.listTree(root, ""))
	// A slow resolver reads a later save of an applied member, which has not lost.
	later := newSave(root, "c", 2, 9)
	f.applyRecords(later, wrapProgress(&record.BatchProgress{Heads: []*record.Entry{later.GetOutcome()}}, "a"))
	require.Equal(t, []string{"a=1", "b=2", "c=9", "d=4"}, f.listTree(root, ""))
	f.requireNoIntents()
}

func TestLostMemberHoldsItsBatch(t *testing.T) {
	for expected, resolution := range map[string]*record.Record{
		"a=9": wrapProgress(&record.BatchProgress{ResolvedIndexes: []uint32{0, 99}}),
		"a=1": newMemberSave("a", 2),
	} {
		f := newFixtureWithBatch(t)
		f.applyRecords(wrapProgress(&record.BatchProgress{Heads: []*record.Entry{newSave(root, "a", 1, 9).GetOutcome()}}, "b", "c", "d"))
		require.Equal(t, []string{"a=9"}, f.listTree(root, ""))
		f.applyRecords(resolution)
		require.Equal(t, []string{expected, "b=2", "c=3", "d=4"}, f.listTree(root, ""))
		f.requireNoIntents()
	}
}

func TestRepeatedIntentDoesNotOpenTheBatchOfCollectedFiles(t *testing.T) {
	f := newFixtureWithBatch(t)
	f.applyRecords(wrapProgress(&record.BatchProgress{}, "a", "b", "c", "d"), newDelete(root, "a", 2))
	f.applyRecords(newCollection("a", 2)...)
	f.applyRecords(newBatchIntent())
	f.requireNoIntents()
}

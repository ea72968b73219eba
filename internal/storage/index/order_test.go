package index

import (
	"testing"

	"github.com/stretchr/testify/require"

	"sitefs/internal/filesystem/namespace"
	"sitefs/internal/storage/record"
)

// newFixtureWithSuccessor returns a fixture in which the outcome of "next" waits for predecessors.
func newFixtureWithSuccessor(t *testing.T, predecessors ...*record.PutReference) fixture {
	f, successor := newFixture(t), newSave(root, "next", 1, 9)
	successor.GetOutcome().Version.Predecessors = predecessors
	f.applyRecords(namespace.NewFormatVersionRecord(), successor)
	return f
}

func TestOutcomeDoesNotWaitAgainForACollectedPredecessor(t *testing.T) {
	f := newFixtureWithSuccessor(t, &record.PutReference{Name: "deleted"}, &record.PutReference{Name: "late"})
	f.applyRecords(newDelete(root, "deleted", 1))
	f.applyRecords(newCollection("deleted", 1)...)
	require.Nil(t, f.getEntry(root, "deleted"))
	require.Empty(t, f.listTree(root, ""))
	f.applyRecords(newIntent(root, "deleted", 0), newSave(root, "late", 5, 7))
	require.Equal(t, []string{"late=7", "next=9"}, f.listTree(root, ""))
}

func TestOutcomeWaitsForAnEmbeddedPutThatLostToTheCollectorUntilItIsFenced(t *testing.T) {
	f := newFixtureWithSuccessor(t, &record.PutReference{Name: "embedded", ObjectSize: 1}, &record.PutReference{Name: "member", ObjectSize: 1})
	member := newSave(root, "member", 1, 8)
	member.GetOutcome().Version.Predecessors = []*record.PutReference{{Name: "embedded"}}
	f.applyRecords(member)
	applyEmptyTombstone := func(generation uint64) {
		version := &record.Version{SaveId: 7, SaveTime: 1, Name: "embedded", IsTombstone: true}
		f.applyRecords(&record.Record{Kind: &record.Record_Outcome{Outcome: &record.Entry{DirectoryId: root, Generation: generation, Version: version}}})
	}
	applyEmptyTombstone(1)
	require.Empty(t, f.listTree(root, ""))
	applyEmptyTombstone(2)
	require.Equal(t, []string{"member=8", "next=9"}, f.listTree(root, ""))
}

func TestLateIntentAndOutcomeDoNotBringBackACollectedFile(t *testing.T) {
	f := newFixture(t)
	f.applyRecords(namespace.NewFormatVersionRecord(), newSave(root, "f", 1, 7), newDelete(root, "f", 2))
	f.applyRecords(newCollection("f", 2)...)
	late := newSave(root, "f", 1, 7)
	late.GetOutcome().Sequence = 2
	f.applyRecords(newIntent(root, "f", 0), late)
	require.Empty(t, f.listTree(root, ""))
	current := newSave(root, "f", 1, 8)
	current.GetOutcome().Sequence = 3
	f.applyRecords(current)
	require.Equal(t, []string{"f=8"}, f.listTree(root, ""))
}

// newCollection returns the records of a collection that removes the tombstone of name.
func newCollection(name string, generation uint64) []*record.Record {
	return []*record.Record{
		{Kind: &record.Record_Collection{Collection: &record.Collection{Id: 1}}},
		{Kind: &record.Record_CollectedTombstone{CollectedTombstone: &record.CollectedTombstone{DirectoryId: root, Name: name, Generation: generation}}},
	}
}

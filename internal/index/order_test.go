package index

import (
	"testing"

	"github.com/stretchr/testify/require"

	"sitefs/internal/namespace"
	"sitefs/internal/record"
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
	f.applyRecords(newDelete(root, "deleted", 1),
		&record.Record{Kind: &record.Record_Collection{Collection: &record.Collection{Id: 1}}},
		&record.Record{Kind: &record.Record_CollectedTombstone{CollectedTombstone: &record.CollectedTombstone{DirectoryId: root, Name: "deleted", Generation: 1}}})
	require.Nil(t, f.getEntry(root, "deleted"))
	require.Empty(t, f.listTree(root, ""))
	f.applyRecords(newSave(root, "late", 5, 7))
	require.Equal(t, []string{"late=7", "next=9"}, f.listTree(root, ""))
}

func TestOutcomeWaitsForAnEmbeddedPutThatLostToTheCollectorUntilItIsFenced(t *testing.T) {
	f := newFixtureWithSuccessor(t, &record.PutReference{Name: "embedded", ObjectSize: 1})
	applyEmptyTombstone := func(generation uint64) {
		version := &record.Version{SaveId: 7, SaveTime: 1, Name: "embedded", IsTombstone: true}
		f.applyRecords(&record.Record{Kind: &record.Record_Outcome{Outcome: &record.Entry{DirectoryId: root, Generation: generation, Version: version}}})
	}
	applyEmptyTombstone(1)
	require.Empty(t, f.listTree(root, ""))
	applyEmptyTombstone(2)
	require.Equal(t, []string{"next=9"}, f.listTree(root, ""))
}

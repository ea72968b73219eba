package putbatch

import (
	"testing"

	"github.com/stretchr/testify/require"

	"sitefs/internal/filesystem/namespace"
)

// reduceByName returns the members of steps by name, and their names in order. Only "spare" needs no put.
func reduceByName(steps stepList) (members map[string]Name, order []string) {
	names, _ := Reduce(steps, func(key namespace.Key, _ uint64) bool { return key.Name != "spare" })
	members = map[string]Name{}
	for _, name := range names {
		members[name.Key.Name], order = name, append(order, name.Key.Name)
	}
	return members, order
}

func TestReduceGivesEachNameOfARotationOnePut(t *testing.T) {
	var steps stepList
	steps.addSave("unrelated")
	for _, rename := range [][2]string{{"a", "spare"}, {"b", "a"}, {"c", "b"}, {"spare", "c"}, {"d", "spare"}, {"e", "d"}, {"spare", "e"}} {
		steps.addRename(rename[0], rename[1])
	}
	members, order := reduceByName(steps)
	require.Equal(t, []string{"unrelated", "a", "b", "c", "d", "e"}, order)
	require.Equal(t, uint64(4), members["a"].LastID)
	for _, name := range order[2:] {
		require.Equal(t, members["a"].Component, members[name].Component, name)
	}
	require.NotEqual(t, members["a"].Component, members["unrelated"].Component)
}

func TestReduceMakesADeleteWaitOnlyForEarlierSaves(t *testing.T) {
	var steps stepList
	steps.addSave("log")
	steps.addSave("merged")
	steps.add("obsolete", Step{IsRemoval: true})
	steps.addSave("later")
	steps.addSave("log")
	members, order := reduceByName(steps)
	require.Equal(t, []string{"log", "merged", "later", "obsolete"}, order)
	require.Equal(t, Name{Key: namespace.NewKey(1, "obsolete"), LastID: 3, Component: 2, AwaitedCount: 2}, members["obsolete"])
	require.Equal(t, Name{Key: namespace.NewKey(1, "log"), LastID: 5, HasSave: true}, members["log"])
}

func TestReduceTiesADatabaseToItsJournal(t *testing.T) {
	var steps stepList
	for _, name := range []string{"x.db-journal", "x.db", "x.db-wal", "y.db-journal"} {
		steps.addSave(name)
	}
	members, _ := reduceByName(steps)
	require.Equal(t, members["x.db"].Component, members["x.db-journal"].Component)
	require.Equal(t, members["x.db"].Component, members["x.db-wal"].Component)
	require.NotEqual(t, members["x.db"].Component, members["y.db-journal"].Component)
}

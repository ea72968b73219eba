package admin

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"sitefs/internal/server/admin/api"
	"sitefs/testbed/cluster"
)

func TestResolveTakesAPath(t *testing.T) {
	f := newFixture(t, 3)
	alice, mallory, third := f.connect(0, "alice"), f.connect(1, "mallory"), f.connect(2, "mallory")
	const sheetCount = 30
	paths := []string{"set/sheets 2/other", "set/shared/plan"}
	for index := range sheetCount {
		paths = append(paths, fmt.Sprint("set/sheets/", index))
	}
	for _, path := range paths {
		alice.save(path, "base")
	}
	for _, path := range paths {
		mallory.waitForContent(path, "base")
	}
	third.waitForContent("set/shared/plan", "base")
	f.Apply(cluster.Partition, "site01", "site03")
	third.save("set/shared/plan", "third") // The latest save keeps the name.
	for _, path := range paths {
		alice.save(path, "by alice")
		mallory.save(path, "by mallory")
	}
	f.requireExit(0, 1, "drain")
	f.Apply(cluster.Heal, "site01", "site03")
	f.waitForConflicts(1, sheetCount+3)

	f.requireExit(2, 1, "conflicts", "resolve", "set")
	f.requireExit(5, 1, "conflicts", "resolve", "set/sheet", "--keep", "copy")
	output := f.requireExit(0, 1, "conflicts", "resolve", `set\SHEETS`, "--keep", "copy", "--dry-run")
	require.Contains(t, output, "Would resolve 30 conflicts")
	require.Regexp(t, `keep copy +set/sheets/7 +8 B saved by alice at site01`, output)
	require.Len(t, query[[]api.Conflict](f, 1, "conflicts"), sheetCount+3)
	require.Len(t, query[[]api.Resolution](f, 1, "conflicts", "resolve", "set/sheets", "--keep", "copy"), sheetCount)
	for _, path := range paths[2:] {
		mallory.waitForContent(path, "by alice")
	}
	require.Equal(t, "mallory", query[[]api.Version](f, 1, "versions", paths[2])[1].User)

	// Only one of two copies could replace their original, and both can yield to it.
	require.Contains(t, f.requireExit(3, 1, "conflicts", "resolve", "set/shared", "--keep", "copy"), "has several conflict copies")
	require.Contains(t, f.requireExit(0, 1, "conflicts", "resolve", "set/shared/plan", "--keep", "original"), "Resolved 2 conflicts")
	alice.waitForNames("set/shared", "plan")
	alice.waitForContent("set/shared/plan", "by mallory")
	require.Equal(t, "set/sheets 2/other", f.waitForConflicts(0, 1)[0].Path)
}

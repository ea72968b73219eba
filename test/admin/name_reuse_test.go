package admin

import (
	"slices"
	"testing"

	"github.com/cloudsoda/go-smb2"

	"sitefs/internal/server/admin/api"
	"sitefs/testbed/cluster"
)

func TestResolutionDoesNotReplaceAFileThatAnotherUserRenamedToTheName(t *testing.T) {
	f := newFixture(t, 2)
	alice, mallory, conflicts := f.createConflicts("reused", "saved")
	saveByRename := func(user workstation, path, content string) {
		user.save("~WRD0001.tmp", content)
		user.run(func(share *smb2.Share) error { return share.Rename("~WRD0001.tmp", path) })
	}
	for _, path := range []string{"reused", "saved"} {
		mallory.run(func(share *smb2.Share) error { return share.Remove(path) })
	}
	saveByRename(mallory, "saved", "later edit")
	saveByRename(f.connect(1, "alice"), "reused", "unrelated")
	mallory.waitForContent("reused", "unrelated")
	mallory.run(func(share *smb2.Share) error { return share.Remove("reused") })
	saveByRename(mallory, "reused", "edit of unrelated")
	f.requireExit(0, 1, "drain")
	alice.waitForContent("reused", "edit of unrelated", "saved", "later edit")

	reusedID := findConflict(t, conflicts, "reused").ID
	f.requireExit(0, 0, "conflicts", "resolve", findConflict(t, conflicts, "saved").ID, "--keep", "copy")
	for _, keep := range []string{"original", "copy"} {
		f.requireExit(1, 0, "conflicts", "resolve", reusedID, "--keep", keep)
	}
	f.requireExit(0, 0, "conflicts", "resolve", reusedID, "--keep", "both")
	f.requireExit(0, 0, "drain")
	mallory.waitForContent("saved", "by alice", "reused", "edit of unrelated")

	// A later conflict of the new file is resolvable.
	f.Apply(cluster.Partition, "site01")
	alice.save("reused", "second by alice")
	mallory.save("reused", "second by mallory")
	f.requireExit(0, 1, "drain")
	f.Apply(cluster.Heal, "site01")
	f.waitUntil("a conflict copy", func() bool {
		conflicts = slices.DeleteFunc(query[[]api.Conflict](f, 1, "conflicts"), func(conflict api.Conflict) bool { return conflict.Kind != api.KindConflictCopy })
		return len(conflicts) == 1
	})
	f.requireExit(0, 1, "conflicts", "resolve", conflicts[0].ID, "--keep", "copy")
	mallory.waitForContent("reused", "second by alice")
}

package admin

import (
	"errors"
	"strings"
	"testing"
	"time"

	"github.com/cloudsoda/go-smb2"
	"github.com/stretchr/testify/require"

	"sitefs/internal/filesystem/namespace"
	"sitefs/internal/server/admin/api"
	"sitefs/internal/storage/objectstore"
)

func TestRestoreAFileToAListedTime(t *testing.T) {
	f := newFixture(t, 2)
	alice, reader := f.connect(0, "alice"), f.connect(1, "alice")
	large := generateContent(3 << 20)
	for _, content := range []string{large, "second", "the third"} {
		alice.save("plan.dwg", content)
		time.Sleep(2 * time.Millisecond) // Listed times have this resolution.
	}
	f.requireExit(0, 0, "drain")
	rows := strings.Split(strings.TrimSpace(f.requireExit(0, 0, "versions", "PLAN.dwg")), "\n")
	require.Len(t, rows, 4)
	f.requireExit(0, 0, "restore", "plan.dwg", "--at", strings.Fields(rows[3])[0])
	reader.waitForContent("plan.dwg", large)
	require.Len(t, query[[]api.Version](f, 1, "versions", "plan.dwg"), 4)

	// A client that has not seen the restore does not silently replace it.
	alice.save("plan.dwg", "the fourth")
	reader.waitForContent("plan.dwg", "the fourth", "plan (conflict site01).dwg", large)

	f.requireExit(2, 0, "restore", "plan.dwg")
	f.requireExit(2, 0, "restore", "plan.dwg", "--at", "2999-01-01")
	f.requireExit(2, 0, "restore", "", "--at", "1h")
	f.requireExit(5, 0, "restore", "absent/plan.dwg", "--at", "1h")
	f.requireExit(5, 0, "versions", "absent")
}

func TestRestoreADeletedDirectory(t *testing.T) {
	f := newFixture(t, 2)
	alice, reader := f.connect(0, "alice"), f.connect(1, "alice")
	alice.save("p/a", "a", "p/deep/er/b", "b", "p/empty file", "", "p/gone", "x", "p/gone directory/x", "x", "p/~$a", "lock")
	alice.run(func(share *smb2.Share) error {
		return errors.Join(share.Mkdir("p/empty", 0o755), share.Remove("p/gone"), share.RemoveAll("p/gone directory"))
	})
	f.requireExit(0, 0, "drain")
	at := formatNow()
	alice.save("p/a", "changed later")
	alice.run(func(share *smb2.Share) error { return share.RemoveAll("p") })
	alice.save("p/newer", "n") // Another directory now has the name.

	require.Contains(t, f.requireExit(0, 0, "restore", "p", "--at", at, "--dry-run"), "would restore 3 files")
	alice.waitForNames("p", "newer")
	counts := query[api.RestoreCounts](f, 0, "restore", "p", "--at", at)
	require.Equal(t, []int64{3, 3, 1}, []int64{counts.RestoredCount, counts.DirectoryCount, counts.KeptCount})
	reader.waitForContent("p/a", "a", "p/deep/er/b", "b", "p/empty file", "")
	reader.waitForNames("p", "a", "deep", "empty", "empty file", "newer")
	require.Len(t, query[[]api.Version](f, 1, "versions", "p/a"), 4)

	require.Contains(t, f.requireExit(0, 1, "restore", "p", "--at", at, "--delete-newer"), "Restored 0 files")
	alice.waitForNames("p", "a", "deep", "empty", "empty file")
	require.Empty(t, query[[]api.Conflict](f, 0, "conflicts"))
}

func TestUndoOneUsersChanges(t *testing.T) {
	f := newFixture(t, 1)
	_, err := f.openBucket().Put(t.Context(), "p/imported", []byte("imported"), objectstore.Condition{})
	require.NoError(t, err)
	f.requireExit(0, 0, "import")
	alice, mallory := f.connect(0, "alice"), f.connect(0, "mallory")
	mallory.waitForContent("p/imported", "imported")
	alice.save("p/in place", "1", "p/renamed", "2", "p/sub/deleted", "3", "p/untouched", "4", "p/saved over", "5")
	mallory.save("p/old work", "6")
	f.requireExit(0, 0, "drain")
	at := formatNow()
	alice.save("p/in place", "newer work", "p/untouched", "newer work")
	mallory.waitForContent("p/in place", "newer work", "p/renamed", "2", "p/saved over", "5")
	mallory.save("p/in place", "x", "p/in place", "xx", "p/renamed", "x", "p/imported", "x", "p/saved over", "x", "p/ransom note", "x")
	mallory.run(func(share *smb2.Share) error {
		return errors.Join(share.Rename("p/renamed", "p/renamed.locked"), share.RemoveAll("p/sub"))
	})
	alice.waitForContent("p/saved over", "x")
	alice.save("p/saved over", "redone")

	require.Contains(t, f.requireExit(3, 0, "restore", "/", "--at", at, "--user", "MALLORY"), "p/saved over: alice changed it after mallory did")
	alice.waitForNames("p", "imported", "in place", "old work", "renamed", "saved over", "sub", "untouched")
	alice.waitForContent("p/imported", "imported", "p/in place", "newer work", "p/renamed", "2", "p/sub/deleted", "3", "p/untouched", "newer work", "p/saved over", "redone")
	require.Zero(t, query[api.RestoreCounts](f, 0, "restore", "/", "--at", at, "--user", "mallory").RestoredCount)
	require.Len(t, query[[]api.AuditRecord](f, 0, "audit", "p/in place", "--user", api.AdministratorName), 1)
}

func TestExpiredHistoryIsSkippedRatherThanDeleted(t *testing.T) {
	f := newFixture(t, 1)
	alice := f.connect(0, "alice")
	var times []string
	for _, content := range []string{"0", "1", "22", "333"} {
		alice.save("a", content)
		f.requireExit(0, 0, "drain")
		times = append(times, formatNow())
	}
	bucket, key := f.openBucket(), ".sitefs/"+namespace.NewKey(namespace.RootID, "a").ObjectKey()
	page, err := bucket.ListVersions(t.Context(), objectstore.ListOptions{Prefix: key})
	require.NoError(t, err)
	for _, object := range page.Objects[1:3] { // The oldest version must not stand in for the missing ones.
		require.NoError(t, bucket.Delete(t.Context(), key, object.VersionID))
	}
	require.Len(t, query[[]api.Version](f, 0, "versions", "a"), 1)
	for _, at := range times[1:3] {
		require.Contains(t, f.requireExit(3, 0, "restore", "/", "--at", at, "--delete-newer"), "no longer holds")
	}
	require.NoError(t, bucket.Delete(t.Context(), key, page.Objects[3].VersionID))
	require.Contains(t, f.requireExit(3, 0, "restore", "/", "--at", times[0], "--delete-newer"), "no longer holds")
	alice.waitForContent("a", "333")
}

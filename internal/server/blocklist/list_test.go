package blocklist

import (
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"sitefs/internal/filesystem/security"
	"sitefs/internal/platform"
	"sitefs/internal/storage/objectstore"
	"sitefs/internal/storage/objectstore/memstore"
	"sitefs/internal/storage/record"
)

var (
	localAlice  = security.NewToken("alice", security.DeriveUserSID("alice"), security.Users)
	domainAlice = security.NewToken(`CORP\Alice`, security.NewSID(5, 21, 1, 2, 3, 1105), security.Users)
)

func openList(t *testing.T, stateDirectory string) *List {
	disk, err := platform.OpenDirectory(stateDirectory)
	require.NoError(t, err)
	list, err := Open(disk, "site", slog.New(slog.DiscardHandler))
	require.NoError(t, err)
	return list
}

func synchronizeLists(t *testing.T, store objectstore.Store, lists ...*List) {
	for _, list := range lists {
		_, err := list.Synchronize(t.Context(), store)
		require.NoError(t, err)
	}
}

func TestNamesSelectUsers(t *testing.T) {
	for user, expected := range map[string][2]bool{
		" ALICE ": {true, true}, `corp\alice`: {false, true}, "S-1-5-21-1-2-3-1105": {false, true}, `OTHER\alice`: {}, "alic": {},
	} {
		list := openList(t, t.TempDir())
		require.NoError(t, list.SetBlocked(user, true))
		require.Equal(t, expected, [2]bool{list.IsBlocked(localAlice), list.IsBlocked(domainAlice)}, user)
	}
	for _, user := range []string{"", `CORP\`, `a\b\c`, "alice@corp.test", `corp.test\alice`, "CORP/alice", "a\nb", strings.Repeat("a", 300)} {
		require.ErrorIs(t, openList(t, t.TempDir()).SetBlocked(user, true), ErrInvalidUser, user)
	}
}

func TestAnotherSiteConfirmsThatABlockedUserExists(t *testing.T) {
	store, blocking, serving := memstore.New(time.Now), openList(t, t.TempDir()), openList(t, t.TempDir())
	require.False(t, serving.IsBlocked(domainAlice))
	require.NoError(t, blocking.SetBlocked("alice", true))
	require.NoError(t, blocking.SetBlocked("allice", true))
	synchronizeLists(t, store, blocking, serving)
	require.NotEqual(t, blocking.GetDigest(), serving.GetDigest(), "the list is confirmed before its match has arrived")
	synchronizeLists(t, store, blocking)
	require.Equal(t, blocking.GetDigest(), serving.GetDigest())
	blocks := blocking.ListBlocked()
	require.Equal(t, []string{domainAlice.Name, ""}, []string{blocks[0].MatchedUser, blocks[1].MatchedUser})
}

func TestCopiesConvergeOnTheLatestChange(t *testing.T) {
	firstDirectory := t.TempDir()
	store, first, second := memstore.New(time.Now), openList(t, firstDirectory), openList(t, t.TempDir())
	_, err := first.addEntries([]Entry{{User: "alice", IsBlocked: true, Time: time.Now().UTC().Add(time.Hour)}})
	require.NoError(t, err)
	require.NoError(t, second.SetBlocked("bob", true))
	synchronizeLists(t, store, first, second, first)
	require.Len(t, first.ListBlocked(), 2)

	require.NoError(t, second.SetBlocked("Alice", false))
	require.ErrorIs(t, second.SetBlocked("Alice", false), ErrNotBlocked)
	require.NotEqual(t, first.GetDigest(), second.GetDigest())
	synchronizeLists(t, store, second, first, second)
	require.False(t, first.IsBlocked(localAlice))
	require.Equal(t, second.GetDigest(), openList(t, firstDirectory).GetDigest())
}

func TestDamagedCopyIsReplacedAndNewerFormatIsKept(t *testing.T) {
	store, intact, stateDirectory := memstore.New(time.Now), openList(t, t.TempDir()), t.TempDir()
	require.NoError(t, intact.SetBlocked("alice", true))
	require.NoError(t, os.WriteFile(filepath.Join(stateDirectory, fileName), []byte("{"), 0o600))
	_, err := store.Put(t.Context(), fileName, []byte("{"), objectstore.Condition{})
	require.NoError(t, err)
	damaged := openList(t, stateDirectory)
	synchronizeLists(t, store, damaged, intact, damaged)
	require.True(t, damaged.IsBlocked(localAlice))

	_, err = store.Put(t.Context(), fileName, []byte(`{"format_version": 2}`), objectstore.Condition{})
	require.NoError(t, err)
	_, err = intact.Synchronize(t.Context(), store)
	require.ErrorIs(t, err, record.ErrNewerFormat)
}

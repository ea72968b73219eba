package index

import (
	"testing"

	"github.com/stretchr/testify/require"

	"sitefs/internal/filesystem/namespace"
	"sitefs/internal/storage/kv"
	"sitefs/internal/storage/record"
)

// interruptedStore calls interrupt once, during the next read of a snapshot.
type interruptedStore struct {
	kv.Store
	interrupt func()
}

type interruptedSnapshot struct {
	kv.Snapshot
	store *interruptedStore
}

func (s *interruptedStore) NewSnapshot() kv.Snapshot {
	return interruptedSnapshot{s.Store.NewSnapshot(), s}
}

func (s *interruptedStore) runInterrupt() {
	if interrupt := s.interrupt; interrupt != nil {
		s.interrupt = nil
		interrupt()
	}
}

func (s interruptedSnapshot) Get(key []byte) ([]byte, error) {
	s.store.runInterrupt()
	return s.Snapshot.Get(key)
}

func (s interruptedSnapshot) Scan(start, end []byte, visit func(key, value []byte) bool) error {
	s.store.runInterrupt()
	return s.Snapshot.Scan(start, end, visit)
}

func TestReadThatOverlapsAnUpdateCachesNoOldRow(t *testing.T) {
	const directoryID, subdirectoryID = 100, 101
	listFirstName := func(f fixture, id uint64) string {
		children, err := f.ListSharedChildren(id, "", 10)
		require.NoError(t, err)
		return children[0].FoldedName
	}
	for name, seesUpdate := range map[string]func(fixture) bool{
		"name": func(f fixture) bool { return f.getEntry(namespace.RootID, "added") != nil },
		"directory": func(f fixture) bool {
			directory, err := f.GetDirectory(subdirectoryID)
			require.NoError(t, err)
			return directory.Name == "renamed"
		},
		"page of files":       func(f fixture) bool { return listFirstName(f, namespace.RootID) == "added" },
		"page of directories": func(f fixture) bool { return listFirstName(f, directoryID) == "renamed" },
	} {
		store := &interruptedStore{Store: kv.NewMemory()}
		f := openFixture(t, store, nil)
		f.applyRecords(newMake(directoryID, namespace.RootID, "parent"), newMake(subdirectoryID, directoryID, "child"))
		store.interrupt = func() {
			f.applyRecords(newSave(namespace.RootID, "added", 1, 1), newMove(1, 0, subdirectoryID, directoryID, "renamed"))
		}
		require.False(t, seesUpdate(f), "%s, during the update", name)
		require.True(t, seesUpdate(f), "%s, after the update", name)
		require.True(t, seesUpdate(f), "%s, from the cache", name)
	}
}

func TestCachedFileRowsFollowUpdates(t *testing.T) {
	const fileID = 77
	f := newFixture(t)
	requireLocation := func(expected namespace.Key) {
		location, err := f.GetFileLocation(fileID)
		require.NoError(t, err)
		require.Equal(t, expected, location)
	}
	f.applyRecords(namespace.NewFormatVersionRecord())
	requireLocation(namespace.Key{})
	rename := newSave(root, "new", 1, 1)
	rename.GetOutcome().Version.Metadata.FileId = fileID
	rename.GetOutcome().Version.PreviousNames = []*record.FileName{{DirectoryId: root, Name: "old"}}
	f.applyRecords(rename)
	requireLocation(namespace.NewKey(root, "new"))
	f.applyRecords(newSave(root, "new", 2, 2))
	requireLocation(namespace.Key{})

	transaction := newTransaction(f.config, f.published.Load())
	transaction.PutRevocations(fileID, &record.Metadata{FileId: fileID})
	require.Equal(t, []fileRowKey{{tableRevocations, fileID}}, transaction.listChangedFileRows())
}

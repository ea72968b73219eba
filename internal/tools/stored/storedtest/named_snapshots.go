package storedtest

import (
	"fmt"
	"io"

	"github.com/stretchr/testify/require"

	"sitefs/internal/filesystem/history"
	"sitefs/internal/filesystem/namespace"
	"sitefs/internal/storage/record"
)

// CreateSnapshot makes a named snapshot of the root.
func (f Fixture) CreateSnapshot(id uint64) {
	creation := &record.NamedSnapshot{Id: id, DirectoryId: namespace.RootID, Name: fmt.Sprint(id)}
	f.Publish(namespace.NewSnapshotRecord(&record.NamedSnapshotChange{Kind: &record.NamedSnapshotChange_Creation{Creation: creation}}))
}

// ReleaseSnapshot ends a named snapshot.
func (f Fixture) ReleaseSnapshot(id uint64) {
	f.Publish(namespace.NewSnapshotRecord(&record.NamedSnapshotChange{Kind: &record.NamedSnapshotChange_ReleasedId{ReleasedId: id}}))
}

// ReadSnapshotFile reads a file in the root of a named snapshot from the bucket, past the site's cache.
func (f Fixture) ReadSnapshotFile(id uint64, name string) ([]byte, error) {
	ctx, volume := f.T.Context(), OpenVolume(f.T, f.Store)
	snapshot, err := f.Index.GetNamedSnapshot(id)
	require.NoError(f.T, err)
	child, err := f.Index.OpenTree(snapshot).GetChild(namespace.NewKey(namespace.RootID, name))
	require.NoError(f.T, err)
	content, err := history.LocateSnapshotCopy(ctx, f.Store, "", namespace.LocateVersion(child.Entry).Content)
	require.NoError(f.T, err)
	source, err := volume.LoadSource(ctx, content)
	if err != nil {
		return nil, err
	}
	reader, err := volume.OpenContent(ctx, source, 0, content.Size)
	require.NoError(f.T, err)
	defer reader.Close()
	return io.ReadAll(reader)
}

// RequireSnapshotFile compares the result of ReadSnapshotFile.
func (f Fixture) RequireSnapshotFile(id uint64, name string, expected []byte) {
	f.T.Helper()
	actual, err := f.ReadSnapshotFile(id, name)
	require.NoError(f.T, err)
	require.True(f.T, string(expected) == string(actual), "%q has other content", name)
}

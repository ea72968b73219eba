package vfs

import (
	"strings"

	"sitefs/internal/filesystem/namespace"
	"sitefs/internal/replication/replica"
	"sitefs/internal/storage/record"
)

// Two sites can create separate directories under one temporary name. They do not merge, so the later gets a conflict name.
// Its program finds it by path. So for its device the temporary name leads to that directory, until it is renamed or removed.

func makeTemporaryDirectoryKey(key namespace.Key, client Client) []byte {
	return append(makeLocalKey(temporaryTable, key.DirectoryID, key.Name, client.User), client.GUID[:]...)
}

// isTemporaryDirectoryName is namespace.IsTemporaryDirectory for key.
func isTemporaryDirectoryName(view *replica.View, key namespace.Key) bool {
	parent, _ := view.GetRemovedDirectory(key.DirectoryID) // The caller's next use of the parent meets the same error.
	return namespace.IsTemporaryDirectory(parent.GetName(), key.Name)
}

// recordTemporaryDirectory runs when client gives the directory with directoryID the name key.
func (t *transaction) recordTemporaryDirectory(client Client, key namespace.Key, directoryID uint64) {
	if namespace.IsTemporary(key.Name) || isTemporaryDirectoryName(t.View, key) {
		t.putRecord(makeTemporaryDirectoryKey(key, client), &record.TemporaryDirectory{Time: t.volume.now().UnixNano(), DirectoryId: directoryID})
	}
}

// forgetTemporaryDirectory runs before client renames or removes directory.
func (t *transaction) forgetTemporaryDirectory(client Client, directory *record.Directory) error {
	localKey := makeTemporaryDirectoryKey(getRequestedKey(directory), client)
	own, err := getRecord[record.TemporaryDirectory](t.View, localKey)
	if own != nil && t.ResolveDirectoryID(own.DirectoryId) == directory.Id {
		t.PutLocal(localKey, nil)
	}
	return err
}

// getRequestedKey returns the name of directory without the suffix of a conflict name.
func getRequestedKey(directory *record.Directory) namespace.Key {
	name, _, _ := strings.Cut(directory.Name, namespace.ConflictMarker)
	return namespace.NewKey(directory.ParentId, name)
}

// findOwnTemporaryDirectory returns the directory that client has given the temporary name key, or nil. parent may be nil for the root.
func findOwnTemporaryDirectory(view *replica.View, client Client, parent *record.Directory, key namespace.Key) (*record.Directory, error) {
	if !namespace.IsTemporary(key.Name) && !namespace.IsTemporaryDirectory(parent.GetName(), key.Name) {
		return nil, nil
	}
	own, err := getRecord[record.TemporaryDirectory](view, makeTemporaryDirectoryKey(key, client))
	if own == nil {
		return nil, err
	}
	directory, err := view.GetDirectory(own.DirectoryId)
	if directory == nil || getRequestedKey(directory) != key {
		return nil, err
	}
	return directory, err
}

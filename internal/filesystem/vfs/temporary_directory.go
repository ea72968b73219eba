package vfs

import (
	"path"
	"strings"

	"sitefs/internal/filesystem/localstate"
	"sitefs/internal/filesystem/namespace"
	"sitefs/internal/replication/replica"
	"sitefs/internal/storage/record"
)

// Two sites can create separate directories under one temporary name. They do not merge, so the later gets a conflict name.
// Its program finds it by path. So for its device the temporary name leads to that directory, until it is renamed or removed.
// That hides the other directory, which the device reaches under a substitute name instead. No entry has that name.

func makeTemporaryDirectoryKey(key namespace.Key, client Client) []byte {
	return append(localstate.MakeKey(localstate.TemporaryTable, key.DirectoryID, key.Name, client.User), client.GUID[:]...)
}

// isTemporaryDirectoryName is namespace.IsTemporaryDirectory for key.
func isTemporaryDirectoryName(view *replica.View, key namespace.Key) bool {
	parent, _ := view.GetRemovedDirectory(key.DirectoryID) // The caller's next use of the parent meets the same error.
	return namespace.IsTemporaryDirectory(parent.GetName(), key.Name)
}

// recordTemporaryDirectory runs when client gives the directory with directoryID the name key.
func (t *transaction) recordTemporaryDirectory(client Client, key namespace.Key, directoryID uint64) {
	if namespace.IsTemporary(key.Name) || isTemporaryDirectoryName(t.View, key) {
		t.PutRecord(makeTemporaryDirectoryKey(key, client), &record.TemporaryDirectory{Time: t.volume.now().UnixNano(), DirectoryId: directoryID})
	}
}

// forgetTemporaryDirectory runs before client renames or removes directory.
func (t *transaction) forgetTemporaryDirectory(client Client, directory *record.Directory) error {
	localKey := makeTemporaryDirectoryKey(getRequestedKey(directory), client)
	own, err := localstate.Get[record.TemporaryDirectory](t.View, localKey)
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
	own, err := localstate.Get[record.TemporaryDirectory](view, makeTemporaryDirectoryKey(key, client))
	if own == nil {
		return nil, err
	}
	directory, err := view.GetDirectory(own.DirectoryId)
	if directory == nil || getRequestedKey(directory) != key {
		return nil, err
	}
	return directory, err
}

// findSubstituteName returns the name under which client reaches directory, if its own temporary directory hides that, or else "".
func findSubstituteName(view *replica.View, client Client, parent, directory *record.Directory) (string, error) {
	own, err := findOwnTemporaryDirectory(view, client, parent, namespace.GetDirectoryKey(directory))
	if own == nil || own.Id == directory.Id {
		return "", err
	}
	for number := 1; ; number++ {
		name := namespace.ConflictDirectoryName(directory.Name, directory.Site, number)
		if shown, err := view.Lookup(namespace.NewKey(directory.ParentId, name)); err != nil || !shown.IsLive() {
			return name, err
		}
	}
}

// resolveSubstituteName returns the directory for which client uses the name of target as a substitute, or else target.
func (v *Volume) resolveSubstituteName(view *replica.View, client Client, parent *record.Directory, target child) (child, error) {
	name, _, isConflictName := strings.Cut(target.name, namespace.ConflictMarker)
	if !isConflictName || target.storedName != "" {
		return target, nil
	}
	hidden, err := v.lookUpChild(view, target.key.DirectoryID, name)
	if hidden.shown.Directory == nil {
		return target, err
	}
	substitute, err := findSubstituteName(view, client, parent, hidden.shown.Directory)
	if err != nil || namespace.FoldName(substitute) != target.key.Name {
		return target, err
	}
	return hidden, nil
}

// setListedDirectoryName gives info, a subdirectory of parentID, the ListedName under which client opens it.
func (v *Volume) setListedDirectoryName(view *replica.View, client Client, parentID uint64, info *Info) error {
	name, _, _ := strings.Cut(info.Name, namespace.ConflictMarker)
	parent, _ := view.GetRemovedDirectory(parentID) // The caller's next use of the parent meets the same error.
	own, err := findOwnTemporaryDirectory(view, client, parent, namespace.NewKey(parentID, name))
	if own == nil || own.Name == name {
		return err
	}
	if own.Name != info.Name {
		shown, err := view.Lookup(namespace.NewKey(parentID, info.Name))
		if shown.Directory == nil || info.Name != name {
			return err
		}
		if name, err = findSubstituteName(view, client, parent, shown.Directory); name == "" || err != nil {
			return err
		}
	}
	info.ListedName, err = v.getListedName(view, parentID, name)
	return err
}

// substituteHiddenNames returns storedPath, that of directoryID, with the substitute name of each directory that is hidden from client.
// The SMB server resolves the path of a handle for its client, also to check access.
func substituteHiddenNames(view *replica.View, client Client, directoryID uint64, storedPath string) string {
	hasTemporaryName, parentName := false, ""
	for name := range strings.SplitSeq(storedPath, "/") {
		hasTemporaryName, parentName = hasTemporaryName || namespace.IsTemporary(name) || namespace.IsTemporaryDirectory(parentName, name), name
	}
	if !hasTemporaryName {
		return storedPath
	}
	directories, err := view.ListPathDirectories(directoryID)
	if err != nil { // The caller's use of the path meets the same error.
		return storedPath
	}
	clientPath := ""
	for index, directory := range directories[1:] {
		substitute, _ := findSubstituteName(view, client, directories[index], directory)
		if substitute == "" || directory.IsRemoved {
			substitute = directory.Name
		}
		clientPath = path.Join(clientPath, substitute)
	}
	return clientPath
}

// StoredPathHandle is implemented by the handles of live directories.
type StoredPathHandle interface {
	// GetStoredPath is Handle.Path without substitute names, as events have it.
	GetStoredPath() string
}

// GetStoredPath implements StoredPathHandle.
func (h *directoryHandle) GetStoredPath() (storedPath string) {
	_ = h.volume.readIn(h.opened.Id, func(view *replica.View) error { // The callback returns no error.
		storedPath = h.getStoredPath(view)
		return nil
	})
	return storedPath
}

func (h *directoryHandle) getStoredPath(view *replica.View) string {
	storedPath, err := view.GetPath(h.opened.Id)
	if err != nil {
		return getDirectoryPath(view, h.opened)
	}
	return storedPath
}

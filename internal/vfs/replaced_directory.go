package vfs

import (
	"context"
	"slices"

	"sitefs/internal/conflict"
	"sitefs/internal/namespace"
	"sitefs/internal/record"
	"sitefs/internal/replica"
)

// A user who takes a directory from its name and puts another there replaces the files that have the same
// path in both. Each of those is judged like a save that first took the file itself from its name.

// replacedPageSize is how many names protectReplacedTree lists per hold of the locks.
const replacedPageSize = 256

func makeVacatedKey(key namespace.Key, client Client) []byte {
	return makeLocalKey(vacatedTable, key.DirectoryID, key.Name, client.User)
}

// recordVacatedName runs when client renames or removes directory.
func (t *transaction) recordVacatedName(client Client, directory *record.Directory) {
	t.putRecord(makeVacatedKey(namespace.GetDirectoryKey(directory), client), &record.VacatedName{Time: t.volume.now().UnixNano(), DirectoryId: directory.Id})
}

// listVacatedDirectories returns the directories that the user has taken from a path, directly or with an
// ancestor. The path is that of directoryID, followed by the folded names, last first.
func listVacatedDirectories(view *replica.View, client Client, directoryID uint64, names ...string) (ids []uint64, err error) {
	var keys []namespace.Key
	for _, name := range names {
		keys = append(keys, namespace.Key{Name: name})
	}
	if len(keys) > 0 {
		keys[len(keys)-1].DirectoryID = directoryID
	}
	for directoryID != namespace.RootID && len(keys) < MaxPathDepth {
		directory, err := view.GetDirectory(directoryID)
		if directory == nil {
			return nil, err
		}
		keys, directoryID = append(keys, namespace.GetDirectoryKey(directory)), directory.ParentId
	}
	for _, key := range slices.Backward(keys) {
		parentIDs := append(ids, key.DirectoryID)
		ids = nil
		for _, parentID := range parentIDs {
			childKey := namespace.Key{DirectoryID: parentID, Name: key.Name}
			vacated, err := getRecord[record.VacatedName](view, makeVacatedKey(childKey, client))
			var child replica.Node
			if err == nil && parentID != key.DirectoryID {
				child, err = view.Lookup(childKey)
			}
			if err != nil {
				return nil, err
			}
			for _, id := range [...]uint64{vacated.GetDirectoryId(), child.Directory.GetId()} {
				if id != 0 && !slices.Contains(ids, id) {
					ids = append(ids, id)
				}
			}
		}
	}
	return ids, nil
}

// protectReplacedPath judges a device's first save of a name against the files that it has taken from that
// path together with their directory.
func (t *transaction) protectReplacedPath(save overwrite) error {
	if save.key.DirectoryID == namespace.RootID || !isSharedWithSites(save.key) || save.draft != nil && !save.draft.IsDataModified {
		return nil
	}
	if own, err := t.GetLocal(makeLoadKey(save.key, save.client)); len(own) > 0 || err != nil {
		return err
	}
	formerIDs, err := listVacatedDirectories(t.View, save.client, save.key.DirectoryID)
	if len(formerIDs) == 0 {
		return err
	}
	return t.protectFormerFiles(save, formerIDs, listPathHashes(t.View, save.key.DirectoryID))
}

// protectFormerFiles makes conflict copies beside save of the files with its name in formerIDs that it does not
// build on. pathHashes are those of the path that those directories had.
func (t *transaction) protectFormerFiles(save overwrite, formerIDs, pathHashes []uint64) error {
	v, client := t.volume, save.client
	for _, id := range formerIDs {
		key := namespace.Key{DirectoryID: t.ResolveDirectoryID(id), Name: save.key.Name}
		shown, err := t.Lookup(key)
		if err != nil {
			return err
		}
		version := conflict.GetReplaced(shown.Version, t.NewAuthor(client.User, client.GUID))
		if version == nil || key == save.key || namespace.IsEphemeral(key.Name) || v.haveSameData(version, save.incoming) {
			continue
		}
		state, err := getNameState(t.View, key)
		if err != nil {
			return err
		}
		check := saveCheck{overwrite: overwrite{client: client, key: key, incoming: save.incoming}, replaced: v.newSnapshot(state, shown)}
		candidates, err := v.listPathCandidates(t.View, key, pathHashes, client, version)
		if err == nil {
			check.found, err = v.selectRecord(t.View, candidates, client, check.replaced)
		}
		if err == nil {
			err = t.judgeReplacement(&check)
		}
		if err == nil && check.verdict == conflict.VerdictDiverged && !check.found.hasMovedAside(version) {
			err = t.copyFormerFile(save.key.DirectoryID, &check)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// copyFormerFile also records that the delete of the former file, which may follow, needs no second copy.
func (t *transaction) copyFormerFile(directoryID uint64, check *saveCheck) error {
	if err := t.copyReplaced(directoryID, check.replaced.version); err != nil {
		return err
	}
	judged := keepEvidence(newLoadRecord(check.replaced.version), check.found, check.verdict)
	judged.IsRenamedAside, judged.Time = true, t.volume.now().UnixNano()
	t.putRecord(makeLoadKey(check.key, check.client), judged)
	return nil
}

// protectReplacedTree runs before client renames the directory with directoryID to newPath.
func (v *Volume) protectReplacedTree(ctx context.Context, client Client, directoryID uint64, newPath string) error {
	var target location
	err := v.read(func(view *replica.View) (err error) {
		target, err = v.resolveNewName(view, client, newPath)
		return err
	})
	if err != nil || target.shown.IsLive() {
		return err
	}
	return v.protectReplacedSubtree(ctx, client, directoryID, target.key.DirectoryID, []string{target.key.Name})
}

// protectReplacedSubtree handles a directory that will have the path names, last first, beneath parentID.
func (v *Volume) protectReplacedSubtree(ctx context.Context, client Client, directoryID, parentID uint64, names []string) error {
	var formerIDs, pathHashes []uint64
	err := v.read(func(view *replica.View) (err error) {
		formerIDs, err = listVacatedDirectories(view, client, parentID, names...)
		pathHashes = listPathHashes(view, parentID, names...)
		return err
	})
	if formerIDs = slices.DeleteFunc(formerIDs, func(id uint64) bool { return id == directoryID }); len(formerIDs) == 0 {
		return err
	}
	for afterName, hasMore := "", true; hasMore; {
		var children []replica.Node
		err := v.read(func(view *replica.View) (err error) {
			children, err = view.List(directoryID, afterName, replacedPageSize)
			return err
		})
		for index := 0; index < len(children) && err == nil; index++ {
			child := children[index]
			if child.Directory != nil {
				afterName = namespace.FoldName(child.Directory.Name)
				err = v.protectReplacedSubtree(ctx, client, child.Directory.Id, parentID, append([]string{afterName}, names...))
				continue
			}
			save := overwrite{client: client, key: namespace.NewKey(directoryID, child.Version.Name), incoming: child.Version}
			afterName = save.key.Name
			update := func(change func(*transaction) error) error { return v.updateIn(directoryID, change) }
			err = v.repeatWithComparison(ctx, update, func(t *transaction) error { return t.protectFormerFiles(save, formerIDs, pathHashes) })
		}
		if err != nil {
			return err
		}
		hasMore = len(children) == replacedPageSize
	}
	// The next replacement of the path must find the records of this directory.
	v.updateRecords(func(t *transaction) error { return t.addPathDirectory(pathHashes, directoryID) })
	return nil
}

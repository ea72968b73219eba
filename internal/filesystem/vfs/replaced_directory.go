package vfs

import (
	"cmp"
	"context"
	"errors"
	"slices"

	"sitefs/internal/filesystem/localstate"
	"sitefs/internal/filesystem/namespace"
	"sitefs/internal/filesystem/staleness"
	"sitefs/internal/replication/replica"
	"sitefs/internal/storage/record"
)

// A user who takes a directory from its name and puts another there replaces the files that have the same
// path in both. Each of those is judged like a save that first took the file itself from its name.

// replacedPageSize is how many names protectReplacedTree lists per hold of the locks.
const replacedPageSize = 256

// recordVacatedName runs when client renames or removes directory.
func (t *transaction) recordVacatedName(client Client, directory *record.Directory) {
	t.PutRecord(localstate.MakeVacatedKey(namespace.GetDirectoryKey(directory), client), &record.VacatedName{
		Time: t.volume.now().UnixNano(), DirectoryId: directory.Id, Position: t.Position(), ClientGuid: client.GUID[:], EarlySaveIds: t.ListEarlySaveIDsBeneath(directory.Id),
	})
}

// protectReplacedTree runs before client renames the directory with directoryID to newPath.
func (v *Volume) protectReplacedTree(ctx context.Context, client Client, directoryID uint64, newPath string) error {
	var target location
	err := v.read(func(view *replica.View) (err error) {
		target, err = v.resolveMoveTarget(view, client, directoryID, newPath)
		return err
	})
	if err != nil || target.shown.IsLive() {
		return err
	}
	return v.protectReplacedSubtree(ctx, client, directoryID, target.key.DirectoryID, []string{target.key.Name})
}

// protectReplacedSubtree handles a directory that will have the path names, last first, beneath parentID.
func (v *Volume) protectReplacedSubtree(ctx context.Context, client Client, directoryID, parentID uint64, names []string) error {
	var former []*record.VacatedName
	var pathHashes []uint64
	err := v.read(func(view *replica.View) (err error) {
		former, err = localstate.ListVacatedDirectories(view, client, parentID, names...)
		pathHashes = localstate.ListPathHashes(view, parentID, names...)
		return err
	})
	if former = slices.DeleteFunc(former, func(vacated *record.VacatedName) bool { return vacated.DirectoryId == directoryID }); len(former) == 0 {
		return err
	}
	update := func(change func(*transaction) error) error { return v.updateIn(directoryID, change) }
	err = v.visitChildren(directoryID, func(child replica.Node) error {
		if child.Directory != nil {
			return v.protectReplacedSubtree(ctx, client, child.Directory.Id, parentID, append([]string{namespace.FoldName(child.Directory.Name)}, names...))
		}
		save := staleness.Save{Client: client, Key: namespace.NewKey(directoryID, child.Version.Name), Incoming: child.Version}
		return v.repeatWithComparison(ctx, update, func(t *transaction) error { return t.staleness.JudgeFormerFiles(save, former, pathHashes) })
	})
	for _, vacated := range former {
		err = errors.Join(err, v.visitChildren(vacated.DirectoryId, func(child replica.Node) error {
			if child.Directory != nil || child.Version.ConflictOf == "" || !v.localState.WasTakenFromPath(child, 0, vacated) {
				return nil
			}
			return update(func(t *transaction) error {
				return t.carryConflictCopy(client, namespace.NewKey(vacated.DirectoryId, child.Version.Name), directoryID)
			})
		}))
	}
	if err != nil {
		return err
	}
	// The next replacement of the path must find the records of this directory.
	v.updateRecords(func(t *transaction) error { return t.AddDevicePath(pathHashes, client, directoryID) })
	return nil
}

// carryConflictCopy repeats the conflict copy at key beside its original in directoryID, unless client has loaded it.
// An application that replaces a package knows nothing of the copies in it.
func (t *transaction) carryConflictCopy(client Client, key namespace.Key, directoryID uint64) error {
	if err := t.RequireScope(key.DirectoryID); err != nil {
		return err
	}
	shown, err := t.Lookup(key)
	if err != nil || !namespace.IsLive(shown.Version) || shown.Version.ConflictOf == "" {
		return err
	}
	copied := namespace.CopyVersion(shown.Version)
	existing, existingErr := t.Lookup(namespace.NewKey(directoryID, copied.Name))
	original, originalErr := t.Lookup(namespace.NewKey(directoryID, copied.ConflictOf))
	found, err := t.volume.staleness.FindOwnRecord(t.View, key, client, copied)
	if err = errors.Join(err, existingErr, originalErr); err != nil || !original.IsLive() || found.State.HasVersion() || t.volume.haveSameData(existing.Version, copied) {
		return err
	}
	copied.Name = copied.ConflictOf
	return t.copyReplaced(directoryID, copied)
}

// visitChildren calls visit, with no lock held, for each file and subdirectory of a directory.
func (v *Volume) visitChildren(directoryID uint64, visit func(replica.Node) error) error {
	for afterName := ""; ; {
		var children []replica.Node
		err := v.read(func(view *replica.View) (err error) {
			children, err = view.List(directoryID, afterName, replacedPageSize)
			return err
		})
		for index := 0; index < len(children) && err == nil; index++ {
			afterName = namespace.FoldName(cmp.Or(children[index].Directory.GetName(), children[index].Version.GetName()))
			err = visit(children[index])
		}
		if err != nil || len(children) < replacedPageSize {
			return err
		}
	}
}

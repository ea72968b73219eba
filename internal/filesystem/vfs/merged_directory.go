package vfs

import (
	"fmt"
	"time"

	"sitefs/internal/filesystem/namespace"
	"sitefs/internal/filesystem/savestep"
	"sitefs/internal/replication/replica"
	"sitefs/internal/storage/record"
)

// Two sites' directories with one ordinary name merge, although each program may have made its own for a single save. If both
// then create one file, the earlier program finds the other's under its name. Its move of that file, or of the directory, to
// another directory fails. Users rename both in place, as do their saves.

// findDisplacedFile returns the conflict copy of a file that client has just created at file, in a directory that was new then, if
// another site's separate file has taken the name and client has not read that. Otherwise it returns nil.
func (v *Volume) findDisplacedFile(view *replica.View, client Client, file child) (*child, error) {
	version := file.shown.Version
	if !namespace.IsLive(version) || namespace.IsTemporary(file.key.Name) || file.key.DirectoryID == namespace.RootID {
		return nil, nil
	}
	copied, err := v.findOwnCreateCopy(view, client, file, savestep.AbandonTimeout)
	if copied == nil {
		return nil, err
	}
	directory, err := view.GetDirectory(file.key.DirectoryID)
	if err != nil || getTimeBetweenCreations(directory.GetMetadata(), copied.shown.Version.Metadata) > savestep.SlowStepTimeout {
		return nil, err
	}
	if own, err := v.findOwnRecord(view, file.key, client, version); err != nil || own.state.HasVersion() {
		return nil, err
	}
	return copied, nil
}

func getTimeBetweenCreations(earlier, later *record.Metadata) time.Duration {
	return namespace.ConvertFromFileTime(later.GetCreationTime()).Sub(namespace.ConvertFromFileTime(earlier.GetCreationTime()))
}

// refuseDisplacingFile fails if client is about to move file, for which findDisplacedFile has a result.
func (t *transaction) refuseDisplacingFile(client Client, file child) error {
	copied, err := t.volume.findDisplacedFile(t.View, client, file)
	if copied != nil {
		return fmt.Errorf("move %q, which is another site's, while this client's file is %q: %w", file.name, copied.storedName, ErrNotFound)
	}
	return err
}

// refuseMoveFromMergedDirectory is refuseDisplacingFile for a move of file to target that can be no step of its own save.
func (t *transaction) refuseMoveFromMergedDirectory(client Client, file child, target namespace.Key) error {
	if target.DirectoryID == file.key.DirectoryID || savestep.IsRenameAside(t, file.key, target) {
		return nil
	}
	if isInSubdirectory, err := isBeneath(t.View, target.DirectoryID, file.key.DirectoryID); isInSubdirectory || err != nil { // That of its backups.
		return err
	}
	return t.refuseDisplacingFile(client, file)
}

// refuseMergedDirectory is refuseDisplacingFile for the first files of directory, which client is about to move to parentID.
func (t *transaction) refuseMergedDirectory(client Client, directory *record.Directory, parentID uint64) error {
	if parentID == directory.ParentId || t.volume.now().Sub(namespace.ConvertFromFileTime(directory.Metadata.GetCreationTime())) > savestep.AbandonTimeout {
		return nil
	}
	children, err := t.List(directory.Id, "", replacedPageSize)
	for index := 0; index < len(children) && err == nil; index++ {
		name := children[index].Version.GetName()
		err = t.refuseDisplacingFile(client, child{key: namespace.NewKey(directory.Id, name), name: name, shown: children[index]})
	}
	return err
}

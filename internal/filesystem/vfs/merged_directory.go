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
// then create one file, the earlier program finds the other's under its name. Its move of that file to another directory fails, as
// does its rename of the directory. Saves rename the file in place.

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
	if own, err := v.staleness.FindOwnRecord(view, file.key, client, version); err != nil || own.State.HasVersion() {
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

// refuseMergedDirectory is refuseDisplacingFile for the first files of directory, which client is about to rename, and of its new
// subdirectories.
func (t *transaction) refuseMergedDirectory(client Client, directory *record.Directory) error {
	remainingCount := replacedPageSize
	for queue := []*record.Directory{directory}; len(queue) > 0 && remainingCount > 0; queue = queue[1:] {
		if t.volume.now().Sub(namespace.ConvertFromFileTime(queue[0].Metadata.GetCreationTime())) > savestep.AbandonTimeout {
			continue
		}
		children, err := t.List(queue[0].Id, "", remainingCount)
		remainingCount -= len(children)
		for index := 0; index < len(children) && err == nil; index++ {
			if name := children[index].Version.GetName(); children[index].Directory != nil {
				queue = append(queue, children[index].Directory)
			} else {
				err = t.refuseDisplacingFile(client, child{key: namespace.NewKey(queue[0].Id, name), name: name, shown: children[index]})
			}
		}
		if err != nil {
			return err
		}
	}
	return nil
}

package importer

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"sitefs/internal/filesystem/merge"
	"sitefs/internal/filesystem/namespace"
	"sitefs/internal/filesystem/security"
	"sitefs/internal/storage/record"
)

// targetDirectory is the directory of the volume that a prefix maps to.
type targetDirectory struct {
	id uint64
	// isNew means that this run makes it, so nothing in it needs to be looked up.
	isNew bool
	// The security descriptors of the directory and of new files in it. Empty is the default.
	descriptor, fileDescriptor []byte
	// makeDeferred, if set, makes the directory, which happens only if a key beneath it was written.
	makeDeferred func() error
}

func (d targetDirectory) makeIfDeferred() error {
	if d.makeDeferred == nil {
		return nil
	}
	return d.makeDeferred()
}

// inheritDescriptor returns the security descriptor of a new child. Without it, an object that
// another tool wrote into a restricted directory would be open to every user.
func inheritDescriptor(parent []byte, isDirectory bool) ([]byte, error) {
	if len(parent) == 0 {
		return nil, nil
	}
	descriptor, err := security.ParseDescriptor(parent)
	if err == nil {
		descriptor, err = security.Inherit(descriptor, nil, isDirectory, security.NewToken(Site, security.Administrators, security.Users))
	}
	if err != nil {
		return nil, fmt.Errorf("inherit a security descriptor: %w", err)
	}
	return descriptor.Encode(), nil
}

func newTargetDirectory(id uint64, isNew bool, descriptor []byte) (targetDirectory, error) {
	fileDescriptor, err := inheritDescriptor(descriptor, false)
	return targetDirectory{id: id, isNew: isNew, descriptor: descriptor, fileDescriptor: fileDescriptor}, err
}

// loadDirectory returns the zero value if there is no live or removed directory with id.
func (a *adopter) loadDirectory(id uint64) (targetDirectory, error) {
	directory, err := a.index.GetDirectory(id)
	if directory == nil {
		return targetDirectory{}, err
	}
	return newTargetDirectory(id, false, directory.Metadata.GetSecurityDescriptor())
}

// findOrMakeDirectory returns the directory of path, wherever users have moved it since.
func (a *adopter) findOrMakeDirectory(ctx context.Context, parent targetDirectory, path, name string, modified time.Time) (targetDirectory, error) {
	if !parent.isNew {
		if target, err := a.findDirectory(ctx, parent, path, name); target.id != 0 || err != nil {
			return target, err
		}
		if err := a.reportFileCollision(namespace.NewKey(parent.id, name), path); err != nil {
			return targetDirectory{}, err
		}
	}
	descriptor, err := inheritDescriptor(parent.descriptor, true)
	if err == nil {
		err = parent.makeIfDeferred()
	}
	if err != nil {
		return targetDirectory{}, err
	}
	id := deriveID("directory", path)
	a.newDirectoryCount.Add(1)
	a.addRecord(ctx, newMakeRecord(id, parent.id, name, descriptor, modified))
	return newTargetDirectory(id, true, descriptor)
}

func newMakeRecord(id, parentID uint64, name string, descriptor []byte, modified time.Time) *record.Record {
	return &record.Record{Kind: &record.Record_DirectoryOperation{DirectoryOperation: &record.DirectoryOperation{
		Kind: record.DirectoryOperation_KIND_MAKE, OperationId: id, DirectoryId: id, ParentId: parentID, Name: name,
		Metadata: newMetadata(id, attributeDirectory, descriptor, modified), NeverMerge: true,
	}}}
}

// findDirectory prefers the directory that path was imported into or, once that is removed, the one that has its name.
func (a *adopter) findDirectory(ctx context.Context, parent targetDirectory, path, name string) (targetDirectory, error) {
	imported, err := a.index.GetImportedObject(directoryKeyPrefix + path)
	if err != nil {
		return targetDirectory{}, err
	}
	previous, err := a.index.GetDirectory(cmp.Or(imported.GetDirectoryId(), deriveID("directory", path)))
	if err != nil {
		return targetDirectory{}, err
	}
	if previous != nil && !previous.IsRemoved {
		return a.loadDirectory(previous.Id)
	}
	key := namespace.NewKey(parent.id, name)
	if previous != nil {
		if key.DirectoryID, err = a.selectDirectoryID(previous.ParentId, parent); err != nil {
			return targetDirectory{}, err
		}
		key.Name = namespace.FoldName(previous.Name)
		if len(previous.Metadata.GetSecurityDescriptor()) == 0 { // It keeps the restrictions of a removed parent.
			previous = namespace.CopyDirectory(previous)
			previous.Metadata = merge.CopyMetadata(previous.Metadata)
			if previous.Metadata.SecurityDescriptor, err = a.computeInheritedLimit(previous.ParentId, key.DirectoryID, true); err != nil {
				return targetDirectory{}, err
			}
		}
	}
	existing, previous, err := a.findReplacement(key, previous)
	switch {
	case existing != nil:
		a.addRecord(ctx, newImportRecord(&record.ImportedObject{Key: directoryKeyPrefix + path, DirectoryId: existing.Id}))
		return a.loadDirectory(existing.Id)
	case err != nil || previous == nil:
		return targetDirectory{}, err
	case key.DirectoryID != parent.id: // It was moved before it was removed.
		if parent, err = a.loadDirectory(key.DirectoryID); err != nil {
			return targetDirectory{}, err
		}
	}
	target, err := a.loadDirectory(previous.Id)
	if err != nil {
		return targetDirectory{}, err
	}
	target.makeDeferred = parent.makeDeferred
	if previous.ParentId != parent.id || len(parent.descriptor) > 0 || !bytes.Equal(target.descriptor, previous.Metadata.GetSecurityDescriptor()) {
		target, err = a.deferReplacement(ctx, parent, previous, path)
	}
	returned := target
	returned.makeDeferred = sync.OnceValue(func() error { return cmp.Or(a.reportFileCollision(key, path), target.makeIfDeferred()) })
	return returned, err
}

// reportFileCollision reports the directory of path if a file is at key.
func (a *adopter) reportFileCollision(key namespace.Key, path string) error {
	entry, err := a.index.GetEntry(key)
	if namespace.IsLive(entry.GetVersion()) {
		a.reportFinding(FindingCollision, path, "the file %q has the same name; the directory gets a conflict name", entry.Version.Name)
	}
	return err
}

// findReplacement returns the directory at key. Without one, it follows those that have had that name since removed, which
// may be nil, left it, and returns the first that is live, wherever it is now, and grants no more than removed did.
// Otherwise it returns the last that was removed there, with only the access that all of them grant.
func (a *adopter) findReplacement(key namespace.Key, removed *record.Directory) (live, lastRemoved *record.Directory, err error) {
	if live, err = a.index.GetSubdirectory(key); err != nil || live != nil || removed == nil {
		return live, removed, err
	}
	moves, movesErr := a.index.ListFormerLocations(key)
	siblings, siblingsErr := a.index.ListRemovedDirectories(key.DirectoryID)
	if err := errors.Join(movesErr, siblingsErr); err != nil {
		return nil, nil, err
	}
	lastRemoved, limit := removed, merge.CopyMetadata(removed.Metadata)
	restrictLimit := func(holder *record.Directory) {
		if grantsMore(limit, holder.Metadata) {
			limit.SecurityDescriptor = merge.RestrictWithInheritance(limit.SecurityDescriptor, holder.Metadata.GetSecurityDescriptor())
		}
	}
	slices.SortFunc(moves, func(a, b *record.FormerLocation) int { return cmp.Compare(a.EndTime, b.EndTime) })
	for _, move := range moves {
		moved, err := a.index.GetDirectory(move.DirectoryId)
		if err != nil {
			return nil, nil, err
		}
		if move.EndTime <= removed.RemovalTime || moved == nil {
			continue
		}
		if !moved.IsRemoved && !grantsMore(moved.Metadata, limit) {
			return moved, nil, nil
		}
		restrictLimit(moved)
	}
	for _, sibling := range siblings {
		if namespace.FoldName(sibling.Name) == key.Name && sibling.RemovalTime > removed.RemovalTime {
			if restrictLimit(sibling); sibling.RemovalTime > lastRemoved.RemovalTime {
				lastRemoved = sibling
			}
		}
	}
	lastRemoved = namespace.CopyDirectory(lastRemoved)
	lastRemoved.Metadata = limit
	return nil, lastRemoved, nil
}

// selectDirectoryID returns previousID unless that directory is removed, and otherwise the ID of current.
func (a *adopter) selectDirectoryID(previousID uint64, current targetDirectory) (uint64, error) {
	previous, err := a.index.GetDirectory(previousID)
	if previous.GetIsRemoved() {
		return current.id, nil
	}
	return previousID, err
}

// deferReplacement returns a directory in parent that takes the place of removed. A save in removed would bring
// it back without later revocations, and a replaced parent under a conflict name.
func (a *adopter) deferReplacement(ctx context.Context, parent targetDirectory, removed *record.Directory, path string) (targetDirectory, error) {
	inherited, err := inheritDescriptor(parent.descriptor, true)
	if err != nil {
		return targetDirectory{}, err
	}
	id, descriptor := deriveID("directory", path, fmt.Sprint(parent.id, removed.Id)), merge.RestrictWithInheritance(inherited, removed.Metadata.GetSecurityDescriptor())
	target, err := newTargetDirectory(id, false, descriptor)
	target.makeDeferred = sync.OnceValue(func() error {
		if err := parent.makeIfDeferred(); err != nil {
			return err
		}
		a.newDirectoryCount.Add(1)
		return a.client.Publish(ctx, newMakeRecord(id, parent.id, removed.Name, descriptor, time.Now()), newImportRecord(&record.ImportedObject{Key: directoryKeyPrefix + path, DirectoryId: id}))
	})
	return target, err
}

// grantsMore reports whether the DACL of metadata has a right that the DACL of limit lacks. An absent DACL is no limit.
func grantsMore(metadata, limit *record.Metadata) bool {
	if len(metadata.GetSecurityDescriptor()) == 0 {
		return len(limit.GetSecurityDescriptor()) > 0
	}
	_, isChanged := merge.RestrictDACL(&record.Metadata{SecurityDescriptor: metadata.SecurityDescriptor}, limit)
	return isChanged
}

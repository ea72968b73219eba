package vfs

import (
	"cmp"
	"fmt"
	"strings"

	"sitefs/internal/filesystem/namespace"
	"sitefs/internal/replication/replica"
	"sitefs/internal/storage/record"
)

// location is a resolved path.
type location struct {
	// child is the last component. Its key is zero for the root.
	child
	spelling namespace.PathSpelling
	// usedAliases lists the aliases that the path crossed before its client was admitted to them.
	usedAliases []namespace.Key
	// isAlias is set if the last component is an alias. isOldPath is set if any is, and no temporary directory of the client follows it.
	isAlias, isOldPath bool
	// alias is the last that the path crossed.
	alias *record.DirectoryAlias
	// followsLookup is set if the client has been told that a parent on the old path exists.
	followsLookup bool
}

func validatePath(path string) error {
	if depth := strings.Count(path, "/") + 1; len(path) > MaxPathBytes || depth > MaxPathDepth {
		return fmt.Errorf("%w: path has %d bytes and %d components, expected at most %d and %d", ErrInvalidName, len(path), depth, MaxPathBytes, MaxPathDepth)
	}
	if path == "" {
		return nil
	}
	for name := range strings.SplitSeq(path, "/") {
		if err := namespace.ValidateName(name); err != nil {
			return translateError(err)
		}
	}
	return nil
}

// validateStreamName accepts more characters than a file name, as NTFS does.
func validateStreamName(name string) error {
	if strings.ContainsAny(name, "\x00/\\:") || len([]rune(name)) > namespace.MaxNameLength || strings.ToValidUTF8(name, "") != name {
		return fmt.Errorf("%w: stream name %q", ErrInvalidName, name)
	}
	return nil
}

// resolvePath walks a valid path. The last component need not exist.
func (v *Volume) resolvePath(view *replica.View, client Client, path string, isForSave bool) (location, error) {
	if path == "" {
		root, err := view.GetDirectory(namespace.RootID)
		return location{child: child{shown: replica.Node{Directory: root}}}, err
	}
	var result location
	isParentRemoved := false
	for parentID := namespace.RootID; ; parentID = result.shown.Directory.Id {
		name, rest, isParent := strings.Cut(path, "/")
		parent := result.shown.Directory
		if result.isOldPath && v.oldPathLookups.hasLookup(client, parentID, result.alias.RenameTime) {
			result.followsLookup = true
		}
		var err error
		if result.child, err = v.resolveName(view, parentID, name); err != nil {
			return result, err
		}
		own, err := findOwnTemporaryDirectory(view, client, parent, result.key)
		if own != nil && own.Id != result.shown.Directory.GetId() {
			result.child, err = v.lookUpChild(view, parentID, own.Name)
		} else if err == nil {
			result.child, err = v.resolveSubstituteName(view, client, parent, result.child)
		}
		if err != nil {
			return result, err
		}
		result.spelling.AddName(name, cmp.Or(result.storedName, result.name))
		path, result.isAlias = rest, false
		if alias := v.findAlias(view, result.key); alias != nil && !result.shown.IsLive() {
			if err := followAlias(view, alias, client, isParent && isForSave, &result); err != nil {
				return result, err
			}
		}
		if isParentRemoved && !result.isAlias {
			return result, ErrPathNotFound
		}
		result.isOldPath = result.isAlias || result.isOldPath && own == nil
		isParentRemoved = result.shown.Directory.GetIsRemoved()
		if !isParent {
			// A client that looks up each component has to find the removed parent of an old path.
			if isParentRemoved && namespace.GetDirectoryKey(result.shown.Directory) != result.key {
				result.shown.Directory = nil
			}
			return result, nil
		}
		if result.shown.Directory == nil {
			return result, ErrPathNotFound
		}
	}
}

// resolveNewName is resolvePath for a name that client is about to take. An alias does not occupy it.
func (v *Volume) resolveNewName(view *replica.View, client Client, path string) (location, error) {
	target, err := v.resolvePath(view, client, path, true)
	if err == nil {
		err = v.restrictOldPath(view, client, &target, OpenOptions{IsForCreate: true})
	}
	return target, err
}

// resolveForOpen is resolveAndLock for an open with options.
func (v *Volume) resolveForOpen(view *replica.View, client Client, path string, options OpenOptions) (location, error) {
	target, err := v.resolveAndLock(view, client, path, options.Create || options.IsForSave)
	if err == nil {
		err = v.restrictOldPath(view, client, &target, options)
	}
	return target, err
}

// resolveAndLock is resolvePath in a read, followed by View.LockDirectory of the parent.
func (v *Volume) resolveAndLock(view *replica.View, client Client, path string, isForSave bool) (location, error) {
	target, err := v.resolvePath(view, client, path, isForSave)
	if err != nil {
		return target, err
	}
	return target, view.LockDirectory(target.key.DirectoryID)
}

// GetStoredPath replaces each name in path that is only listed, not stored, by the stored one.
func (v *Volume) GetStoredPath(path string) (string, error) {
	names := strings.Split(path, "/")
	err := v.read(func(view *replica.View) error {
		for index, parentID := 0, namespace.RootID; index < len(names) && parentID != 0; index++ {
			found, err := v.resolveName(view, parentID, names[index])
			if err != nil {
				return err
			}
			names[index] = found.name
			parentID = found.shown.Directory.GetId()
		}
		return nil
	})
	return strings.Join(names, "/"), err
}

func getDirectoryPath(view *replica.View, directory *record.Directory) string {
	if directory.Id == namespace.RootID {
		return ""
	}
	return view.GetChildPath(directory.ParentId, directory.Name)
}

// isBeneath reports whether directoryID is ancestorID or one of its descendants.
func isBeneath(view *replica.View, directoryID, ancestorID uint64) (bool, error) {
	return view.HasAncestor(directoryID, func(id uint64) bool { return id == ancestorID })
}

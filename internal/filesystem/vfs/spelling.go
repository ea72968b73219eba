package vfs

import (
	"bytes"
	"slices"
	"strings"

	"sitefs/internal/filesystem/fallback"
	"sitefs/internal/filesystem/localstate"
	"sitefs/internal/filesystem/namespace"
	"sitefs/internal/replication/replica"
)

// This file maps between the names that clients use and those that are stored. See journal/names.md.

// maxShortNameScanCount bounds the entries that one lookup of a short name reads under the shared lock.
const maxShortNameScanCount = 4096

// child is the result of looking up one name.
type child struct {
	key namespace.Key
	// name is the one to store: the client's spelling, unescaped or with a variant's suffix.
	name  string
	shown replica.Node
	// storedName is that of the file or directory at key, or empty if there is none.
	storedName string
}

func (v *Volume) lookUpChild(view *replica.View, parentID uint64, name string) (found child, err error) {
	found = child{key: namespace.NewKey(parentID, name), name: name}
	switch found.shown, err = view.Lookup(found.key); {
	case found.shown.Directory != nil:
		found.storedName = found.shown.Directory.Name
	case found.shown.IsLive():
		found.storedName = found.shown.Version.Name
	default:
		if file := v.findFile(found.key); file.reservesName() {
			found.storedName = file.name
		}
	}
	return found, err
}

// resolveVariant looks name up, or its variant if that exists or a distinct name has the folded form.
func (v *Volume) resolveVariant(view *replica.View, parentID uint64, name string) (child, error) {
	found, err := v.lookUpChild(view, parentID, name)
	if found.storedName == name {
		return found, err
	}
	isTaken := found.storedName != "" && namespace.AreDistinctNames(name, found.storedName)
	// Most absent names are ASCII, and are spared the second lookup unless their tombstone is not.
	isASCII := namespace.IsASCII(name) && namespace.IsASCII(found.shown.Version.GetName())
	mayHaveBeenTaken := found.storedName == "" && !isASCII
	if err != nil || !isTaken && !mayHaveBeenTaken {
		return found, err
	}
	variant, err := v.lookUpChild(view, parentID, namespace.FormatVariantName(name))
	// A save that has taken the variant from its name must return to it, although the folded form is free.
	wasVariant := variant.shown.Version != nil && (found.shown.Version == nil ||
		namespace.AreDistinctNames(name, found.shown.Version.Name) || variant.shown.Version.SaveTime > found.shown.Version.SaveTime)
	if isTaken || variant.storedName != "" || wasVariant {
		return variant, err
	}
	return found, err
}

// followVariantName moves the open files of key to their variant names, because another site has stored a distinct name with
// that folded form. A file with a version moves only if the uploader has given that version the variant name.
func (v *Volume) followVariantName(key namespace.Key) {
	v.updateRecords(func(t *transaction) error {
		for _, file := range v.listFiles(key) {
			variant, err := v.avoidDistinctName(t.View, t.ResolveDirectoryID(key.DirectoryID), file.name)
			if err != nil {
				return err
			}
			ownsVariant := variant.shown.IsLive() && file.ownsVersion(variant.shown.Version)
			if variant.name != file.name && (ownsVariant || file.isUnsavedNewFile()) {
				t.onCommit(func() { v.moveFile(file, variant.key, variant.name) })
			}
		}
		return nil
	})
}

// avoidDistinctName looks name up, or its variant if a file with a distinct name has the folded form.
func (v *Volume) avoidDistinctName(view *replica.View, parentID uint64, name string) (child, error) {
	found, err := v.lookUpChild(view, parentID, name)
	if err != nil || !found.shown.IsLive() || !namespace.AreDistinctNames(name, found.storedName) {
		return found, err
	}
	return v.lookUpChild(view, parentID, namespace.FormatVariantName(name))
}

func (n *node) isUnsavedNewFile() bool {
	n.mu.Lock()
	defer n.mu.Unlock()
	return slices.ContainsFunc(n.branches, func(b *branch) bool { return b.isNew })
}

// resolveName is resolveVariant, and also finds an existing name by its escaped or short form.
func (v *Volume) resolveName(view *replica.View, parentID uint64, name string) (child, error) {
	found, err := v.resolveVariant(view, parentID, name)
	if err != nil || found.storedName != "" {
		return found, err
	}
	var aliased child
	if unescaped := namespace.UnescapeName(name); unescaped != name {
		aliased, err = v.resolveVariant(view, parentID, unescaped)
	} else if namespace.MayBeDerivedShortName(name) {
		aliased, err = v.resolveShortName(view, parentID, name)
	}
	// A save that has taken the file from its name must return there, and so must a directory's old path.
	wasRemoved := aliased.shown.Version.GetSaveTime() > found.shown.Version.GetSaveTime() && v.getAge(aliased.shown.Version.SaveTime) <= fallback.MaxRetryDelay
	if aliased.storedName != "" || wasRemoved || v.findAlias(view, aliased.key) != nil {
		return aliased, err
	}
	return found, err
}

// resolveShortName finds nothing if two entries have the short name. If none has, it finds the last one that had.
func (v *Volume) resolveShortName(view *replica.View, parentID uint64, shortName string) (child, error) {
	children, err := v.listChildren(view, Client{}, parentID, "", maxShortNameScanCount)
	var matches []string
	for _, info := range children {
		if strings.EqualFold(namespace.DeriveShortName(info.Name), shortName) {
			matches = append(matches, info.Name)
		}
	}
	shortKey := namespace.NewKey(parentID, shortName)
	if longName, exists := v.longNames.Get(shortKey); exists && len(matches) == 0 && err == nil {
		matches = []string{longName}
	}
	if len(matches) == 0 && err == nil {
		return v.findRemovedByShortName(view, parentID, shortName)
	}
	if len(matches) != 1 {
		return child{}, err
	}
	v.longNames.Set(shortKey, matches[0], len(shortName)+len(matches[0]))
	return v.lookUpChild(view, parentID, matches[0])
}

// findRemovedByShortName finds a removed file with shortName among the names of the load records, which outlast a restart.
func (v *Volume) findRemovedByShortName(view *replica.View, parentID uint64, shortName string) (child, error) {
	var lastName []byte
	isFound, nameCount := false, 0
	err := view.ScanLocal(localstate.MakeKey(localstate.LoadTable, parentID), func(localKey, _ []byte) bool {
		if name, _, _ := bytes.Cut(localKey[localstate.KeyPrefixBytes:], []byte{0}); !bytes.Equal(name, lastName) {
			lastName, nameCount = bytes.Clone(name), nameCount+1
			isFound = strings.EqualFold(namespace.DeriveShortName(string(name)), shortName)
		}
		return !isFound && nameCount < maxShortNameScanCount
	})
	if err != nil || !isFound {
		return child{}, err
	}
	shown, err := view.Lookup(namespace.Key{DirectoryID: parentID, Name: string(lastName)})
	if err != nil || !shown.Version.GetIsTombstone() {
		return child{}, err
	}
	return v.lookUpChild(view, parentID, shown.Version.Name)
}

// getListedName returns the name by which Windows can open the entry storedName, preferably the one that
// its creator used.
func (v *Volume) getListedName(view *replica.View, parentID uint64, storedName string) (string, error) {
	for markerCount := 1; ; markerCount++ {
		for _, name := range [...]string{namespace.ParseVariantName(storedName), storedName} {
			if name = namespace.EscapeName(name, markerCount); name == storedName {
				return name, nil
			}
			if namespace.ValidateName(name) != nil { // The markers make it too long.
				return namespace.DeriveShortName(storedName), nil
			}
			if found, err := v.resolveName(view, parentID, name); err != nil || found.storedName == storedName {
				return name, err
			}
		}
	}
}

// getWriterSpelling returns the spelling of the handle that last wrote the file, which may be nil.
func (n *node) getWriterSpelling() namespace.PathSpelling {
	if n == nil {
		return namespace.PathSpelling{}
	}
	n.mu.Lock()
	defer n.mu.Unlock()
	return n.writerSpelling
}

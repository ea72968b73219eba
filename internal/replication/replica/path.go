package replica

import (
	"strings"

	"sitefs/internal/filesystem/namespace"
)

// LookupPath returns the key of a slash-separated path and what it shows. Both are zero if the parent is absent.
func (v *View) LookupPath(path string) (key namespace.Key, node Node, err error) {
	if node.Directory, err = v.GetDirectory(namespace.RootID); path == "" || err != nil {
		return key, node, err
	}
	for name := range strings.SplitSeq(path, "/") {
		if node.Directory == nil {
			return namespace.Key{}, Node{}, err
		}
		key = namespace.NewKey(node.Directory.Id, name)
		node, err = v.Lookup(key)
	}
	return key, node, err
}

// HasAncestor reports whether directoryID or one of its live ancestors satisfies matches.
func (v *View) HasAncestor(directoryID uint64, matches func(id uint64) bool) (bool, error) {
	for range maxAncestorCount {
		directory, err := v.GetDirectory(directoryID)
		if directory == nil {
			return false, err
		}
		if matches(directory.Id) {
			return true, nil
		}
		if directory.Id == namespace.RootID {
			break
		}
		directoryID = directory.ParentId
	}
	return false, nil
}

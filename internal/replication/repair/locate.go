package repair

import (
	"cmp"
	"fmt"
	"strings"

	"sitefs/internal/filesystem/namespace"
	"sitefs/internal/storage/index"
	"sitefs/internal/storage/record"
)

const listPageSize = 1024

// findEntry returns the entry of the name that content at location belongs to. If the index has none,
// the result has the object's key as its name.
func (r *Repairer) findEntry(location *record.Location) (entry *record.Entry, err error) {
	if location.IsAdopted {
		entry, err = r.findAdoptedEntry(location.Key)
	} else {
		entry, err = FindEntryByObjectKey(r.config.Index, location.Key)
	}
	return cmp.Or(entry, &record.Entry{DirectoryId: namespace.RootID, Version: &record.Version{Name: location.Key}}), err
}

// FindEntryByObjectKey returns the entry of objectKey, or nil. It searches one directory, because objectKey has only a hash of the name.
func FindEntryByObjectKey(state *index.Index, objectKey string) (*record.Entry, error) {
	var directoryID uint64
	if count, _ := fmt.Sscanf(objectKey, record.EntryPrefix+"%16x/", &directoryID); count == 0 {
		return nil, nil
	}
	for _, list := range []func(uint64, string, int) ([]index.Child, error){state.ListChildren, state.ListTombstones} {
		for afterName, hasMore := "", true; hasMore; {
			children, err := list(directoryID, afterName, listPageSize)
			if err != nil {
				return nil, err
			}
			for _, child := range children {
				if child.Entry != nil && namespace.GetEntryKey(child.Entry).ObjectKey() == objectKey {
					return child.Entry, nil
				}
				afterName = child.FoldedName
			}
			hasMore = len(children) == listPageSize
		}
	}
	return nil, nil
}

func (r *Repairer) findAdoptedEntry(plainKey string) (*record.Entry, error) {
	imported, err := r.config.Index.GetImportedObject(plainKey)
	if err != nil {
		return nil, err
	}
	if imported != nil {
		return r.config.Index.GetEntry(namespace.NewKey(imported.DirectoryId, imported.Name))
	}
	names, directoryID := strings.Split(plainKey, "/"), namespace.RootID
	for _, name := range names[:len(names)-1] {
		directory, err := r.config.Index.GetSubdirectory(namespace.NewKey(directoryID, name))
		if directory == nil {
			return nil, err
		}
		directoryID = directory.Id
	}
	return r.config.Index.GetEntry(namespace.NewKey(directoryID, names[len(names)-1]))
}

package stored

import (
	"path"

	"sitefs/internal/filesystem/namespace"
)

// GetChildPath returns the path of name in directoryID. It omits the directories that the index lacks.
func (v *Volume) GetChildPath(directoryID uint64, name string) (string, error) {
	for isVisited := map[uint64]bool{namespace.RootID: true}; !isVisited[directoryID]; {
		directory, err := v.Index.GetDirectory(directoryID)
		if directory == nil {
			return name, err
		}
		isVisited[directoryID] = true
		directoryID, name = directory.ParentId, path.Join(directory.Name, name)
	}
	return name, nil
}

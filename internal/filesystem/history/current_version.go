package history

import (
	"slices"

	"sitefs/internal/storage/record"
)

// MoveToFront returns versions with current, which may be nil, in front. The newest version of a path is not its
// current one if another directory has taken the place of its own.
func MoveToFront(versions []FileVersion, current *record.Version) []FileVersion {
	index := slices.IndexFunc(versions, func(version FileVersion) bool {
		return current != nil && version.SaveId == current.SaveId && version.IsTombstone == current.IsTombstone
	})
	if index <= 0 {
		return versions
	}
	return slices.Concat(versions[index:index+1], versions[:index], versions[index+1:])
}

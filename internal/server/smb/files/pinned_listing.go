package files

import (
	"cmp"
	"maps"
	"slices"
	"strings"

	"sitefs/internal/filesystem/vfs"
	"sitefs/internal/server/smb/files/names"
)

// pinnedVersions describes files by folded name.
type pinnedVersions map[string]vfs.Info

// listPinnedVersions returns the superseded versions that the session's client has open in directory. Its
// next open of such a name may reuse that handle, and take the size from the last listing.
func (s *Session) listPinnedVersions(directory *open) pinnedVersions {
	if directory.isPreviousVersion() {
		return nil
	}
	s.mu.Lock()
	opens := slices.Collect(maps.Values(s.opens))
	s.mu.Unlock()
	opens = slices.DeleteFunc(opens, func(o *open) bool {
		return !o.mayBeShared() || o.isDirectory || o.isNamedStream || o.isPreviousVersion() || o.access&(readDataAccess|writeDataAccess) == 0
	})
	if !slices.ContainsFunc(opens, (*open).readsOlderVersion) {
		return nil
	}
	// The client reuses its latest open for reading. One for writing appends at the listed size, so that must be current,
	// unless a Mac reads and appends through that one handle.
	slices.SortFunc(opens, func(a, b *open) int { return cmp.Compare(b.id.Persistent, a.id.Persistent) })
	versions, isSeen, directoryPath := pinnedVersions{}, map[string]bool{}, names.Fold(directory.handle.Path())
	for _, o := range opens {
		path := names.Fold(o.handle.Path())
		if names.GetParent(path) != directoryPath {
			continue
		}
		name := strings.TrimPrefix(path[len(directoryPath):], "/")
		if o.access&writeDataAccess != 0 && !s.isApple.Load() {
			delete(versions, name)
		} else if !isSeen[name] && o.readsOlderVersion() {
			if info, err := o.handle.Info(); err == nil {
				versions[name] = info
			}
		}
		isSeen[name] = true
	}
	return versions
}

// readsOlderVersion is false once a later open of its client has ended the reads of o.
func (o *open) readsOlderVersion() bool {
	o.node.mu.Lock()
	isOutdated := (o.isPinned || o.isAppleSharedHandle()) && o.isSuperseded
	o.node.mu.Unlock()
	file := getFileHandle(o.handle)
	return isOutdated && file != nil && !file.IsInvalidated()
}

// applyTo gives the entry of a listing the size and write time of its pinned version, if it has one.
func (v pinnedVersions) applyTo(entry *vfs.Info) {
	if len(v) == 0 || entry.IsDirectory {
		return
	}
	if pinned, exists := v[names.Fold(entry.Name)]; exists {
		entry.Size, entry.WriteTime = pinned.Size, pinned.WriteTime
	}
}

package files

import (
	"maps"
	"slices"

	"sitefs/internal/smb/files/names"
	"sitefs/internal/vfs"
)

// The Linux kernel client keeps one size and one cache for each file, and uses its handles interchangeably.
// Some of its requests therefore mean something else than another client's.

// isLinux requires a lease key, because Samba's clients may offer the POSIX extensions too.
func (c *creation) isLinux() bool { return c.request.getIdentity().OffersPOSIX && c.leaseKey.isSet }

// pinnedVersions describes files by folded name.
type pinnedVersions map[string]vfs.Info

// listPinnedVersions returns the superseded versions that the session's Linux client has open in directory. Its
// next open of such a name reuses that handle, and takes the size from the last listing.
func (s *Session) listPinnedVersions(directory *open) pinnedVersions {
	if !s.identity.OffersPOSIX || directory.isPreviousVersion() {
		return nil
	}
	s.mu.Lock()
	opens := slices.Collect(maps.Values(s.opens))
	s.mu.Unlock()
	// The client reuses its latest open for reading.
	latestOpens, isOutdated := map[leaseKey]*open{}, map[*open]bool{}
	for _, o := range opens {
		if !o.isLinux || o.isDirectory || o.isNamedStream || o.isPreviousVersion() || o.access&readDataAccess == 0 {
			continue
		}
		if latest := latestOpens[o.leaseKey]; latest == nil || latest.id.Persistent < o.id.Persistent {
			latestOpens[o.leaseKey] = o
			o.node.mu.Lock()
			isOutdated[o] = o.isPinned && o.isSuperseded
			o.node.mu.Unlock()
		}
	}
	versions := pinnedVersions{}
	for _, o := range latestOpens {
		if !isOutdated[o] || !names.IsEqual(names.GetParent(o.handle.Path()), directory.handle.Path()) {
			continue
		}
		if info, err := o.handle.Info(); err == nil {
			versions[names.Fold(info.Name)] = info
		}
	}
	return versions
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

// endCachingBeforeSave ends the exception of open.precedesSave. The caller holds node.mu.
func (s *Server) endCachingBeforeSave(o *open) {
	if o.precedesSave && o.lease != nil {
		s.breakLease(o.lease, cachingNone)
	}
	o.precedesSave = false
}

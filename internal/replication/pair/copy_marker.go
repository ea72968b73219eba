package pair

import "sitefs/internal/storage/continuity"

// A member that was restored from a backup serves only after it has caught up with the store. A standby has what its
// primary has, so it takes on that one's copy marker, or its lack of one.

// synchronizeCopyMarker also notices that the site or an administrator has removed the marker.
func (m *Member) synchronizeCopyMarker(f facts) {
	own := f.self.Copy
	isFollowing := Role(f.self.Role) == RoleStandby && f.getPeerRole() == RolePrimary
	switch {
	case isFollowing && f.peer.HasCopyMarker && !f.self.HasCopyMarker:
		m.fail(continuity.CreateCopyMarker(m.config.Disk))
	case !f.self.HasCopyMarker:
		return
	case isFollowing && !f.peer.HasCopyMarker && own.Standing == standingCurrent && !own.IsIndexBehind:
		m.fail(continuity.RemoveCopyMarker(m.config.Disk))
	}
	m.refreshCopyMarker()
}

func (m *Member) refreshCopyMarker() {
	exists := continuity.HasCopyMarker(m.config.Disk)
	m.mu.Lock()
	hasChanged := exists != m.hasCopyMarker
	m.mu.Unlock()
	if hasChanged {
		m.update(func() { m.hasCopyMarker = exists })
	}
}

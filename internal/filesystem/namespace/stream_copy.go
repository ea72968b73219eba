package namespace

import "sitefs/internal/storage/record"

// CopyForStreamConflict returns version as the conflict copy that keeps a named stream which another write replaces.
func CopyForStreamConflict(version *record.Version) *record.Version {
	// A copy with the same data, or with a later edit of it, would otherwise stand for this one.
	version = CopyVersion(version)
	version.DataId, version.LineId = 0, 0
	if version.Author.GetSite() != version.Site || version.Author.GetUser() != version.User {
		version.Author = NewAuthor(version.User, [16]byte{}, version.Site)
	}
	return version
}

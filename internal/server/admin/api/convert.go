package api

import (
	"fmt"
	"strings"
	"time"

	"sitefs/internal/filesystem/namespace"
	"sitefs/internal/storage/record"
)

// AdministratorName is the author of the changes that the admin interface makes.
const AdministratorName = "(administrator)"

// PortalSuffix follows the account name in the changes that a user makes in the portal. No account name has a bracket.
const PortalSuffix = " [portal]"

// NewVersion describes version, or returns nil if it is nil.
func NewVersion(version *record.Version) *Version {
	if version == nil {
		return nil
	}
	author := namespace.GetAuthor(version)
	return &Version{
		ID: FormatID(version.SaveId), Time: time.Unix(0, namespace.GetAcceptTime(version)), User: version.User, Site: version.Site,
		Author: author.User, AuthorSite: author.Site, AuthorTime: time.Unix(0, namespace.GetAuthorTime(version)),
		Size: namespace.DataSize(version), IsDeleted: version.IsTombstone,
	}
}

// FormatID returns the form that the IDs of versions, conflicts and reports have in messages.
func FormatID(id uint64) string { return fmt.Sprintf("%016x", id) }

// IsSameUser reports whether name, as versions and audit records have it, is that of user. A user without
// a domain stands for the local user and every domain user of that name.
func IsSameUser(user, name string) bool {
	name = strings.TrimSuffix(name, PortalSuffix)
	return strings.EqualFold(user, name) || strings.EqualFold(user, name[strings.LastIndexByte(name, '\\')+1:])
}

// ListNotes returns what a list of versions should say about v besides its time, author and size.
func (v Version) ListNotes() (notes []string) {
	if v.HasOtherAuthor() {
		notes = append(notes, fmt.Sprintf("content by %s at %s", v.Author, v.AuthorSite))
	}
	if v.RenamedTo != "" {
		notes = append(notes, "to "+v.RenamedTo)
	}
	if v.IsRetained {
		notes = append(notes, "retained")
	}
	if v.IsPossiblyOverwritten {
		notes = append(notes, "possibly overwritten")
	}
	if v.FormerPath != "" {
		notes = append(notes, "as "+v.FormerPath)
	}
	return notes
}

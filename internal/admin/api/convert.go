package api

import (
	"fmt"
	"net/http"
	"strings"
	"time"

	"sitefs/internal/namespace"
	"sitefs/internal/record"
)

// AdministratorName is the author of the changes that the admin interface makes.
const AdministratorName = "(administrator)"

// NewVersion describes version, or returns nil if it is nil.
func NewVersion(version *record.Version) *Version {
	if version == nil {
		return nil
	}
	return &Version{
		ID: FormatID(version.SaveId), Time: time.Unix(0, version.SaveTime), User: version.User, Site: version.Site,
		Size: namespace.DataSize(version), IsDeleted: version.IsTombstone,
	}
}

// FormatID returns the form that the IDs of versions, conflicts and reports have in messages.
func FormatID(id uint64) string { return fmt.Sprintf("%016x", id) }

// ParsePath returns the slash-separated form of a path in a request. The root is "".
func ParsePath(text string) (string, error) {
	if text == "" {
		return "", Errorf(http.StatusBadRequest, `path is empty, expected a path within the volume, or "/" for all of it`)
	}
	names := strings.FieldsFunc(text, func(character rune) bool { return character == '/' || character == '\\' })
	for _, name := range names {
		if err := namespace.ValidateName(name); err != nil {
			return "", Errorf(http.StatusBadRequest, "path %q: %v", text, err)
		}
	}
	return strings.Join(names, "/"), nil
}

// IsWithin reports whether path is ancestor or lies beneath it, as the volume compares names.
func IsWithin(path, ancestor string) bool {
	return ancestor == "" || strings.HasPrefix(namespace.FoldName(path)+"/", namespace.FoldName(ancestor)+"/")
}

// ListNotes returns what a list of versions should say about v besides its time, author and size.
func (v Version) ListNotes() (notes []string) {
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

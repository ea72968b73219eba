package migration

import (
	"fmt"
	"net"
	"slices"
	"strings"

	"sitefs/internal/tools/migration/remote"
)

// Location is a directory of a share, with the account that uses it.
type Location struct {
	remote.Endpoint
	// Path is slash-separated, and empty for the share's root.
	Path string
}

// ParseLocation accepts //HOST[:PORT]/SHARE[/DIRECTORY], also with backslashes or after "smb:", and a user as NAME or DOMAIN\NAME.
func ParseLocation(text, user string) (Location, error) {
	rest := strings.TrimPrefix(strings.ReplaceAll(text, `\`, "/"), "smb:")
	parts := strings.FieldsFunc(rest, func(character rune) bool { return character == '/' })
	if !strings.HasPrefix(rest, "//") || len(parts) < 2 || slices.Contains(parts, "..") || slices.Contains(parts, ".") {
		return Location{}, fmt.Errorf("location is %q, expected //HOST[:PORT]/SHARE[/DIRECTORY]", text)
	}
	location := Location{Endpoint: remote.Endpoint{Address: parts[0], Share: parts[1], User: user}, Path: strings.Join(parts[2:], "/")}
	if _, _, err := net.SplitHostPort(location.Address); err != nil {
		location.Address = net.JoinHostPort(strings.Trim(parts[0], "[]"), "445")
	}
	if domain, name, hasDomain := strings.Cut(strings.ReplaceAll(user, "/", `\`), `\`); hasDomain {
		location.Domain, location.User = domain, name
	}
	return location, nil
}

// String returns the location without its account.
func (l Location) String() string {
	return strings.TrimSuffix("//"+strings.ToLower(l.Address+"/"+l.Share)+"/"+l.Path, "/")
}

func joinPath(directory, name string) string {
	if directory == "" || name == "" {
		return directory + name
	}
	return directory + "/" + name
}

// Overlaps reports whether one of the two directories is or contains the other, as far as their spelling shows.
func (l Location) Overlaps(other Location) bool {
	first, second := strings.ToLower(l.String())+"/", strings.ToLower(other.String())+"/"
	return strings.HasPrefix(first, second) || strings.HasPrefix(second, first)
}

package api

import (
	"maps"
	"net/http"
	"net/url"
	"regexp"
	"slices"
	"strings"

	"sitefs/internal/filesystem/namespace"
)

var (
	// sharePattern matches a UNC path, an smb or file URL, or a macOS mount point. It captures the share and the rest.
	sharePattern = regexp.MustCompile(`(?i)^(?:(?://\?/UNC/|(?:smb:|file:)?//+)[^/]+|(?:file://)?/Volumes)/([^/]+)(.*)$`)
	drivePattern = regexp.MustCompile(`(?i)^(?://\?/|file:///)?[a-z]:(/.*)?$`)
	urlPattern   = regexp.MustCompile(`(?i)^(smb|file)://`)
)

// ParsePath returns the slash-separated form of a path within the volume. The root is "".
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

// SharePaths maps the name of each share to its directory.
type SharePaths map[string]string

// ListPastedPaths returns the paths within the volume that text can mean if it was copied from a client:
// with quotes or surrounding spaces, or as a UNC path, a URL, a mount point or a path on a mapped drive.
func (s SharePaths) ListPastedPaths(text string) (paths []string) {
	addPath := func(text string) {
		if path, err := ParsePath(text); err == nil && !slices.Contains(paths, path) {
			paths = append(paths, path)
		}
	}
	text = strings.Trim(strings.TrimSpace(strings.ReplaceAll(text, `\`, "/")), `"`)
	if len(text) > 2 && strings.HasPrefix(text, "'") && strings.HasSuffix(text, "'") {
		text = text[1 : len(text)-1]
	}
	if decoded, err := url.PathUnescape(text); err == nil && urlPattern.MatchString(text) {
		text = decoded
	}
	drive, share := drivePattern.FindStringSubmatch(text), sharePattern.FindStringSubmatch(text)
	for _, name := range slices.Sorted(maps.Keys(s)) {
		if drive != nil {
			addPath("/" + s[name] + drive[1])
		} else if share != nil && strings.EqualFold(name, share[1]) {
			addPath("/" + s[name] + share[2])
		}
	}
	if len(paths) == 0 {
		addPath(text)
	}
	return paths
}

// ResolvePath returns the one path that text means, in the form of ParsePath. A name can begin with a
// space or an apostrophe, so an existing path within the volume has priority over ListPastedPaths.
func (s SharePaths) ResolvePath(text string, exists func(path string) bool) (string, error) {
	literal, err := ParsePath(text)
	candidates := s.ListPastedPaths(text)
	if len(candidates) == 0 || err == nil && (literal == candidates[0] || exists(literal)) {
		return literal, err
	}
	if existing := slices.DeleteFunc(slices.Clone(candidates), func(path string) bool { return !exists(path) }); len(existing) > 0 {
		candidates = existing
	}
	if len(candidates) > 1 {
		return "", Errorf(http.StatusBadRequest, "path %q does not name its share, expected one of /%s", text, strings.Join(candidates, ", /"))
	}
	return candidates[0], nil
}

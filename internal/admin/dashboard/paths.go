package dashboard

import (
	"maps"
	"net/url"
	"regexp"
	"slices"
	"strings"

	"sitefs/internal/namespace"
)

var (
	// sharePattern matches a UNC path, an smb or file URL, or a macOS mount point. It captures the share and the rest.
	sharePattern = regexp.MustCompile(`(?i)^(?:(?://\?/UNC/|(?:smb:|file:)?//+)[^/]+|(?:file://)?/Volumes)/([^/]+)(.*)$`)
	drivePattern = regexp.MustCompile(`(?i)^(?://\?/|file:///)?[a-z]:(/.*)?$`)
	urlPattern   = regexp.MustCompile(`(?i)^(smb|file)://`)
)

// listPathCandidates returns the paths within the volume that pasted text may mean, the likeliest first. Each starts with a slash.
// sharePaths maps the name of each share to its directory.
func listPathCandidates(text string, sharePaths map[string]string) (candidates []string) {
	add := func(path string) {
		candidates = append(candidates, "/"+strings.Join(strings.FieldsFunc(path, func(character rune) bool { return character == '/' }), "/"))
	}
	literal := strings.ReplaceAll(text, `\`, "/")
	trimmed := strings.Trim(strings.TrimSpace(literal), `"`)
	if len(trimmed) > 2 && strings.HasPrefix(trimmed, "'") && strings.HasSuffix(trimmed, "'") {
		trimmed = trimmed[1 : len(trimmed)-1]
	}
	if decoded, err := url.PathUnescape(trimmed); err == nil && urlPattern.MatchString(trimmed) {
		trimmed = decoded
	}
	if match := drivePattern.FindStringSubmatch(trimmed); match != nil {
		for _, directory := range slices.Sorted(maps.Values(sharePaths)) {
			add(directory + match[1])
		}
	} else if match := sharePattern.FindStringSubmatch(trimmed); match != nil {
		for name, directory := range sharePaths {
			if strings.EqualFold(name, match[1]) {
				add(directory + match[2])
			}
		}
	}
	if !strings.Contains(literal, `"`) { // A name may begin or end with a space or an apostrophe.
		add(literal)
	}
	add(trimmed)
	return slices.Compact(candidates)
}

// filterRows keeps the rows whose path or user, as describe returns them, contains the pasted text.
func filterRows[T any](rows []T, text string, sharePaths map[string]string, describe func(T) (paths []string, user string)) []T {
	if text == "" {
		return rows
	}
	var terms []string
	for _, candidate := range listPathCandidates(text, sharePaths) {
		terms = append(terms, namespace.FoldName(candidate[1:]))
	}
	return slices.DeleteFunc(rows, func(row T) bool {
		paths, user := describe(row)
		fields := namespace.FoldName(strings.Join(append(paths, strings.ReplaceAll(user, `\`, "/")), "\n"))
		return !slices.ContainsFunc(terms, func(term string) bool { return strings.Contains(fields, term) })
	})
}

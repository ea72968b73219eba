package dashboard

import (
	"slices"
	"strings"

	"sitefs/internal/filesystem/namespace"
	"sitefs/internal/server/admin/api"
)

// filterRows keeps the rows whose path or user, as describe returns them, contains the pasted text.
func filterRows[T any](rows []T, text string, sharePaths api.SharePaths, describe func(T) (paths []string, user string)) []T {
	if text == "" {
		return rows
	}
	terms := []string{namespace.FoldName(strings.TrimLeft(strings.ReplaceAll(text, `\`, "/"), "/"))}
	for _, path := range sharePaths.ListPastedPaths(text) {
		terms = append(terms, namespace.FoldName(path))
	}
	return slices.DeleteFunc(rows, func(row T) bool {
		paths, user := describe(row)
		fields := namespace.FoldName(strings.Join(append(paths, strings.ReplaceAll(user, `\`, "/")), "\n"))
		return !slices.ContainsFunc(terms, func(term string) bool { return strings.Contains(fields, term) })
	})
}

package audit

import (
	"slices"
	"strings"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/bloom"

	"sitefs/internal/filesystem/namespace"
	"sitefs/internal/server/admin/api"
)

// Query selects the last Limit records that match its other fields, of which a zero value matches all. It also selects
// the gaps among those records, since a gap may hide a match.
type Query struct {
	// Path selects what happened at or beneath it, and the deletes and moves of the directories above it.
	Path, User, Site string
	Actions          []string
	Until            time.Time
	Limit            int
}

// matches does not check q.Site.
func (q Query) matches(record *api.AuditRecord) bool {
	if !q.Until.IsZero() && record.Time.After(q.Until) {
		return false
	}
	matchesPath := func(path string) bool {
		return api.IsWithin(path, q.Path) || path != "" && movesDescendants(record) && api.IsWithin(q.Path, path)
	}
	matchesUser := q.User == "" || api.IsSameUser(q.User, record.User)
	matchesAction := len(q.Actions) == 0 || slices.Contains(q.Actions, record.Action)
	return record.IsGap() || matchesUser && matchesAction && (matchesPath(record.Path) || matchesPath(record.OldPath))
}

func movesDescendants(record *api.AuditRecord) bool {
	return record.Detail == directoryDetail && (record.Action == actionDelete || record.Action == actionRename)
}

func countChanges(lines []line) (count int) {
	for index := range lines {
		if !lines[index].IsGap() {
			count++
		}
	}
	return count
}

// selectLast returns the shortest end of lines that has limit records other than gaps, or all of them.
func selectLast(lines []line, limit int) []line {
	start := len(lines)
	for ; start > 0 && limit > 0; start-- {
		if !lines[start-1].IsGap() {
			limit--
		}
	}
	return lines[start:]
}

// filterPolicy makes about one in 2,000 segments a false match for a key. Its encoding is that of RocksDB's table filter.
const filterPolicy = bloom.FilterPolicy(16)

// The first byte of a key of a segment's filter.
const (
	keyPath     = "p" // A path of a record, or an ancestor of one.
	keyMoved    = "m" // A path of a record for which movesDescendants holds.
	keyUser     = "u"
	keyAction   = "a"
	filterTable = pebble.TableFilter
)

// listPrefixes returns the folded forms of path and of its ancestors, without the root.
func listPrefixes(path string) (prefixes []string) {
	for path = namespace.FoldName(path); path != ""; path = path[:max(0, strings.LastIndexByte(path, '/'))] {
		prefixes = append(prefixes, path)
	}
	return prefixes
}

// formatUserKey is equal for the names that api.IsSameUser equates.
func formatUserKey(name string) string {
	return keyUser + namespace.FoldName(strings.TrimSuffix(name[strings.LastIndexByte(name, '\\')+1:], api.PortalSuffix))
}

// filterKeys is the set of keys of one segment.
type filterKeys map[string]bool

func (keys filterKeys) addRecord(record *api.AuditRecord) {
	keys[formatUserKey(record.User)] = true
	keys[keyAction+record.Action] = true
	for _, path := range [...]string{record.Path, record.OldPath} {
		for _, prefix := range listPrefixes(path) {
			keys[keyPath+prefix] = true
		}
		if movesDescendants(record) {
			keys[keyMoved+namespace.FoldName(path)] = true
		}
	}
}

func (keys filterKeys) encode() []byte {
	writer := filterPolicy.NewWriter(filterTable)
	for key := range keys {
		writer.AddKey([]byte(key))
	}
	return writer.Finish(nil)
}

// mayMatch returns false only if no record of the segment with filter matches.
func (q Query) mayMatch(filter []byte) bool {
	hasAny := func(prefix string, values ...string) bool {
		return slices.ContainsFunc(values, func(value string) bool { return filterPolicy.MayContain(filterTable, filter, []byte(prefix+value)) })
	}
	hasPath := q.Path == "" || hasAny(keyPath, namespace.FoldName(q.Path)) || hasAny(keyMoved, listPrefixes(q.Path)...)
	hasUser := q.User == "" || hasAny("", formatUserKey(q.User))
	hasAction := len(q.Actions) == 0 || hasAny(keyAction, q.Actions...)
	return hasPath && hasUser && hasAction || hasAny(keyAction, api.ActionGap)
}

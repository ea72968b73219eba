// Package settings keeps the shares, local users, administrators and directory policies that all offices have in
// common. They are a chain of encrypted versions in the bucket, of which each gateway keeps the last on its disk.
// docs/settings.md has the rules, and docs/format.md the objects.
package settings

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"sitefs/internal/filesystem/namespace"
	"sitefs/internal/filesystem/security"
)

// Values of Entry.Kind.
const (
	KindShare          = "share"
	KindUser           = "user"
	KindAdministrator  = "administrator"
	KindBackupOperator = "backup_operator"
	KindDirectory      = "directory"
)

// kinds is in the order of listings.
var kinds = []string{KindShare, KindUser, KindAdministrator, KindBackupOperator, KindDirectory}

// Entry is one share, user, administrator, backup operator or directory policy, or its removal. The fields
// that its kind lacks are zero.
type Entry struct {
	Kind string `json:"kind"`
	// Name is the path of a directory policy, with a leading slash.
	Name      string `json:"name"`
	IsRemoved bool   `json:"is_removed,omitempty"`
	// Version is the number of the version that last changed the entry, or 0 for an entry of the configuration file.
	Version uint64 `json:"version,omitempty"`

	// Volume is that of a share or directory policy. It is empty for the volume that holds the settings.
	Volume            string `json:"volume,omitempty"`
	Path              string `json:"path,omitempty"`
	ReadOnly          bool   `json:"read_only,omitempty"`
	RequireEncryption bool   `json:"require_encryption,omitempty"`
	HideUnreadable    bool   `json:"hide_unreadable,omitempty"`

	NTHash string   `json:"nt_hash,omitempty"`
	Groups []string `json:"groups,omitempty"`

	ShareModesBetweenOffices bool `json:"share_modes_between_offices,omitempty"`
	CopyAmbiguousSaves       bool `json:"copy_ambiguous_saves,omitempty"`
	BlockRansomware          bool `json:"block_ransomware,omitempty"`
}

// entryKey is equal for entries of which one replaces the other.
type entryKey struct{ kind, volume, name string }

func (e Entry) getKey() entryKey {
	key := entryKey{kind: e.Kind, name: namespace.FoldName(strings.TrimSpace(e.Name))}
	if e.Kind == KindDirectory {
		key.volume, key.name = namespace.FoldName(e.Volume), trimPath(key.name)
	} else if sid, err := security.ParseSID(e.Name); err == nil && e.IsPrivilege() {
		key.name = sid.String()
	}
	return key
}

// Replaces reports whether e and other are about the same thing.
func (e Entry) Replaces(other Entry) bool { return e.getKey() == other.getKey() }

// IsPrivilege reports whether e is an administrator or a backup operator.
func (e Entry) IsPrivilege() bool { return e.Kind == KindAdministrator || e.Kind == KindBackupOperator }

// hasSameValue compares everything but Version.
func (e Entry) hasSameValue(other Entry) bool {
	return e.Name == other.Name && e.NTHash == other.NTHash && e.IsRemoved == other.IsRemoved && e.DescribeValue() == other.DescribeValue()
}

// DescribeName returns the kind and the name.
func (e Entry) DescribeName() string {
	text := fmt.Sprintf("%s %q", strings.ReplaceAll(e.Kind, "_", " "), e.Name)
	if e.Kind == KindDirectory && e.Volume != "" {
		text += fmt.Sprintf(" of volume %q", e.Volume)
	}
	return text
}

// DescribeValue returns the fields that are not zero, except the name and the password hash.
func (e Entry) DescribeValue() string {
	var parts []string
	add := func(isSet bool, text string) {
		if isSet {
			parts = append(parts, text)
		}
	}
	add(e.Volume != "", "volume "+e.Volume)
	add(e.Kind == KindShare && !e.IsRemoved, "path /"+e.Path)
	add(e.ReadOnly, "read_only")
	add(e.RequireEncryption, "require_encryption")
	add(e.HideUnreadable, "hide_unreadable")
	add(len(e.Groups) > 0, "groups "+strings.Join(e.Groups, ", "))
	add(e.ShareModesBetweenOffices, "share_modes_between_offices")
	add(e.CopyAmbiguousSaves, "copy_ambiguous_saves")
	add(e.BlockRansomware, "block_ransomware")
	return strings.Join(parts, "; ")
}

func trimPath(path string) string { return strings.Trim(strings.ReplaceAll(path, `\`, "/"), "/") }

func indexEntries(entries []Entry) map[entryKey]Entry {
	byKey := map[entryKey]Entry{}
	for _, entry := range entries {
		byKey[entry.getKey()] = entry
	}
	return byKey
}

// overlayEntries returns upper, and the entries of lower that it does not replace, in the order of listings.
func overlayEntries(lower, upper []Entry) []Entry {
	replacements := indexEntries(upper)
	entries := slices.DeleteFunc(slices.Clone(lower), func(entry Entry) bool {
		_, isReplaced := replacements[entry.getKey()]
		return isReplaced
	})
	entries = append(entries, upper...)
	slices.SortStableFunc(entries, func(a, b Entry) int {
		return cmp.Or(slices.Index(kinds, a.Kind)-slices.Index(kinds, b.Kind), strings.Compare(strings.ToLower(a.Name), strings.ToLower(b.Name)))
	})
	return entries
}

// DescribeChanges returns a line for each entry that differs between two versions. No line has a password hash.
func DescribeChanges(before, after []Entry) (lines []string) {
	previousEntries, nextEntries := indexEntries(before), indexEntries(after)
	for _, entry := range after {
		previous, existed := previousEntries[entry.getKey()]
		switch value := entry.DescribeValue(); {
		case existed && previous.hasSameValue(entry):
		case entry.IsRemoved:
			lines = append(lines, "remove "+entry.DescribeName())
		default:
			if previous.NTHash != "" && previous.NTHash != entry.NTHash {
				value = strings.TrimSuffix("new password; "+value, "; ")
			}
			lines = append(lines, strings.TrimSuffix("set "+entry.DescribeName()+": "+value, ": "))
		}
	}
	for _, entry := range before {
		if _, remains := nextEntries[entry.getKey()]; !remains {
			lines = append(lines, "leave "+entry.DescribeName()+" to the configuration files")
		}
	}
	return lines
}

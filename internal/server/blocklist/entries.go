package blocklist

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"
	"unicode"

	"sitefs/internal/filesystem/namespace"
	"sitefs/internal/filesystem/security"
	"sitefs/internal/storage/record"
)

const (
	formatVersion = 1
	maxUserBytes  = 256
)

// ErrInvalidUser marks a user name that no logon can have.
var ErrInvalidUser = errors.New("invalid user name")

// Entry is the last block or unblock of one user. An unblock stays, so that it outranks the block in
// the copy of a gateway that was offline.
type Entry struct {
	// User is an account name in any domain, DOMAIN\name, or a user's SID.
	User      string    `json:"user"`
	IsBlocked bool      `json:"is_blocked"`
	Time      time.Time `json:"time"`
	Site      string    `json:"site"`
	// MatchedUser is the name of a user, known to some site, to whom the entry applies. Empty suggests a misspelling.
	MatchedUser string `json:"matched_user,omitempty"`
}

type document struct {
	FormatVersion int     `json:"format_version"`
	Entries       []Entry `json:"entries"`
}

func (e Entry) getKey() string { return namespace.FoldName(e.User) }

// formatPrecedence orders the entries of one user and time. A block is greater, and so is an entry with a match.
func (e Entry) formatPrecedence() string {
	return fmt.Sprint(e.IsBlocked, e.Site, e.User, e.MatchedUser)
}

// listTokenKeys returns the keys of the entries that apply to token.
func listTokenKeys(token *security.Token) []string {
	name := namespace.FoldName(token.Name)
	return []string{name, name[strings.LastIndexByte(name, '\\')+1:], namespace.FoldName(token.User.String())}
}

func validateUser(user string) error {
	parts := strings.Split(user, `\`)
	hasDNSDomain := strings.Contains(user, "@") || len(parts) == 2 && strings.Contains(parts[0], ".")
	hasIllegalCharacter := strings.ContainsAny(user, `"/[]:;|=,+*?<>`) || strings.ContainsFunc(user, unicode.IsControl)
	isWellFormed := len(user) <= maxUserBytes && len(parts) <= 2 && !slices.Contains(parts, "")
	if hasDNSDomain || hasIllegalCharacter || !isWellFormed {
		return fmt.Errorf(`%w: user is %.300q, expected a name as the audit log shows it, such as alice or CORP\alice, or a SID`, ErrInvalidUser, user)
	}
	return nil
}

// mergeEntries returns the latest entry of each user, ordered by key. The result does not depend on the
// order of merging, so all copies converge.
func mergeEntries(first, second []Entry) []Entry {
	entries := slices.Concat(first, second)
	slices.SortFunc(entries, func(a, b Entry) int {
		if order := cmp.Or(strings.Compare(a.getKey(), b.getKey()), b.Time.Compare(a.Time)); order != 0 {
			return order
		}
		return strings.Compare(b.formatPrecedence(), a.formatPrecedence())
	})
	return slices.CompactFunc(entries, func(a, b Entry) bool { return a.getKey() == b.getKey() })
}

// findEntry returns the zero value if entries, which are ordered by key, lack key.
func findEntry(entries []Entry, key string) Entry {
	index, exists := slices.BinarySearchFunc(entries, key, func(entry Entry, key string) int { return strings.Compare(entry.getKey(), key) })
	if !exists {
		return Entry{}
	}
	return entries[index]
}

func encodeEntries(entries []Entry) []byte {
	encoded, _ := json.Marshal(document{formatVersion, entries}) // Every field has an encoding.
	return encoded
}

func decodeEntries(encoded []byte) ([]Entry, error) {
	var decoded document
	if err := json.Unmarshal(encoded, &decoded); err != nil {
		return nil, fmt.Errorf("%w: %w", record.ErrCorrupt, err)
	}
	if decoded.FormatVersion > formatVersion {
		return nil, fmt.Errorf("%w: format_version is %d, expected %d", record.ErrNewerFormat, decoded.FormatVersion, formatVersion)
	}
	return mergeEntries(decoded.Entries, nil), nil
}

// Package namespace defines names, versions and the pure function that applies the change feed to
// the shared state. It does no I/O.
package namespace

import (
	"crypto/sha256"
	"encoding/binary"
	"encoding/hex"
	"errors"
	"fmt"
	"path"
	"strconv"
	"strings"
	"unicode/utf16"
	"unicode/utf8"
)

const (
	// RootID is the ID of the root directory, which always exists.
	RootID uint64 = 1
	// MaxNameLength is the limit on a name in UTF-16 code units.
	MaxNameLength = 255
)

// ErrInvalidName is wrapped by the errors of ValidateName.
var ErrInvalidName = errors.New("invalid name")

// Key identifies a name in a directory.
type Key struct {
	DirectoryID uint64
	Name        string // Folded.
}

// NewKey returns the key of name, in any spelling, in a directory.
func NewKey(directoryID uint64, name string) Key { return Key{directoryID, FoldName(name)} }

// ObjectKey returns the key of the entry object, relative to the sitefs prefix.
func (k Key) ObjectKey() string {
	hash := sha256.Sum256([]byte(k.Name))
	return "entries/" + hex.EncodeToString(binary.BigEndian.AppendUint64(nil, k.DirectoryID)) + "/" + hex.EncodeToString(hash[:16])
}

// IsIllegalCharacter reports whether SMB forbids character in a name.
func IsIllegalCharacter(character rune) bool {
	switch character {
	case '"', '*', '/', ':', '<', '>', '?', '\\', '|':
		return true
	}
	return character < 0x20
}

// ValidateName checks that name is one legal SMB path component.
func ValidateName(name string) error {
	switch {
	case len(name) > MaxNameLength && countCodeUnits(name) > MaxNameLength:
		return fmt.Errorf("%w: %d UTF-16 code units, expected at most %d", ErrInvalidName, countCodeUnits(name), MaxNameLength)
	case name == "" || name == "." || name == "..":
		return fmt.Errorf("%w: %q is reserved", ErrInvalidName, name)
	case !utf8.ValidString(name):
		return fmt.Errorf("%w: %q is not valid UTF-8", ErrInvalidName, name)
	case strings.ContainsFunc(name, IsIllegalCharacter):
		return fmt.Errorf(`%w: %q contains a control character or one of "*/:<>?\|`, ErrInvalidName, name)
	}
	return nil
}

func countCodeUnits(text string) (count int) {
	for _, character := range text {
		count += utf16.RuneLen(character)
	}
	return count
}

func truncateToCodeUnits(text string, limit int) string {
	for offset, character := range text {
		if limit -= utf16.RuneLen(character); limit < 0 {
			return text[:offset]
		}
	}
	return text
}

// ConflictName returns the name of the number-th conflict copy of name that site saved, counting
// from 1: "plan (conflict london).dwg", then "plan (conflict london 2).dwg".
func ConflictName(name, site string, number int) string {
	return InsertSuffix(name, formatConflictSuffix(site, number))
}

// ConflictDirectoryName is ConflictName for a directory, which has no extension.
func ConflictDirectoryName(name, site string, number int) string {
	suffix := formatConflictSuffix(site, number)
	return truncateToCodeUnits(name, MaxNameLength-countCodeUnits(suffix)) + suffix
}

// ConflictMarker begins the suffix of a conflict name.
const ConflictMarker = " (conflict"

func formatConflictSuffix(site string, number int) string {
	const maxSiteLength = 64
	suffix := ConflictMarker
	if ValidateName(site) == nil {
		suffix += " " + truncateToCodeUnits(site, maxSiteLength)
	}
	if number > 1 {
		suffix += " " + strconv.Itoa(number)
	}
	return suffix + ")"
}

// InsertSuffix inserts suffix before the extension of name, and shortens the stem to fit
// MaxNameLength.
func InsertSuffix(name, suffix string) string {
	const maxExtensionBytes = 32
	extension := path.Ext(name)
	if extension == name || len(extension) > maxExtensionBytes {
		extension = ""
	}
	stem := name[:len(name)-len(extension)]
	return truncateToCodeUnits(stem, MaxNameLength-countCodeUnits(suffix+extension)) + suffix + extension
}

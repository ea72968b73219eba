package settings

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"unicode"
	"unicode/utf8"

	"sitefs/internal/server/config"
)

// Limits of a change.
const (
	maxEntryCount   = 10_000
	maxGroupCount   = 64
	maxNameBytes    = 256
	maxPathBytes    = 4096
	maxCommentBytes = 500
)

// Errors of a change, beside config.ErrInvalid. None of them has changed anything.
var (
	ErrNotFound = errors.New("not found")
	// ErrConflict means that the change would overwrite another that its author has not seen.
	ErrConflict = errors.New("conflicting change")
)

// Change sets or removes some entries, and leaves the others.
type Change struct {
	// BaseVersion is the number of the version that the author has seen.
	BaseVersion uint64
	// Entries may leave out the NTHash of an existing user, which keeps the password.
	Entries []Entry
	Comment string
}

func newInvalidError(format string, arguments ...any) error {
	return fmt.Errorf("%w: %w", config.ErrInvalid, fmt.Errorf(format, arguments...))
}

func validateText(field, text string, maxBytes int) error {
	if len(text) > maxBytes || !utf8.ValidString(text) || strings.ContainsFunc(text, unicode.IsControl) {
		return newInvalidError("%s is %.80q, expected at most %d bytes of UTF-8 without control characters", field, text, maxBytes)
	}
	return nil
}

// validateEntry checks what a configuration file's validation does not.
func (o *office) validateEntry(entry Entry) error {
	switch {
	case !slices.Contains(kinds, entry.Kind):
		return newInvalidError("kind is %.80q, expected one of %q", entry.Kind, kinds)
	case entry.Name == "":
		return newInvalidError("the name of a %s is empty", entry.Kind)
	case len(entry.Groups) > maxGroupCount:
		return newInvalidError("user %.80q has %d groups, expected at most %d", entry.Name, len(entry.Groups), maxGroupCount)
	case !entry.IsRemoved && o.file.FindVolume(entry.Volume) < 0:
		return newInvalidError("volume is %.80q, expected one of %q: make the change in an office that has joined it", entry.Volume, o.volumeNames)
	case entry.Kind == KindDirectory:
		return validateText("path", entry.Name, maxPathBytes)
	}
	err := validateText("path", entry.Path, maxPathBytes)
	for _, name := range append([]string{entry.Name}, entry.Groups...) {
		err = errors.Join(err, validateText("name", name, maxNameBytes))
	}
	return err
}

// listUpdates returns the normalized entries of change, and the removal of the privileges of each user that it removes.
func (o *office) listUpdates(firm []Entry, change Change) ([]Entry, error) {
	current, updates := indexEntries(overlayEntries(o.entries, firm)), map[entryKey]Entry{}
	var result []Entry
	for _, entry := range change.Entries {
		entry.Name, entry.Groups = strings.TrimSpace(entry.Name), trimNames(entry.Groups)
		if err := o.validateEntry(entry); err != nil {
			return nil, err
		}
		entry = o.normalizeEntry(entry)
		existing, exists := current[entry.getKey()]
		switch {
		case entry.IsRemoved && !exists:
			return nil, fmt.Errorf("%w: neither the firm nor this office's file has the %s", ErrNotFound, entry.DescribeName())
		case entry.IsRemoved, entry.Kind == KindUser && exists && !existing.IsRemoved: // A user's SID depends on the spelling.
			entry.Name = existing.Name
		}
		if entry.Kind == KindUser && !entry.IsRemoved && entry.NTHash == "" {
			entry.NTHash = existing.NTHash
		}
		if earlier, isRepeated := updates[entry.getKey()]; !isRepeated {
			updates[entry.getKey()], result = entry, append(result, entry)
		} else if !earlier.hasSameValue(entry) {
			return nil, newInvalidError("the %s occurs twice with different values", entry.DescribeName())
		}
	}
	for _, entry := range result { // Otherwise a later user of that name would inherit them.
		for _, kind := range []string{KindAdministrator, KindBackupOperator} {
			removal := Entry{Kind: kind, Name: entry.Name, IsRemoved: true}
			_, isUpdated := updates[removal.getKey()]
			if _, exists := current[removal.getKey()]; entry.Kind == KindUser && entry.IsRemoved && exists && !isUpdated {
				result = append(result, removal)
			}
		}
	}
	return result, nil
}

func trimNames(names []string) (trimmed []string) {
	for _, name := range names {
		if name = strings.TrimSpace(name); name != "" {
			trimmed = append(trimmed, name)
		}
	}
	return trimmed
}

// applyChange returns the entries of the version after base, and those among them that change sets. It performs no I/O.
func (o *office) applyChange(base *Version, change Change) (entries, updates []Entry, err error) {
	switch {
	case change.BaseVersion > base.Number:
		return nil, nil, newInvalidError("base_version is %d, expected at most %d, the current version", change.BaseVersion, base.Number)
	case len(change.Entries) == 0 || len(change.Entries) > maxEntryCount:
		return nil, nil, newInvalidError("the change has %d entries, expected 1 to %d", len(change.Entries), maxEntryCount)
	}
	requested, err := o.listUpdates(base.Entries, change)
	if err != nil {
		return nil, nil, err
	}
	stored := indexEntries(base.Entries)
	for _, entry := range requested {
		switch existing, exists := stored[entry.getKey()]; {
		case exists && existing.hasSameValue(entry):
		case existing.Version > change.BaseVersion:
			return nil, nil, fmt.Errorf("%w: version %d has changed the %s since version %d, so nothing was changed: review it, and repeat the change if it is still needed",
				ErrConflict, existing.Version, entry.DescribeName(), change.BaseVersion)
		default:
			entry.Version = base.Number + 1
			updates = append(updates, entry)
		}
	}
	if entries = overlayEntries(base.Entries, updates); len(entries) > maxEntryCount {
		return nil, nil, newInvalidError("the settings would have %d entries, expected at most %d", len(entries), maxEntryCount)
	}
	return entries, updates, o.validateUpdates(base, updates)
}

// validateUpdates checks updates against what applies now, so that it refuses what listRows would omit.
func (o *office) validateUpdates(base *Version, updates []Entry) error {
	var entries []Entry
	for _, entry := range overlayEntries(selectApplied(o.listRows(base.Entries)), updates) {
		isUpdate := entry.Version > base.Number
		if entry.Kind == KindUser && !entry.IsRemoved && entry.NTHash == "" {
			return newInvalidError("the %s is new, and needs a password", entry.DescribeName())
		}
		if !entry.IsRemoved && (isUpdate || !entry.IsPrivilege()) { // An earlier privilege may lose its user or group.
			entries = append(entries, entry)
		}
	}
	return o.buildConfig(entries).ValidateGateway()
}

package config

import (
	"slices"
	"strings"

	"sitefs/internal/filesystem/namespace"
)

// Directory holds the settings of a directory and everything beneath it.
type Directory struct {
	// Path is relative to the volume root, which is "/".
	Path string `toml:"path"`
	// ShareModesBetweenOffices makes applications offer a read-only copy of a document that another office is editing. It is
	// off by default because a forgotten window then keeps other offices out. Turn it on where two edits cannot be merged, as
	// with drawings. See journal/presence.md.
	ShareModesBetweenOffices bool `toml:"share_modes_between_offices"`
	// CopyAmbiguousSaves gives a conflict copy in place of each "possibly overwritten" notice. It is off by default because
	// turn-taking then makes needless copies, and Git breaks. Turn it on where an edit must never be only in history. See
	// journal/unpacked-content.md.
	CopyAmbiguousSaves bool `toml:"copy_ambiguous_saves"`
}

// Directories is the [[directories]] tables.
type Directories []Directory

// NewMatcher returns a function that reports whether a path is beneath a directory for which isSelected holds, or nil if
// there is no such directory. listPastedPaths returns what a directory's path means if it was copied from a client.
func (d Directories) NewMatcher(listPastedPaths func(string) []string, isSelected func(Directory) bool) func(path string) bool {
	var prefixes []string
	for _, directory := range d {
		if !isSelected(directory) {
			continue
		}
		for _, path := range append(listPastedPaths(directory.Path), strings.Trim(directory.Path, "/")) {
			prefixes = append(prefixes, strings.TrimPrefix(namespace.FoldName(path)+"/", "/"))
		}
	}
	if prefixes == nil {
		return nil
	}
	return func(path string) bool {
		foldedPath := namespace.FoldName(path)
		return slices.ContainsFunc(prefixes, func(prefix string) bool { return strings.HasPrefix(foldedPath, prefix) })
	}
}

func (d Directories) validate(v *validator) {
	for _, directory := range d {
		components := strings.Split(strings.Trim(directory.Path, "/"), "/")
		isValid := directory.Path == "/" || !slices.ContainsFunc(components, func(name string) bool { return namespace.ValidateName(name) != nil })
		v.require(isValid, "directories.path", directory.Path, `a directory inside the volume, such as "projects/2027", or "/" for all`)
	}
}

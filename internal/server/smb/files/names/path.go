// Package names converts between SMB path names and vfs paths, and matches search patterns.
package names

import (
	"path"
	"strings"

	"sitefs/internal/filesystem/namespace"
	"sitefs/internal/server/smb/wire"
)

// Limits on a path relative to its share.
const (
	MaxNameLength = namespace.MaxNameLength // UTF-16 code units of one component or stream name.
	MaxPathLength = 4096                    // UTF-16 code units.
	MaxDepth      = 128
)

// Name is a validated path within a share.
type Name struct {
	// Path is slash-separated and has no empty, "." or ".." component. The share's root is "".
	Path string
	// Stream is the name of a named stream.
	Stream string
	// HasStreamSyntax is also set for "file::$DATA", which names the unnamed stream.
	HasStreamSyntax bool
	// HasDirectorySyntax is set for a trailing backslash and for "::$INDEX_ALLOCATION".
	HasDirectorySyntax bool
}

// Parse decodes and validates a UTF-16 name from CREATE or a rename. The result cannot refer to
// anything outside the share.
func Parse(encoded []byte) (Name, wire.Status) {
	if len(encoded) > 2*MaxPathLength {
		return Name{}, wire.StatusNameTooLong
	}
	text, ok := wire.DecodeUTF16(encoded)
	if !ok || strings.Contains(text, "\x00") {
		return Name{}, wire.StatusObjectNameInvalid
	}
	var name Name
	text, suffix, hasSuffix := strings.Cut(text, ":")
	if hasSuffix && !name.parseStream(suffix) {
		return Name{}, wire.StatusObjectNameInvalid
	}
	text, isTerminated := strings.CutSuffix(strings.ReplaceAll(text, `\`, "/"), "/")
	name.HasDirectorySyntax = name.HasDirectorySyntax || isTerminated
	if text == "" {
		return name, wire.StatusSuccess
	}
	if strings.Count(text, "/") >= MaxDepth {
		return Name{}, wire.StatusNameTooLong
	}
	depth, hasParentReference := 0, false
	for component := range strings.SplitSeq(text, "/") {
		switch {
		case component == ".." && depth == 0:
			return Name{}, wire.StatusObjectPathSyntaxBad
		case component == "..":
			depth, hasParentReference = depth-1, true
		case IsValidComponent(component):
			depth++
		default:
			return Name{}, wire.StatusObjectNameInvalid
		}
	}
	if name.Path = text; hasParentReference {
		name.Path = path.Clean("/" + text)[1:]
	}
	return name, wire.StatusSuccess
}

// parseStream parses "stream" or "stream:type".
func (n *Name) parseStream(suffix string) bool {
	stream, streamType, hasType := strings.Cut(suffix, ":")
	if strings.EqualFold(streamType, "$INDEX_ALLOCATION") {
		n.HasDirectorySyntax = true
		return stream == "" || strings.EqualFold(stream, "$I30")
	}
	n.Stream, n.HasStreamSyntax = stream, true
	if hasType && !strings.EqualFold(streamType, "$DATA") || !hasType && stream == "" {
		return false
	}
	return !strings.ContainsAny(stream, `\/`) && isWithinNameLength(stream)
}

// IsValidComponent reports whether name can be the name of a file or directory.
func IsValidComponent(name string) bool { return namespace.ValidateName(name) == nil }

func isWithinNameLength(name string) bool {
	return len(name) <= MaxNameLength || len(wire.AppendUTF16(nil, name)) <= 2*MaxNameLength
}

// Join concatenates two vfs paths, either of which may be empty.
func Join(directory, name string) string {
	if directory == "" || name == "" {
		return directory + name
	}
	return directory + "/" + name
}

// GetParent returns the directory that contains path. The parent of the root is the root.
func GetParent(path string) string { return path[:max(strings.LastIndexByte(path, '/'), 0)] }

// Fold returns the form of a path or name in which equal names have equal bytes.
func Fold(path string) string { return namespace.FoldName(path) }

// IsEqual reports whether two paths or names refer to the same file.
func IsEqual(first, second string) bool { return first == second || Fold(first) == Fold(second) }

// TrimDirectory returns path relative to directory, and whether path is directory or lies beneath it.
func TrimDirectory(path, directory string) (string, bool) {
	if directory == "" {
		return path, true
	}
	rest := path
	for expected := range strings.SplitSeq(directory, "/") {
		var component string
		if component, rest, _ = strings.Cut(rest, "/"); !IsEqual(component, expected) {
			return "", false
		}
	}
	return rest, true
}

// GetListedPath returns a stored path as listings show it, unless another entry has that name.
func GetListedPath(path string) string {
	components := strings.Split(path, "/")
	for index, component := range components {
		components[index] = namespace.EscapeName(namespace.ParseVariantName(component), 1)
	}
	return strings.Join(components, "/")
}

// AppendPath appends a vfs path as UTF-16 with backslashes.
func AppendPath(buffer []byte, path string) []byte {
	return wire.AppendUTF16(buffer, strings.ReplaceAll(path, "/", `\`))
}

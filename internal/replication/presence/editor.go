// Package presence tells every office who has a document open for editing.
//
// Each gateway samples its own editors and broadcasts the changes through the sequencers, or through the feed while
// an office reaches none. An announcement is kept in memory, expires, and may be lost. No request waits for one, and no
// promise depends on one. journal/presence.md has the alternatives.
package presence

import (
	"cmp"
	"slices"
	"strings"
	"time"

	"sitefs/internal/filesystem/namespace"
	"sitefs/internal/replication/presence/presencepb"
)

// Editor is one user's open document on one computer.
type Editor struct {
	Path, Site, User, Address string
	OpenTime                  time.Time
	// IsWriter is set if a handle may write the document, and DeniesWriters if its share mode excludes another editor.
	IsWriter, DeniesWriters bool
	// HasLockFile is set if the computer holds the application's lock file for the document.
	HasLockFile bool
}

// editorKey identifies an Editor within its site.
type editorKey struct{ foldedPath, user, address string }

func (e Editor) getKey() editorKey { return editorKey{namespace.FoldName(e.Path), e.User, e.Address} }

func (k editorKey) isWithin(foldedPath string) bool {
	rest, hasPrefix := strings.CutPrefix(k.foldedPath, foldedPath)
	return hasPrefix && (foldedPath == "" || rest == "" || rest[0] == '/')
}

type editorSet map[editorKey]Editor

// merge adds editor, or combines it with the same computer's other handles and lock files of the document.
func (s editorSet) merge(editor Editor) {
	key := editor.getKey()
	if other, exists := s[key]; exists {
		editor.IsWriter = editor.IsWriter || other.IsWriter
		editor.DeniesWriters = editor.DeniesWriters || other.DeniesWriters
		editor.HasLockFile = editor.HasLockFile || other.HasLockFile
		if other.OpenTime.Before(editor.OpenTime) {
			editor.OpenTime = other.OpenTime
		}
	}
	s[key] = editor
}

// collectDocuments groups a site's handles and lock files by document. Disposable files are no documents.
func collectDocuments(site string, editors []Editor) editorSet {
	documents := editorSet{}
	for _, editor := range editors {
		nameIndex := strings.LastIndexByte(editor.Path, '/') + 1
		if document, isSwapFile := parseSwapName(editor.Path[nameIndex:]); isSwapFile {
			editor = Editor{Path: editor.Path[:nameIndex] + document, User: editor.User, Address: editor.Address, OpenTime: editor.OpenTime, HasLockFile: true}
		}
		if !namespace.IsEphemeral(editor.Path[nameIndex:]) {
			editor.Site = site
			documents.merge(editor)
		}
	}
	return documents
}

// parseSwapName returns the document of a Vim swap file. Vim keeps only that file open. It holds unsaved work, so
// namespace.IsLockFile excludes it.
func parseSwapName(name string) (document string, isSwapFile bool) {
	rest, isHidden := strings.CutPrefix(name, ".")
	for _, suffix := range []string{".swp", ".swo", ".swn"} {
		if document, hasSuffix := strings.CutSuffix(rest, suffix); isHidden && hasSuffix && document != "" {
			return document, true
		}
	}
	return "", false
}

func sortEditors(editors []Editor) {
	slices.SortFunc(editors, func(a, b Editor) int {
		return cmp.Or(cmp.Compare(a.Path, b.Path), cmp.Compare(a.Site, b.Site), cmp.Compare(a.User, b.User), cmp.Compare(a.Address, b.Address))
	})
}

func encodeEditor(e Editor) *presencepb.Editor {
	return &presencepb.Editor{
		Path: strings.ToValidUTF8(e.Path, "?"), User: strings.ToValidUTF8(e.User, "?"), Address: e.Address, OpenTime: e.OpenTime.UnixNano(),
		IsWriter: e.IsWriter, DeniesWriters: e.DeniesWriters, HasLockFile: e.HasLockFile,
	}
}

func decodeEditor(site string, e *presencepb.Editor) Editor {
	return Editor{
		Path: e.Path, Site: site, User: e.User, Address: e.Address, OpenTime: time.Unix(0, e.OpenTime),
		IsWriter: e.IsWriter, DeniesWriters: e.DeniesWriters, HasLockFile: e.HasLockFile,
	}
}

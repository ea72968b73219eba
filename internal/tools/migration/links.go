package migration

import (
	"cmp"
	"context"
	"fmt"
	"sync"

	"sitefs/internal/filesystem/security"
	"sitefs/internal/server/smb/wire"
	"sitefs/internal/tools/migration/remote"
)

// A Unix server shows a symbolic link as its target, but also checks the directories of that target. Only equal file IDs reveal such a
// link. So a run begins by listing the whole share, and a copy is limited by every closed directory that lists its ID.

// closedParent is a directory that not everyone can enter, in a list of those that hold one file.
type closedParent struct {
	path      string
	traversal *security.ACL
	next      *closedParent
}

// closedParentTable is safe for concurrent use.
type closedParentTable struct {
	mu       sync.Mutex
	byFileID map[uint64]*closedParent
}

func (t *closedParentTable) addEntry(fileID uint64, parent *closedParent) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if first := t.byFileID[fileID]; first != nil {
		parent = &closedParent{parent.path, parent.traversal, first}
	}
	if fileID != 0 {
		t.byFileID[fileID] = parent
	}
}

func (t *closedParentTable) getFirstParent(fileID uint64) *closedParent {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.byFileID[fileID]
}

// isLink reports whether d, whose entry ".." has parentID, is really in another directory than the one that lists it.
func (d *directory) isLink(parentID uint64) bool {
	parent := d.subject.parent
	return parent.subject != nil && parentID != 0 && parentID != d.source.FileID && parentID != parent.source.FileID
}

// listSourceDirectory sets listed.source if it can open subject, also if it cannot list it.
func (m *Migration) listSourceDirectory(ctx context.Context, subject *item) (listed *directory, listing remote.Listing, err error) {
	listed = &directory{subject: subject, sourcePath: subject.getSourcePath()}
	err = m.withWorker(ctx, func(w *worker) error {
		file, metadata, err := w.source.OpenForReading(listed.sourcePath)
		if err != nil {
			return err
		}
		listed.source = &openFile{File: file, Metadata: metadata, state: fileState{Basic: basicState{WriteTime: file.Info.WriteTime}}}
		listing, err = file.List()
		return cmp.Or(err, file.Close())
	})
	return listed, listing, err
}

// indexClosedDirectories adds subject and everything beneath it to m.closedParents.
func (m *Migration) indexClosedDirectories(ctx context.Context, subject *item) {
	listed, listing, err := m.listSourceDirectory(ctx, subject)
	if err != nil {
		// The copy reports its own directories that cannot be read.
		if !isNotFound(err) && !remote.HasStatus(err, wire.StatusAccessDenied) {
			m.reportError(ctx, subject, fmt.Errorf("search for the targets of links: %w", err))
		}
		return
	}
	if listed.isLink(listing.ParentID) || subject.parent.isWithin(listed.source) {
		return
	}
	if parent := subject.parent; isClosed(parent.traversal) {
		m.closedParents.addEntry(listed.source.FileID, &closedParent{path: parent.sourcePath, traversal: parent.traversal})
	}
	_, listed.traversal = convertUnixDescriptor(listed.source.Descriptor, true, subject.parent.traversal, m.lookUpAccount)
	parent, isParentClosed := &closedParent{path: listed.sourcePath, traversal: listed.traversal}, isClosed(listed.traversal)
	var tasks sync.WaitGroup
	for _, entry := range listing.Entries {
		switch {
		case ctx.Err() != nil || entry.IsLink():
		case entry.IsDirectory():
			m.visitDirectory(&tasks, func() { m.indexClosedDirectories(ctx, &item{parent: listed, entry: entry}) })
		case isParentClosed:
			m.closedParents.addEntry(entry.FileID, parent)
		}
	}
	tasks.Wait()
}

// restrictToOtherParents removes the access of those whom another directory that lists file keeps out.
func (w *worker) restrictToOtherParents(subject *item, file *openFile) {
	for parent := w.closedParents.getFirstParent(file.FileID); parent != nil; parent = parent.next {
		if parent.path == subject.parent.sourcePath {
			continue
		}
		restricted := *file.Descriptor
		file.traversal = restrictDescriptor(&restricted, file.state.IsDirectory, file.traversal, parent.traversal)
		if !isNarrowing(&restricted, file.Descriptor) && !subject.hasLinkFinding {
			subject.hasLinkFinding = true
			w.reportProblem(findingLink, subject, "it is also listed in %q, by a link; its copy admits only those who can enter both directories", "/"+parent.path)
		}
		file.Descriptor = &restricted
	}
}

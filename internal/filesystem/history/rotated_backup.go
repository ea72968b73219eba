package history

import (
	"context"
	"slices"
	"time"

	"sitefs/internal/filesystem/namespace"
	"sitefs/internal/replication/replica"
	"sitefs/internal/storage/record"
)

// visitRotatedDocument adds the successors of the document of s.start, which was renamed from source, if it was a backup before.
// It adds no other file, so one that has taken a name of a renamed file does not limit the access to that.
func (s *successorSearch) visitRotatedDocument(ctx context.Context, source *record.FileName, since time.Time) error {
	documentName, err := s.findDocumentName(source)
	if documentName == nil {
		return err
	}
	ownCount := len(s.successors)
	_, err = s.visitName(ctx, namespace.GetNameKey(documentName), since)
	s.successors = append(s.successors[:ownCount], slices.DeleteFunc(s.successors[ownCount:], func(successor Successor) bool { return !s.isStartDocument(successor) })...)
	return err
}

// findDocumentName follows renames backwards from source to a backup of the document of s.start, and returns the name that
// this backup has left, or nil. It reads only the index: in a rotation, each name gets a later backup of the same document.
func (s *successorSearch) findDocumentName(source *record.FileName) (documentName *record.FileName, err error) {
	err = s.config.Replica.Read(func(view *replica.View) error {
		isVisited := map[namespace.Key]bool{}
		for name := source; name != nil; {
			key := namespace.NewKey(view.ResolveDirectoryID(name.DirectoryId), name.Name)
			node, err := view.Lookup(key)
			last := namespace.GetLastLive(node.Version)
			if err != nil || isVisited[key] || last == nil || !s.isStartDocument(Successor{Metadata: last.Metadata}) {
				return err
			}
			if isVisited[key], name = true, last.MovedFrom; last.RenamedFrom != "" {
				documentName = name
				break
			}
		}
		return nil
	})
	return documentName, err
}

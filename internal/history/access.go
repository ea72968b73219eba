package history

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"sitefs/internal/namespace"
	"sitefs/internal/record"
	"sitefs/internal/replica"
	"sitefs/internal/security"
)

// Successor is a later state of the file that a version belongs to, or of a file that took one of its names.
// Access to the version needs the ACL of each, so that a revocation covers history.
type Successor struct {
	DirectoryID uint64
	Metadata    *record.Metadata
	// IsLast means that no other file has had its name since.
	IsLast bool
}

// ListSuccessors follows the file of version through its renames, also those that this site has not stored
// yet. At each name it returns the current file, and the last state of each that was deleted or replaced.
func (r *Reader) ListSuccessors(ctx context.Context, version Version) ([]Successor, error) {
	search := successorSearch{Reader: r, hasFile: map[namespace.Key]bool{}}
	_, err := search.visitName(ctx, version.getKey(), version.Time)
	return search.successors, err
}

type successorSearch struct {
	*Reader
	successors []Successor
	// hasFile holds the result of visitName for each visited name.
	hasFile map[namespace.Key]bool
}

// visitName adds the successors among the versions of key from since on, and reports whether there are any.
func (s *successorSearch) visitName(ctx context.Context, key namespace.Key, since time.Time) (hasFile bool, err error) {
	if hasFile, isVisited := s.hasFile[key]; isVisited {
		return hasFile, nil
	}
	const maxVisitedCount = 16 * maxFollowedNameCount
	if len(s.hasFile) == maxVisitedCount {
		return false, fmt.Errorf("the current ACL of %q is more than %d renames away", key.Name, maxVisitedCount)
	}
	// Pending changes are read first, so that one that is stored meanwhile is in the index.
	var pending []*record.Change
	if err := s.config.Replica.Read(func(view *replica.View) error {
		key.DirectoryID = view.ResolveDirectoryID(key.DirectoryID)
		pending = slices.Clone(view.GetQueue(key))
		return nil
	}); err != nil {
		return false, err
	}
	timeline, err := s.readNameTimeline(ctx, key, since)
	if err != nil {
		return false, err
	}
	var versions []*record.Version // Oldest first.
	for index, version := range slices.Backward(timeline.Versions) {
		if index == 0 || !version.Time.Before(since) {
			versions = append(versions, version.Version)
		}
	}
	storedCount := len(versions)
	for _, change := range pending {
		versions = append(versions, change.GetFile().Version)
	}
	hasFile = slices.ContainsFunc(versions, func(version *record.Version) bool { return namespace.GetLastLive(version) != nil })
	s.hasFile[key] = hasFile
	for index, version := range versions {
		isLast := index == len(versions)-1 || index == storedCount-1
		if !isLast && !endsFile(version, versions[index+1]) {
			continue
		}
		isFollowed := false
		if version.MovedTo != nil && !namespace.IsBackupTombstone(version) {
			if isFollowed, err = s.visitName(ctx, namespace.GetNameKey(version.MovedTo), since); err != nil {
				return false, err
			}
		}
		if last := namespace.GetLastLive(version); last != nil && !isFollowed {
			s.successors = append(s.successors, Successor{key.DirectoryID, last.Metadata, isLast})
		}
	}
	return hasFile, nil
}

// endsFile reports whether next does not continue the file of version. A tombstone has the file's last
// state, but is not stored if a new file follows at once.
func endsFile(version, next *record.Version) bool {
	if next.IsTombstone {
		return version.IsTombstone || next.Replaced == nil
	}
	return version.IsTombstone || next.Metadata.GetFileId() != version.Metadata.GetFileId()
}

// listCurrentDescriptors returns the descriptors, stored or inherited, of successors.
func (r *Reader) listCurrentDescriptors(successors []Successor) (descriptors [][]byte, err error) {
	for _, successor := range successors {
		descriptor := successor.Metadata.GetSecurityDescriptor()
		if len(descriptor) == 0 {
			parent, parentErr := r.getCurrentDescriptor(successor.DirectoryID)
			if descriptor, err = inheritDescriptor(parent, nil, false); parentErr != nil || err != nil {
				return nil, errors.Join(parentErr, err)
			}
		}
		descriptors = append(descriptors, descriptor)
	}
	return descriptors, nil
}

// getCurrentDescriptor returns the descriptor that a live or removed directory has at this site.
func (r *Reader) getCurrentDescriptor(directoryID uint64) (descriptor []byte, err error) {
	var ancestors []*record.Directory
	err = r.config.Replica.Read(func(view *replica.View) (err error) {
		ancestors, err = listAncestors(func(id uint64) (*record.Directory, error) {
			if live, err := view.GetDirectory(id); live != nil || err != nil {
				return live, err
			}
			return r.config.Index.GetDirectory(id)
		}, directoryID)
		return err
	})
	if err != nil {
		return nil, err
	}
	return inheritAlongPath(ancestors)
}

// inheritAlongPath returns the descriptor of the last of directories, which start at the root.
func inheritAlongPath(directories []*record.Directory) (descriptor []byte, err error) {
	descriptor = security.NewDefaultDescriptor(true).Encode()
	for _, directory := range directories {
		if directory.Id == namespace.RootID && len(directory.Metadata.GetSecurityDescriptor()) == 0 {
			continue
		}
		if descriptor, err = inheritDescriptor(descriptor, directory.Metadata, true); err != nil {
			return nil, err
		}
	}
	return descriptor, nil
}

// inheritDescriptor returns the descriptor in metadata or, if it stores none, the one that it inherits. The
// file server would use the path's current ancestors, which need not include a removed or moved directory.
func inheritDescriptor(encodedParent []byte, metadata *record.Metadata, isDirectory bool) ([]byte, error) {
	if stored := metadata.GetSecurityDescriptor(); len(stored) > 0 {
		return stored, nil
	}
	descriptor, err := security.ParseDescriptor(encodedParent)
	if err == nil {
		descriptor, err = security.Inherit(descriptor, nil, isDirectory, security.NewToken("", security.Administrators, security.Users))
	}
	if err != nil {
		return nil, err
	}
	return descriptor.Encode(), nil
}

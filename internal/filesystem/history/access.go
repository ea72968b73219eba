package history

import (
	"bytes"
	"context"
	"fmt"
	"slices"
	"time"

	"sitefs/internal/filesystem/merge"
	"sitefs/internal/filesystem/namespace"
	"sitefs/internal/replication/replica"
	"sitefs/internal/storage/record"
)

// Successor is a later state of the file that a version belongs to, or of a file that took one of its names.
// Access to the version needs the ACL of each, so that a revocation covers history.
type Successor struct {
	DirectoryID uint64
	Metadata    *record.Metadata
	// deletionTime is set if the file was deleted, other than as a step of a save.
	deletionTime int64
	// isLive is set for a file that has its name now.
	isLive bool
	// isDeleted is set with deletionTime, and also if a collector has stripped the tombstone.
	isDeleted bool
}

// ListSuccessors follows the file of version through its renames, also those that this site has not stored
// yet. At each name it returns the current file, and the last state of each that was deleted or replaced.
func (r *Reader) ListSuccessors(ctx context.Context, version Version) ([]Successor, error) {
	search := successorSearch{Reader: r, hasFile: map[namespace.Key]bool{}, start: version}
	err := search.visitAll(ctx)
	return search.successors, err
}

func (s *successorSearch) visitAll(ctx context.Context) error {
	_, err := s.visitName(ctx, s.start.getKey(), s.start.Time)
	ownNameCount, ownCount := len(s.hasFile), len(s.successors)
	if err == nil {
		err = s.visitDocument(ctx, s.start)
	}
	if err != nil {
		return err
	}
	s.lacksDocument = len(s.hasFile) > ownNameCount && !slices.ContainsFunc(s.successors[ownCount:], s.isStartDocument)
	return s.addInheritedState(s.start)
}

// addInheritedState adds, as the oldest successor, what version inherited when it was replaced, if it stores no descriptor
// and inherits another now. Unless its replacement has recorded that, it follows from the changes of its directories.
func (s *successorSearch) addInheritedState(version Version) error {
	isLive := func(successor Successor) bool {
		return successor.isLive && merge.IsSameDocument(successor.Metadata, version.GetMetadata())
	}
	if s.replacement == nil && !slices.ContainsFunc(s.successors, isLive) { // The delete of a temporary name need not be stored.
		s.replacement = s.lastRename
	}
	if s.replacement == nil || !namespace.IsLive(version.Version) || len(version.Metadata.GetSecurityDescriptor()) > 0 {
		return nil
	}
	return s.config.Replica.Read(func(view *replica.View) error {
		descriptor, err := s.resolvePastDescriptor(view, version, s.replacement)
		if descriptor != nil {
			metadata := merge.CopyMetadata(version.Metadata)
			metadata.SecurityDescriptor = descriptor
			s.successors = slices.Insert(s.successors, 0, Successor{DirectoryID: version.DirectoryID, Metadata: metadata})
		}
		return err
	})
}

// resolvePastDescriptor returns what version inherited until replacement, or nil if it still inherits that.
func (r *Reader) resolvePastDescriptor(view *replica.View, version Version, replacement *record.Version) ([]byte, error) {
	if recorded := replacement.ReplacedDescriptor; len(recorded) > 0 {
		current, err := view.ResolveFileDescriptor(version.DirectoryID, version.Metadata)
		if err != nil || bytes.Equal(current, recorded) {
			return nil, err
		}
		return recorded, nil
	}
	directories, isMoved, err := r.listPastPathDirectories(view, version.DirectoryID, replacement.SaveTime)
	if err != nil || !isMoved && !slices.ContainsFunc(directories, func(directory *record.Directory) bool {
		return directory.Metadata.GetSecurityStamp() > replacement.SaveTime
	}) {
		return nil, err
	}
	return merge.InheritPastDescriptor(directories, replacement.SaveTime)
}

// listPastPathDirectories is ListPathDirectories for the path that directoryID had at instant (Unix nanoseconds). isMoved means
// that one of them has another parent now.
func (r *Reader) listPastPathDirectories(view *replica.View, directoryID uint64, instant int64) (directories []*record.Directory, isMoved bool, err error) {
	if directories, err = view.ListPathDirectories(directoryID); err != nil {
		return nil, false, err
	}
	var visitedIDs []uint64 // Moves that were dated by different clocks can form a cycle.
	for index := len(directories) - 1; index > 0; index-- {
		directory := directories[index]
		if directory.MoveTime <= instant || slices.Contains(visitedIDs, directory.Id) {
			continue
		}
		visitedIDs = append(visitedIDs, directory.Id)
		location, err := r.config.Index.FindFormerLocation(directory.Id, instant)
		if err != nil {
			return nil, false, err
		}
		if location == nil || location.ParentId == directories[index-1].Id {
			continue
		}
		ancestors, err := view.ListPathDirectories(location.ParentId)
		if err != nil {
			return nil, false, err
		}
		directories, index, isMoved = slices.Concat(ancestors, directories[index:]), len(ancestors), true
	}
	return directories, isMoved, nil
}

// visitDocument adds the successors of the document whose content version holds under a temporary name, as a removed
// backup or as a discarded conflict copy. Nobody can change the ACL of such a file, so that of the document binds.
func (s *successorSearch) visitDocument(ctx context.Context, version Version) error {
	arrival := namespace.GetLastLive(version.Version)
	if arrival == nil {
		return nil
	}
	since := time.Unix(0, arrival.SaveTime)
	isRemoved := !slices.ContainsFunc(s.successors, func(successor Successor) bool {
		return successor.isLive && merge.IsSameDocument(successor.Metadata, arrival.Metadata)
	})
	if arrival.ConflictOf != "" && isRemoved {
		return s.visitOriginal(ctx, namespace.NewKey(version.DirectoryID, arrival.ConflictOf), arrival.Metadata, since)
	}
	if arrival.MovedFrom == nil {
		return nil
	}
	directory, err := s.config.Index.GetDirectory(version.DirectoryID)
	if err == nil && (namespace.IsTemporary(version.Name) || namespace.IsTemporary(directory.GetName()) || arrival.RenamedFrom != "" && isRemoved) {
		_, err = s.visitName(ctx, namespace.GetNameKey(arrival.MovedFrom), since)
	} else if err == nil && isRemoved {
		err = s.visitRotatedDocument(ctx, arrival.MovedFrom, since)
	}
	return err
}

// visitOriginal adds the successors at key, the name that the conflict copy of copied has lost, unless two unrelated files
// were created there. The author of one then may have no rights on the other.
func (s *successorSearch) visitOriginal(ctx context.Context, key namespace.Key, copied *record.Metadata, since time.Time) error {
	ownCount := len(s.successors)
	_, err := s.visitName(ctx, key, since)
	isRelated := copied.GetWinnerDocumentId() == copied.GetCopiedDocumentId() || slices.ContainsFunc(s.successors[ownCount:], func(original Successor) bool {
		return original.Metadata.GetCreationTime() == copied.GetCreationTime() ||
			slices.ContainsFunc(merge.ListLineageIDs(original.Metadata), func(id uint64) bool { return slices.Contains(merge.ListLineageIDs(copied), id) })
	})
	if !isRelated {
		s.successors = s.successors[:ownCount]
	}
	return err
}

type successorSearch struct {
	*Reader
	successors []Successor
	start      Version
	// replacement is the version that has replaced or deleted start, also under a later name, or nil.
	replacement *record.Version
	// lastRename is the tombstone that start has left at the last name that it is known to have had, or nil.
	lastRename *record.Version
	// hasFile holds the result of visitName for each visited name.
	hasFile map[namespace.Key]bool
	// readsOnlyHeads omits the earlier versions of each name, which are in the store.
	readsOnlyHeads bool
	// lacksDocument means that visitDocument has found only other files at the names that it has visited.
	lacksDocument bool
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
	stored, err := s.readVersions(ctx, key, since)
	if err != nil {
		return false, err
	}
	var versions []*record.Version // Oldest first.
	for index, version := range slices.Backward(stored) {
		if index == 0 || !version.Time.Before(since) {
			versions = append(versions, version.Version)
		}
	}
	storedCount := len(versions)
	for _, change := range pending {
		versions = append(versions, change.GetFile().Version)
	}
	hasFile = slices.ContainsFunc(versions, func(version *record.Version) bool { return namespace.GetLastLive(version) != nil })
	if isStartName := len(s.hasFile) == 0; isStartName {
		s.replacement = findReplacement(versions, s.start.Version)
	} else if index := slices.IndexFunc(versions, s.hasStartContent); s.replacement == nil && index >= 0 { // A rename has brought it here.
		s.replacement = findReplacement(versions[index:], s.start.Version)
	}
	s.hasFile[key] = hasFile
	for index, version := range versions {
		isLast := index == len(versions)-1 || index == storedCount-1
		if !isLast && !endsFile(version, versions[index+1]) {
			continue
		}
		if version.IsRenamed && s.hasStartContent(version) {
			s.lastRename = version
		}
		isFollowed := false
		if version.MovedTo != nil && !isBackupOfSave(versions[index:]) {
			if isFollowed, err = s.visitName(ctx, namespace.GetNameKey(version.MovedTo), since); err != nil {
				return false, err
			}
		}
		if last := namespace.GetLastLive(version); last != nil && !isFollowed {
			successor := Successor{DirectoryID: key.DirectoryID, Metadata: last.Metadata, isLive: index == len(versions)-1 && !version.IsTombstone}
			if version.IsTombstone && !isFollowedBySave(versions[index:]) {
				successor.deletionTime = version.SaveTime
			}
			successor.isDeleted = successor.deletionTime != 0 || index+1 < len(versions) && namespace.GetLastLive(versions[index+1]) == nil
			s.successors = append(s.successors, successor)
		}
	}
	return hasFile, nil
}

// hasStartContent reports whether version, or the one that it deletes, has the content of s.start.
func (s *successorSearch) hasStartContent(version *record.Version) bool {
	return namespace.HaveSameContent(namespace.GetLastLive(version), s.start.Version)
}

// findReplacement returns the first of versions, oldest first, that replaced or deleted version, or nil.
func findReplacement(versions []*record.Version, version *record.Version) *record.Version {
	for _, next := range versions {
		if next.SaveTime > version.SaveTime && !next.IsRenamed && !namespace.HaveSameContent(next, version) {
			return next
		}
	}
	return nil
}

// isBackupOfSave reports whether versions, oldest first, start with a rename to a backup name that a save
// followed. The document then goes on at its name, and not at that of the backup.
func isBackupOfSave(versions []*record.Version) bool {
	return namespace.IsBackupTombstone(versions[0]) && isFollowedBySave(versions)
}

// maxSaveDuration bounds the time between the steps of one save.
const maxSaveDuration = time.Minute

// isFollowedBySave reports whether versions, oldest first, start with a tombstone and the save that it was a step of.
func isFollowedBySave(versions []*record.Version) bool {
	return len(versions) > 1 && isGapInSave(versions[0], versions[1]) && time.Duration(versions[1].SaveTime-versions[0].SaveTime) <= maxSaveDuration
}

// endsFile reports whether next does not continue the file of version. A tombstone has the file's last
// state, but is not stored if it is a step of a save.
func endsFile(version, next *record.Version) bool {
	if next.IsTombstone {
		return version.IsTombstone || next.Replaced == nil
	}
	return version.IsTombstone || next.Metadata.GetFileId() != version.Metadata.GetFileId()
}

// listCurrentDescriptors returns the descriptors, stored or inherited, of successors.
func (r *Reader) listCurrentDescriptors(successors []Successor) (descriptors [][]byte, err error) {
	err = r.config.Replica.Read(func(view *replica.View) error {
		descriptors = nil
		for _, successor := range successors {
			descriptor, err := view.ResolveFileDescriptor(successor.DirectoryID, successor.Metadata)
			if err != nil {
				return err
			}
			descriptors = append(descriptors, descriptor)
		}
		return nil
	})
	return descriptors, err
}

// getCurrentDescriptor returns the descriptor that a live or removed directory has at this site.
func (r *Reader) getCurrentDescriptor(directoryID uint64) (descriptor []byte, err error) {
	err = r.config.Replica.Read(func(view *replica.View) (err error) {
		descriptor, err = view.ResolveDirectoryDescriptor(directoryID)
		return err
	})
	return descriptor, err
}

// listAccessLimits returns the descriptors that limit the access to a version with successors.
func (r *Reader) listAccessLimits(successors []Successor) ([][]byte, error) {
	descriptors, err := r.listCurrentDescriptors(successors)
	var visitedIDs []uint64
	for _, successor := range successors {
		if err == nil && successor.isDeleted && !slices.Contains(visitedIDs, successor.DirectoryID) {
			var limits [][]byte
			limits, err = r.ListDirectoryLimits(successor.DirectoryID)
			descriptors, visitedIDs = append(descriptors, limits...), append(visitedIDs, successor.DirectoryID)
		}
	}
	return descriptors, err
}

// ListDirectoryLimits returns the descriptors that limit the access to what was deleted in directoryID, whatever path that
// has now: its own and, if it is removed, those of its ancestors up to the first live one. A revocation on any of them has
// not reached what was already deleted.
func (r *Reader) ListDirectoryLimits(directoryID uint64) (descriptors [][]byte, err error) {
	err = r.config.Replica.Read(func(view *replica.View) error {
		directories, err := view.ListPathDirectories(directoryID)
		descriptors = nil
		for count := len(directories); count > 0 && err == nil; count-- {
			var descriptor []byte
			descriptor, err = merge.InheritAlongPath(directories[:count])
			if descriptors = append(descriptors, descriptor); !directories[count-1].IsRemoved {
				break
			}
		}
		return err
	})
	return descriptors, err
}

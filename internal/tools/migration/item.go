package migration

import (
	"errors"
	"fmt"
	"time"

	"sitefs/internal/filesystem/security"
	"sitefs/internal/server/smb/files/fscc"
	"sitefs/internal/server/smb/wire"
	"sitefs/internal/tools/migration/remote"
)

// writeTimeUncertainty covers coarse timestamps, and a server that updates the write time some seconds after a write.
const writeTimeUncertainty = 10 * time.Second

// item is one name of the source.
type item struct {
	parent *directory
	// entry has only the name if the source no longer lists it.
	entry remote.Entry
	// hasLookAlike is set if another source name has the same getNameKey.
	hasLookAlike bool
	// identity is that of the file that inspectSource has opened last.
	identity sourceIdentity
	// isDirect is set if the server's disk shows that no symbolic link leads to that file.
	isDirect bool
	// Each of these is set once the problem is reported.
	hasLinkFinding, hasConflictFinding bool
	// copied is nil until the item has a copy.
	copied *copyRecord
}

func (i *item) getSourcePath() string { return joinPath(i.parent.sourcePath, i.entry.Name) }

// getDestinationPath needs a copy.
func (i *item) getDestinationPath() string {
	return joinPath(i.parent.destinationPath, i.copied.DestinationName)
}

// String returns the path within the source share.
func (i *item) String() string { return "/" + i.getSourcePath() }

// inspectSource is inspectFile with the descriptor that the copy must have.
func (w *worker) inspectSource(subject *item) (*openFile, error) {
	file, err := inspectFile(w.source, subject.getSourcePath())
	if err != nil {
		return nil, fmt.Errorf("read the source: %w", err)
	}
	switch {
	case file.state.IsDirectory != subject.entry.IsDirectory():
		err = errChangedDuringRead
	case subject.hasLookAlike && (file.FileID == 0 || file.FileID != subject.entry.FileID):
		err = errors.New("the source may have opened another file with a similar name: rename one of them")
	case file.Info.Attributes&fscc.AttributeEncrypted != 0 && !file.state.IsDirectory:
		err = errors.New("the file is encrypted, and its copy would not be")
	case w.checksTraversal && !w.sourceNames.hasName(subject.getSourcePath(), file.FileID):
		err = errNewFileID
	case w.checksTraversal:
		subject.isDirect, err = w.inspectLocalLink(subject, file.FileID)
	}
	if err != nil {
		return nil, errors.Join(err, file.Close())
	}
	if subject.identity = file.getIdentity(); w.checksTraversal {
		w.convertDescriptor(subject, file)
	} else {
		file.Descriptor = normalizeDescriptor(file.Descriptor)
	}
	file.state.Descriptor = hashDescriptor(file.Descriptor)
	return file, nil
}

// convertDescriptor gives file the descriptor of its copy from a Unix server, and reports who loses access by that.
func (w *worker) convertDescriptor(subject *item, file *openFile) {
	reportTrustee := func(sid security.SID, format string) {
		if _, isReported := subject.parent.droppedTrustees.LoadOrStore(sid, true); !isReported {
			w.reportProblem(findingAccess, subject, format, sid)
		}
	}
	reported, isDirectory := file.Descriptor, file.state.IsDirectory
	unrestricted, _ := convertUnixDescriptor(reported, isDirectory, nil, func(sid security.SID) remote.AccountKind {
		kind := w.lookUpAccount(sid)
		if kind == remote.AccountUnknown {
			reportTrustee(sid, "the source does not say whether %s is a user or a group, so the lesser entry of this ACL may deny too much")
		}
		return kind
	})
	file.Descriptor, file.traversal = convertUnixDescriptor(reported, isDirectory, subject.parent.traversal, w.lookUpAccount)
	if hashDescriptor(unrestricted) != hashDescriptor(file.Descriptor) {
		subject.parent.hasRestrictedEntries.Store(true)
		for _, sid := range listDroppedTrustees(unrestricted, file.Descriptor, isDirectory, subject.parent.traversal) {
			reportTrustee(sid, "%s has no access to the copy, nor to others in its directory, whose ACL does not name it")
		}
	}
	if !subject.isDirect {
		w.restrictToOtherParents(subject, file)
	}
}

// newRecord returns a record which says that destinationName holds a copy of source.
func (w *worker) newRecord(subject *item, destinationName string, source, destination fileState) *copyRecord {
	isRecent := wire.TimeFromFileTime(source.Basic.WriteTime).After(subject.parent.listingTime.Add(-writeTimeUncertainty))
	copied := &copyRecord{copyState: copyState{source, destination, isRecent}, DestinationName: destinationName}
	if !source.IsDirectory {
		copied.Identity = subject.identity
	} else if subject.copied != nil { // planDirectory updates it.
		copied.sourceEvidence = subject.copied.sourceEvidence
	}
	return copied
}

// recordCopy stores the result of newRecord.
func (w *worker) recordCopy(subject *item, destinationName string, source, destination fileState) error {
	subject.copied = w.newRecord(subject, destinationName, source, destination)
	return w.records.putRecord(subject.parent.sourcePath, subject.entry.Name, subject.copied)
}

// reportOccupiedName reports that the name which subject should have at the destination holds other content.
func (m *Migration) reportOccupiedName(subject *item, occupiedName, usedName string) {
	if !subject.hasConflictFinding {
		subject.hasConflictFinding = true
		m.reportProblem(findingConflict, subject, "the destination's %q has other content and stays; the source's is %q", occupiedName, usedName)
	}
}

// tryNames calls tryName with each name that subject may have at the destination, until that reports that it has used the name.
func (w *worker) tryNames(subject *item, tryName func(name string, isListed bool) (isUsed bool, err error)) error {
	firstName, number := subject.parent.names.reserveNextName(subject.entry.Name, 0)
	for name := firstName; ; name, number = subject.parent.names.reserveNextName(subject.entry.Name, number) {
		_, isListed := subject.parent.destinationEntries[getNameKey(name)]
		isUsed, err := tryName(name, isListed)
		if remote.HasStatus(err, wire.StatusObjectNameCollision) { // It may be the result of an earlier attempt.
			isUsed, err = tryName(name, true)
		}
		if err != nil {
			return err
		}
		if isUsed && name != firstName {
			w.reportOccupiedName(subject, firstName, name)
		}
		if isUsed {
			return nil
		}
	}
}

func isNotFound(err error) bool {
	return remote.HasStatus(err, wire.StatusObjectNameNotFound, wire.StatusObjectPathNotFound)
}

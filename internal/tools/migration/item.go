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
	// copied is nil until the item has a copy.
	copied *copyRecord
}

func (i *item) getSourcePath() string { return joinPath(i.parent.sourcePath, i.entry.Name) }

// getDestinationPath needs a copy.
func (i *item) getDestinationPath() string {
	return joinPath(i.parent.destinationPath, i.copied.destinationName)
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
	}
	if err != nil {
		return nil, errors.Join(err, file.Close())
	}
	if reported := file.Descriptor; w.checksTraversal {
		file.Descriptor, file.traversal = convertUnixDescriptor(reported, file.state.IsDirectory, subject.parent.traversal)
		if unrestricted, _ := convertUnixDescriptor(reported, file.state.IsDirectory, nil); hashDescriptor(unrestricted) != hashDescriptor(file.Descriptor) {
			subject.parent.hasRestrictedEntries.Store(true)
			w.reportDroppedTrustees(subject, listDroppedTrustees(unrestricted, file.Descriptor, file.state.IsDirectory))
		}
	} else {
		file.Descriptor = normalizeDescriptor(reported)
	}
	file.state.Descriptor = hashDescriptor(file.Descriptor)
	return file, nil
}

func (w *worker) reportDroppedTrustees(subject *item, dropped []security.SID) {
	for _, sid := range dropped {
		if _, isReported := subject.parent.droppedTrustees.LoadOrStore(sid, true); !isReported {
			w.reportProblem(findingAccess, subject, "%s has no access to the copy, nor to others in its directory, whose ACL does not name it", sid)
		}
	}
}

// recordCopy stores that destinationName holds a copy of source.
func (w *worker) recordCopy(subject *item, destinationName string, source, destination fileState) error {
	isRecent := wire.TimeFromFileTime(source.Basic.WriteTime).After(subject.parent.listingTime.Add(-writeTimeUncertainty))
	subject.copied = &copyRecord{copyState{source, destination, isRecent}, destinationName}
	return w.records.putRecord(subject.parent.sourcePath, subject.entry.Name, subject.copied)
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
			w.reportProblem(findingConflict, subject, "the destination's %q has other content and stays; the source's is %q", firstName, name)
		}
		if isUsed {
			return nil
		}
	}
}

func isNotFound(err error) bool {
	return remote.HasStatus(err, wire.StatusObjectNameNotFound, wire.StatusObjectPathNotFound)
}

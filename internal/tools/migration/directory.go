package migration

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"sitefs/internal/filesystem/security"
	"sitefs/internal/server/smb/files/fscc"
	"sitefs/internal/server/smb/wire"
	"sitefs/internal/tools/migration/remote"
)

var (
	errDirectoryMissing = errors.New("the copy of the directory was deleted or renamed at the destination, and is not made again")
	errCycle            = errors.New("it leads to a directory that contains it, and is not followed")
)

// directory is a source directory with its copy. Its fields do not change once its entries are being copied.
type directory struct {
	// subject is nil above the root.
	subject                     *item
	sourcePath, destinationPath string
	// traversal decides who can reach the entries at the source. It is nil if everyone can.
	traversal            *security.ACL
	hasRestrictedEntries atomic.Bool
	// droppedTrustees holds the SIDs whose lost access has been reported for an entry.
	droppedTrustees sync.Map

	source        *openFile
	sourceEntries []remote.Entry
	// listingTime is by the source's clock, and precedes every read of an entry.
	listingTime time.Time
	// destinationEntries is keyed by getNameKey.
	destinationEntries map[string]remote.Entry
	names              *nameTable
}

// isWithin recognizes a cycle through a link that the server follows itself, as Samba does. File IDs
// can repeat across the file systems of a share, so the write time must match too.
func (d *directory) isWithin(other *openFile) bool {
	for ancestor := d; ancestor.subject != nil; ancestor = ancestor.subject.parent {
		if other.FileID != 0 && other.FileID == ancestor.source.FileID && other.state.Basic.WriteTime == ancestor.source.state.Basic.WriteTime {
			return true
		}
	}
	return false
}

// findRoot returns the item of the source's top directory, with a record. Its name is empty, and its parent has the same paths.
func (w *worker) findRoot() (*item, error) {
	above := &directory{sourcePath: w.config.Source.Path, destinationPath: w.config.Destination.Path}
	root := &item{parent: above}
	err := w.source.Update(above.sourcePath, security.FileReadAttributes, func(file *remote.File) (err error) {
		if root.entry.Info = file.Info; !file.Info.IsDirectory() {
			return errors.New("not a directory")
		}
		w.checksTraversal, err = file.IsServedBySamba()
		return err
	})
	if err == nil && w.checksTraversal {
		above.traversal, err = w.computeParentTraversal(above.sourcePath)
	}
	if err != nil {
		return nil, fmt.Errorf("open %s: %w", w.config.Source, err)
	}
	records, err := w.records.listRecords(above.sourcePath)
	if root.copied = records[""]; err != nil || root.copied != nil {
		return root, err
	}
	if err := w.adoptRoot(root); err != nil {
		return nil, fmt.Errorf("open %s: %w", w.config.Destination, err)
	}
	return root, nil
}

// computeParentTraversal returns the traversal of the directory that contains sourcePath, or nil for the share's root.
func (w *worker) computeParentTraversal(sourcePath string) (traversal *security.ACL, err error) {
	if sourcePath == "" {
		return nil, nil
	}
	names := strings.Split(sourcePath, "/")
	for count := range names {
		ancestor, metadata, err := w.source.OpenForReading(strings.Join(names[:count], "/"))
		if err != nil {
			return nil, err
		}
		if err := ancestor.Close(); err != nil {
			return nil, err
		}
		_, traversal = convertUnixDescriptor(metadata.Descriptor, true, traversal)
	}
	return traversal, nil
}

// adoptRoot creates the destination, or records an existing one. An empty one counts as unchanged, so it gets the source's descriptor.
func (w *worker) adoptRoot(root *item) error {
	existing, err := inspectFile(w.destination, root.parent.destinationPath)
	if isNotFound(err) {
		return w.createDirectory(root, "")
	} else if err != nil {
		return err
	}
	entries, err := existing.List()
	if err := cmp.Or(err, existing.Close()); err != nil {
		return err
	}
	if len(entries) > 0 {
		return w.recordForeignDirectory(root, "")
	}
	return w.recordCopy(root, "", existing.state, existing.state)
}

func (w *worker) createDirectory(subject *item, name string) error {
	source, err := w.inspectSource(subject)
	if err != nil {
		return err
	}
	defer source.Close()
	created, err := w.destination.Open(joinPath(subject.parent.destinationPath, name), remote.OpenOptions{
		Disposition: remote.CreateNew, IsDirectory: true, Descriptor: source.encodeDescriptor(), ExtendedAttributes: source.ExtendedAttributes,
	})
	if err != nil {
		return fmt.Errorf("create the directory: %w", err)
	}
	// The record has no descriptor yet, so that mergeDirectory verifies it.
	return cmp.Or(created.Close(), w.recordForeignDirectory(subject, name))
}

// recordForeignDirectory records a directory whose descriptor, and named streams if it has any, the migration must not replace.
func (w *worker) recordForeignDirectory(subject *item, name string) error {
	unknown := fileState{IsDirectory: true, Content: contentState{Streams: hashBytes(nil)}}
	return w.recordCopy(subject, name, unknown, unknown)
}

// addDirectory creates the copy of a directory, or merges it into an existing one.
func (w *worker) addDirectory(subject *item) error {
	return w.tryNames(subject, func(name string, isListed bool) (bool, error) {
		if isListed {
			existing, err := w.destination.Open(joinPath(subject.parent.destinationPath, name), remote.OpenOptions{IsDirectory: true})
			switch {
			case err == nil:
				return true, cmp.Or(existing.Close(), w.recordForeignDirectory(subject, name))
			case remote.HasStatus(err, wire.StatusNotADirectory):
				return false, nil
			case !isNotFound(err):
				return false, err
			}
		}
		return true, w.createDirectory(subject, name)
	})
}

// openDirectory lists a directory at both ends, after it has given the copy its descriptor and named streams.
func (w *worker) openDirectory(subject *item) (*directory, error) {
	opened := &directory{subject: subject, sourcePath: subject.getSourcePath(), listingTime: w.source.GetServerTime(), names: newNameTable()}
	source, err := w.inspectSource(subject)
	if err != nil {
		return nil, err
	}
	if opened.source = source; subject.parent.isWithin(source) {
		return nil, errors.Join(errCycle, source.Close())
	}
	opened.sourceEntries, err = source.List()
	if err := cmp.Or(err, source.Close()); err != nil {
		return nil, fmt.Errorf("list the source: %w", err)
	}
	// A directory that changes during a listing can repeat a name.
	slices.SortFunc(opened.sourceEntries, func(a, b remote.Entry) int { return strings.Compare(a.Name, b.Name) })
	opened.sourceEntries = slices.CompactFunc(opened.sourceEntries, func(a, b remote.Entry) bool { return a.Name == b.Name })
	opened.traversal = source.traversal
	if subject.copied == nil {
		if err := w.addDirectory(subject); err != nil {
			return nil, err
		}
	}
	opened.destinationPath = subject.getDestinationPath()
	destination, err := inspectFile(w.destination, opened.destinationPath)
	if isNotFound(err) {
		return nil, errDirectoryMissing
	} else if err != nil {
		return nil, fmt.Errorf("open the copy: %w", err)
	}
	defer destination.Close()
	if !destination.state.IsDirectory {
		return nil, errDirectoryMissing
	}
	if opened.destinationEntries, err = w.listDestination(destination.File, opened.destinationPath); err != nil {
		return nil, fmt.Errorf("list the copy: %w", err)
	}
	return opened, w.mergeDirectory(subject, source, destination)
}

// listDestination removes the unfinished copies of earlier runs, and returns the other entries by getNameKey.
func (w *worker) listDestination(destination *remote.File, path string) (map[string]remote.Entry, error) {
	entries, err := destination.List()
	entriesByKey := make(map[string]remote.Entry, len(entries))
	temporaryPrefix := w.getTemporaryPrefix()
	for _, entry := range entries {
		if !strings.HasPrefix(entry.Name, temporaryPrefix) {
			entriesByKey[getNameKey(entry.Name)] = entry
		} else if err := w.removePath(joinPath(path, entry.Name)); err != nil && !isNotFound(err) {
			return nil, err
		}
	}
	return entriesByKey, err
}

// mergeDirectory applies a changed descriptor and changed named streams of source to the copy, unless those were changed there too.
func (w *worker) mergeDirectory(subject *item, source, destination *openFile) error {
	recorded := *subject.copied
	if _, err := w.mergeDescriptor(subject, source, destination.state, &recorded.copyState); err != nil {
		return err
	}
	switch streams, currentStreams := source.state.Content.Streams, destination.state.Content.Streams; {
	case streams == recorded.Source.Content.Streams:
	case streams != currentStreams && currentStreams != recorded.Destination.Content.Streams:
		w.reportProblem(findingConflict, subject, "the destination has other named streams, which stay")
	default:
		if err := w.writeStreams(subject.getDestinationPath(), source.streams, destination.StreamNames); err != nil {
			return err
		}
		recorded.Source.Content.Streams, recorded.Destination.Content.Streams = streams, streams
	}
	recorded.Destination.Content.ExtendedAttributes = destination.state.Content.ExtendedAttributes
	if recorded == *subject.copied {
		return nil
	}
	return w.recordCopy(subject, recorded.destinationName, recorded.Source, recorded.Destination)
}

// finishDirectory sets the times and attributes of the copy, after the changes of its entries that advance those times.
func (w *worker) finishDirectory(finished *directory) error {
	return w.destination.Update(finished.destinationPath, security.FileWriteAttributes, func(file *remote.File) error {
		if (basicState{file.Info.Attributes & copiedAttributes, file.Info.CreationTime, file.Info.WriteTime}) == finished.source.state.Basic {
			return nil
		}
		basic := finished.source.getBasic()
		basic.Attributes = finished.source.state.Basic.Attributes | fscc.AttributeDirectory
		return file.SetBasic(basic)
	})
}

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
	// local is nil unless Migration.localShare is set.
	local *localDirectory
	// evidence precedes the listing.
	evidence sourceEvidence
	// ambiguousNames holds the names that the source lists for several files.
	ambiguousNames map[string]bool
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
	err := w.source.Update(above.sourcePath, security.FileReadAttributes, func(file *remote.File) error {
		if root.entry.Info = file.Info; !file.Info.IsDirectory() {
			return errors.New("not a directory")
		}
		return nil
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
		_, traversal = convertUnixDescriptor(metadata.Descriptor, true, traversal, w.lookUpAccount)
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
	listing, err := existing.List()
	if err := cmp.Or(err, existing.Close()); err != nil {
		return err
	}
	if len(listing.Entries) > 0 {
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
	path := joinPath(subject.parent.destinationPath, name)
	// The record has no descriptor of the source yet, so that mergeDirectory verifies that of the copy.
	created := w.newRecord(subject, name, unknownDirectory, unknownDirectory)
	created.Destination.Descriptor, created.Destination.Content.ExtendedAttributes = source.state.Descriptor, source.state.Content.ExtendedAttributes
	return w.applyChange(subject, &change{Path: path, After: source.takeSnapshot(), Record: created}, func() error {
		file, err := w.destination.Open(path, remote.OpenOptions{
			Disposition: remote.CreateNew, IsDirectory: true, Descriptor: source.encodeDescriptor(), ExtendedAttributes: source.ExtendedAttributes,
		})
		if err != nil {
			return fmt.Errorf("create the directory: %w", err)
		}
		return file.Close()
	})
}

// unknownDirectory matches no descriptor, and only a directory without named streams.
var unknownDirectory = fileState{IsDirectory: true, Content: contentState{Streams: hashBytes(nil)}}

// recordForeignDirectory records a directory whose descriptor, and named streams if it has any, the migration must not replace.
func (w *worker) recordForeignDirectory(subject *item, name string) error {
	return w.recordCopy(subject, name, unknownDirectory, unknownDirectory)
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
	if err := w.settleChange(subject); err != nil {
		return nil, err
	}
	source, err := w.inspectSource(subject)
	if err != nil {
		return nil, err
	}
	if opened.source = source; subject.parent.isWithin(source) {
		return nil, errors.Join(errCycle, source.Close())
	}
	identity := source.getIdentity()
	if w.localShare != nil {
		if opened.local, err = w.localShare.readDirectory(subject); err != nil {
			return nil, errors.Join(fmt.Errorf("list the server's disk: %w", err), source.Close())
		}
	}
	listing, err := source.List()
	if err := cmp.Or(err, source.Close()); err != nil {
		return nil, fmt.Errorf("list the source: %w", err)
	}
	if w.localShare != nil {
		if err := w.localShare.compareListing(opened.local, listing.Entries); err != nil {
			return nil, fmt.Errorf("list the server's disk: %w", err)
		}
	}
	opened.sourceEntries, opened.ambiguousNames = mergeEqualNames(listing.Entries)
	opened.evidence = sourceEvidence{Identity: identity, IsLink: w.checksTraversal && opened.isLink(listing.ParentID)}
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

// mergeEqualNames returns one entry for each name. A directory that changes during a listing can repeat an entry,
// but Samba also gives one 8.3 name to several files. Those names are ambiguous.
func mergeEqualNames(entries []remote.Entry) (merged []remote.Entry, ambiguousNames map[string]bool) {
	ambiguousNames = map[string]bool{}
	slices.SortStableFunc(entries, func(a, b remote.Entry) int { return strings.Compare(a.Name, b.Name) })
	return slices.CompactFunc(entries, func(a, b remote.Entry) bool {
		if a.Name == b.Name && (a.FileID == 0 || a.FileID != b.FileID) {
			ambiguousNames[a.Name] = true
		}
		return a.Name == b.Name
	}), ambiguousNames
}

// listDestination removes the unfinished copies of earlier runs, and returns the other entries by getNameKey.
func (w *worker) listDestination(destination *remote.File, path string) (map[string]remote.Entry, error) {
	listing, err := destination.List()
	entriesByKey := make(map[string]remote.Entry, len(listing.Entries))
	temporaryPrefix := w.getTemporaryPrefix()
	for _, entry := range listing.Entries {
		if !strings.HasPrefix(entry.Name, temporaryPrefix) {
			entriesByKey[getNameKey(entry.Name)] = entry
		} else if err := w.removePath(joinPath(path, entry.Name)); err != nil && !isNotFound(err) {
			return nil, err
		}
	}
	return entriesByKey, err
}

// mergeDirectory applies the changed descriptor, named streams and extended attributes of source to the copy, unless those were changed there too.
func (w *worker) mergeDirectory(subject *item, source, destination *openFile) error {
	recorded := *subject.copied
	if _, err := w.mergeDescriptor(subject, source, destination, &recorded.copyState); err != nil {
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
	if err := w.mergeExtendedAttributes(subject, source, destination, &recorded.copyState); err != nil {
		return err
	}
	if recorded == *subject.copied {
		return nil
	}
	return w.recordCopy(subject, recorded.DestinationName, recorded.Source, recorded.Destination)
}

// mergeExtendedAttributes gives the copy of a directory the changed extended attributes of source, unless its own were changed too. It updates recorded.
func (w *worker) mergeExtendedAttributes(subject *item, source, destination *openFile, recorded *copyState) error {
	emptyDigest := hashExtendedAttributes(nil) // unknownDirectory has a zero digest.
	attributes, currentAttributes := source.state.Content.ExtendedAttributes, destination.state.Content.ExtendedAttributes
	switch {
	case attributes == currentAttributes:
	case attributes == cmp.Or(recorded.Source.Content.ExtendedAttributes, emptyDigest):
		return nil
	case currentAttributes != cmp.Or(recorded.Destination.Content.ExtendedAttributes, emptyDigest):
		w.reportProblem(findingConflict, subject, "the destination has other extended attributes, which stay")
		return nil
	default:
		if err := w.writeExtendedAttributes(subject.getDestinationPath(), source.ExtendedAttributes, destination.ExtendedAttributes); err != nil {
			return fmt.Errorf("set the extended attributes of the copy: %w", err)
		}
	}
	recorded.Source.Content.ExtendedAttributes, recorded.Destination.Content.ExtendedAttributes = attributes, attributes
	return nil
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

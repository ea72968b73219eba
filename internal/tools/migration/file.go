package migration

import (
	"errors"
	"fmt"

	"sitefs/internal/filesystem/security"
)

// errDestinationChanged means that the copy was changed while its replacement was written.
var errDestinationChanged = fmt.Errorf("destination: %w", errChangedDuringRead)

// syncFile brings the copy of a file up to date.
func (w *worker) syncFile(subject *item) error {
	if subject.copied == nil {
		return w.addFile(subject)
	}
	source, err := w.inspectSource(subject)
	if err != nil {
		return err
	}
	defer source.Close()
	recorded := subject.copied
	hasSameData := source.state.Content.Size == recorded.Source.Content.Size && source.state.Basic.WriteTime == recorded.Source.Basic.WriteTime
	if hasSameData && !recorded.WasRecentlyWritten && !w.config.ReadsContent {
		source.state.Content.Data = recorded.Source.Content.Data
	} else if err := source.readData(nil); err != nil {
		return fmt.Errorf("read the source: %w", err)
	}
	if source.state == recorded.Source && !w.config.ReadsContent {
		listed, isListed := subject.parent.destinationEntries[getNameKey(recorded.destinationName)]
		if isListed && listed.Size == recorded.Destination.Content.Size && listed.WriteTime == recorded.Destination.Basic.WriteTime {
			w.addProgress(&w.progress.UnchangedCount, 1)
			if !recorded.WasRecentlyWritten {
				return nil
			}
			return w.recordCopy(subject, recorded.destinationName, recorded.Source, recorded.Destination)
		}
	}
	return w.updateFile(subject, source)
}

// updateFile applies the changes of source, whose state is complete, to the parts of the copy that are as recorded.
func (w *worker) updateFile(subject *item, source *openFile) error {
	recorded := *subject.copied
	current, err := readState(w.destination, subject.getDestinationPath())
	hasNewContent := source.state.Content != recorded.Source.Content
	switch isMissing := isNotFound(err) || current.IsDirectory; {
	case isMissing && hasNewContent:
		return w.addFile(subject)
	case isMissing:
		w.reportProblem(findingMissing, subject, "its copy %q was deleted or renamed at the destination, and is not made again", recorded.destinationName)
		return nil
	case err != nil:
		return fmt.Errorf("read the copy: %w", err)
	}
	needsContent := hasNewContent && source.state.Content != current.Content
	if needsContent && current == recorded.Destination {
		return w.replaceFile(subject)
	}
	if !needsContent {
		recorded.Source.Content = source.state.Content
	}
	if source.state.Content == current.Content {
		recorded.Destination.Content = current.Content
	}
	isUpdated, err := w.mergeMetadata(subject, source, current, &recorded.copyState)
	if err != nil {
		return err
	}
	if needsContent {
		return w.addFile(subject)
	}
	if current.Content != source.state.Content {
		w.reportNote(findingChanged, subject.String(), "its copy has other content, which stays")
	}
	if isUpdated {
		w.addProgress(&w.progress.UpdatedCount, 1)
	} else {
		w.addProgress(&w.progress.UnchangedCount, 1)
	}
	return w.recordCopy(subject, recorded.destinationName, recorded.Source, recorded.Destination)
}

// mergeMetadata is mergeDescriptor, and also sets times and attributes. Those belong to the content, so a copy with other content keeps its own.
func (w *worker) mergeMetadata(subject *item, source *openFile, current fileState, recorded *copyState) (isUpdated bool, err error) {
	if isUpdated, err = w.mergeDescriptor(subject, source, current, recorded); err != nil {
		return false, err
	}
	isAsRecorded := current.Content == source.state.Content && current.Basic == recorded.Destination.Basic
	if isAsRecorded && source.state.Basic != recorded.Source.Basic {
		if err := w.setBasic(subject.getDestinationPath(), source.getBasic()); err != nil {
			return false, err
		}
		isUpdated, current.Basic = true, source.state.Basic
	}
	if recorded.Source.Basic = source.state.Basic; current.Basic == source.state.Basic {
		recorded.Destination.Basic = current.Basic
	}
	return isUpdated, nil
}

// mergeDescriptor gives the copy a changed descriptor of source, unless its own was changed too. It updates recorded.
func (w *worker) mergeDescriptor(subject *item, source *openFile, current fileState, recorded *copyState) (isUpdated bool, err error) {
	switch source.state.Descriptor {
	case current.Descriptor:
	case recorded.Source.Descriptor:
		w.reportNote(findingChanged, subject.String(), "its copy has another owner or ACL, which stays")
		return false, nil
	default:
		if current.Descriptor != recorded.Destination.Descriptor {
			w.reportProblem(findingConflict, subject, "the destination has another owner or ACL, which stays")
			return false, nil
		}
		if err := w.setDescriptor(subject.getDestinationPath(), source.encodeDescriptor()); err != nil {
			return false, fmt.Errorf("set the ACL of the copy: %w", err)
		}
		isUpdated = true
	}
	recorded.Source.Descriptor, recorded.Destination.Descriptor = source.state.Descriptor, source.state.Descriptor
	return isUpdated, nil
}

// replaceFile replaces a copy that is as recorded.
func (w *worker) replaceFile(subject *item) error {
	source, err := w.inspectSource(subject)
	if err != nil {
		return err
	}
	name := subject.copied.destinationName
	// A save between this check and the rename gets a conflict copy from the gateway, like any other that this device has not loaded.
	copied, err := w.writeCopy(source, subject.parent.destinationPath, name, func(path string) error {
		replaced, err := inspectFile(w.destination, path)
		if err != nil {
			return err
		}
		if err := replaced.Close(); err != nil || replaced.state != subject.copied.Destination.withoutData() {
			return errors.Join(err, errDestinationChanged)
		}
		if replaced.state.Descriptor != source.state.Descriptor { // Neither content may get the other's descriptor.
			closed := security.Descriptor{Control: security.ControlDACLPresent | security.ControlDACLProtected, DACL: &security.ACL{}}
			if err := w.setDescriptor(path, closed.Encode()); err != nil {
				return err
			}
		}
		return w.destination.Update(path, security.FileWriteAttributes, clearReadOnly)
	})
	if err != nil {
		return err
	}
	return w.recordCopy(subject, name, source.state, copied)
}

// addFile copies a file to a free name, or finds that an earlier run has done so without recording it.
func (w *worker) addFile(subject *item) error {
	return w.tryNames(subject, func(name string, isListed bool) (bool, error) {
		source, err := w.inspectSource(subject)
		if err != nil {
			return false, err
		}
		defer source.Close()
		if isListed {
			existing, err := readState(w.destination, joinPath(subject.parent.destinationPath, name))
			if err == nil {
				return w.adoptFile(subject, source, name, existing)
			} else if !isNotFound(err) {
				return false, fmt.Errorf("read %q at the destination: %w", name, err)
			}
		}
		copied, err := w.writeCopy(source, subject.parent.destinationPath, name, nil)
		if err != nil {
			return false, err
		}
		return true, w.recordCopy(subject, name, source.state, copied)
	})
}

// adoptFile takes an existing file for the copy of source if it has the same content and descriptor.
func (w *worker) adoptFile(subject *item, source *openFile, name string, existing fileState) (isAdopted bool, err error) {
	if existing.IsDirectory || existing.Descriptor != source.state.Descriptor || existing.withoutData().Content != source.state.Content {
		return false, nil
	}
	if err := source.readData(nil); err != nil || existing.Content != source.state.Content {
		return false, err
	}
	if checkCopy(source.state, existing) != nil { // The run may have ended between the rename and this request.
		if err := w.setBasic(joinPath(subject.parent.destinationPath, name), source.getBasic()); err != nil {
			return false, err
		}
		existing.Basic = source.state.Basic
	}
	w.addProgress(&w.progress.UnchangedCount, 1)
	return true, w.recordCopy(subject, name, source.state, existing)
}

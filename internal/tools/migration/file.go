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
	if err := w.settleChange(subject); err != nil {
		return err
	}
	if subject.copied == nil {
		return w.addFile(subject)
	}
	source, err := w.inspectSource(subject)
	if err != nil {
		return err
	}
	defer source.Close()
	recorded := subject.copied
	// Only a file of which nothing else has changed is taken to have the same data. So no descriptor is ever set without a comparison.
	isCertain := recorded.sourceEvidence == sourceEvidence{Identity: subject.identity} && !recorded.WasRecentlyWritten
	if isCertain && source.state == recorded.Source.withoutData() && w.config.IsQuick {
		w.addProgress(&w.progress.UnreadCount, 1)
		source.state.Content.Data = recorded.Source.Content.Data
	} else if err := source.readData(nil); err != nil {
		return fmt.Errorf("read the source: %w", err)
	}
	if source.state == recorded.Source && !w.config.ReadsContent {
		listed, isListed := subject.parent.destinationEntries[getNameKey(recorded.DestinationName)]
		if isListed && listed.Size == recorded.Destination.Content.Size && listed.WriteTime == recorded.Destination.Basic.WriteTime {
			w.addProgress(&w.progress.UnchangedCount, 1)
			if isCertain {
				return nil
			}
			return w.recordCopy(subject, recorded.DestinationName, recorded.Source, recorded.Destination)
		}
	}
	return w.updateFile(subject, source)
}

// updateFile applies the changes of source, whose state is complete, to the parts of the copy that are as recorded.
func (w *worker) updateFile(subject *item, source *openFile) error {
	recorded := *subject.copied
	destination, err := readFile(w.destination, subject.getDestinationPath())
	hasNewContent := source.state.Content != recorded.Source.Content
	switch isMissing := isNotFound(err) || err == nil && destination.state.IsDirectory; {
	case isMissing && hasNewContent:
		return w.addFile(subject)
	case isMissing:
		w.reportProblem(findingMissing, subject, "its copy %q was deleted or renamed at the destination, and is not made again", recorded.DestinationName)
		return nil
	case err != nil:
		return fmt.Errorf("read the copy: %w", err)
	}
	current := destination.state
	needsContent := hasNewContent && source.state.Content != current.Content
	if needsContent && current == recorded.Destination {
		return w.replaceFile(subject, destination)
	}
	if !needsContent {
		recorded.Source.Content = source.state.Content
	}
	if source.state.Content == current.Content {
		recorded.Destination.Content = current.Content
	}
	isUpdated, err := w.mergeMetadata(subject, source, destination, &recorded.copyState)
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
	return w.recordCopy(subject, recorded.DestinationName, recorded.Source, recorded.Destination)
}

// mergeMetadata is mergeDescriptor, and also sets times and attributes. Those belong to the content, so a copy with other content keeps its own.
func (w *worker) mergeMetadata(subject *item, source, destination *openFile, recorded *copyState) (isUpdated bool, err error) {
	if isUpdated, err = w.mergeDescriptor(subject, source, destination, recorded); err != nil {
		return false, err
	}
	current := destination.state
	isAsRecorded := current.Content == source.state.Content && current.Basic == recorded.Destination.Basic
	needsBasic := isAsRecorded && source.state.Basic != recorded.Source.Basic
	if recorded.Source.Basic = source.state.Basic; needsBasic || current.Basic == source.state.Basic {
		recorded.Destination.Basic = source.state.Basic
	}
	if !needsBasic {
		return isUpdated, nil
	}
	after := destination.takeSnapshot()
	after.State.Basic, after.Basic = source.state.Basic, source.getBasic()
	return true, w.changeMetadata(subject, destination, after, *recorded, func(path string) error { return w.setBasic(path, after.Basic) })
}

// mergeDescriptor gives the copy a changed descriptor of source, unless its own was changed too, or the new one would
// disclose other content than that of source. It updates recorded and destination.
func (w *worker) mergeDescriptor(subject *item, source, destination *openFile, recorded *copyState) (isUpdated bool, err error) {
	current := destination.state
	switch descriptor := source.state.Descriptor; {
	case descriptor == current.Descriptor:
	case descriptor == recorded.Source.Descriptor:
		w.reportNote(findingChanged, subject.String(), "its copy has another owner or ACL, which stays")
		return false, nil
	case current.Descriptor != recorded.Destination.Descriptor:
		w.reportProblem(findingConflict, subject, "the destination has another owner or ACL, which stays")
		return false, nil
	case !current.IsDirectory && current.Content != source.state.Content && !isNarrowing(destination.Descriptor, source.Descriptor):
		w.reportProblem(findingConflict, subject, "the destination has other content, so it keeps its owner and ACL, although the source's now grant more")
		return false, nil
	default:
		isUpdated = true
	}
	recorded.Source.Descriptor, recorded.Destination.Descriptor = source.state.Descriptor, source.state.Descriptor
	if !isUpdated {
		return false, nil
	}
	after := destination.takeSnapshot()
	after.State.Descriptor, after.Descriptor = source.state.Descriptor, source.encodeDescriptor()
	if err := w.changeMetadata(subject, destination, after, *recorded, func(path string) error { return w.setDescriptor(path, after.Descriptor) }); err != nil {
		return false, fmt.Errorf("set the ACL of the copy: %w", err)
	}
	destination.Descriptor, destination.state.Descriptor = source.Descriptor, source.state.Descriptor
	return true, nil
}

// changeMetadata is applyChange for a copy that keeps its name and its content.
func (w *worker) changeMetadata(subject *item, destination *openFile, after *snapshot, recorded copyState, apply func(path string) error) error {
	path, updated := subject.getDestinationPath(), *subject.copied
	if updated.copyState = recorded; !recorded.Source.IsDirectory {
		updated.Identity = sourceIdentity{} // The data is compared again if the file's other changes are interrupted.
	}
	return w.applyChange(subject, &change{Path: path, Before: destination.takeSnapshot(), After: after, Record: &updated}, func() error { return apply(path) })
}

// replaceFile replaces a copy that is as recorded.
func (w *worker) replaceFile(subject *item, replaced *openFile) error {
	source, err := w.inspectSource(subject)
	if err != nil {
		return err
	}
	return w.writeCopy(subject, source, subject.copied.DestinationName, replaced)
}

// prepareReplacement lets source be renamed onto path, which holds replaced.
func (w *worker) prepareReplacement(path string, source, replaced *openFile) error {
	if replaced.state.Descriptor != source.state.Descriptor { // Neither content may get the other's descriptor.
		if err := w.setDescriptor(path, closedDescriptor.Encode()); err != nil {
			return err
		}
	}
	return w.destination.Update(path, security.FileWriteAttributes, clearReadOnly)
}

// checkUnchanged fails unless path still holds expected. A save between this check and a rename onto path gets a conflict
// copy from the gateway, like any other that this device has not loaded.
func (w *worker) checkUnchanged(path string, expected *openFile) error {
	current, err := inspectFile(w.destination, path)
	if err != nil {
		return err
	}
	if err := current.Close(); err != nil || current.state != expected.state.withoutData() {
		return errors.Join(err, errDestinationChanged)
	}
	return nil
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
			existing, err := readFile(w.destination, joinPath(subject.parent.destinationPath, name))
			if err == nil {
				return w.adoptFile(subject, source, name, existing.state)
			} else if !isNotFound(err) {
				return false, fmt.Errorf("read %q at the destination: %w", name, err)
			}
		}
		return true, w.writeCopy(subject, source, name, nil)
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

package migration

import (
	"encoding/json"
	"errors"
	"fmt"

	"sitefs/internal/filesystem/security"
	"sitefs/internal/server/smb/files/fscc"
	"sitefs/internal/storage/kv"
	"sitefs/internal/tools/migration/remote"
)

// No key of a record begins with a slash.
const (
	// changePrefix precedes the key of a record, and holds a change.
	changePrefix = "/change/"
	// deletedPrefix precedes a path of the destination, and holds the snapshot of the last copy that was deleted there.
	deletedPrefix = "/deleted/"
)

// change is a modification of one path of the destination, which takes several requests. It is stored before the first,
// so that whoever finds it can tell its effects from a user's, and complete or undo them.
type change struct {
	SourceDirectory, SourceName, Path string
	// Before is nil for the first creation of a path, and After for a deletion.
	Before, After *snapshot
	// Record applies once the change is complete. It is nil for a deletion.
	Record *copyRecord
}

// snapshot is the state of a file, with what it takes to restore its metadata.
type snapshot struct {
	State      fileState
	Descriptor []byte
	Basic      remote.Basic
}

func (f *openFile) takeSnapshot() *snapshot {
	return &snapshot{f.state, f.encodeDescriptor(), f.getBasic()}
}

func (s *snapshot) hasContentOf(other fileState) bool {
	return s != nil && s.State.IsDirectory == other.IsDirectory && (other.IsDirectory || s.State.Content == other.Content)
}

// closedDescriptor admits nobody. A file has it only while it is replaced by one with another descriptor.
var closedDescriptor = security.Descriptor{Control: security.ControlDACLPresent | security.ControlDACLProtected, DACL: &security.ACL{}}

func (f *openFile) hasClosedDescriptor() bool {
	return f.Descriptor.Control&security.ControlDACLProtected != 0 && f.Descriptor.DACL != nil && len(f.Descriptor.DACL.Entries) == 0
}

func makeChangeKey(sourceDirectory, name string) []byte {
	return append([]byte(changePrefix), makeRecordKey(sourceDirectory, name)...)
}

func makeDeletedKey(path string) []byte { return []byte(deletedPrefix + getNameKey(path)) }

// applyChange stores pending, calls apply, and then gives subject its new record. apply may amend pending.Record.
func (w *worker) applyChange(subject *item, pending *change, apply func() error) error {
	pending.SourceDirectory, pending.SourceName = subject.parent.sourcePath, subject.entry.Name
	err := w.records.putJSON(makeChangeKey(pending.SourceDirectory, pending.SourceName), pending)
	if err == nil && pending.After == nil && !pending.Before.State.IsDirectory {
		err = w.records.putJSON(makeDeletedKey(pending.Path), pending.Before)
	}
	if err == nil {
		err = wrapRecordsError(w.records.Sync())
	}
	if err != nil {
		return err
	}
	if err := apply(); err != nil {
		return errors.Join(err, ignoreCleanupError(w.settleChange(subject)))
	}
	return w.endChange(subject, pending, true)
}

func (w *worker) endChange(subject *item, ended *change, isComplete bool) error {
	var batch kv.Batch
	batch.Delete(makeChangeKey(ended.SourceDirectory, ended.SourceName))
	if isComplete {
		if err := addRecord(&batch, ended.SourceDirectory, ended.SourceName, ended.Record); err != nil {
			return err
		}
		subject.copied = ended.Record
	}
	return w.records.writeBatch(&batch)
}

// listInterruptedItems returns the items that have a stored change. They have only their source paths.
func (s *recordStore) listInterruptedItems() (items []*item, err error) {
	var decodeErr error
	err = s.Scan([]byte(changePrefix), kv.PrefixEnd([]byte(changePrefix)), func(_, value []byte) bool {
		var stored change
		decodeErr = json.Unmarshal(value, &stored)
		items = append(items, &item{parent: &directory{sourcePath: stored.SourceDirectory}, entry: remote.Entry{Name: stored.SourceName}})
		return decodeErr == nil
	})
	return items, wrapRecordsError(errors.Join(err, decodeErr))
}

// settleChange completes or undoes the stored change of subject, if there is one.
func (w *worker) settleChange(subject *item) error {
	var pending *change
	if err := w.records.getJSON(makeChangeKey(subject.parent.sourcePath, subject.entry.Name), &pending); err != nil || pending == nil {
		return err
	}
	current, err := readFile(w.destination, pending.Path)
	isComplete := pending.After == nil
	if err == nil {
		if isComplete = pending.hasTakenEffect(current); isComplete {
			err = w.completeChange(pending, current)
		} else if pending.Before != nil {
			err = w.undoChange(pending, current)
		}
	}
	if err != nil && !isNotFound(err) {
		return fmt.Errorf("settle an interrupted change of %q: %w", "/"+pending.Path, err)
	}
	return w.endChange(subject, pending, isComplete)
}

func (c *change) hasTakenEffect(current *openFile) bool {
	if !c.After.hasContentOf(current.state) {
		return false
	}
	// A gateway may give a replacement the descriptor of the file that it replaces.
	isReplacement := c.Before != nil && !c.Before.hasContentOf(current.state)
	return current.state.Descriptor == c.After.State.Descriptor || isReplacement && (current.hasClosedDescriptor() || current.state.Descriptor == c.Before.State.Descriptor)
}

func (w *worker) completeChange(pending *change, current *openFile) error {
	if current.state.Descriptor != pending.After.State.Descriptor {
		if err := w.setDescriptor(pending.Path, pending.After.Descriptor); err != nil {
			return err
		}
	}
	if current.state.IsDirectory || current.state.Basic == pending.After.State.Basic {
		return nil
	}
	return w.setBasic(pending.Path, pending.After.Basic)
}

func (w *worker) undoChange(pending *change, current *openFile) error {
	before := pending.Before
	if current.hasClosedDescriptor() && current.state.Descriptor != before.State.Descriptor && pending.After != nil && !pending.After.hasContentOf(before.State) {
		if err := w.setDescriptor(pending.Path, before.Descriptor); err != nil {
			return err
		}
	}
	const ownAttributes = fscc.AttributeReadOnly | fscc.AttributeArchive // A change can leave these altered.
	if altered := current.state.Basic.Attributes ^ before.State.Basic.Attributes; !before.hasContentOf(current.state) || altered == 0 || altered&^ownAttributes != 0 {
		return nil
	}
	return w.setBasic(pending.Path, remote.Basic{Attributes: before.Basic.Attributes})
}

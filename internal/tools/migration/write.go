package migration

import (
	"cmp"
	"crypto/rand"
	"errors"
	"fmt"
	"slices"

	"sitefs/internal/filesystem/security"
	"sitefs/internal/server/smb/files/fscc"
	"sitefs/internal/server/smb/wire"
	"sitefs/internal/tools/migration/remote"
)

// This file writes to the destination. Its callers decide whether that is allowed.

const (
	readDataAccess   = security.FileReadData
	descriptorAccess = security.WriteDAC | security.WriteOwner | security.FileWriteAttributes
	removalAccess    = security.Delete | security.FileWriteAttributes
)

// getTemporaryPrefix begins the names of this migration's unfinished copies, which a later run removes.
func (m *Migration) getTemporaryPrefix() string {
	return fmt.Sprintf(".sitefs-migrate-%x-", m.config.Destination.ClientGUID[:4])
}

// writeCopy copies source, which it closes, to name in the directory of subject, and records that. replaced is nil for a free name.
// The name never shows part of a file, and no byte is ever stored under another descriptor than that of source.
func (w *worker) writeCopy(subject *item, source *openFile, name string, replaced *openFile) (err error) {
	defer source.Close()
	path := joinPath(subject.parent.destinationPath, name)
	var previous *snapshot
	if replaced != nil {
		previous = replaced.takeSnapshot()
	} else if err := w.records.getJSON(makeDeletedKey(path), &previous); err != nil {
		return err
	}
	// A small new file is one save at the gateway. Any other takes several, under a temporary name. So does one
	// that follows a deleted copy, which a gateway brings back if the creation of its successor is interrupted.
	if previous == nil && len(source.streams) == 0 && source.Info.Size <= int64(w.destination.GetTransferLimit()) {
		err = w.writeSmallCopy(subject, source, name, path)
	} else {
		err = w.writeAndRenameCopy(subject, source, name, path, previous, replaced)
	}
	if err == nil {
		w.addProgress(&w.progress.CopiedCount, 1)
		w.addProgress(&w.progress.CopiedBytes, source.state.Content.Size)
	}
	return err
}

func (w *worker) writeSmallCopy(subject *item, source *openFile, name, path string) error {
	var data []byte
	err := source.readData(func(chunk []byte) error {
		data = append(data, chunk...)
		return nil
	})
	if err != nil {
		return fmt.Errorf("read the source: %w", err)
	}
	creation := &change{Path: path, After: source.takeSnapshot(), Record: w.newRecord(subject, name, source.state, source.state)}
	return w.applyChange(subject, creation, func() (err error) {
		if err := w.writeData(source, path, func(consume func([]byte) error) error { return consume(data) }); err != nil {
			return err
		}
		creation.Record.Destination, err = w.finishCopy(source, path)
		return w.removeAfterFailure(path, err)
	})
}

func (w *worker) writeAndRenameCopy(subject *item, source *openFile, name, path string, previous *snapshot, replaced *openFile) error {
	temporaryPath := joinPath(subject.parent.destinationPath, w.getTemporaryPrefix()+rand.Text()[:12]+".tmp")
	if err := w.writeData(source, temporaryPath, source.readData); err != nil {
		return err
	}
	copied, err := w.finishCopy(source, temporaryPath)
	renaming := &change{Path: path, Before: previous, After: source.takeSnapshot(), Record: w.newRecord(subject, name, source.state, copied)}
	if err == nil && replaced != nil {
		err = w.checkUnchanged(path, replaced)
	}
	if err == nil {
		err = w.applyChange(subject, renaming, func() error {
			if replaced != nil {
				if err := w.prepareReplacement(path, source, replaced); err != nil {
					return err
				}
			}
			return w.renameCopy(source, temporaryPath, path, replaced != nil)
		})
	}
	return w.removeAfterFailure(temporaryPath, err)
}

// removeAfterFailure removes path unless err is nil, and returns err.
func (w *worker) removeAfterFailure(path string, err error) error {
	if err == nil {
		return nil
	}
	return errors.Join(err, ignoreCleanupError(w.removePath(path)))
}

// renameCopy gives a verified copy its name. A rename sets the archive attribute, and a gateway that takes it for a
// save keeps the replaced file's creation time and descriptor. So those are set and verified again.
func (w *worker) renameCopy(source *openFile, temporaryPath, path string, replaces bool) error {
	err := w.destination.Update(temporaryPath, removalAccess|descriptorAccess, func(file *remote.File) error {
		err := file.Rename(path, replaces)
		if err == nil {
			err = file.SetDescriptor(source.encodeDescriptor())
		}
		if err != nil {
			return err
		}
		return file.SetBasic(source.getBasic())
	})
	if err != nil {
		return err
	}
	renamed, err := inspectFile(w.destination, path)
	if err != nil {
		return err
	}
	return cmp.Or(renamed.Close(), checkCopy(source.state.withoutData(), renamed.state))
}

// ignoreCleanupError drops the errors that only repeat the failure that is being cleaned up.
func ignoreCleanupError(err error) error {
	if isNotFound(err) || errors.Is(err, remote.ErrDisconnected) {
		return nil
	}
	return err
}

// finishCopy adds the named streams to path, and verifies all of it.
func (w *worker) finishCopy(source *openFile, path string) (fileState, error) {
	if len(source.streams) > 0 {
		if err := w.writeStreams(path, source.streams, nil); err != nil {
			return fileState{}, err
		}
		if err := w.setBasic(path, source.getBasic()); err != nil {
			return fileState{}, err
		}
	}
	copied, err := readFile(w.destination, path)
	if err != nil {
		return fileState{}, fmt.Errorf("read the copy: %w", err)
	}
	return copied.state, checkCopy(source.state, copied.state)
}

// writeData creates path with the data of source, which read supplies. After an error path does not exist.
func (w *worker) writeData(source *openFile, path string, read func(consume func(chunk []byte) error) error) error {
	writer := &chunkWriter{share: w.destination, path: path, options: remote.OpenOptions{
		Access: security.FileGenericWrite | security.Delete, Disposition: remote.CreateNew,
		Descriptor: source.encodeDescriptor(), ExtendedAttributes: source.ExtendedAttributes,
	}}
	readErr := read(writer.addChunk)
	err := writer.wait()
	if err == nil && readErr == nil {
		err = writer.writeChunk(writer.heldChunk)
	}
	if err == nil && readErr == nil && len(source.streams) == 0 {
		err = writer.file.SetBasic(source.getBasic())
	}
	if err != nil {
		err = fmt.Errorf("write the copy: %w", err)
	} else if readErr != nil {
		err = fmt.Errorf("read the source: %w", readErr)
	}
	if writer.file == nil {
		return err
	}
	if remote.HasStatus(err, wire.StatusDiskFull) {
		if usedBytes, queryErr := writer.file.QueryUsedBytes(); queryErr == nil {
			err = &journalFullError{err, writer.offset, usedBytes - writer.offset}
		}
	}
	if err != nil {
		err = errors.Join(err, ignoreCleanupError(writer.file.Delete()))
	}
	return cmp.Or(err, writer.file.Close())
}

// chunkWriter writes one chunk while its caller reads the next. It holds the latest chunk back, so a file of one chunk is
// created only once its source is known not to have changed.
type chunkWriter struct {
	share   *remote.Share
	path    string
	options remote.OpenOptions

	heldChunk []byte
	// result is not nil while a goroutine owns share, file and offset.
	result chan error
	err    error
	file   *remote.File
	offset int64
}

func (c *chunkWriter) addChunk(chunk []byte) error {
	if err := c.wait(); err != nil {
		return err
	}
	if previous := c.heldChunk; previous != nil {
		result := make(chan error, 1)
		c.result = result
		go func() { result <- c.writeChunk(previous) }()
	}
	c.heldChunk = chunk
	return nil
}

// wait returns the first error of the writes so far.
func (c *chunkWriter) wait() error {
	if c.result != nil {
		c.err, c.result = <-c.result, nil
	}
	return c.err
}

func (c *chunkWriter) writeChunk(chunk []byte) (err error) {
	if c.file == nil {
		size := min(len(chunk), c.share.GetTransferLimit())
		if c.file, err = c.share.OpenAndWrite(c.path, c.options, chunk[:size]); err != nil {
			return err
		}
		chunk, c.offset = chunk[size:], int64(size)
	}
	if err = c.file.Write(chunk, c.offset); err == nil {
		c.offset += int64(len(chunk))
	}
	return err
}

// writeStreams gives path exactly the named streams in streams. It has those of existingNames.
func (w *worker) writeStreams(path string, streams []stream, existingNames []string) error {
	for _, name := range existingNames {
		if !slices.ContainsFunc(streams, func(kept stream) bool { return kept.name == name }) {
			if err := w.destination.Update(path+":"+name, security.Delete, (*remote.File).Delete); err != nil {
				return fmt.Errorf("delete the named stream %q: %w", name, err)
			}
		}
	}
	for _, next := range streams {
		file, err := w.destination.Open(path+":"+next.name, remote.OpenOptions{Access: security.FileWriteData, Disposition: remote.CreateOrOverwrite})
		if err == nil {
			err = cmp.Or(file.Write(next.data, 0), file.Close())
		}
		if err != nil {
			return fmt.Errorf("write the named stream %q: %w", next.name, err)
		}
	}
	return nil
}

// writeExtendedAttributes gives path exactly the extended attributes in encoded, in one request. It has those in existing.
func (w *worker) writeExtendedAttributes(path string, encoded, existing []byte) error {
	attributes, status := fscc.ParseExtendedAttributes(encoded)
	if status != wire.StatusSuccess {
		return fmt.Errorf("the source's list is invalid: %v", status)
	}
	existingAttributes, _ := fscc.ParseExtendedAttributes(existing) // A gateway has validated them.
	chain := fscc.Chain{Alignment: 4}
	for _, attribute := range existingAttributes {
		fscc.ExtendedAttribute{Name: attribute.Name}.AppendTo(&chain)
	}
	for _, attribute := range attributes {
		attribute.AppendTo(&chain)
	}
	return w.destination.Update(path, security.FileWriteEA, func(file *remote.File) error { return file.SetExtendedAttributes(chain.Buffer) })
}

func (w *worker) setBasic(path string, basic remote.Basic) error {
	return w.destination.Update(path, security.FileWriteAttributes, func(file *remote.File) error { return file.SetBasic(basic) })
}

// setDescriptor keeps the attributes, although a gateway sets the archive attribute with a descriptor.
func (w *worker) setDescriptor(path string, encoded []byte) error {
	return w.destination.Update(path, descriptorAccess, func(file *remote.File) error {
		if err := file.SetDescriptor(encoded); err != nil || file.Info.Attributes&(fscc.AttributeArchive|fscc.AttributeDirectory) != 0 {
			return err
		}
		return file.SetBasic(remote.Basic{Attributes: cmp.Or(file.Info.Attributes&copiedAttributes, fscc.AttributeNormal)})
	})
}

// clearReadOnly lets file be replaced or deleted.
func clearReadOnly(file *remote.File) error {
	if file.Info.Attributes&fscc.AttributeReadOnly == 0 {
		return nil
	}
	return file.SetBasic(remote.Basic{Attributes: cmp.Or(file.Info.Attributes&copiedAttributes&^fscc.AttributeReadOnly, fscc.AttributeNormal)})
}

// removePath deletes a file or an empty directory.
func (w *worker) removePath(path string) error {
	return w.destination.Update(path, removalAccess, func(file *remote.File) error {
		if err := clearReadOnly(file); err != nil {
			return err
		}
		return file.Delete()
	})
}

package migration

import (
	"context"
	"fmt"
	"sync"

	"sitefs/internal/server/smb/wire"
	"sitefs/internal/tools/migration/remote"
)

// removeCopies deletes the copies of names that the source no longer has, except what was changed at the destination.
// It returns the records of those that it failed to decide.
func (m *Migration) removeCopies(ctx context.Context, parent *directory, records map[string]*copyRecord) (remaining map[string]*copyRecord) {
	var tasks sync.WaitGroup
	var mu sync.Mutex
	remaining = map[string]*copyRecord{}
	keepRecord := func(name string) {
		mu.Lock()
		defer mu.Unlock()
		remaining[name] = records[name]
	}
	for name, copied := range records {
		subject := &item{parent: parent, entry: remote.Entry{Name: name}, copied: copied}
		if copied.Source.IsDirectory {
			children, err := m.records.listRecords(subject.getSourcePath())
			m.reportError(ctx, subject, err)
			if err != nil || len(m.removeCopies(ctx, &directory{sourcePath: subject.getSourcePath(), destinationPath: subject.getDestinationPath()}, children)) > 0 {
				keepRecord(name)
				continue
			}
		}
		w := <-m.idleWorkers
		tasks.Go(func() {
			if err := w.runAndRelease(ctx, func(w *worker) error { return w.removeCopy(subject) }); err != nil {
				keepRecord(name)
				m.reportError(ctx, subject, fmt.Errorf("delete the copy of a file that the source no longer has: %w", err))
			}
		})
	}
	tasks.Wait()
	return remaining
}

func (w *worker) removeCopy(subject *item) error {
	if err := w.settleChange(subject); err != nil || subject.copied == nil {
		return err
	}
	path, recorded := subject.getDestinationPath(), subject.copied.Destination
	current, err := readFile(w.destination, path)
	if err == nil && current.state.IsDirectory {
		recorded.Basic = current.state.Basic // Deleting its entries has advanced the write time.
		err = w.destination.Update(path, readDataAccess, func(file *remote.File) error {
			_, err := w.listDestination(file, path) // That removes the unfinished copies.
			return err
		})
	}
	isChanged := err == nil && current.state != recorded
	if err == nil && !isChanged {
		err = w.applyChange(subject, &change{Path: path, Before: current.takeSnapshot()}, func() error { return w.removePath(path) })
	}
	switch {
	case isChanged || remote.HasStatus(err, wire.StatusDirectoryNotEmpty):
		w.reportNote(findingChanged, subject.String(), "the source no longer has it; its copy stays")
	case err == nil:
		w.addProgress(&w.progress.DeletedCount, 1)
	case !isNotFound(err):
		return err
	}
	return w.records.putRecord(subject.parent.sourcePath, subject.entry.Name, nil)
}

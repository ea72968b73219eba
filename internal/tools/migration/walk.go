package migration

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"sync"
)

// syncTree brings the copy of a directory and of everything beneath it up to date. It reports the errors of the entries itself.
func (m *Migration) syncTree(ctx context.Context, subject *item) error {
	var opened *directory
	err := m.withWorker(ctx, func(w *worker) (err error) {
		opened, err = w.openDirectory(subject)
		return err
	})
	if err != nil {
		return err
	}
	items, err := m.planDirectory(ctx, opened)
	if err != nil {
		return err
	}
	var tasks sync.WaitGroup
	for _, child := range items {
		switch {
		case ctx.Err() != nil:
		case child.entry.IsLink():
			m.reportProblem(findingLink, child, "a gateway has no links, and this one is not followed")
		case !child.entry.IsDirectory():
			w := <-m.idleWorkers
			tasks.Go(func() {
				m.reportResult(ctx, child, w.runAndRelease(ctx, func(w *worker) error { return w.syncFile(child) }))
				m.addProgress(&m.progress.ProcessedBytes, child.entry.Size)
			})
		case m.directorySlots.TryAcquire(1):
			tasks.Go(func() {
				defer m.directorySlots.Release(1)
				m.reportResult(ctx, child, m.syncTree(ctx, child))
			})
		default:
			m.reportResult(ctx, child, m.syncTree(ctx, child))
		}
	}
	tasks.Wait()
	if ctx.Err() != nil {
		return ctx.Err()
	}
	m.addProgress(&m.progress.DirectoryCount, 1)
	for key, entry := range opened.destinationEntries {
		if !opened.names.isReserved(key) {
			m.reportNote(findingExtra, "/"+joinPath(opened.destinationPath, entry.Name), "the source has no such name; it stays")
		}
	}
	if opened.hasRestrictedEntries.Load() {
		m.reportNote(findingRestricted, subject.String(), "the ACLs of its entries were reduced to the users and groups that its own ACL names")
	}
	return m.withWorker(ctx, func(w *worker) error { return w.finishDirectory(opened) })
}

func (m *Migration) reportResult(ctx context.Context, subject *item, err error) {
	switch {
	case errors.Is(err, errDirectoryMissing):
		m.reportProblem(findingMissing, subject, "%v", err)
	case errors.Is(err, errCycle):
		m.reportProblem(findingLink, subject, "%v", err)
	case err != nil:
		m.reportError(ctx, subject, err)
	case subject.copied.destinationName != subject.entry.Name:
		m.reportNote(findingRenamed, subject.String(), "its copy is %q", "/"+subject.getDestinationPath())
	}
}

// planDirectory removes the copies of names that the source no longer has, and reserves a destination name for each of the others.
func (m *Migration) planDirectory(ctx context.Context, opened *directory) (items []*item, err error) {
	obsolete, err := m.records.listRecords(opened.sourcePath)
	if err != nil {
		return nil, err
	}
	delete(obsolete, "") // That is the record of the root itself.
	if isRoot := opened.subject.parent.subject == nil; isRoot && len(opened.sourceEntries) == 0 && len(obsolete) > 0 {
		return nil, fmt.Errorf("%s is empty, although it had %d entries: check that its disk is mounted; nothing was deleted", m.config.Source, len(obsolete))
	}
	nameCounts := map[string]int{}
	for _, entry := range opened.sourceEntries {
		nameCounts[getNameKey(entry.Name)]++
	}
	records := maps.Clone(obsolete)
	for _, entry := range opened.sourceEntries {
		if copied := records[entry.Name]; copied != nil && copied.Source.IsDirectory == entry.IsDirectory() {
			delete(obsolete, entry.Name)
		}
	}
	undecided := m.removeCopies(ctx, opened, obsolete)
	for name, copied := range obsolete {
		if undecided[name] == nil {
			delete(records, name)
			delete(opened.destinationEntries, getNameKey(copied.destinationName))
		}
	}
	for name, copied := range records {
		opened.names.reserveName(name, copied.destinationName)
	}
	for _, entry := range opened.sourceEntries {
		if undecided[entry.Name] != nil { // Its failure is reported.
			continue
		}
		// Every name that can stay as it is gets reserved before any other is chosen.
		opened.names.reserveName(entry.Name, entry.Name)
		items = append(items, &item{parent: opened, entry: entry, hasLookAlike: nameCounts[getNameKey(entry.Name)] > 1, copied: records[entry.Name]})
		if !entry.IsDirectory() && !entry.IsLink() {
			m.addProgress(&m.progress.TotalBytes, entry.Size)
		}
	}
	for _, child := range items {
		if child.copied == nil {
			opened.names.reserveNextName(child.entry.Name, 0)
		}
	}
	return items, nil
}

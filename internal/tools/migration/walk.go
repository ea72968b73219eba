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
	m.reportHiddenEntries(opened)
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
		default:
			m.visitDirectory(&tasks, func() { m.reportResult(ctx, child, m.syncTree(ctx, child)) })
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

// visitDirectory runs visit as one of tasks, or at once if enough directories are in progress.
func (m *Migration) visitDirectory(tasks *sync.WaitGroup, visit func()) {
	if !m.directorySlots.TryAcquire(1) {
		visit()
		return
	}
	tasks.Go(func() {
		defer m.directorySlots.Release(1)
		visit()
	})
}

func (m *Migration) reportResult(ctx context.Context, subject *item, err error) {
	switch {
	case errors.Is(err, errDirectoryMissing):
		m.reportProblem(findingMissing, subject, "%v", err)
	case errors.Is(err, errCycle), errors.Is(err, errClosedTarget):
		m.reportProblem(findingLink, subject, "%v", err)
	case err != nil:
		m.reportError(ctx, subject, err)
	case subject.copied.DestinationName != subject.entry.Name:
		m.reportNote(findingRenamed, subject.String(), "its copy is %q", "/"+subject.getDestinationPath())
		// A conflict lasts until the other file is deleted or renamed.
		firstName, _ := subject.parent.names.reserveNextName(subject.entry.Name, 0)
		if _, isListed := subject.parent.destinationEntries[getNameKey(firstName)]; isListed && firstName != subject.copied.DestinationName {
			m.reportOccupiedName(subject, firstName, subject.copied.DestinationName)
		}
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
	undecided, err := m.findUnprovenDeletions(ctx, opened, obsolete)
	if err != nil {
		return nil, err
	}
	maps.DeleteFunc(obsolete, func(name string, _ *copyRecord) bool { return undecided[name] != nil })
	maps.Copy(undecided, m.removeCopies(ctx, opened, obsolete))
	// The next run compares its listing with the last one that has left nothing to decide.
	if listed := opened.subject; len(undecided) == 0 && listed.copied.sourceEvidence != opened.evidence {
		listed.copied.sourceEvidence = opened.evidence
		if err := m.records.putRecord(listed.parent.sourcePath, listed.entry.Name, listed.copied); err != nil {
			return nil, err
		}
	}
	undecidedKeys := map[string]bool{}
	for name := range undecided {
		undecidedKeys[getNameKey(name)] = true
	}
	for name, copied := range obsolete {
		if undecided[name] == nil {
			delete(records, name)
			delete(opened.destinationEntries, getNameKey(copied.DestinationName))
		}
	}
	for name, copied := range records {
		opened.names.reserveName(name, copied.DestinationName)
	}
	for _, entry := range opened.sourceEntries {
		if undecided[entry.Name] != nil || records[entry.Name] == nil && undecidedKeys[getNameKey(entry.Name)] { // The failure to free its name is reported.
			continue
		}
		if opened.ambiguousNames[entry.Name] {
			m.reportProblem(findingFailed, &item{parent: opened, entry: entry}, "the source lists several files under this name, and at most one can be read: rename them there")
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

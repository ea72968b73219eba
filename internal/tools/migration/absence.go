package migration

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"

	"sitefs/internal/tools/migration/remote"
)

// This file decides whether a name that a listing lacks was deleted. It may also be hidden, or on a disk that is offline.

// maxUnconfirmedDeletionCount bounds the files and directories whose copies are deleted for the names that one listing lacks.
const maxUnconfirmedDeletionCount = 1000

var errUnlisted = errors.New("the source has it, but does not list it; its copy stays")

// findUnprovenDeletions reports and returns those of absent, which are records in opened, whose copies must stay.
func (m *Migration) findUnprovenDeletions(ctx context.Context, opened *directory, absent map[string]*copyRecord) (map[string]*copyRecord, error) {
	unproven := map[string]*copyRecord{}
	if len(absent) == 0 {
		return unproven, nil
	}
	if !m.config.ConfirmsDeletions {
		reason, err := m.explainDoubtfulListing(opened, absent)
		if err != nil {
			return nil, err
		}
		for name, copied := range absent {
			if reason == "" && !copied.IsDeletionWithheld && !copied.IsLink && !opened.local.hidesFile(name, copied) {
				continue
			}
			// The reason may be gone by the next run.
			copied.IsDeletionWithheld, unproven[name] = true, copied
			if err := m.records.putRecord(opened.sourcePath, name, copied); err != nil {
				return nil, err
			}
		}
		if len(unproven) > 0 {
			if reason == "" {
				reason = "they are hidden, they were links, or an earlier run doubted their deletion"
			}
			m.reportProblem(findingNotDeleted, opened.subject, "%d names are gone, such as %q, but %s. Their copies stay; --confirm-deletions deletes them",
				len(unproven), slices.Min(slices.Collect(maps.Keys(unproven))), reason)
		}
	}
	listedKeys := map[string]bool{}
	for _, entry := range opened.sourceEntries {
		listedKeys[getNameKey(entry.Name)] = true
	}
	for name, copied := range absent {
		if unproven[name] != nil || listedKeys[getNameKey(name)] { // An open would find the listed name.
			continue
		}
		subject := &item{parent: opened, entry: remote.Entry{Name: name}}
		if err := m.withWorker(ctx, func(w *worker) error { return w.checkAbsent(subject) }); err != nil {
			unproven[name] = copied
			m.reportError(ctx, subject, err)
		}
	}
	return unproven, nil
}

// explainDoubtfulListing returns why the listing of opened does not show that absent were deleted, or "".
func (m *Migration) explainDoubtfulListing(opened *directory, absent map[string]*copyRecord) (string, error) {
	switch previous := opened.subject.copied.Identity; {
	case m.filtersListings:
		return "the share hides what the account cannot read", nil
	case len(opened.sourceEntries) == 0:
		return "the directory has become empty, as if its disk were not mounted", nil
	case previous != (sourceIdentity{}) && previous.FileID != opened.source.FileID:
		return "another directory has taken its place, as if a disk were not mounted", nil
	case previous.ChangeTime != 0 && previous.ChangeTime == opened.source.Info.ChangeTime:
		return "the directory has not changed, as if the server hid them", nil
	}
	count, err := m.countRecords(opened.sourcePath, absent)
	if count > maxUnconfirmedDeletionCount {
		return fmt.Sprintf("they stand for more than %d files and directories", maxUnconfirmedDeletionCount), err
	}
	if m.isSamba && m.localShare == nil {
		return "only a run on the server itself can tell that Samba does not hide them", err
	}
	return "", err
}

// countRecords counts records, which are in sourceDirectory, and those beneath them. It stops above maxUnconfirmedDeletionCount.
func (m *Migration) countRecords(sourceDirectory string, records map[string]*copyRecord) (int, error) {
	count := len(records)
	for name, copied := range records {
		if !copied.Source.IsDirectory || count > maxUnconfirmedDeletionCount {
			continue
		}
		path := joinPath(sourceDirectory, name)
		children, err := m.records.listRecords(path)
		if err != nil {
			return 0, err
		}
		childCount, err := m.countRecords(path, children)
		if count += childCount; err != nil {
			return 0, err
		}
	}
	return count, nil
}

// checkAbsent fails unless the source answers that it has no file with the name of subject.
func (w *worker) checkAbsent(subject *item) error {
	file, err := w.source.Open(subject.getSourcePath(), remote.OpenOptions{})
	switch {
	case isNotFound(err):
		return nil
	case err != nil:
		return fmt.Errorf("the source no longer lists it, but may have it; its copy stays: %w", err)
	}
	return errors.Join(errUnlisted, file.Close())
}

package restore

import (
	"context"
	"fmt"
	"slices"

	"sitefs/internal/filesystem/history"
	"sitefs/internal/filesystem/namespace"
	"sitefs/internal/replication/replica"
	"sitefs/internal/server/admin/api"
	"sitefs/internal/storage/record"
)

// This file selects the version for a restore that undoes one user's changes.

// isUndone reports whether the request undoes the change that made version.
func (j *Job) isUndone(version history.Version) bool {
	user := version.User
	if user == api.AdministratorName { // A resolved conflict keeps the author of its content.
		user = namespace.GetAuthor(version.Version).User
	}
	return version.Time.After(j.Request.At) && (j.Request.User == "" || j.isUser(user))
}

// findVersionBeforeUser returns the version before the user's last run of changes, which is the
// head if they made none. It refuses to undo a change that someone else has saved over.
func (j *Job) findVersionBeforeUser(ctx context.Context, child *history.Child) (head history.Version, err error) {
	versions, err := j.listRecentVersions(ctx, child)
	if err != nil {
		return head, err
	}
	isHeadUndone := false
	for index := 0; index < len(versions); index++ {
		if index += j.countReverted(versions[index:]); index == len(versions) {
			break
		}
		version := versions[index]
		if err := version.CheckCurrent(); err != nil {
			return head, err
		}
		isUndone := j.isUndone(version) || j.isRenamedBack(versions[index:])
		if head.Version == nil {
			head, isHeadUndone = version, isUndone
		}
		switch {
		case isHeadUndone && !isUndone:
			return version, nil
		case !version.Time.After(j.Request.At):
			return head, nil
		case !isHeadUndone && isUndone:
			return head, j.checkReplacement(ctx, child, head, version)
		}
	}
	if isHeadUndone {
		return history.Version{}, nil
	}
	return head, nil
}

// isRenamedBack reports whether the first of versions, newest first, is only somebody's rename of the user's
// content to a name that the user had changed last. That is no edit, and is undone with the user's changes.
func (j *Job) isRenamedBack(versions []history.Version) bool {
	arrival := versions[0]
	return len(versions) > 1 && arrival.MovedFrom != nil && j.isUser(namespace.GetAuthor(arrival.Version).User) && versions[1].Version != nil && j.isUndone(versions[1])
}

// wasRenamedBack reports whether tombstone is the source of a rename for which isRenamedBack holds, or that has
// brought a file back to the name from which the user's rename, undone, had taken it.
func (j *Job) wasRenamedBack(ctx context.Context, tombstone, undone history.Version) (bool, error) {
	if tombstone.MovedTo == nil {
		return false, nil
	}
	key := namespace.GetNameKey(tombstone.MovedTo)
	if undone.MovedFrom != nil && namespace.GetNameKey(undone.MovedFrom) == key {
		return true, nil
	}
	var entry *record.Entry
	if err := j.Replica.Read(func(view *replica.View) (err error) {
		entry, err = view.GetEntry(key)
		return err
	}); err != nil || entry == nil {
		return false, err
	}
	timeline, err := j.History.ReadTimeline(ctx, entry, j.Request.At)
	for index, version := range timeline.Versions {
		if j.isRenamedBack(timeline.Versions[index:]) && namespace.HaveSameContent(version.Version, undone.Version) {
			return true, nil
		}
	}
	return false, err
}

// checkReplacement returns nil if head, which follows the user's change undone, needs no attention: if it has the
// content from before the time of the request by a restore or a rename, or if it has renamed the user's file back.
func (j *Job) checkReplacement(ctx context.Context, child *history.Child, head, undone history.Version) error {
	if isReturned, err := j.wasRenamedBack(ctx, head, undone); err != nil || isReturned && j.wasUnused(ctx, child) {
		return err
	}
	if head.User == api.AdministratorName || head.MovedFrom != nil {
		versions, err := j.History.ListFileVersions(ctx, child)
		if err != nil || slices.ContainsFunc(versions, func(version history.FileVersion) bool {
			return !version.Time.After(j.Request.At) && namespace.HaveSameContent(version.Version.Version, head.Version)
		}) {
			return err
		}
	}
	user := undone.User
	if !j.isUndone(undone) { // It is a rename back.
		user = namespace.GetAuthor(undone.Version).User
	}
	return skipError(fmt.Sprintf("%s changed it after %s did", head.User, user))
}

// wasUnused reports whether the name of child is known to have had no file at the time of the request.
func (j *Job) wasUnused(ctx context.Context, child *history.Child) bool {
	versions, err := j.listRecentVersions(ctx, child)
	if err != nil || len(versions) == 0 {
		return false
	}
	oldest := versions[len(versions)-1]
	return !oldest.IsExpired && (oldest.Time.After(j.Request.At) || oldest.IsTombstone)
}

// countReverted returns the number of versions, newest first, that an earlier restore has reverted, with the
// version of that restore itself. The next one has the state that it restored, and tells who made that.
func (j *Job) countReverted(versions []history.Version) int {
	restored, since := versions[0], j.Request.At
	if restored.GetUser() != api.AdministratorName || j.isUser(api.AdministratorName) || !restored.Time.After(since) {
		return 0
	}
	index := slices.IndexFunc(versions[1:], func(version history.Version) bool {
		return namespace.HaveSameContent(version.Version, restored.Version) || version.GetIsTombstone() && restored.IsTombstone
	})
	if oldest := versions[len(versions)-1]; index < 0 && restored.IsTombstone && oldest.Time.After(since) {
		return len(versions) // The name was unused.
	}
	return index + 1
}

// listRecentVersions returns the versions of the path of child, newest first, back to the one that was current at
// the time of the request. An expired version stands for those that are unknown.
func (j *Job) listRecentVersions(ctx context.Context, child *history.Child) (versions []history.Version, err error) {
	for _, file := range child.Files {
		if file.Parent.HasLeftPath && len(versions) == 0 {
			return nil, skipError("its directory has been moved; restore it at its current path")
		} else if file.Parent.HasLeftPath {
			continue
		}
		timeline, err := j.History.ReadTimeline(ctx, file.Entry, j.Request.At)
		if err != nil {
			return nil, err
		}
		for _, version := range timeline.Versions {
			if versions = append(versions, version); !version.Time.After(j.Request.At) {
				return versions, nil
			}
		}
		if !timeline.IsComplete {
			return append(versions, history.Version{IsExpired: true}), nil
		}
	}
	return versions, nil
}

package restore

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	"sitefs/internal/filesystem/history"
	"sitefs/internal/filesystem/namespace"
	"sitefs/internal/server/admin/api"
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
	for index := 0; index < len(versions); index++ {
		if index += j.countReverted(versions[index:]); index == len(versions) {
			break
		}
		version := versions[index]
		if err := version.CheckCurrent(); err != nil {
			return head, err
		}
		switch head = cmp.Or(head, version); {
		case j.isUndone(head) && !j.isUndone(version):
			return version, nil
		case !version.Time.After(j.Request.At):
			return head, nil
		case !j.isUndone(head) && j.isUndone(version):
			return head, j.checkReplacement(ctx, child, head, version)
		}
	}
	if head.Version != nil && j.isUndone(head) {
		return history.Version{}, nil
	}
	return head, nil
}

// checkReplacement returns nil if head, which follows the user's change undone, is an earlier restore of a
// version from before the time of the request.
func (j *Job) checkReplacement(ctx context.Context, child *history.Child, head, undone history.Version) error {
	if head.User == api.AdministratorName {
		versions, err := j.History.ListFileVersions(ctx, child)
		if err != nil || slices.ContainsFunc(versions, func(version history.FileVersion) bool {
			return !version.Time.After(j.Request.At) && namespace.HaveSameContent(version.Version.Version, head.Version)
		}) {
			return err
		}
	}
	return skipError(fmt.Sprintf("%s changed it after %s did", head.User, undone.User))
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

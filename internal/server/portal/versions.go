package portal

import (
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strings"

	"golang.org/x/sync/errgroup"

	"sitefs/internal/server/admin"
	"sitefs/internal/server/admin/api"
	"sitefs/internal/server/admin/display"
)

const restoreWorkerCount = 16

// versionRow is a save that the user may read, or the delete of one.
type versionRow struct {
	api.Version
	IsCurrent bool
	// RestoreValue is the form value that restores it, or empty.
	RestoreValue string
}

// listVersionRecords returns the history of storedPath, of which the user may not be allowed to read every version.
func (r *userRequest) listVersionRecords(storedPath string) ([]admin.VersionRecord, error) {
	if !r.mayReadName(storedPath) {
		return nil, errNotFound
	}
	versions, err := r.config.Admin.ListVersionRecords(r.ctx, storedPath)
	if err != nil && api.ConvertError(err).Status < http.StatusInternalServerError {
		return nil, errNotFound
	}
	return versions, err
}

// listVersions returns one page of the history of storedPath, newest first.
func (r *userRequest) listVersions(storedPath string) (rows []versionRow, _ pager, _ error) {
	versions, err := r.listVersionRecords(storedPath)
	if len(versions) == 0 || err != nil {
		return nil, pager{}, err
	}
	newestID, mayRestore := versions[0].ID, r.mayReplace(storedPath)
	versions, position := selectPage(r.request, versions)
	isOlderReadable := false
	for _, version := range slices.Backward(versions) {
		if past := version.Record; !version.IsDeleted {
			source, err := r.openPast(storedPath, past.DirectoryID, past.Version, past.Time)
			if isOlderReadable = err == nil; isOlderReadable {
				source.release()
			} else if !errors.Is(err, errNotFound) {
				return nil, pager{}, err
			}
		}
		if !isOlderReadable {
			continue
		}
		row := versionRow{Version: version.Version, IsCurrent: version.ID == newestID && !version.IsDeleted}
		for _, otherPath := range []*string{&row.RenamedTo, &row.FormerPath} {
			if *otherPath != "" && (!r.mayDiscoverPath(*otherPath) || !r.mayReadName(*otherPath)) {
				*otherPath = ""
			}
		}
		if mayRestore && !row.IsCurrent && !row.IsDeleted {
			row.RestoreValue = formatRestoreValue(r.encodePath(storedPath), version.ID, newestID)
		}
		rows = append(rows, row)
	}
	slices.Reverse(rows)
	return rows, position, nil
}

// formatRestoreValue names a version to restore, and the newest one that the user has seen.
func formatRestoreValue(encodedPath, versionID, newestID string) string {
	return versionID + ":" + newestID + ":" + encodedPath
}

// restoreVersions takes the version of a row's button, or else the selected or all versions of the form.
func (r *userRequest) restoreVersions() error {
	values := r.request.PostForm["version"]
	if field := r.request.PostForm.Get("scope"); field == "selected" || field == "shown" {
		values = r.request.PostForm[field]
	}
	if len(values) == 0 || len(values) > rowsPerPage {
		return r.finishAction(outcome{Problems: []string{fmt.Sprintf("Select 1 to %d files first.", rowsPerPage)}})
	}
	paths, errs := make([]string, len(values)), make([]error, len(values))
	var workers errgroup.Group
	workers.SetLimit(restoreWorkerCount)
	for index, value := range values {
		workers.Go(func() error {
			paths[index], errs[index] = r.restoreVersion(value)
			return nil
		})
	}
	_ = workers.Wait() // No worker fails.
	var result outcome
	for index, err := range errs {
		if errors.Is(err, errReadOnly) {
			result.Problems = append(result.Problems, r.getName(paths[index])+" was not restored. "+r.describeError(err))
		} else if err != nil {
			result.Problems = append(result.Problems, r.hideParentNames(r.describeError(err), paths[index]))
		}
	}
	if restoredCount := len(values) - len(result.Problems); restoredCount == 1 && len(values) == 1 {
		result.Message = fmt.Sprintf("Restored %s. Its other versions stay in its history.", r.formatPath(paths[0]))
	} else if restoredCount > 0 {
		result.Message = fmt.Sprintf("Restored %s.", display.FormatCount(restoredCount, "file"))
	}
	return r.finishAction(result)
}

// restoreVersion takes a result of formatRestoreValue.
func (r *userRequest) restoreVersion(value string) (storedPath string, err error) {
	fields := strings.SplitN(value, ":", 3)
	if len(fields) != 3 || fields[0] == "" || fields[1] == "" {
		return "", api.Errorf(http.StatusBadRequest, "The version is %q, expected two IDs and a path.", value)
	}
	if storedPath, err = r.parsePath(fields[2]); err != nil {
		return "", err
	}
	source, err := r.openVersion(storedPath, fields[0])
	if err != nil {
		return "", err
	}
	if source.release(); !r.mayReplace(storedPath) {
		return storedPath, errReadOnly
	}
	// storedPath has a history, so the admin service does not read it as a pasted path.
	_, err = r.config.Admin.RestoreVersion(r.ctx, api.RestoreRequest{Path: storedPath, VersionID: fields[0], ExpectedVersionID: fields[1]})
	return storedPath, err
}

package admin

import (
	"context"
	"net/http"
	"time"

	"sitefs/internal/filesystem/history"
	"sitefs/internal/replication/replica"
	"sitefs/internal/server/admin/api"
	"sitefs/internal/storage/record"
)

// ListVersions returns the last 1,000 saves and deletes of a file, and its older retained versions. The one that
// the path shows comes first, and the others follow newest first.
func (s *Service) ListVersions(ctx context.Context, request api.PathRequest) ([]api.Version, error) {
	path, err := s.parseStoredPath(request.Path)
	if err != nil {
		return nil, err
	}
	records, err := s.ListVersionRecords(ctx, path)
	versions := make([]api.Version, len(records))
	for index, version := range records {
		versions[index] = version.Version
	}
	return versions, err
}

// VersionRecord is a version with the record that it describes, for a caller that checks a user's rights to it.
type VersionRecord struct {
	api.Version
	Record history.Version
}

// ListVersionRecords is ListVersions for a path as it is stored.
func (s *Service) ListVersionRecords(ctx context.Context, path string) ([]VersionRecord, error) {
	var pending []*record.Change
	var shown *record.Version
	if err := s.site.Replica.Read(func(view *replica.View) error {
		key, node, err := view.LookupPath(path)
		pending, shown = view.GetQueue(key), node.Version
		return err
	}); err != nil {
		return nil, err
	}
	stored, err := s.listStoredVersions(ctx, path, len(pending) > 0)
	if err != nil {
		return nil, err
	}
	if len(pending) == 0 {
		stored = history.MoveToFront(stored, shown)
	}
	var versions []VersionRecord
	err = s.site.Replica.Read(func(view *replica.View) error {
		for index, version := range history.AddPendingVersions(stored, pending) {
			if index < maxListedVersionCount || version.IsRetained {
				versions = append(versions, VersionRecord{describeFileVersion(view, version), version.Version})
			}
		}
		return nil
	})
	return versions, err
}

// describeVersion is api.NewVersion with the path that a renamed file has moved to.
func describeVersion(view *replica.View, version *record.Version) *api.Version {
	result := api.NewVersion(version)
	if destination := version.GetMovedTo(); destination != nil {
		result.RenamedTo = view.GetChildPath(destination.DirectoryId, destination.Name)
	}
	return result
}

func describeFileVersion(view *replica.View, version history.FileVersion) api.Version {
	result := *describeVersion(view, version.Version.Version)
	result.Time, result.IsPending = version.GetListedTime(), version.IsPending
	result.IsRetained, result.IsPossiblyOverwritten = version.IsRetained, version.IsPossiblyOverwritten
	result.RestoreTime = version.RestoreTime.Format("2006-01-02T15:04:05.000Z07:00")
	if !version.RestoreTime.Truncate(time.Millisecond).Equal(version.RestoreTime) {
		result.RestoreTime = version.RestoreTime.Format(time.RFC3339Nano)
	}
	if version.HasFormerName {
		result.FormerPath = view.GetChildPath(version.DirectoryID, version.Name)
	}
	return result
}

func (s *Service) listStoredVersions(ctx context.Context, path string, mayBeAbsent bool) ([]history.FileVersion, error) {
	components, err := s.site.History.ResolvePath(path)
	if err != nil {
		return nil, err
	}
	child := components[len(components)-1]
	switch {
	case len(child.Files) > 0:
	case mayBeAbsent:
		return nil, nil
	case child.Exists():
		return nil, api.Errorf(http.StatusBadRequest, "%q is a directory, expected a file; `sitefs restore --dry-run` shows how a directory has changed", path)
	default:
		return nil, api.Errorf(http.StatusNotFound, "no file has had the path %q", path)
	}
	if err := s.requireStore(); err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(ctx, 3*storeTimeout)
	defer cancel()
	return s.site.History.ListFileVersions(ctx, child)
}

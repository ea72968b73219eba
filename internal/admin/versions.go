package admin

import (
	"context"
	"net/http"
	"slices"

	"sitefs/internal/admin/api"
	"sitefs/internal/record"
	"sitefs/internal/replica"
)

// ListVersions returns the last 1,000 saves and deletes of a file, newest first.
func (s *Service) ListVersions(ctx context.Context, request api.PathRequest) ([]api.Version, error) {
	path, err := api.ParsePath(request.Path)
	if err != nil {
		return nil, err
	}
	var pending []*record.Change
	if err := s.site.Replica.Read(func(view *replica.View) error {
		key, _, err := view.LookupPath(path)
		pending = view.GetQueue(key)
		return err
	}); err != nil {
		return nil, err
	}
	stored, err := s.listStoredVersions(ctx, path, len(pending) > 0)
	versions := []api.Version{}
	for _, change := range slices.Backward(pending) {
		file := change.GetFile()
		if !file.IsMetadataOnly && !slices.ContainsFunc(stored, func(version *record.Version) bool { return version.SaveId == file.Version.SaveId }) {
			versions = append(versions, *api.NewVersion(file.Version))
			versions[len(versions)-1].IsPending = true
		}
	}
	for _, version := range stored {
		if version.SaveTime != 0 { // Otherwise it is the fence of a name that had no file.
			versions = append(versions, *api.NewVersion(version))
		}
	}
	return versions, err
}

func (s *Service) listStoredVersions(ctx context.Context, path string, mayBeAbsent bool) (versions []*record.Version, err error) {
	components, err := s.site.History.ResolvePath(path)
	if err != nil {
		return nil, err
	}
	child := components[len(components)-1]
	switch {
	case len(child.Entries) > 0:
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
	for _, entry := range child.Entries {
		older, err := s.site.History.ListVersions(ctx, entry, maxListedVersionCount-len(versions))
		if err != nil {
			return nil, err
		}
		versions = append(versions, older...)
	}
	return versions, nil
}

package admin

import (
	"cmp"
	"context"
	"net/http"
	"slices"
	"time"

	"sitefs/internal/server/admin/api"
	"sitefs/internal/storage/record"
)

func newPendingChange(change *record.UnstoredChange) api.PendingChange {
	return api.PendingChange{
		Path: change.Path, Kind: change.Kind, User: change.User, Size: change.Size, OmittedCount: change.OmittedCount,
		AgeSeconds: max(0, time.Since(time.Unix(0, change.AcceptTime)).Seconds()),
	}
}

func newUnstoredFiles(files []*record.UnstoredChange, listTime time.Time) api.UnstoredFiles {
	result := api.UnstoredFiles{Time: listTime, Files: make([]api.PendingChange, len(files))}
	for index, file := range files {
		result.Files[index] = newPendingChange(file)
	}
	return result
}

// ListUnstoredFiles returns the files that a site was last known not to have stored.
func (s *Service) ListUnstoredFiles(ctx context.Context, request api.SiteRequest) (api.UnstoredFiles, error) {
	if request.Site == s.config.SiteName {
		return newUnstoredFiles(s.site.ListUnstoredFiles(), time.Now()), nil
	}
	sites, err := s.listSites()
	if err == nil && !slices.ContainsFunc(sites, func(site api.Site) bool { return site.Name == request.Site }) {
		err = api.Errorf(http.StatusNotFound, unknownSiteFormat, request.Site)
	}
	if err = cmp.Or(err, s.requireStore()); err != nil {
		return api.UnstoredFiles{}, err
	}
	ctx, cancel := context.WithTimeout(ctx, storeTimeout)
	defer cancel()
	files, listTime, err := s.site.FetchUnstoredFiles(ctx, request.Site)
	return newUnstoredFiles(files, listTime), err
}

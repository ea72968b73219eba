package admin

import (
	"net/http"

	"sitefs/internal/server/admin/api"
)

// requireIndex fails while an answer from the index would miss files, sites and reports.
func (s *Service) requireIndex() error {
	if s.site.IsRebuilding() {
		return api.Errorf(http.StatusServiceUnavailable, "the gateway has not loaded its index yet; try again when it has caught up")
	}
	return nil
}

package admin

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"

	"sitefs/internal/platform"
	"sitefs/internal/server/admin/api"
	"sitefs/internal/storage/objectstore"
)

const (
	resolutionPrefix        = "resolutions/"
	resolutionFormatVersion = 1
)

// resolutionClaim is the JSON object of a conflict under resolutionPrefix. A resolution is an ordinary pending
// change, and of two opposite ones the later would undo the other.
type resolutionClaim struct {
	FormatVersion int    `json:"format_version"`
	Keep          string `json:"keep"`
	Site          string `json:"site"`
}

// claimResolution fails if another site has made a different choice for item. A site may change its own claim,
// since it lists item only if that resolution has failed.
func (s *Service) claimResolution(ctx context.Context, item conflict, keep string) error {
	if err := s.requireStore(); err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, storeTimeout)
	defer cancel()
	own := resolutionClaim{FormatVersion: resolutionFormatVersion, Keep: keep, Site: s.config.SiteName}
	for {
		var stored resolutionClaim
		err := s.runWithStore(ctx, func(ctx context.Context) error {
			return objectstore.Retry(ctx, platform.System{}, func(ctx context.Context) (err error) {
				stored, err = s.putClaim(ctx, resolutionPrefix+item.ID, own)
				return err
			})
		})
		switch {
		case errors.Is(err, objectstore.ErrPreconditionFailed):
			continue
		case err != nil:
			return api.Errorf(http.StatusServiceUnavailable, "the conflict is unchanged, because the store has not confirmed the choice: %v", err)
		case stored.Keep != keep:
			return api.Errorf(http.StatusConflict, "site %s has already chosen to keep %s; repeat that choice, or wait until that site has stored it", stored.Site, stored.Keep)
		}
		return nil
	}
}

// putClaim returns the claim that holds key afterwards.
func (s *Service) putClaim(ctx context.Context, key string, own resolutionClaim) (stored resolutionClaim, _ error) {
	object, err := s.site.Store.Get(ctx, key, objectstore.GetOptions{})
	if err != nil && !errors.Is(err, objectstore.ErrNotFound) {
		return stored, fmt.Errorf("read %s: %w", key, err)
	}
	if err == nil && json.Unmarshal(object.Body, &stored) == nil && (stored == own || stored.Site != own.Site) {
		return stored, nil
	}
	body, _ := json.Marshal(own)
	_, err = s.site.Store.Put(ctx, key, body, objectstore.ExpectETag(object.ETag))
	return own, err
}

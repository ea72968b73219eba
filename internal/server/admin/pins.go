package admin

import (
	"cmp"
	"context"
	"net/http"

	"sitefs/internal/server/admin/api"
	"sitefs/internal/server/admin/display"
)

// ListPins returns the progress of each pin.
func (s *Service) ListPins(ctx context.Context, _ api.Empty) ([]api.Pin, error) {
	statuses, err := s.site.Pins.List(ctx)
	pins := []api.Pin{}
	for _, pin := range statuses {
		pins = append(pins, api.Pin{Path: pin.Path, FileCount: pin.FileCount, CachedFileCount: pin.CachedFileCount, TotalBytes: pin.TotalBytes, CachedBytes: pin.CachedBytes})
	}
	return pins, err
}

// AddPin keeps a path in this site's cache. It refuses a pin that the cache cannot hold.
func (s *Service) AddPin(ctx context.Context, request api.PathRequest) (api.Result, error) {
	path, err := s.parseStoredPath(request.Path)
	if err != nil {
		return api.Result{}, err
	}
	before, err := s.ListPins(ctx, api.Empty{})
	if err == nil {
		err = convertNotFound(s.site.Pins.Add(ctx, path))
	}
	if err != nil {
		return api.Result{}, err
	}
	after, err := s.ListPins(ctx, api.Empty{})
	if err != nil {
		return api.Result{}, err
	}
	if pinnedBytes, maxBytes := sumPinnedBytes(after), s.site.Cache.Statistics().MaxCacheBytes; pinnedBytes > maxBytes && len(after) > len(before) {
		return api.Result{}, cmp.Or(s.site.Pins.Remove(context.WithoutCancel(ctx), path), api.Errorf(http.StatusConflict,
			"the pins would hold %s, expected at most cache.max_size, %s", display.FormatBytes(pinnedBytes), display.FormatBytes(maxBytes)))
	}
	return s.recordAction("pin", path, "Pinned /%s.", path)
}

// sumPinnedBytes counts nested pins once.
func sumPinnedBytes(pins []api.Pin) (totalBytes int64) {
	for index, pin := range pins {
		isNested := false
		for otherIndex, other := range pins {
			isNested = isNested || otherIndex != index && api.IsWithin(pin.Path, other.Path)
		}
		if !isNested {
			totalBytes += pin.TotalBytes
		}
	}
	return totalBytes
}

// RemovePin lets the cache evict a pinned path again.
func (s *Service) RemovePin(ctx context.Context, request api.PathRequest) (api.Result, error) {
	path, err := s.parseStoredPath(request.Path)
	if err == nil {
		err = convertNotFound(s.site.Pins.Remove(ctx, path))
	}
	if err != nil {
		return api.Result{}, err
	}
	return s.recordAction("unpin", path, "Unpinned /%s.", path)
}

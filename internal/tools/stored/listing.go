package stored

import (
	"context"
	"slices"

	"sitefs/internal/storage/objectstore"
)

// HasListedKey reports whether one listing of prefix, which ends in a slash, has more than the directory's own object.
// MinIO lists nothing beneath a key that has versions, but still serves those keys.
func HasListedKey(ctx context.Context, list func(context.Context, objectstore.ListOptions) (objectstore.Page, error), prefix string) (bool, error) {
	page, err := list(ctx, objectstore.ListOptions{Prefix: prefix, MaxKeys: 2})
	return page.NextPageToken != "" || slices.ContainsFunc(page.Objects, func(object objectstore.ObjectInfo) bool { return object.Key != prefix }), err
}

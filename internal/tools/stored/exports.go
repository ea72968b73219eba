package stored

import (
	"context"
	"fmt"
	"net/url"
	"strings"

	"sitefs/internal/platform"
	"sitefs/internal/storage/objectstore"
)

const exportKeyPrefix = "exports/"

// ExportTokenName is the user metadata that every exported file has.
const ExportTokenName = "sitefs-export"

// FormatExportKey returns the key of the empty object which records that prefix, in the volume's own bucket, is the
// destination of an export.
func FormatExportKey(prefix string) string { return exportKeyPrefix + url.QueryEscape(prefix) }

// ListExportPrefixes returns the prefixes that have an object of FormatExportKey in store.
func ListExportPrefixes(ctx context.Context, store objectstore.Store) (prefixes []string, err error) {
	for options := (objectstore.ListOptions{Prefix: exportKeyPrefix}); ; {
		var page objectstore.Page
		err := objectstore.Retry(ctx, platform.System{}, func(ctx context.Context) (err error) {
			page, err = store.List(ctx, options)
			return err
		})
		if err != nil {
			return nil, err
		}
		for _, listed := range page.Objects {
			prefix, err := url.QueryUnescape(strings.TrimPrefix(listed.Key, exportKeyPrefix))
			if err != nil {
				return nil, fmt.Errorf("key %q: %w", listed.Key, err)
			}
			if prefix != "" {
				prefixes = append(prefixes, prefix)
			}
		}
		if options.PageToken = page.NextPageToken; options.PageToken == "" {
			return prefixes, nil
		}
	}
}

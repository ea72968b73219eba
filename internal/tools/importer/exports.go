package importer

import (
	"context"
	"fmt"
	"strings"

	"sitefs/internal/storage/objectstore"
	"sitefs/internal/tools/stored"
)

// listExportPrefixes must follow the listing of the bucket, since an export registers its prefix before it writes.
func (m *Importer) listExportPrefixes(ctx context.Context) ([]string, error) {
	ctx, cancel := context.WithTimeout(ctx, listTimeout)
	defer cancel()
	prefixes, err := stored.ListExportPrefixes(ctx, objectstore.WithPrefix(m.config.Bucket, m.config.Prefix))
	if err != nil {
		return nil, fmt.Errorf("list the destinations of exports: %w", err)
	}
	return prefixes, nil
}

// skipExportedKey reports whether key is in the destination of an export, whose objects lack the ACLs of their files.
func (w *walker) skipExportedKey(key string) bool {
	for _, prefix := range w.exportPrefixes {
		if !strings.HasPrefix(key, prefix) {
			continue
		}
		if !w.isExportReported[prefix] {
			addToSet(&w.isExportReported, prefix)
			w.reportFinding(FindingExport, prefix, "the keys are skipped, because an export has written files there without their ACLs; delete %q to import them",
				w.config.Prefix+stored.FormatExportKey(prefix))
		}
		return true
	}
	return false
}

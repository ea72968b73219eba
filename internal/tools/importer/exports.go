package importer

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"sitefs/internal/platform"
	"sitefs/internal/replication/bucketcopy"
	"sitefs/internal/storage/kv"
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

// exportFilter removes the objects of exports from the inventory, because they lack the ACLs of their files.
type exportFilter struct {
	*Importer
	// copyTime is when this bucket was filled as a copy, which drops user metadata. It is zero in the original.
	copyTime time.Time
	pending  []exportCandidate
	// isReported is keyed by prefix.
	isReported, isProblemReported map[string]bool
}

// exportCandidate is an inventory row under the destination of an export.
type exportCandidate struct {
	listedObject
	rowKey, prefix string
	// isExported and isUnknown are both unset for another tool's file.
	isExported, isUnknown bool
}

// removeExportedObjects follows the listing, and keeps the files that other tools have written under the destination of an export.
func (m *Importer) removeExportedObjects(ctx context.Context) (err error) {
	store := objectstore.WithRetries(objectstore.WithPrefix(m.config.Bucket, m.config.Prefix), platform.System{})
	if m.volumeCreationTime, err = bucketcopy.ReadCreationTime(ctx, platform.System{}, store); err != nil {
		return err
	}
	prefixes, err := m.listExportPrefixes(ctx)
	if err != nil || len(prefixes) == 0 {
		return err
	}
	filter := exportFilter{Importer: m}
	origin, err := bucketcopy.ReadOrigin(ctx, store)
	if err != nil && !errors.Is(err, objectstore.ErrNotFound) {
		return err
	}
	if origin.IsCopy {
		if filter.copyTime, err = bucketcopy.ReadCopyTime(ctx, platform.System{}, store); err != nil {
			return err
		}
	}
	for start := []byte(objectPrefix); start != nil; {
		if start, err = filter.collectCandidates(start, prefixes); err == nil {
			err = filter.removeCandidates(ctx)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// collectCandidates fills f.pending from the rows at start. next is nil after the last row.
func (f *exportFilter) collectCandidates(start []byte, prefixes []string) (next []byte, err error) {
	f.pending = f.pending[:0]
	scanErr := f.config.Inventory.Scan(start, kv.PrefixEnd([]byte(objectPrefix)), func(key, value []byte) bool {
		if len(f.pending) == recordsPerPublish {
			next = slices.Clone(key)
			return false
		}
		var object listedObject
		object, err = parseObject(string(key), string(value))
		if index := slices.IndexFunc(prefixes, func(prefix string) bool { return strings.HasPrefix(object.Key, prefix) }); index >= 0 {
			f.pending = append(f.pending, exportCandidate{listedObject: object, rowKey: string(key), prefix: prefixes[index]})
		}
		return err == nil
	})
	return next, cmp.Or(err, scanErr)
}

func (f *exportFilter) removeCandidates(ctx context.Context) error {
	err := platform.ForEach(ctx, platform.System{}, len(f.pending), metadataConcurrency, func(ctx context.Context, index int) error {
		return f.classifyCandidate(ctx, &f.pending[index])
	})
	if err != nil {
		return err
	}
	var batch kv.Batch
	for _, candidate := range f.pending {
		if candidate.isExported || candidate.isUnknown {
			batch.Delete([]byte(candidate.rowKey))
		}
		switch prefix := candidate.prefix; {
		case candidate.isExported && !f.isReported[prefix]:
			addToSet(&f.isReported, prefix)
			f.reportFinding(FindingExport, prefix, "the files that an export has written there are skipped, because they lack their ACLs")
		case candidate.isUnknown && !f.isProblemReported[prefix]:
			addToSet(&f.isProblemReported, prefix)
			f.reportProblem(FindingExport, prefix, "keys such as %q are skipped, because an export may have written them and their metadata is unreadable or was not copied: "+
				"repeat the export to an emptied prefix, and write other tools' keys again", candidate.Key)
		}
	}
	return f.config.Inventory.Write(&batch)
}

func (f *exportFilter) classifyCandidate(ctx context.Context, candidate *exportCandidate) error {
	if _, _, hasFile := splitKey(candidate.listedObject); !hasFile { // An exported directory has no metadata.
		candidate.isExported = true
		return nil
	}
	if f.config.ReadMetadata == nil {
		candidate.isUnknown = true
		return nil
	}
	metadata, err := f.readMetadata(ctx, candidate.Key, candidate.VersionID)
	if errors.Is(err, bucketcopy.ErrObjectDenied) || errors.Is(err, objectstore.ErrNotFound) {
		candidate.isUnknown = true
		return nil
	}
	candidate.isExported = metadata[stored.ExportTokenName] != ""
	candidate.isUnknown = !candidate.isExported && candidate.LastModified.Unix() <= f.copyTime.Unix()
	return err
}

package history

import (
	"context"
	"slices"
	"time"

	"sitefs/internal/filesystem/merge"
	"sitefs/internal/filesystem/namespace"
	"sitefs/internal/storage/record"
)

// ListDeletedLimits returns the descriptors that limit the access to the file that tombstone has deleted in directoryID. They
// are those of OpenVersion, but from the index alone, so a search can afford them. It reads the store only for a backup,
// temporary file or conflict copy whose document has lost its name to another file.
func (r *Reader) ListDeletedLimits(ctx context.Context, directoryID uint64, tombstone *record.Version) ([][]byte, error) {
	version := newVersion(directoryID, namespace.GetLastLive(tombstone))
	search := successorSearch{Reader: r, hasFile: map[namespace.Key]bool{}, start: version, readsOnlyHeads: true}
	err := search.visitAll(ctx)
	successors := search.successors
	if err == nil && search.lacksDocument {
		ctx, cancel := r.config.Runtime.WithTimeout(ctx, requestTimeout)
		defer cancel()
		successors, err = r.ListSuccessors(ctx, version)
	}
	if err != nil {
		return nil, err
	}
	return r.listAccessLimits(successors)
}

// isStartDocument reports whether successor is the document of start or, for a conflict copy, one of its two sides. A file
// that has taken a vacated name can have the document ID of its predecessor.
func (s *successorSearch) isStartDocument(successor Successor) bool {
	metadata, other := s.start.GetMetadata(), successor.Metadata
	return metadata.GetBranchId() == other.GetBranchId() && metadata.GetNameReuseId() == other.GetNameReuseId() &&
		slices.Contains(append(merge.ListLineageIDs(metadata), metadata.GetWinnerDocumentId()), merge.GetDocumentID(other))
}

// readVersions returns the timeline of key from since on or, with readsOnlyHeads, only its head.
func (s *successorSearch) readVersions(ctx context.Context, key namespace.Key, since time.Time) ([]Version, error) {
	if !s.readsOnlyHeads {
		timeline, err := s.readNameTimeline(ctx, key, since)
		return timeline.Versions, err
	}
	entry, err := s.config.Index.GetEntry(key)
	if entry == nil {
		return nil, err
	}
	return []Version{newVersion(key.DirectoryID, entry.Version)}, nil
}

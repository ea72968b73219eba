package feed

import (
	"errors"
	"slices"

	"sitefs/internal/storage/record"
)

// errCollectionIntervened returns a commit to its gateway. If that has lost its disk meanwhile, the
// garbage collector did not know of the commit and may have deleted its packs.
var errCollectionIntervened = errors.New("a garbage collection may have started since the commit was sent")

func containsCollection(batch *record.Batch) bool {
	return slices.ContainsFunc(batch.Submissions, func(submission *record.Submission) bool {
		return slices.ContainsFunc(submission.Records, func(change *record.Record) bool { return change.GetCollection() != nil })
	})
}

func namesPacks(header *record.EntryHeader) bool {
	return slices.ContainsFunc(header.Manifests, hasPackChunk)
}

func hasPackChunk(manifest *record.Manifest) bool {
	return slices.ContainsFunc(manifest.Chunks, func(chunk *record.Chunk) bool { return len(chunk.PackId) > 0 })
}

// setObservedPosition records in head, which may be nil, that its put or read began after position was applied.
func setObservedPosition(head *record.Entry, position uint64) {
	if head != nil {
		head.Sequence = position + 1
	}
}

// getCollectionPosition returns the last batch that holds a collection, or was skipped.
func (a *appender) getCollectionPosition() uint64 {
	a.mu.Lock()
	defer a.mu.Unlock()
	return a.collectionPosition
}

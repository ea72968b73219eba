package feed

import (
	"errors"
	"slices"

	"sitefs/internal/record"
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

// mayHaveCollectionAfter reports whether a batch after position holds a collection, or was skipped.
func (a *appender) mayHaveCollectionAfter(position uint64) bool {
	a.mu.Lock()
	defer a.mu.Unlock()
	return a.collectionPosition > position
}

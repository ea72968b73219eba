package monitor

import (
	"sync"

	"sitefs/internal/storage/record"
)

const maxMoveCount = 1 << 16

// Moves remembers where in the feed directories were last renamed or moved, which the index does not store.
// The zero value is ready, and it is safe for concurrent use.
type Moves struct {
	mu sync.Mutex
	// sequences holds, by directory ID, every last move in the batches after startSequence and up to endSequence.
	sequences                  map[uint64]uint64
	startSequence, endSequence uint64
}

// ObserveBatches takes each group of applied feed batches.
func (m *Moves) ObserveBatches(batches []*record.Batch) {
	m.mu.Lock()
	defer m.mu.Unlock()
	for _, batch := range batches {
		if m.sequences == nil || batch.Sequence != m.endSequence+1 || len(m.sequences) > maxMoveCount {
			m.sequences = map[uint64]uint64{}
			m.startSequence = batch.Sequence - 1
		}
		m.endSequence = batch.Sequence
		for _, submission := range batch.Submissions {
			for _, change := range submission.GetRecords() {
				if operation := change.GetDirectoryOperation(); operation.GetKind() == record.DirectoryOperation_KIND_MOVE {
					m.sequences[operation.DirectoryId] = batch.Sequence
				}
			}
		}
	}
}

// GetLastSequence returns an upper bound of the feed sequence at which any of directoryIDs last moved, in an index at position.
func (m *Moves) GetLastSequence(directoryIDs []uint64, position uint64) (sequence uint64) {
	m.mu.Lock()
	defer m.mu.Unlock()
	for _, id := range directoryIDs {
		if position > m.endSequence {
			return position
		}
		sequence = max(sequence, m.startSequence, m.sequences[id])
	}
	return sequence
}

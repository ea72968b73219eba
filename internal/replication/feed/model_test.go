package feed

import (
	"context"
	"errors"
	"maps"
	"slices"
	"sync"

	"sitefs/internal/filesystem/namespace"
	"sitefs/internal/storage/record"
)

// modelState is the part of the apply function that the feed depends on.
type modelState struct {
	cursor      Cursor
	lastApplied map[uint64]uint64
	entries     map[namespace.Key]*record.Entry
	intents     map[namespace.Key]*record.Intent
	// markers holds the applied DismissedReportId records, which tests use as opaque payloads.
	markers []uint64
}

func (s modelState) clone() modelState {
	return modelState{s.cursor, maps.Clone(s.lastApplied), maps.Clone(s.entries), maps.Clone(s.intents), slices.Clone(s.markers)}
}

// model implements StateMachine and Index.
type model struct {
	mu sync.Mutex
	modelState
	snapshot  *modelState
	onOutcome func(*record.Entry)
}

func newModel() *model {
	return &model{modelState: modelState{
		lastApplied: map[uint64]uint64{}, entries: map[namespace.Key]*record.Entry{}, intents: map[namespace.Key]*record.Intent{},
	}}
}

func (m *model) copyState() modelState {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.clone()
}

func (m *model) getCursor() Cursor {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.cursor
}

func (m *model) Position() uint64  { return m.getCursor().Position }
func (m *model) BatchHash() []byte { return m.getCursor().Hash }

func (m *model) LastApplied(writerID uint64) uint64 {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.lastApplied[writerID]
}

func (m *model) GetEntry(key namespace.Key) (*record.Entry, error) {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.entries[key], nil
}

func (m *model) GetDeferredOutcome(namespace.Key) *record.Entry { return nil }

func (m *model) GetOpenIntent(key namespace.Key) *record.Intent {
	m.mu.Lock()
	defer m.mu.Unlock()
	if intent := m.intents[key]; m.entries[key].GetGeneration() <= intent.GetBaseGeneration() {
		return intent
	}
	return nil
}

func (m *model) ListOpenIntents() ([]*record.Intent, error) {
	m.mu.Lock()
	defer m.mu.Unlock()
	maps.DeleteFunc(m.intents, func(_ namespace.Key, intent *record.Intent) bool {
		return m.entries[getIntentKey(intent)].GetGeneration() > intent.BaseGeneration
	})
	return slices.Collect(maps.Values(m.intents)), nil
}

func (m *model) LoadSnapshot(context.Context) error {
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.snapshot == nil {
		return errors.New("no snapshot")
	}
	m.modelState = m.snapshot.clone()
	return nil
}

func (m *model) ApplyBatches(_ context.Context, batches []*record.Batch, lastHash []byte) error {
	m.mu.Lock()
	defer m.mu.Unlock()
	for _, batch := range batches {
		if m.cursor.Position++; batch.Sequence != m.cursor.Position {
			return errors.New("batches are not consecutive")
		}
		for _, submission := range batch.Submissions {
			if submission.WriterId == 0 || submission.Number == m.lastApplied[submission.WriterId]+1 {
				m.lastApplied[submission.WriterId] = submission.Number
				for _, change := range submission.Records {
					m.applyRecord(change)
				}
			}
		}
	}
	m.cursor.Hash = lastHash
	return nil
}

func (m *model) applyRecord(change *record.Record) {
	switch kind := change.Kind.(type) {
	case *record.Record_DismissedReportId:
		m.markers = append(m.markers, kind.DismissedReportId)
	case *record.Record_Intent:
		if key := getIntentKey(kind.Intent); kind.Intent.BaseGeneration >= m.intents[key].GetBaseGeneration() {
			m.intents[key] = kind.Intent
		}
	case *record.Record_Outcome:
		if key := namespace.GetEntryKey(kind.Outcome); kind.Outcome.Generation > m.entries[key].GetGeneration() {
			m.entries[key] = kind.Outcome
			if m.onOutcome != nil {
				m.onOutcome(kind.Outcome)
			}
		}
	}
}

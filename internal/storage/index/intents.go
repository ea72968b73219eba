package index

import (
	"bytes"
	"fmt"
	"maps"
	"slices"

	"sitefs/internal/filesystem/namespace"
	"sitefs/internal/storage/kv"
	"sitefs/internal/storage/record"
)

// intentRows is a copy in memory of the intents table, by row key. The table holds only the puts in
// progress, but every save looks into it, and leaves a deletion there that a scan would have to skip.
type intentRows map[string][]byte

func readIntentRows(reader kv.Reader, slot slot) (intentRows, error) {
	rows, prefix := intentRows{}, slot.formatTableKey(tableIntents)
	err := reader.Scan(prefix, kv.PrefixEnd(prefix), func(key, row []byte) bool {
		rows[string(key)] = append([]byte{}, row...)
		return true
	})
	if err != nil {
		return nil, fmt.Errorf("read the open intents: %w", err)
	}
	return rows, nil
}

// listChangedIntents returns the rows that the encoded transaction has changed. A deleted row is nil.
func (t *transaction) listChangedIntents() intentRows {
	changed := intentRows{}
	for _, write := range t.writes {
		if row := write.row; write == row.lastWrite && row.key[1] == tableIntents && !bytes.Equal(write.encoded, row.storedValue) {
			changed[string(row.key)] = write.encoded
		}
	}
	return changed
}

// applyIntents needs Index.mu exclusively.
func (s *slotState) applyIntents(changed intentRows) {
	for key, row := range changed {
		name := parseNameKey([]byte(key))
		delete(s.deferredOutcomes, name)
		if row == nil {
			delete(s.intents, key)
			continue
		}
		s.intents[key] = row
		if intent, _ := decodeMessage[record.Intent](nil, row); intent.DeferredOutcome != nil { // ListOpenIntents reports a damaged row.
			s.deferredOutcomes[name] = intent.DeferredOutcome
		}
	}
}

// GetDeferredOutcome returns the outcome at key that waits for its predecessors, or nil.
// The caller must not modify it.
func (x *Index) GetDeferredOutcome(key namespace.Key) *record.Entry {
	x.mu.RLock()
	outcome := x.published.Load().deferredOutcomes[key]
	x.mu.RUnlock()
	return x.dropInstalledOutcome(outcome)
}

// dropInstalledOutcome returns outcome, or nil if it has been released. An intent that is based on the generation of
// its deferred outcome stays open then, and its row still holds that outcome.
func (x *Index) dropInstalledOutcome(outcome *record.Entry) *record.Entry {
	if outcome == nil {
		return nil
	}
	if entry, err := x.GetEntry(namespace.GetEntryKey(outcome)); err == nil && entry.GetGeneration() >= outcome.Generation {
		return nil
	}
	return outcome
}

// GetOpenIntent returns the intent that ListOpenIntents would return for key, or nil.
func (x *Index) GetOpenIntent(key namespace.Key) *record.Intent {
	x.mu.RLock()
	published := x.published.Load()
	row := published.intents[string(published.formatNameKey(tableIntents, key))]
	x.mu.RUnlock()
	if row == nil {
		return nil
	}
	intent, _ := decodeMessage[record.Intent](nil, row) // ListOpenIntents reports a damaged row.
	intent.DeferredOutcome = x.dropInstalledOutcome(intent.DeferredOutcome)
	return intent
}

// ListOpenIntents returns the intents whose outcome has not arrived or is deferred.
func (x *Index) ListOpenIntents() (intents []*record.Intent, err error) {
	x.mu.RLock()
	rows := maps.Clone(x.published.Load().intents)
	x.mu.RUnlock()
	if rows == nil {
		return nil, errClosed
	}
	for _, key := range slices.Sorted(maps.Keys(rows)) {
		intent, err := decodeMessage[record.Intent](nil, rows[key])
		if err != nil {
			return nil, fmt.Errorf("decode intent %q: %w", key, err)
		}
		intent.DeferredOutcome = x.dropInstalledOutcome(intent.DeferredOutcome)
		intents = append(intents, intent)
	}
	return intents, nil
}

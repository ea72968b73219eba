package drafts

import (
	"cmp"
	"encoding/binary"
	"maps"
	"slices"
	"time"

	"sitefs/internal/replication/replica"
)

// ageKeyPrefix starts a key of the local state. The object key of a draft whose upload is overdue follows, and the value
// is the time of its oldest unstored flush, as a varint of Unix nanoseconds. So a restart in an outage resets no age.
const ageKeyPrefix = "\x00unstored-since/"

// getOverdueSince returns the zero time unless an upload of the flushed data of d is or was overdue. It requires Store.mu.
func (d *trackedDraft) getOverdueSince(now time.Time) time.Time {
	if d.onStored == nil && now.Sub(d.unstoredSince) > storeDelay+retryDelay {
		return cmp.Or(d.overdueSince, d.unstoredSince)
	}
	return d.overdueSince
}

func (s *Store) loadAges() error {
	return s.config.Replica.Read(func(view *replica.View) error {
		return view.ScanLocal([]byte(ageKeyPrefix), func(localKey, value []byte) bool {
			d := s.trackKey(string(localKey[len(ageKeyPrefix):]))
			s.recordedAges[d.key], _ = binary.Varint(value)
			d.overdueSince = time.Unix(0, s.recordedAges[d.key])
			return true
		})
	})
}

// recordAges brings the local state up to date. After an error, the next call does.
func (s *Store) recordAges() {
	ages, now := map[string]int64{}, s.config.Runtime.Now()
	s.mu.Lock()
	for key, d := range s.tracked {
		if since := d.getOverdueSince(now); !since.IsZero() {
			ages[key] = since.UnixNano()
		}
	}
	s.mu.Unlock()
	if maps.Equal(ages, s.recordedAges) {
		return
	}
	err := s.config.Replica.Update(replica.AllDirectories, func(t *replica.Transaction) error {
		t.AllowOverflow()
		for _, key := range slices.Sorted(maps.Keys(s.recordedAges)) {
			if ages[key] == 0 {
				t.PutLocal([]byte(ageKeyPrefix+key), nil)
			}
		}
		for _, key := range slices.Sorted(maps.Keys(ages)) {
			if ages[key] != s.recordedAges[key] {
				t.PutLocal([]byte(ageKeyPrefix+key), binary.AppendVarint(nil, ages[key]))
			}
		}
		return nil
	})
	if err == nil {
		s.recordedAges = ages
		s.config.Cache.RequestJournalSync()
	}
}

package fallback

import (
	"context"
	"slices"

	"sitefs/internal/filesystem/namespace"
	"sitefs/internal/storage/record"
)

// A head that takes long to fetch is read as it arrives. Its cached predecessor stays the version served
// until the fetch is complete, so an outage leaves the file readable. A user who has been given part of the
// head that it lacks does not get it, because the file would go backwards, and a resumed copy would join two versions.

// listPartialReaders returns the users who have read part of a later version than state.Served.
func listPartialReaders(state *record.NameState) []string {
	if state.PartialReadFallbackId != state.Served.GetSaveId() && state.PartialReadSaveTime <= state.Served.GetSaveTime() {
		return nil
	}
	return state.PartialReaders
}

// IsRangeInFallback reports whether the version served at key has the bytes of head from start to end, and is no longer.
// A program that has read those, and then reads as many bytes as head has, gets all of that version.
func (s *Selector) IsRangeInFallback(key namespace.Key, head *record.Version, start, end int64) bool {
	state, _, err := s.getStateAndHead(key)
	served := state.GetServed()
	if err != nil || end > namespace.DataSize(served) || namespace.DataSize(served) > namespace.DataSize(head) {
		return false
	}
	isEqual := true
	s.config.Cache.VisitChangedBytes(head.Content, s.config.Cache.ResolveAlias(served.Content), start, end, func(int64, int64) { isEqual = false })
	return isEqual
}

// RecordPartialReader durably refuses the fallback of key to user, who has read part of head. That includes a version between the two.
func (s *Selector) RecordPartialReader(ctx context.Context, key namespace.Key, head *record.Version, user string) error {
	s.addPartialReader(key, head, user)
	return s.config.States.Sync(ctx)
}

func (s *Selector) addPartialReader(key namespace.Key, head *record.Version, user string) {
	s.config.States.UpdateForRead(key.DirectoryID, func(t Transaction) error {
		state, err := s.config.States.GetState(t.GetView(), key)
		if readers := listPartialReaders(state); err == nil && (!slices.Contains(readers, user) || state.PartialReadSaveTime < head.SaveTime) {
			state.PartialReaders = append(slices.DeleteFunc(readers, func(other string) bool { return other == user }), user)
			state.PartialReadFallbackId, state.PartialReadSaveTime = state.Served.GetSaveId(), max(state.PartialReadSaveTime, head.SaveTime)
			t.PutUsedState(key, state)
		}
		return err
	})
}

// CopyServed gives target the version served of source, and its partial readers.
func CopyServed(target, source *record.NameState) {
	target.Served, target.PartialReaders = source.Served, source.PartialReaders
	target.PartialReadFallbackId, target.PartialReadSaveTime = source.PartialReadFallbackId, source.PartialReadSaveTime
}

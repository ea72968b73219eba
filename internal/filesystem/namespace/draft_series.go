package namespace

import (
	"slices"

	"sitefs/internal/storage/record"
)

// The successive states of one draft in one process form a series, which ends when a state becomes a version. Each
// state replaces the one before. Their save IDs are draftSaveIDStep apart, modulo 2^64, so a second copy of the
// journal cannot publish an earlier state without that relation being known.
//
// The IDs of a series are odd. A state that is merged with another site's change has the next ID, which is even and
// is no base of a later state, because that may lack the change.
const (
	draftSaveIDStep = 1 << 40
	// maxDraftSeriesLength is half the number of save IDs with that step, which makes their order unambiguous.
	maxDraftSeriesLength = 1 << 23
)

// DraftSeries assigns the save IDs of one draft. The zero value continues no draft.
type DraftSeries struct {
	lastSaveID uint64
	length     int
}

// AssignSaveID returns the save ID of the state that replaces previous, which may be nil. It starts a new series
// from randomID unless previous has the last ID that s has assigned.
func (s *DraftSeries) AssignSaveID(previous *record.Version, randomID uint64) uint64 {
	next := s.lastSaveID + draftSaveIDStep
	if previous == nil || previous.SaveId != s.lastSaveID || s.length == maxDraftSeriesLength {
		next, s.length = randomID|1, 0
	}
	s.lastSaveID = next
	s.length++
	return next
}

// ContinuesDraft reports whether later and earlier are states of one draft, of which later has replaced earlier.
// Either may be nil. earlierSeriesIDs is record.Draft.earlier_series_ids of later.
func ContinuesDraft(later, earlier *record.Version, earlierSeriesIDs ...uint64) bool {
	if !IsLive(later) || !IsLive(earlier) || later.ConflictOf != "" || earlier.ConflictOf != "" {
		return false
	}
	return later.SaveId != earlier.SaveId && isAtOrAfterState(later.SaveId, earlier.SaveId, earlierSeriesIDs)
}

// ReplacesDraftData is ContinuesDraft for only the data of earlier. It also holds if later is a merged state, or if earlier
// has that data with other named streams.
func ReplacesDraftData(later, earlier *record.Version, earlierSeriesIDs ...uint64) bool {
	if !IsLive(later) || !IsLive(earlier) || later.ConflictOf != "" || earlier.ConflictOf != "" {
		return false
	}
	unmergedSaveID := (later.SaveId - 1) | 1
	return GetDataID(later) != GetDataID(earlier) && isAtOrAfterState(unmergedSaveID, GetDataID(earlier), earlierSeriesIDs)
}

// HasDraftData reports whether version has the data of a state up to one of lastSaveIDs in its series. version may be nil.
func HasDraftData(version *record.Version, lastSaveIDs []uint64) bool {
	return IsLive(version) && version.ConflictOf == "" && isAtOrAfterState(0, GetDataID(version), lastSaveIDs)
}

// isAtOrAfterState reports whether the state with laterID and earlierSeriesIDs is that with earlierID, or has replaced it.
func isAtOrAfterState(laterID, earlierID uint64, earlierSeriesIDs []uint64) bool {
	isAtOrAfterEarlier := func(saveID uint64) bool {
		distance := saveID - earlierID
		return distance%draftSaveIDStep == 0 && distance/draftSaveIDStep < maxDraftSeriesLength
	}
	return laterID%2 == 1 && isAtOrAfterEarlier(laterID) || slices.ContainsFunc(earlierSeriesIDs, isAtOrAfterEarlier)
}

// ListEarlierSeriesIDs returns record.Draft.earlier_series_ids for next, which replaces previous. previous may be nil.
func ListEarlierSeriesIDs(previous *record.Draft, next *record.Version) []uint64 {
	const maxCount = 64
	ids := previous.GetEarlierSeriesIds()
	if previous != nil && next.SaveId != previous.Version.SaveId+draftSaveIDStep {
		ids = append(slices.Clip(ids), previous.Version.SaveId)
	}
	return ids[max(0, len(ids)-maxCount):]
}

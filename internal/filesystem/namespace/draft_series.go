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
// belongs to no series, because a later state may lack that change.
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
	isAtOrAfterEarlier := func(saveID uint64) bool {
		distance := saveID - earlier.SaveId
		return distance%draftSaveIDStep == 0 && distance/draftSaveIDStep < maxDraftSeriesLength
	}
	isSameSeries := later.SaveId%2 == 1 && isAtOrAfterEarlier(later.SaveId)
	return later.SaveId != earlier.SaveId && (isSameSeries || slices.ContainsFunc(earlierSeriesIDs, isAtOrAfterEarlier))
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

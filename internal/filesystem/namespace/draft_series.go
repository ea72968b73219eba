package namespace

import "sitefs/internal/storage/record"

// The successive states of one draft in one process form a series, which ends when a state becomes a version. Each
// state replaces the one before. Their save IDs are draftSaveIDStep apart, modulo 2^64, so a second copy of the
// journal cannot publish an earlier state without that relation being known.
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

// AssignSaveID returns the save ID of the state that replaces previous, which may be nil. It returns randomID, and
// starts a new series, unless previous has the last ID that s has assigned.
func (s *DraftSeries) AssignSaveID(previous *record.Version, randomID uint64) uint64 {
	next := s.lastSaveID + draftSaveIDStep
	if previous == nil || previous.SaveId != s.lastSaveID || s.length == maxDraftSeriesLength || next == 0 {
		next, s.length = randomID, 0
	}
	s.lastSaveID = next
	s.length++
	return next
}

// ContinuesDraft reports whether later and earlier are states of one draft, of which later has replaced earlier.
// Either may be nil.
func ContinuesDraft(later, earlier *record.Version) bool {
	if !IsLive(later) || !IsLive(earlier) || later.ConflictOf != "" || earlier.ConflictOf != "" {
		return false
	}
	distance := later.SaveId - earlier.SaveId
	return distance != 0 && distance%draftSaveIDStep == 0 && distance/draftSaveIDStep < maxDraftSeriesLength
}

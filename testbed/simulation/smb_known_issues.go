package simulation

import (
	"path"
	"slices"

	"sitefs/testbed/simulation/smbclient"
)

// These open bugs of docs/known-issues.md cause mixes. A mix that one of them explains is counted, and fails no seed.
// Delete a trigger together with its bug.

// observeCloseBesideWriter is the trigger of leads-9: the CLOSE of an idle second handle publishes half a save.
func (d *device) observeCloseBesideWriter(name string) {
	for _, saved := range d.programs.saves[1:] {
		if saved.device == d && saved.name == name && saved.endedAt == never {
			saved.mayBePartial = true
		}
	}
}

// observeReadOfUnfinishedSaves is the trigger of saves5-9: overlapping saves mix after one device has read the other's.
func (d *device) observeReadOfUnfinishedSaves(unfinished []*programSave) {
	for _, saved := range unfinished {
		isOverlappingSaveOfColleague := func(other *programSave) bool {
			return other.device != d && other.device.office == d.office && other.name == saved.name && other.endedAt >= saved.startedAt
		}
		if d.programs.maySavesOverlap && slices.ContainsFunc(d.programs.saves[1:], isOverlappingSaveOfColleague) {
			saved.mayBeMerged = true
		}
	}
}

// excuseMix reports whether data has a page of, or is the empty start of, a save that met a trigger.
func (s *simulation) excuseMix(name string, data []byte) bool {
	// The extension identifies a document, also in the name of its conflict copy.
	mayBeEmpty := slices.ContainsFunc(s.programs.saves[1:], func(saved *programSave) bool { return saved.mayBePartial && path.Ext(saved.name) == path.Ext(name) })
	isExcused := len(data) == 0 && mayBeEmpty
	for page := range slices.Chunk(data, smbclient.PageBytes) {
		saved := s.programs.getSave(int(page[0]))
		isExcused = isExcused || saved != nil && (saved.mayBePartial || saved.mayBeMerged)
	}
	if isExcused {
		s.result.ExcusedMixCount++
	}
	return isExcused
}

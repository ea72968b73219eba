package namespace

import (
	"maps"
	"slices"

	"sitefs/internal/storage/record"
)

// Preview holds the entries and file locations that some outcomes will change once the feed has them. The zero value is empty.
type Preview struct {
	Entries map[Key]*record.Entry
	// Locations has the zero Key for a removed one.
	Locations map[uint64]Key
}

// PreviewReader is the part of the shared state that WithOutcome reads.
type PreviewReader interface {
	FileReader
	GetLineage(id uint64) *record.Lineage
}

// WithOutcome returns p after outcome has been installed at sequence, whatever its predecessors are. state is the state
// beneath p, and the directory is taken to be live. isComplete is false if outcome also changes access rights or reports.
func (p Preview) WithOutcome(state PreviewReader, outcome *record.Entry, sequence uint64) (next Preview, isComplete bool) {
	next = Preview{Entries: map[Key]*record.Entry{}, Locations: map[uint64]Key{}}
	maps.Copy(next.Entries, p.Entries)
	maps.Copy(next.Locations, p.Locations)
	written := &previewState{PreviewReader: state, preview: next}
	applier{State: written, sequence: sequence}.installOutcome(GetEntryKey(outcome), outcome)
	return next, !written.hasOtherWrites
}

// ListKeys returns the keys of Entries in order.
func (p Preview) ListKeys() []Key { return slices.SortedFunc(maps.Keys(p.Entries), CompareKeys) }

// previewState is a State that keeps only the writes that a Preview holds. It has no directories and no intents.
type previewState struct {
	PreviewReader
	preview        Preview
	hasOtherWrites bool
}

func (s *previewState) GetEntry(key Key) *record.Entry {
	if entry := s.preview.Entries[key]; entry != nil {
		return entry
	}
	return s.PreviewReader.GetEntry(key)
}

func (s *previewState) GetFileLocation(id uint64) Key {
	if location, isChanged := s.preview.Locations[id]; isChanged {
		return location
	}
	return s.PreviewReader.GetFileLocation(id)
}

func (s *previewState) PutEntry(key Key, entry *record.Entry)   { s.preview.Entries[key] = entry }
func (s *previewState) PutFileLocation(id uint64, location Key) { s.preview.Locations[id] = location }

// SetLineageMember has no effect, because only a revocation reads the members.
func (s *previewState) SetLineageMember(uint64, Key, bool) {}

func (s *previewState) IsDirectoryLive(uint64) bool                     { return true }
func (s *previewState) HasChildren(uint64) bool                         { return true }
func (s *previewState) ListChildren(uint64, uint64) []Key               { return nil }
func (s *previewState) GetSubdirectoryID(Key) uint64                    { return 0 }
func (s *previewState) GetDirectory(uint64) *record.Directory           { return nil }
func (s *previewState) GetIntent(Key) *record.Intent                    { return nil }
func (s *previewState) GetCollection() *record.Collection               { return nil }
func (s *previewState) GetImportedObject(string) *record.ImportedObject { return nil }
func (s *previewState) HasOperationID(uint64) bool                      { return false }
func (s *previewState) GetLastApplied(uint64) uint64                    { return 0 }

func (s *previewState) PutRevocations(uint64, *record.Metadata)  { s.hasOtherWrites = true }
func (s *previewState) PutLineage(uint64, *record.Lineage)       { s.hasOtherWrites = true }
func (s *previewState) PutReport(uint64, *record.Report)         { s.hasOtherWrites = true }
func (s *previewState) PutImportedObject(*record.ImportedObject) { s.hasOtherWrites = true }
func (s *previewState) PutDirectory(*record.Directory)           { s.hasOtherWrites = true }
func (s *previewState) PutFormerLocation(*record.FormerLocation) { s.hasOtherWrites = true }
func (s *previewState) PutIntent(Key, *record.Intent)            { s.hasOtherWrites = true }
func (s *previewState) PutCollection(*record.Collection)         { s.hasOtherWrites = true }
func (s *previewState) PutSite(*record.SiteStatus)               { s.hasOtherWrites = true }
func (s *previewState) DeleteTombstone(Key)                      { s.hasOtherWrites = true }
func (s *previewState) SetFormatVersion(uint32)                  { s.hasOtherWrites = true }
func (s *previewState) SetLastApplied(uint64, string, uint64)    { s.hasOtherWrites = true }

func (s *previewState) AddOperationID(uint64) bool {
	s.hasOtherWrites = true
	return true
}

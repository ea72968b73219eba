package vfs

import (
	"google.golang.org/protobuf/proto"

	"sitefs/internal/filesystem/byterange"
	"sitefs/internal/filesystem/conflict"
	"sitefs/internal/filesystem/localstate"
	"sitefs/internal/filesystem/namespace"
	"sitefs/internal/filesystem/savestep"
	"sitefs/internal/storage/record"
)

// This file turns saves into load records. Only a load, or a write of the whole file, shows which version a
// device has. A partial write or a rename replaces nothing in an editor's memory, so it keeps the evidence.

// recordSave updates the device's load record after the save that check describes has made version.
func (t *transaction) recordSave(check *saveCheck, version *record.Version, visitID int64) (err error) {
	saved := newLoadRecord(version)
	saved.PartialBytes = -1
	if check.found.Record != nil {
		saved.PartialBytes = check.found.Record.PartialBytes
	}
	switch {
	case check.isOwnEdit():
		if check.rebased != nil {
			saved.RebasedSaveId = check.draft.Version.SaveId
		} else if verdict := check.classifyUnwrittenData(); verdict != conflict.VerdictCurrent {
			saved = keepEvidence(saved, check.found, verdict)
			saved.Layers, saved.UnloadedRanges = check.listNextLayers(version), check.encodeNextUnloadedRanges()
			if len(check.series.GetRanges()) <= 2*maxRecordedRangeCount { // More are the pages of a database, and no save.
				saved.Series = check.series
			}
		} else {
			saved.IsNewFile = !check.found.hasLoadedFile() && !check.evidence.KeepsOtherBytes
			saved.Earlier, saved.Predecessor = check.getEarlierRecord(), check.getPredecessor()
			saved.MayHaveSecondProgram = check.found.IsSameDevice && hasRepeatedUse(check.found.Record)
			t.bindLock(check.key, check.client)
		}
		if !t.movesOtherFile(check) {
			saved.VisitId, saved.LineId = visitID, namespace.GetLineID(version)
		}
	case check.draft != nil: // Only named streams were written.
		return nil
	case check.shown.Version.GetIsRenamed() && !check.sourceRecord.state.HasVersion() && t.volume.haveSameData(namespace.GetLastLive(check.shown.Version), version):
		return nil // The file was renamed away and back.
	default:
		if saved, err = t.deriveRenameRecord(check, version, saved); err != nil {
			return err
		}
	}
	saved.ViewCopyLineId = check.viewCopyLineID
	if check.draft == nil {
		t.markMovedAside(check, saved)
	}
	saved.SpellingHash, saved.RespelledNames = check.spelling.recorded, check.spelling.respelledNames
	return t.putLoadRecord(check.key, check.client, saved)
}

// markMovedAside adds the document's name to saved, the record at the destination of the rename of check, if that moves an original
// aside, or on from one temporary name to the next. Who wrote the data makes no difference.
func (t *transaction) markMovedAside(check *saveCheck, saved *record.LoadRecord) {
	source := check.sourceRecord.Record
	if check.sourceRecord.isLocalAndOwn() && source.GetMovedFrom() != nil && savestep.IsTemporaryLocation(t, check.key) {
		saved.MovedFrom, saved.IsRenamedAside = source.MovedFrom, !t.holdsOtherFile(check.sourceKey, source, check.incoming)
	} else if savestep.IsRenameAside(t, check.sourceKey, check.key) {
		saved.MovedFrom, saved.IsRenamedAside = &record.FileName{DirectoryId: check.sourceKey.DirectoryID, Name: check.incoming.Name}, true
	}
}

// unmarkMovedAside runs when client takes a file from key. Applications reuse their temporary names, so its save ends there.
func (t *transaction) unmarkMovedAside(client Client, key namespace.Key) error {
	own, err := t.volume.localState.GetLoadRecord(t.View, key, client)
	if own.GetMovedFrom() != nil {
		own = proto.CloneOf(own)
		own.MovedFrom = nil
		t.PutRecord(localstate.MakeLoadKey(key, client), own)
	}
	return err
}

// mayHaveSecondProgram reports whether loaded, which may be nil, is of a save that another program of the device may lack.
func mayHaveSecondProgram(loaded *record.LoadRecord) bool {
	return loaded.GetMayHaveSecondProgram() || loaded.GetEarlier() != nil
}

// hasRepeatedUse returns conflict.ProgramEvidence.HasRepeatedUse for after a save by the device with loaded.
func hasRepeatedUse(loaded *record.LoadRecord) bool {
	hasTwoVersions := loaded.Previous != nil || loaded.ScannedDataId != 0
	hasVersionTwice := loaded.IsLoadedTwice || loaded.MayBeLoadedTwice || isRecordOfWholeSave(loaded) && loaded.ReaderId != 0
	return hasTwoVersions || hasVersionTwice || mayHaveSecondProgram(loaded)
}

// getPredecessor returns the record.LoadRecord.Predecessor for after the save.
func (check *saveCheck) getPredecessor() *record.LoadRecord {
	if !check.found.NamesCurrentVersion || !check.found.IsSameDevice || !hasRepeatedUse(check.found.Record) {
		return nil
	}
	if check.replaced == nil && namespace.IsLive(check.shown.Version) { // The save has changed nothing.
		return check.found.Record.Predecessor
	}
	return &record.LoadRecord{Content: check.found.Record.Content, StreamBytes: check.found.Record.StreamBytes}
}

// getEarlierRecord returns the record.LoadRecord.Earlier for after the save.
func (check *saveCheck) getEarlierRecord() *record.LoadRecord {
	switch earlier := check.found.Record; {
	case earlier == nil || check.Verdict == conflict.VerdictDiverged:
		return nil
	case !check.found.NamesCurrentVersion:
		if !check.includesReplaced() {
			return nil
		}
		replaced := newLoadRecord(check.replaced.Version) // The content shows a load that did not count.
		return &record.LoadRecord{Content: replaced.Content, StreamBytes: replaced.StreamBytes, Previous: earlier.Content, PreviousStreamBytes: earlier.StreamBytes}
	case earlier.Previous != nil || earlier.IsLoadedTwice && check.found.IsSameDevice:
		return &record.LoadRecord{Content: earlier.Content, StreamBytes: earlier.StreamBytes, Previous: earlier.Previous, PreviousStreamBytes: earlier.PreviousStreamBytes}
	case earlier.Content.GetSize() == earlier.StreamBytes: // The save has emptied the file first.
		return earlier.Earlier
	case earlier.MayBeLoadedTwice && earlier.ReaderId != 0 && check.found.IsSameDevice:
		return &record.LoadRecord{Content: earlier.Content, StreamBytes: earlier.StreamBytes, IsPossibleLoad: true}
	case earlier.Earlier != nil && earlier.ReaderId == 0 && check.found.IsSameDevice:
		kept := proto.CloneOf(earlier.Earlier)
		kept.PrecedesSeveralSaves = true
		return kept
	}
	return nil
}

// classifyUnwrittenData returns what the device's evidence shows about the data that this save leaves unwritten.
func (check *saveCheck) classifyUnwrittenData() conflict.Verdict {
	if check.draft.GetHasUnloadedWrites() {
		return conflict.VerdictDiverged
	}
	// An edit that has no copy may be in the bytes that a stale save has yet to write.
	mayBeUnfinished := check.evidence.HasUnwrittenBytes && (check.includesReplaced() || check.isRewrite && check.Verdict == conflict.VerdictAmbiguous)
	if !check.evidence.KeepsOtherBytes && !mayBeUnfinished || namespace.DataSize(check.replaced.Version) == 0 {
		return conflict.VerdictCurrent
	}
	verdict := conflict.ClassifyBase(check.evidence.BaseEvidence)
	if check.evidence.Handle != conflict.HandleShared {
		return verdict
	}
	// Such a handle reads other devices' flushes, which no load record names.
	switch unwritten := byterange.Decode(check.draft.OverwrittenRanges).ListGaps(0, namespace.DataSize(check.incoming)); {
	case len(unwritten) == 0:
		return conflict.VerdictCurrent
	case len(unwritten.Subtract(byterange.Decode(check.draft.ReadRanges))) == 0:
		return min(verdict, conflict.VerdictAmbiguous)
	}
	return verdict
}

// deriveRenameRecord returns the record at the destination of a rename of data that the device did not write.
// saved names version, the result of the rename.
func (t *transaction) deriveRenameRecord(check *saveCheck, version *record.Version, saved *record.LoadRecord) (*record.LoadRecord, error) {
	found, isAside := check.sourceRecord, savestep.IsRenameAside(t, check.sourceKey, check.key)
	// An editor may follow the rename with the version that it had at the source.
	verdict := conflict.ClassifyBase(conflict.BaseEvidence{Record: found.state, ArrivedRecently: check.source.IsRecent})
	if !isAside && !check.evidence.DiscardsBackup {
		// Another may have the file that the destination held.
		destination, err := t.volume.findRecord(t.View, check.key, check.client, &localstate.Snapshot{Version: version})
		if err != nil {
			return nil, err
		}
		if destination.Record != nil && !destination.NamesCurrentVersion && verdict != conflict.VerdictDiverged {
			if verdict = conflict.VerdictDiverged; found.state.HasVersion() {
				verdict = conflict.VerdictAmbiguous
			}
			found = destination
		}
	}
	if verdict != conflict.VerdictCurrent {
		saved = keepEvidence(saved, found, verdict)
	}
	saved.IsNewFile = !check.sourceRecord.hasLoadedFile()
	return saved, nil
}

// keepEvidence returns a record by which a save over the version that saved names gets verdict, as found gave
// it for that version's predecessor. It may modify saved.
func keepEvidence(saved *record.LoadRecord, found deviceRecord, verdict conflict.Verdict) *record.LoadRecord {
	kept := saved
	switch {
	case verdict == conflict.VerdictAmbiguous && found.NamesCurrentVersion:
		kept.Previous, kept.PreviousStreamBytes = found.Record.Previous, found.Record.PreviousStreamBytes
		kept.HasUnlistedVersion = hasFurtherVersion(found.Record, getRecordDataID(found.Record))
	case verdict == conflict.VerdictAmbiguous:
		setPrevious(kept, found.Record)
	case found.Record != nil:
		kept = proto.CloneOf(found.Record)
		kept.LineId, kept.IsRenamedAside, kept.MovedFrom, kept.DeferredVerdict, kept.Series = 0, false, nil, 0, nil
	default:
		kept = &record.LoadRecord{Content: &record.Content{Size: -1}, PartialBytes: -1}
	}
	kept.UnloadedDataId = getRecordDataID(saved)
	kept.Layers, kept.HasLayers = found.Record.GetLayers(), !lacksLayers(found.Record)
	return kept
}

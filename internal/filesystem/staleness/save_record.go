package staleness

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

// putSaveRecord updates the device's load record after the save that check describes has made version.
func (t *Transaction) putSaveRecord(check *Check, version *record.Version, epochID int64) (err error) {
	saved := newLoadRecord(version)
	saved.PartialBytes = -1
	if check.Found.Record != nil {
		saved.PartialBytes = check.Found.Record.PartialBytes
	}
	switch {
	case check.isOwnEdit():
		if check.Rebased != nil {
			saved.RebasedSaveId = check.Draft.Version.SaveId
		} else if verdict := check.classifyUnwrittenData(); verdict != conflict.VerdictCurrent {
			saved = keepEvidence(saved, check.Found, verdict)
			saved.Layers, saved.UnloadedRanges = check.listNextLayers(version), check.encodeNextUnloadedRanges()
			if len(check.series.GetRanges()) <= 2*maxRecordedRangeCount { // More are the pages of a database, and no save.
				saved.Series = check.series
			}
		} else {
			saved.IsNewFile = !check.Found.hasLoadedFile() && !check.evidence.KeepsOtherBytes
			saved.Earlier, saved.Predecessor = check.getEarlierRecord(), check.getPredecessor()
			saved.MayHaveSecondProgram = check.Found.IsSameDevice && hasRepeatedUse(check.Found.Record)
			t.bindLock(check.Key, check.Client)
		}
		if !t.movesOtherFile(check) {
			saved.VisitId, saved.LineId = epochID, namespace.GetLineID(version)
		}
	case check.Draft != nil: // Only named streams were written.
		return nil
	case check.Shown.Version.GetIsRenamed() && !check.sourceRecord.State.HasVersion() && t.Tracker.config.Contents.HaveSameData(namespace.GetLastLive(check.Shown.Version), version):
		return nil // The file was renamed away and back.
	default:
		if saved, err = t.deriveRenameRecord(check, version, saved); err != nil {
			return err
		}
	}
	saved.ViewCopyLineId = check.viewCopyChainID
	if check.Draft == nil {
		t.markMovedAside(check, saved)
	}
	saved.SpellingHash, saved.RespelledNames = check.Spelling.Recorded, check.Spelling.RespelledNames
	return t.putLoadRecord(check.Key, check.Client, saved)
}

// markMovedAside adds the document's name to saved, the record at the destination of the rename of check, if that moves an original
// aside, or on from one temporary name to the next. Who wrote the data makes no difference.
func (t *Transaction) markMovedAside(check *Check, saved *record.LoadRecord) {
	source := check.sourceRecord.Record
	if check.sourceRecord.isLocalAndOwn() && source.GetMovedFrom() != nil && savestep.IsTemporaryLocation(t, check.Key) {
		saved.MovedFrom, saved.IsRenamedAside = source.MovedFrom, !t.holdsOtherFile(check.SourceKey, source, check.Incoming)
	} else if savestep.IsRenameAside(t, check.SourceKey, check.Key) {
		saved.MovedFrom, saved.IsRenamedAside = &record.FileName{DirectoryId: check.SourceKey.DirectoryID, Name: check.Incoming.Name}, true
	}
}

// unmarkMovedAside runs when client takes a file from key. Applications reuse their temporary names, so its save ends there.
func (t *Transaction) unmarkMovedAside(client localstate.Client, key namespace.Key) error {
	own, err := t.Tracker.config.State.GetLoadRecord(t.View, key, client)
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
func (check *Check) getPredecessor() *record.LoadRecord {
	if !check.Found.NamesCurrentVersion || !check.Found.IsSameDevice || !hasRepeatedUse(check.Found.Record) {
		return nil
	}
	if check.Replaced == nil && namespace.IsLive(check.Shown.Version) { // The save has changed nothing.
		return check.Found.Record.Predecessor
	}
	return &record.LoadRecord{Content: check.Found.Record.Content, StreamBytes: check.Found.Record.StreamBytes}
}

// getEarlierRecord returns the record.LoadRecord.Earlier for after the save.
func (check *Check) getEarlierRecord() *record.LoadRecord {
	switch earlier := check.Found.Record; {
	case earlier == nil || check.Verdict == conflict.VerdictDiverged:
		return nil
	case !check.Found.NamesCurrentVersion:
		if !check.includesReplaced() {
			return nil
		}
		replaced := newLoadRecord(check.Replaced.Version) // The content shows a load that did not count.
		return &record.LoadRecord{Content: replaced.Content, StreamBytes: replaced.StreamBytes, Previous: earlier.Content, PreviousStreamBytes: earlier.StreamBytes}
	case earlier.Previous != nil || earlier.IsLoadedTwice && check.Found.IsSameDevice:
		return &record.LoadRecord{Content: earlier.Content, StreamBytes: earlier.StreamBytes, Previous: earlier.Previous, PreviousStreamBytes: earlier.PreviousStreamBytes}
	case earlier.Content.GetSize() == earlier.StreamBytes: // The save has emptied the file first.
		return earlier.Earlier
	case earlier.MayBeLoadedTwice && earlier.ReaderId != 0 && check.Found.IsSameDevice:
		return &record.LoadRecord{Content: earlier.Content, StreamBytes: earlier.StreamBytes, IsPossibleLoad: true}
	case earlier.Earlier != nil && earlier.ReaderId == 0 && check.Found.IsSameDevice:
		kept := proto.CloneOf(earlier.Earlier)
		kept.PrecedesSeveralSaves = true
		return kept
	}
	return nil
}

// classifyUnwrittenData returns what the device's evidence shows about the data that this save leaves unwritten.
func (check *Check) classifyUnwrittenData() conflict.Verdict {
	if check.Draft.GetHasUnloadedWrites() {
		return conflict.VerdictDiverged
	}
	// An edit that has no copy may be in the bytes that a stale save has yet to write.
	mayBeUnfinished := check.evidence.HasUnwrittenBytes && (check.includesReplaced() || check.isRewrite && check.Verdict == conflict.VerdictAmbiguous)
	if !check.evidence.KeepsOtherBytes && !mayBeUnfinished || namespace.DataSize(check.Replaced.Version) == 0 {
		return conflict.VerdictCurrent
	}
	verdict := conflict.ClassifyBase(check.evidence.BaseEvidence)
	if check.evidence.Handle != conflict.HandleShared {
		return verdict
	}
	// Such a handle reads other devices' flushes, which no load record names.
	switch unwritten := byterange.Decode(check.Draft.OverwrittenRanges).ListGaps(0, namespace.DataSize(check.Incoming)); {
	case len(unwritten) == 0:
		return conflict.VerdictCurrent
	case len(unwritten.Subtract(byterange.Decode(check.Draft.ReadRanges))) == 0:
		return min(verdict, conflict.VerdictAmbiguous)
	}
	return verdict
}

// deriveRenameRecord returns the record at the destination of a rename of data that the device did not write.
// saved names version, the result of the rename.
func (t *Transaction) deriveRenameRecord(check *Check, version *record.Version, saved *record.LoadRecord) (*record.LoadRecord, error) {
	found, isAside := check.sourceRecord, savestep.IsRenameAside(t, check.SourceKey, check.Key)
	// An editor may follow the rename with the version that it had at the source.
	verdict := conflict.ClassifyBase(conflict.BaseEvidence{Record: found.State, ArrivedRecently: check.Source.IsRecent})
	if !isAside && !check.evidence.DiscardsBackup {
		// Another may have the file that the destination held.
		destination, err := t.Tracker.FindRecord(t.View, check.Key, check.Client, &localstate.Snapshot{Version: version})
		if err != nil {
			return nil, err
		}
		if destination.Record != nil && !destination.NamesCurrentVersion && verdict != conflict.VerdictDiverged {
			if verdict = conflict.VerdictDiverged; found.State.HasVersion() {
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
func keepEvidence(saved *record.LoadRecord, found DeviceRecord, verdict conflict.Verdict) *record.LoadRecord {
	kept := saved
	switch {
	case verdict == conflict.VerdictAmbiguous && found.NamesCurrentVersion:
		kept.Previous, kept.PreviousStreamBytes = found.Record.Previous, found.Record.PreviousStreamBytes
		kept.HasUnlistedVersion = hasFurtherVersion(found.Record, localstate.GetRecordDataID(found.Record))
	case verdict == conflict.VerdictAmbiguous:
		setPrevious(kept, found.Record)
	case found.Record != nil:
		kept = proto.CloneOf(found.Record)
		kept.LineId, kept.IsRenamedAside, kept.MovedFrom, kept.DeferredVerdict, kept.Series = 0, false, nil, 0, nil
	default:
		kept = &record.LoadRecord{Content: &record.Content{Size: -1}, PartialBytes: -1}
	}
	kept.UnloadedDataId = localstate.GetRecordDataID(saved)
	kept.Layers, kept.HasLayers = found.Record.GetLayers(), !lacksLayers(found.Record)
	return kept
}

package staleness

import (
	"bytes"
	"context"
	"slices"

	"sitefs/internal/filesystem/comparison"
	"sitefs/internal/filesystem/conflict"
	"sitefs/internal/filesystem/localstate"
	"sitefs/internal/filesystem/merge"
	"sitefs/internal/filesystem/namespace"
	"sitefs/internal/replication/replica"
	"sitefs/internal/storage/record"
)

// This file judges the writes that replace a named stream. Its load records are keyed by document, so they follow every
// rename. They stay in this office, and any read makes one.

// RecordStreamRead durably records that the device has read the content with contentID. directoryID is the scope of the transaction.
func (tracker *Tracker) RecordStreamRead(ctx context.Context, directoryID uint64, use localstate.StreamUse, contentID uint64, size int64) error {
	if use.IsMetadata() {
		return nil
	}
	var loaded *record.StreamLoadRecord
	err := tracker.host.ReadIn(directoryID, func(view *replica.View) (err error) {
		loaded, err = localstate.Get[record.StreamLoadRecord](view, use.MakeKey())
		return err
	})
	isRepeated := loaded != nil && loaded.ContentId == contentID
	if err != nil || isRepeated && tracker.config.State.GetAge(loaded.Time) < localstate.RefreshInterval {
		return err
	}
	tracker.host.UpdateRecordsIn(directoryID, func(t *Transaction) error {
		t.PutRecord(use.MakeKey(), &record.StreamLoadRecord{
			Time: tracker.now().UnixNano(), ContentId: contentID, HasEarlier: loaded != nil && (loaded.HasEarlier || !isRepeated), MaxSize: max(loaded.GetMaxSize(), size),
		})
		return nil
	})
	return tracker.host.SyncRecords(ctx)
}

// recordStreamWrite records that the device has written the content with writtenID.
func (t *Transaction) recordStreamWrite(use localstate.StreamUse, writtenID uint64, size int64) {
	t.PutRecord(use.MakeKey(), &record.StreamLoadRecord{Time: t.Tracker.now().UnixNano(), ContentId: writtenID, MaxSize: size})
}

// describeStreamWrite returns what the device's record says about the content that it replaces, which has size bytes and one
// of replacedIDs. A save that starts with that content may restore a removed end, unless the device has had no larger one.
func (t *Transaction) describeStreamWrite(use localstate.StreamUse, size int64, replacedIDs ...uint64) (evidence conflict.Evidence, mayRestoreEnd bool, err error) {
	loaded, err := localstate.Get[record.StreamLoadRecord](t.View, use.MakeKey())
	evidence.Handle = conflict.HandleCurrent
	switch {
	case loaded == nil:
	case !slices.Contains(replacedIDs, loaded.ContentId):
		evidence.Record = conflict.RecordOther
	case loaded.HasEarlier:
		evidence.Record = conflict.RecordBoth
	default:
		evidence.Record = conflict.RecordCurrent
	}
	return evidence, loaded.GetMaxSize() > size, err
}

// protectFileStreams judges the named streams that the draft of check has written.
func (t *Transaction) protectFileStreams(check *Check) error {
	appliedVerdict := check.Verdict
	if appliedVerdict != conflict.VerdictDiverged && t.Tracker.dropsRemoteStream(check) {
		appliedVerdict = conflict.VerdictDiverged
		if err := t.keepUnmerged(Replacement{check.Client, check.Key.DirectoryID, check.Shown.Version, ReplacesStream}); err != nil {
			return err
		}
	}
	for _, write := range check.Draft.GetStreamWrites() {
		decision, err := t.judgeStreamWrite(check, write)
		if err == nil && decision.Verdict > appliedVerdict {
			appliedVerdict = decision.Verdict
			err = t.Executor.ApplyDecision(decision, Replacement{localstate.DecodeClient(write.Client), check.Key.DirectoryID, check.Shown.Version, ReplacesStream})
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// dropsRemoteStream reports whether check is of an open file whose name another site's file has taken since, with a named stream
// that it lacks. Equal data excuses only the data.
func (tracker *Tracker) dropsRemoteStream(check *Check) bool {
	shown := check.Shown.Version
	isOtherFile := check.Draft != nil && (check.Draft.IsNew || !merge.IsSameDocument(check.Incoming.Metadata, shown.GetMetadata()))
	return isOtherFile && namespace.IsLive(shown) && shown.Site != tracker.config.Replica.Site() && merge.WritesUserStream(replica.NewRace(check.Incoming, shown, nil))
}

func (t *Transaction) judgeStreamWrite(check *Check, write *record.StreamWrite) (conflict.Decision, error) {
	saved, shown := check.Draft.Version, check.Shown.Version
	use := localstate.StreamUse{Client: localstate.DecodeClient(write.Client), OwnerID: merge.GetDocumentID(check.Incoming.Metadata), Name: write.Name}
	written, _ := namespace.LocateStream(saved, write.Name)
	if written == nil || use.IsMetadata() {
		return conflict.Decision{}, nil
	}
	replaced, _ := namespace.LocateStream(shown, write.Name)
	// The merge has judged the writes since the client opened the stream.
	evidence, mayRestoreEnd, err := t.describeStreamWrite(use, replaced.GetSize(), replaced.GetWriteId(), write.OpenedWriteId)
	if write.HasLoaded {
		evidence.Handle = conflict.HandleShared
	}
	if !write.IsPartial || write.HasLoaded || evidence.Record == conflict.RecordCurrent {
		t.recordStreamWrite(use, write.WriteId, written.Size)
	}
	if err != nil || replaced == nil || replaced.Size == 0 && !mayRestoreEnd {
		return conflict.Decision{}, err
	}
	// The merge accepts any write after a read, which may have been a scanner's or for a backup.
	evidence.Name, evidence.WasJudged = conflict.ClassifyName(check.Key.Name, shown), write.WasJudged && evidence.Record != conflict.RecordBoth
	evidence.CopiesAmbiguous = t.Tracker.copiesAmbiguous(t.View, check.Key)
	evidence.KeepsOtherBytes, evidence.Patch = write.IsPartial, conflict.PatchEvidence{OverwritesData: true, IsLocked: write.IsLocked}
	decision := t.decide(evidence, func(conflict.Comparison) (origin conflict.Origin) {
		if !mayRestoreEnd || written.Size == replaced.Size {
			origin, err = t.compareFileStreams(saved, shown, write.Name)
		}
		return origin
	})
	return decision, err
}

// compareFileStreams is GetOrigin for a named stream that both versions have. Only an append or equal bytes show an origin.
func (t *Transaction) compareFileStreams(saved, replaced *record.Version, name string) (conflict.Origin, error) {
	savedStream, savedOffset := namespace.LocateStream(saved, name)
	replacedStream, replacedOffset := namespace.LocateStream(replaced, name)
	if savedStream.Size < replacedStream.Size {
		return conflict.OriginUnknown, nil
	}
	return t.Comparisons.GetOrigin(&comparison.Request{
		Key: comparison.Key{SavedID: savedStream.WriteId, NewerID: replacedStream.WriteId},
		Evaluate: func(context.Context) (result comparison.Result) {
			contents, prefix, data := t.Tracker.config.Cache, make([]byte, replacedStream.Size), make([]byte, replacedStream.Size)
			if contents.ReadCachedAt(saved.Content, prefix, savedOffset) && contents.ReadCachedAt(replaced.Content, data, replacedOffset) {
				result.Origin = findStreamOrigin(prefix, data)
			}
			return result
		},
	})
}

func findStreamOrigin(saved, replaced []byte) conflict.Origin {
	if bytes.HasPrefix(saved, replaced) {
		return conflict.OriginNewer
	}
	return conflict.OriginUnknown
}

// JudgeDirectoryStreams runs before client gives directory the list streams, which shares its unchanged elements.
func (t *Transaction) JudgeDirectoryStreams(client localstate.Client, directory *record.Directory, streams []*record.InlineStream) error {
	for _, written := range streams {
		use := localstate.StreamUse{Client: client, OwnerID: directory.Id, Name: written.Name}
		if use.IsMetadata() || slices.Contains(directory.Streams, written) {
			continue
		}
		replaced := namespace.FindInlineStream(directory.Streams, written.Name)
		evidence, mayRestoreEnd, err := t.describeStreamWrite(use, int64(len(replaced.GetData())), localstate.HashStream(replaced.GetData()))
		if err != nil {
			return err
		}
		t.recordStreamWrite(use, localstate.HashStream(written.Data), int64(len(written.Data)))
		decision := t.decide(evidence, func(conflict.Comparison) conflict.Origin {
			if replaced != nil && mayRestoreEnd && len(written.Data) > len(replaced.Data) {
				return conflict.OriginUnknown
			}
			return findStreamOrigin(written.Data, replaced.GetData())
		})
		if decision.Verdict == conflict.VerdictCurrent {
			continue
		}
		report := namespace.NewStreamReport(directory, replaced, client.User)
		if decision.Verdict == conflict.VerdictAmbiguous {
			report.Kind = record.Report_KIND_POSSIBLY_OVERWRITTEN
		}
		t.Report(report)
	}
	return nil
}

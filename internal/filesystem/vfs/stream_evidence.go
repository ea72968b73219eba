package vfs

import (
	"bytes"
	"context"
	"slices"

	"github.com/cespare/xxhash/v2"

	"sitefs/internal/filesystem/byterange"
	"sitefs/internal/filesystem/conflict"
	"sitefs/internal/filesystem/localstate"
	"sitefs/internal/filesystem/merge"
	"sitefs/internal/filesystem/namespace"
	"sitefs/internal/replication/replica"
	"sitefs/internal/storage/record"
)

// This file judges the writes that replace a named stream. Its load records are keyed by document, so they follow every
// rename. They stay in this office, and any read makes one.

// streamUse identifies a device's use of a named stream of the document or directory with ownerID.
type streamUse struct {
	client  Client
	ownerID uint64
	name    string
}

func (u streamUse) makeKey() []byte {
	return append(localstate.MakeKey(localstate.StreamTable, u.ownerID, namespace.FoldName(u.name), u.client.User), u.client.GUID[:]...)
}

func (u streamUse) isMetadata() bool { return merge.IsSystemStream(namespace.FoldName(u.name)) }

func hashStream(data []byte) uint64 { return xxhash.Sum64(data) }

// locateStream returns the named stream of version, or nil, and its offset in the content.
func locateStream(version *record.Version, name string) (stream *record.Stream, offset int64) {
	offset = namespace.DataSize(version)
	for _, stream := range version.GetStreams() {
		if isSameName(stream.Name, name) {
			return stream, offset
		}
		offset += stream.Size
	}
	return nil, 0
}

// recordLoadedStream sets hasLoadedFirstBase for the new session of a named stream. It needs node.mu.
func (s *session) recordLoadedStream(view *replica.View) error {
	base := s.evidence.firstBase
	use := streamUse{s.client, merge.GetDocumentID(base.Metadata), s.stream.name}
	opened, _ := locateStream(base, use.name)
	if s.evidence.hasLoadedFirstBase = opened == nil || use.isMetadata(); s.evidence.hasLoadedFirstBase {
		return nil
	}
	loaded, err := localstate.Get[record.StreamLoadRecord](view, use.makeKey())
	s.evidence.hasLoadedFirstBase = loaded != nil && loaded.ContentId == opened.WriteId
	return err
}

// hasLaterStreamHead reports whether s is of a named stream that its branch has saved since s began. It needs node.mu.
func (s *session) hasLaterStreamHead() bool {
	opened, _ := locateStream(s.evidence.firstBase, s.stream.name)
	head, _ := locateStream(s.stream.branch.base.Version, s.stream.name)
	return !s.stream.branch.isNew && opened.GetWriteId() != head.GetWriteId()
}

// trackStreamRead is trackRead for a named stream.
func (h *fileHandle) trackStreamRead(ctx context.Context, offset, length int64) error {
	h.node.mu.Lock()
	name, version, hasWritten := h.stream, h.getSnapshot().Version, h.hasWritten
	if name != "" && h.session != nil && len(h.session.evidence.read) < byterange.MaxCount {
		h.session.evidence.read.Add(offset, offset+length)
	}
	h.node.mu.Unlock()
	if name == "" || hasWritten { // A writer may be reading its own bytes.
		return nil
	}
	stream, _ := locateStream(version, name)
	if stream == nil {
		return nil
	}
	return h.volume.recordStreamRead(ctx, h.node.directoryID.Load(), streamUse{h.client, merge.GetDocumentID(version.Metadata), name}, stream.WriteId, stream.Size)
}

// recordStreamRead durably records that the device has read the content with contentID. directoryID is the scope of the transaction.
func (v *Volume) recordStreamRead(ctx context.Context, directoryID uint64, use streamUse, contentID uint64, size int64) error {
	if use.isMetadata() || ctx.Value(internalReadKey{}) != nil {
		return nil
	}
	var loaded *record.StreamLoadRecord
	err := v.readIn(directoryID, func(view *replica.View) (err error) {
		loaded, err = localstate.Get[record.StreamLoadRecord](view, use.makeKey())
		return err
	})
	isRepeated := loaded != nil && loaded.ContentId == contentID
	if err != nil || isRepeated && v.getAge(loaded.Time) < localstate.RefreshInterval {
		return err
	}
	v.updateRecordsIn(directoryID, func(t *transaction) error {
		t.PutRecord(use.makeKey(), &record.StreamLoadRecord{
			Time: v.now().UnixNano(), ContentId: contentID, HasEarlier: loaded != nil && (loaded.HasEarlier || !isRepeated), MaxSize: max(loaded.GetMaxSize(), size),
		})
		return nil
	})
	return v.syncRecords(ctx)
}

// recordStreamWrite records that the device has written the content with writtenID.
func (t *transaction) recordStreamWrite(use streamUse, writtenID uint64, size int64) {
	t.PutRecord(use.makeKey(), &record.StreamLoadRecord{Time: t.volume.now().UnixNano(), ContentId: writtenID, MaxSize: size})
}

// describeStreamWrite returns what the device's record says about the content that it replaces, which has size bytes and one
// of replacedIDs. A save that starts with that content may restore a removed end, unless the device has had no larger one.
func (t *transaction) describeStreamWrite(use streamUse, size int64, replacedIDs ...uint64) (evidence conflict.Evidence, mayRestoreEnd bool, err error) {
	loaded, err := localstate.Get[record.StreamLoadRecord](t.View, use.makeKey())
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
func (t *transaction) protectFileStreams(check *saveCheck) error {
	appliedVerdict := check.Verdict
	if appliedVerdict != conflict.VerdictDiverged && t.volume.dropsRemoteStream(check) {
		appliedVerdict = conflict.VerdictDiverged
		if err := t.keepUnmerged(replacement{check.client, check.key.DirectoryID, check.shown.Version, replacesStream}); err != nil {
			return err
		}
	}
	for _, write := range check.draft.GetStreamWrites() {
		decision, err := t.judgeStreamWrite(check, write)
		if err == nil && decision.Verdict > appliedVerdict {
			appliedVerdict = decision.Verdict
			err = t.applyDecision(decision, replacement{localstate.DecodeClient(write.Client), check.key.DirectoryID, check.shown.Version, replacesStream})
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// dropsRemoteStream reports whether check is of an open file whose name another site's file has taken since, with a named stream
// that it lacks. Equal data excuses only the data.
func (v *Volume) dropsRemoteStream(check *saveCheck) bool {
	shown := check.shown.Version
	isOtherFile := check.draft != nil && (check.draft.IsNew || !merge.IsSameDocument(check.incoming.Metadata, shown.GetMetadata()))
	return isOtherFile && namespace.IsLive(shown) && shown.Site != v.config.Replica.Site() && hasWrittenUserStream(check.incoming, shown)
}

func (t *transaction) judgeStreamWrite(check *saveCheck, write *record.StreamWrite) (conflict.Decision, error) {
	saved, shown := check.draft.Version, check.shown.Version
	use := streamUse{localstate.DecodeClient(write.Client), merge.GetDocumentID(check.incoming.Metadata), write.Name}
	written, _ := locateStream(saved, write.Name)
	if written == nil || use.isMetadata() {
		return conflict.Decision{}, nil
	}
	replaced, _ := locateStream(shown, write.Name)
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
	evidence.Name, evidence.WasJudged = conflict.ClassifyName(check.key.Name, shown), write.WasJudged && evidence.Record != conflict.RecordBoth
	evidence.CopiesAmbiguous = t.volume.copiesAmbiguous(t.View, check.key)
	evidence.KeepsOtherBytes, evidence.Patch = write.IsPartial, conflict.PatchEvidence{OverwritesData: true, IsLocked: write.IsLocked}
	decision := conflict.Decide(evidence, func(conflict.Comparison) (origin conflict.Origin) {
		if !mayRestoreEnd || written.Size == replaced.Size {
			origin, err = t.compareFileStreams(saved, shown, write.Name)
		}
		return origin
	})
	return decision, err
}

// compareFileStreams is getOrigin for a named stream that both versions have. Only an append or equal bytes show an origin.
func (t *transaction) compareFileStreams(saved, replaced *record.Version, name string) (conflict.Origin, error) {
	savedStream, savedOffset := locateStream(saved, name)
	replacedStream, replacedOffset := locateStream(replaced, name)
	if savedStream.Size < replacedStream.Size {
		return conflict.OriginUnknown, nil
	}
	return t.getOrigin(&comparison{
		key: comparisonKey{savedID: savedStream.WriteId, newerID: replacedStream.WriteId},
		evaluate: func(context.Context) (result comparisonResult) {
			contents, prefix, data := t.volume.config.Cache, make([]byte, replacedStream.Size), make([]byte, replacedStream.Size)
			if contents.ReadCachedAt(saved.Content, prefix, savedOffset) && contents.ReadCachedAt(replaced.Content, data, replacedOffset) {
				result.origin = findStreamOrigin(prefix, data)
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

// protectDirectoryStreams runs before client gives directory the list streams, which shares its unchanged elements.
func (t *transaction) protectDirectoryStreams(client Client, directory *record.Directory, streams []*record.InlineStream) error {
	for _, written := range streams {
		use := streamUse{client, directory.Id, written.Name}
		if use.isMetadata() || slices.Contains(directory.Streams, written) {
			continue
		}
		replaced := namespace.FindInlineStream(directory.Streams, written.Name)
		evidence, mayRestoreEnd, err := t.describeStreamWrite(use, int64(len(replaced.GetData())), hashStream(replaced.GetData()))
		if err != nil {
			return err
		}
		t.recordStreamWrite(use, hashStream(written.Data), int64(len(written.Data)))
		decision := conflict.Decide(evidence, func(conflict.Comparison) conflict.Origin {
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

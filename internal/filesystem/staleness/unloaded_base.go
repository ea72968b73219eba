package staleness

import (
	"sitefs/internal/filesystem/byterange"
	"sitefs/internal/filesystem/comparison"
	"sitefs/internal/filesystem/conflict"
	"sitefs/internal/filesystem/localstate"
	"sitefs/internal/filesystem/merge"
	"sitefs/internal/filesystem/namespace"
	"sitefs/internal/replication/replica"
)

// UnloadedBase is a version of which a session has overwritten bytes that its device may not have seen.
type UnloadedBase struct {
	Replacement
	// Written covers those bytes, and unread the part that the session had not read.
	Written, Unread byterange.Set
	PrecedesReads   bool
	// IsLocked is set if the session had taken a lock, or wrote under a rollback journal.
	IsLocked bool
	// MayBeLoaded is set if the device has read or written the version, which does not prove that its editor has it.
	MayBeLoaded bool
}

// isBlind reports whether the device has overwritten bytes that it has never read, without a lock.
func (base UnloadedBase) isBlind() bool {
	return len(base.Unread) > 0 && !base.MayBeLoaded && !base.IsLocked
}

// isRewritten reports whether the unread bytes are those of a whole save.
func (base UnloadedBase) isRewritten() bool { return coversMostData(base.Unread, base.Version) }

// CarryingFlush is a flush that saves the writes over an UnloadedBase along with its own.
type CarryingFlush struct {
	Client localstate.Client
	Key    namespace.Key
	// Name is that of the file, and Stream that of the flushed stream.
	Name, Stream string
	// LookUp returns what Key shows, if that is a version of the flushed file.
	LookUp func(*replica.View) (replica.Node, error)
}

// JudgeUnloadedBase passes the decision on base, which flush overwrites unseen and unjudged, to the Executor. It can fail like GetOrigin.
func (t *Transaction) JudgeUnloadedBase(flush CarryingFlush, base UnloadedBase) error {
	if isCopied, err := t.judgeCarriedSave(flush, base); err != nil || isCopied {
		return err
	}
	judge := t.judgeCarriedPatch
	if flush.Stream != "" {
		judge = t.judgeCarriedStreamWrite
	}
	decision, err := judge(flush, base)
	if err != nil {
		return err
	}
	if base.isBlind() && decision.Verdict == conflict.VerdictCurrent {
		decision = conflict.Decision{Verdict: conflict.VerdictAmbiguous}
	}
	if decision.Verdict == conflict.VerdictDiverged {
		if retained := t.Executor.RetainEarlierVersion(base.Version, flush.Name); retained != nil {
			base.Version, base.Kind = retained, ReplacesState
		} else {
			decision.Verdict = conflict.VerdictAmbiguous
		}
	}
	return t.Executor.ApplyDecision(decision, base.Replacement)
}

// judgeCarriedPatch compares the ranges of base with the view of its device. It can fail like GetOrigin.
func (t *Transaction) judgeCarriedPatch(flush CarryingFlush, base UnloadedBase) (conflict.Decision, error) {
	tracker := t.Tracker
	found, err := tracker.FindRecord(t.View, flush.Key, base.Client, &localstate.Snapshot{Version: base.Version})
	if err != nil {
		return conflict.Decision{}, err
	}
	evidence := conflict.Evidence{Name: conflict.ClassifyName(flush.Name, base.Version), BaseEvidence: found.describeBase(base.Version), Handle: conflict.HandleShared}
	evidence.Patch = conflict.PatchEvidence{
		OverwritesData: true, OverwritesUnreadData: len(base.Unread) > 0, OverwritesMostData: coversMostData(base.Written, base.Version),
		IsLocked: base.IsLocked, HasRead: !base.PrecedesReads, IsLocalVersion: tracker.isLocalVersion(found, base.Version),
	}
	deviceID := namespace.NewAuthor(base.Client.User, base.Client.GUID, "").DeviceId
	decision := t.decide(evidence, func(kind conflict.Comparison) (origin conflict.Origin) {
		ranges := base.Written
		if kind == conflict.CompareUnreadRanges {
			ranges = base.Unread
		}
		if err == nil {
			origin, err = t.compareWithOpened(comparison.Key{SavedID: deviceID, NewerID: base.Version.SaveId, Kind: kind}, found, base.Version, comparison.Prefix{}, ranges)
		}
		return origin
	})
	return decision, err
}

// judgeCarriedStreamWrite is judgeCarriedPatch for a named stream, whose load record has no content.
func (t *Transaction) judgeCarriedStreamWrite(flush CarryingFlush, base UnloadedBase) (conflict.Decision, error) {
	use := localstate.StreamUse{Client: base.Client, OwnerID: merge.GetDocumentID(base.Version.Metadata), Name: flush.Stream}
	opened, _ := namespace.LocateStream(base.Version, flush.Stream)
	evidence, _, err := t.describeStreamWrite(use, opened.GetSize(), opened.GetWriteId())
	if use.IsMetadata() || base.MayBeLoaded && evidence.Record != conflict.RecordBoth {
		return conflict.Decision{}, err
	}
	evidence.Handle, evidence.Patch.OverwritesData = conflict.HandleShared, true
	evidence.Name = conflict.ClassifyName(flush.Name, base.Version)
	return t.decide(evidence, conflict.CompareNothing), err
}

// judgeCarriedSave checks another device's whole save over base, on which flush builds. That device's own flush
// will find base replaced already.
func (t *Transaction) judgeCarriedSave(flush CarryingFlush, base UnloadedBase) (isCopied bool, err error) {
	if flush.Stream != "" || base.Client.IsSameDevice(flush.Client) || !base.isRewritten() || !base.isBlind() {
		return false, nil
	}
	shown, err := flush.LookUp(t.View)
	if err != nil || !shown.IsLive() || !t.Tracker.config.Contents.HaveSameData(shown.Version, base.Version) {
		return false, err
	}
	check, err := t.checkSave(Save{Client: base.Client, Key: flush.Key, Shown: shown, isProvisional: true})
	if err != nil {
		return false, err
	}
	return check.Verdict == conflict.VerdictDiverged, t.applyCheck(&check)
}

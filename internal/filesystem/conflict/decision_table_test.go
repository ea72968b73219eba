package conflict

import (
	"testing"
)

// protection orders what a decision does for the replaced version.
type protection int

const (
	protectionNone protection = iota
	protectionAuxiliaryNotice
	protectionListedNotice
	protectionCopy
)

func getProtection(decision Decision) protection {
	switch {
	case decision.Verdict == VerdictDiverged:
		return protectionCopy
	case decision.Verdict == VerdictAmbiguous && decision.Notice != NoticeAuxiliary:
		return protectionListedNotice
	case decision.Verdict == VerdictAmbiguous || decision.IsUnproven:
		return protectionAuxiliaryNotice
	}
	return protectionNone
}

// unaskedOrigin marks a comparison that Decide has not requested.
const unaskedOrigin Origin = -1

type comparisonResults [CompareEqualToLoadedCopy + 1]Origin

// visitDecisions calls visit for each combination of results of the comparisons that Decide requests for evidence.
func visitDecisions(evidence *Evidence, results *comparisonResults, visit func(Decision)) {
	next := Comparison(-1)
	decision := Decide(*evidence, func(kind Comparison) Origin {
		if results[kind] == unaskedOrigin && next < 0 {
			next = kind
		}
		return results[kind]
	})
	if next < 0 {
		visit(decision)
		return
	}
	for results[next] = OriginUnknown; results[next] <= OriginUnpackedNewer; results[next]++ {
		visitDecisions(evidence, results, visit)
	}
	results[next] = unaskedOrigin
}

// getRequiredProtection is the table of docs/consistency.md. A comparison that was not requested proves nothing.
func getRequiredProtection(e *Evidence, results *comparisonResults) protection {
	hasOnlyThisVersion := e.Record == RecordCurrent || e.Record == RecordBoth && e.Lock == LockCurrent
	lacksVersion := e.Record == RecordOther || e.Record == RecordLost || e.Record == RecordNone && e.ArrivedRecently
	switch {
	case e.Operation == OperationCollision && e.MayBeDeliberate:
		return protectionListedNotice
	case e.Operation == OperationCollision:
		return protectionCopy
	case e.Operation == OperationDelete && e.Record == RecordOther && !e.WasScanned && !e.DiscardsBackup:
		return protectionListedNotice
	case e.Operation == OperationDelete:
		return protectionNone
	// The version has another name or another verdict, or is the device's own.
	case e.WasJudged || e.KeepsFormerFile || e.DiscardsBackup || e.IsLiveElsewhere && e.Record == RecordNone || e.IsOwnSave:
		return protectionNone
	case e.IsOtherSpelling && !e.KeepsOtherBytes:
		return protectionCopy
	case e.Handle == HandleShared || e.Handle == HandleCurrent && e.KeepsOtherBytes:
		if hasOnlyThisVersion || !e.Patch.OverwritesData {
			return protectionNone
		}
		return getRequiredPatchProtection(e, results, lacksVersion)
	case e.Handle != HandleOutdated && (hasOnlyThisVersion && (!e.IsPartialLoad || e.Lock == LockCurrent) || e.Record == RecordBoth && e.RenamesConflictCopy):
		return protectionNone
	}
	origin := max(results[CompareSave], results[CompareSaveOrDefer])
	isProven := origin.HoldsChanges() && (!e.HasSeveralOtherVersions || results[CompareEqualToCurrent] == OriginNewer)
	isStale := lacksVersion || e.Handle == HandleOutdated
	switch {
	case isProven && (origin == OriginNewer || !isStale):
		return protectionNone
	case !isStale && e.Record == RecordBoth && e.Patch.IsLocked && e.Patch.HasRead && e.Patch.IsLocalVersion:
		return protectionListedNotice
	case isStale && !origin.HoldsChanges(), origin == OriginOlder && results[CompareEqualToLoadedCopy] != OriginNewer:
		return protectionCopy
	}
	return protectionListedNotice
}

func getRequiredPatchProtection(e *Evidence, results *comparisonResults, lacksVersion bool) protection {
	written, unread := results[CompareWrittenRanges], results[CompareUnreadRanges]
	switch {
	case written == OriginNewer && !e.HasSeveralOtherVersions:
		return protectionNone
	case e.Handle == HandleShared && e.Patch.OverwritesMostData && unread == OriginNewer &&
		(written != OriginNewer || !e.Patch.IsLocked || e.Patch.OverwritesUnreadData):
		return protectionListedNotice
	case written == OriginUnknown && !e.Patch.IsLocked && results[CompareReadRanges] != OriginNewer && e.Handle != HandleShared:
		return protectionListedNotice
	case written == OriginNewer || unread == OriginNewer:
		return protectionAuxiliaryNotice
	case e.Patch.HasRead && e.Patch.IsLocked && e.Patch.IsLocalVersion, e.Patch.UsesJournal, e.Patch.IsLocalVersion && results[CompareUpdatedRanges] == OriginNewer:
		return protectionListedNotice
	case results[CompareUnloadedRanges] == OriginOlder, lacksVersion && (unread == OriginOlder || unread == unaskedOrigin && written == OriginOlder && e.IsOtherVersionKnown && !e.Patch.FollowsPatch):
		return protectionCopy
	}
	return protectionListedNotice
}

// visitFlags calls visit for each combination of values of flags.
func visitFlags(flags []*bool, visit func()) {
	for bits := range 1 << len(flags) {
		for index, flag := range flags {
			*flag = bits>>index&1 != 0
		}
		visit()
	}
}

// Each group of flags takes all values, together with all values of the evidence about the device's versions, of the name, of
// the handle and of the comparisons.
func TestEveryDecisionMeetsTheTable(t *testing.T) {
	for name, group := range map[string]struct {
		operation Operation
		listFlags func(e *Evidence) []*bool
	}{
		"whole save": {OperationSave, func(e *Evidence) []*bool {
			return []*bool{&e.IsOwnSave, &e.HasRaced, &e.CopiesAmbiguous, &e.RenamesConflictCopy, &e.IsJudgedAgain}
		}},
		"save by renames": {OperationSave, func(e *Evidence) []*bool {
			return []*bool{&e.WasJudged, &e.KeepsFormerFile, &e.IsLiveElsewhere, &e.DiscardsBackup, &e.IsOtherSpelling}
		}},
		"partial save": {OperationSave, func(e *Evidence) []*bool {
			return []*bool{&e.IsOwnSave, &e.Patch.OverwritesData, &e.Patch.IsLocked, &e.Patch.FollowsPatch, &e.Patch.IsBesideWriter, &e.Patch.IsLocalVersion,
				&e.Patch.HasRead, &e.Patch.OverwritesUnreadData, &e.Patch.OverwritesMostData}
		}},
		"transaction": {OperationSave, func(e *Evidence) []*bool {
			return []*bool{&e.Patch.OverwritesData, &e.Patch.IsLocked, &e.Patch.UsesJournal, &e.Patch.IsIncrement, &e.Patch.IsLocalVersion, &e.Patch.HasRead,
				&e.Patch.OverwritesUnloadedData}
		}},
		"programs": {OperationSave, func(e *Evidence) []*bool {
			p := &e.Programs
			return []*bool{&p.HasRepeatedUse, &p.MayBeSeveral, &p.HadTwoVersions, &p.IsSecondLoadUnseen, &p.KeepsHandle, &p.HasLoadedSave, &p.FollowsSeveralSaves}
		}},
		"delete": {OperationDelete, func(e *Evidence) []*bool {
			return []*bool{&e.DiscardsBackup, &e.Delete.WasRead, &e.Delete.IsConflictCopy, &e.Delete.WasSavedAside}
		}},
		"collision": {OperationCollision, func(e *Evidence) []*bool { return []*bool{&e.MayBeDeliberate} }},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			e := &Evidence{Operation: group.operation}
			flags := append(group.listFlags(e), &e.ArrivedRecently, &e.IsOtherVersionKnown, &e.HasSeveralOtherVersions, &e.WasScanned, &e.IsPartialLoad,
				&e.KeepsOtherBytes, &e.HasUnwrittenBytes)
			for index := range 5 * 3 * 4 * 3 {
				e.Record, e.Lock, e.Handle, e.Name = RecordState(index%5), LockState(index/5%3), HandleState(index/15%4), NameClass(index/60)
				visitFlags(flags, func() { checkDecisions(t, e) })
			}
		})
	}
}

func checkDecisions(t *testing.T, e *Evidence) {
	if isRename := e.Handle == HandleNone; isRename && (e.KeepsOtherBytes || e.HasUnwrittenBytes) || !isRename && e.DiscardsBackup {
		return
	}
	var results comparisonResults
	for kind := range results {
		results[kind] = unaskedOrigin
	}
	visitDecisions(e, &results, func(decision Decision) {
		required := min(getRequiredProtection(e, &results), [...]protection{protectionCopy, protectionListedNotice, protectionAuxiliaryNotice}[e.Name])
		if isLeftToLaterStep := e.IsJudgedAgain && decision.Verdict == VerdictCurrent; getProtection(decision) < required && !isLeftToLaterStep {
			t.Fatalf("decision %+v, expected at least protection %d for %+v and comparisons %v", decision, required, *e, results)
		} else if isLeftToLaterStep && getRequiredProtection(e, &results) == protectionCopy {
			t.Fatalf("a step postpones the copy for %+v and comparisons %v", *e, results)
		}
	})
}

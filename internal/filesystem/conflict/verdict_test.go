package conflict

import (
	"math/rand/v2"
	"reflect"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

type origins map[Comparison]Origin

func (o origins) compare(kind Comparison) Origin { return o[kind] }

var (
	current  = Decision{}
	unproven = Decision{IsUnproven: true}
	marked   = Decision{Verdict: VerdictAmbiguous, Marks: true}
	diverged = Decision{Verdict: VerdictDiverged}

	hasCurrent = BaseEvidence{Record: RecordCurrent}
	hasOther   = BaseEvidence{Record: RecordOther, IsOtherVersionKnown: true}
	hasBoth    = BaseEvidence{Record: RecordBoth, IsOtherVersionKnown: true}
	isRecent   = BaseEvidence{ArrivedRecently: true}
)

func newPatch(base BaseEvidence, patch PatchEvidence) Evidence {
	patch.OverwritesData = true
	return Evidence{BaseEvidence: base, Handle: HandleCurrent, KeepsOtherBytes: true, HasUnwrittenBytes: true, Patch: patch}
}

func TestDecide(t *testing.T) {
	replacesChange := origins{CompareWrittenRanges: OriginOlder, CompareUnreadRanges: OriginOlder, CompareReadPages: OriginOlder}
	replacesReadPage := origins{CompareWrittenRanges: OriginOlder, CompareReadPages: OriginNewer}
	for name, test := range map[string]struct {
		evidence Evidence
		origins  origins
		expected Decision
	}{
		"only the current version was loaded":     {Evidence{BaseEvidence: BaseEvidence{Record: RecordCurrent, ArrivedRecently: true}}, nil, current},
		"only its header was read":                {Evidence{BaseEvidence: BaseEvidence{Record: RecordCurrent, IsPartialLoad: true}}, nil, marked},
		"append without a load":                   {Evidence{BaseEvidence: hasOther, Handle: HandleCurrent, KeepsOtherBytes: true}, nil, current},
		"shared working copy":                     {Evidence{BaseEvidence: BaseEvidence{Record: RecordOther, Lock: LockOlder}, Handle: HandleShared}, nil, current},
		"reload after a notification":             {Evidence{BaseEvidence: hasOther}, origins{CompareSave: OriginNewer}, current},
		"newer changes in unwritten bytes":        {Evidence{BaseEvidence: hasOther, Handle: HandleCurrent, HasUnwrittenBytes: true}, origins{CompareSave: OriginNewer}, diverged},
		"outdated handle writes the newer":        {Evidence{Handle: HandleOutdated}, origins{CompareSave: OriginNewer}, current},
		"backup":                                  {Evidence{BaseEvidence: hasOther, DiscardsBackup: true}, nil, current},
		"opened under a new lock file":            {Evidence{BaseEvidence: BaseEvidence{Record: RecordBoth, Lock: LockCurrent}}, nil, current},
		"another spelling":                        {Evidence{BaseEvidence: hasCurrent, IsOtherSpelling: true}, nil, diverged},
		"append through another spelling":         {Evidence{Handle: HandleCurrent, KeepsOtherBytes: true, IsOtherSpelling: true}, nil, current},
		"older version":                           {Evidence{BaseEvidence: hasOther}, nil, diverged},
		"older version through a new handle":      {Evidence{BaseEvidence: hasOther, Handle: HandleCurrent}, nil, diverged},
		"lost record":                             {Evidence{BaseEvidence: BaseEvidence{Record: RecordLost}}, nil, diverged},
		"outdated handle after a load":            {Evidence{BaseEvidence: hasCurrent, Handle: HandleOutdated}, nil, diverged},
		"append through an outdated handle":       {Evidence{Handle: HandleOutdated, KeepsOtherBytes: true}, nil, diverged},
		"old lock file without a record":          {Evidence{BaseEvidence: BaseEvidence{Lock: LockOlder}}, nil, diverged},
		"both loaded, content shows the older":    {Evidence{BaseEvidence: hasBoth}, origins{CompareSaveOrDefer: OriginOlder}, diverged},
		"both loaded, content suggests the newer": {Evidence{BaseEvidence: hasBoth}, origins{CompareSaveOrDefer: OriginLikelyNewer}, marked},
		"a suggestion does not end a race":        {Evidence{BaseEvidence: hasBoth, HasRaced: true}, origins{CompareSaveOrDefer: OriginLikelyNewer}, diverged},
		"nor does it outweigh a record":           {Evidence{BaseEvidence: hasOther}, origins{CompareSave: OriginLikelyNewer}, diverged},
		"nor a directory's setting":               {Evidence{BaseEvidence: hasBoth, CopiesAmbiguous: true}, origins{CompareSave: OriginLikelyNewer}, diverged},
		"no record, just arrived":                 {Evidence{BaseEvidence: isRecent}, nil, diverged},
		"no record":                               {Evidence{Handle: HandleCurrent}, nil, marked},
		"both loaded":                             {Evidence{BaseEvidence: BaseEvidence{Record: RecordBoth, ArrivedRecently: true}}, nil, marked},
		"both loaded, after a race":               {Evidence{BaseEvidence: hasBoth, HasRaced: true}, nil, diverged},
		"content of a loaded conflict copy":       {Evidence{BaseEvidence: hasBoth}, origins{CompareSaveOrDefer: OriginOlder, CompareEqualToLoadedCopy: OriginNewer}, marked},
		"conflict copy onto a loaded original":    {Evidence{BaseEvidence: hasBoth, RenamesConflictCopy: true}, origins{CompareSaveOrDefer: OriginOlder}, current},
		"conflict copy onto an unread one":        {Evidence{BaseEvidence: hasOther, RenamesConflictCopy: true}, nil, diverged},
		"swap":                                    {Evidence{BaseEvidence: hasOther, KeepsFormerFile: true}, nil, Decision{Deferred: VerdictDiverged}},

		"patch beside a change":            {newPatch(hasOther, PatchEvidence{}), origins{CompareWrittenRanges: OriginNewer}, current},
		"patch of a change":                {newPatch(hasOther, PatchEvidence{FollowsPatch: true}), replacesChange, Decision{Verdict: VerdictDiverged, Rebases: true}},
		"locked patch of a read change":    {newPatch(hasOther, PatchEvidence{IsLocked: true}), origins{CompareWrittenRanges: OriginOlder, CompareUnreadRanges: OriginNewer}, unproven},
		"blind locked patch":               {newPatch(hasOther, PatchEvidence{IsLocked: true}), replacesChange, diverged},
		"uncached version beside a writer": {newPatch(hasOther, PatchEvidence{IsBesideWriter: true}), origins{CompareUnreadRanges: OriginNewer}, marked},
		"patch under a journal":            {newPatch(hasOther, PatchEvidence{IsLocked: true, UsesJournal: true, HasRead: true}), replacesChange, marked},
		"locked patch in one office":       {newPatch(hasOther, PatchEvidence{IsLocked: true, IsLocalVersion: true, HasRead: true}), replacesChange, marked},
		"patch after a header read":        {newPatch(hasOther, PatchEvidence{HasRead: true}), replacesChange, diverged},
		"increment after a header read":    {newPatch(hasOther, PatchEvidence{HasRead: true, IsIncrement: true}), replacesChange, Decision{Verdict: VerdictDiverged, Rebases: true}},
		"patch after a scan":               {newPatch(hasBoth, PatchEvidence{}), replacesChange, marked},
		"first patch of a page":            {newPatch(hasOther, PatchEvidence{HasRead: true}), replacesReadPage, diverged},
		"later patch of a page":            {newPatch(hasOther, PatchEvidence{HasRead: true, FollowsPatch: true}), replacesReadPage, marked},

		"second program":           {Evidence{BaseEvidence: hasCurrent, Programs: ProgramEvidence{MayBeSeveral: true}}, origins{CompareLastLoad: OriginOlder}, diverged},
		"possible second program":  {Evidence{BaseEvidence: hasCurrent, Programs: ProgramEvidence{MayBeSeveral: true, HasLoadedSave: true}}, nil, unproven},
		"reload of an own save":    {Evidence{BaseEvidence: hasCurrent, Programs: ProgramEvidence{HasRepeatedUse: true}}, nil, unproven},
		"program with open handle": {Evidence{BaseEvidence: hasCurrent, Programs: ProgramEvidence{MayBeSeveral: true, KeepsHandle: true}}, nil, current},

		"delete":                        {Evidence{Operation: OperationDelete}, nil, current},
		"delete of an arrival":          {Evidence{Operation: OperationDelete, BaseEvidence: isRecent}, nil, diverged},
		"delete of a read arrival":      {Evidence{Operation: OperationDelete, BaseEvidence: isRecent, Delete: DeleteEvidence{WasRead: true}}, nil, current},
		"delete of a backup":            {Evidence{Operation: OperationDelete, BaseEvidence: isRecent, DiscardsBackup: true}, nil, current},
		"delete of a conflict copy":     {Evidence{Operation: OperationDelete, BaseEvidence: isRecent, Delete: DeleteEvidence{IsConflictCopy: true}}, nil, current},
		"delete that ends a stale save": {Evidence{Operation: OperationDelete, Delete: DeleteEvidence{Deferred: VerdictDiverged}}, nil, diverged},

		"collision":               {Evidence{Operation: OperationCollision}, nil, diverged},
		"collision of lock files": {Evidence{Operation: OperationCollision, Name: NameAuxiliary}, nil, Decision{Verdict: VerdictAmbiguous, Notice: NoticeAuxiliary}},
	} {
		assert.Equal(t, test.expected, Decide(test.evidence, test.origins.compare), name)
	}
	assert.Panics(t, func() { Decide(Evidence{KeepsOtherBytes: true}, CompareNothing) })
	assert.Panics(t, func() { Decide(Evidence{Handle: HandleCurrent, DiscardsBackup: true}, CompareNothing) })
}

// randomizeFlags sets each boolean in the struct value with a probability of 1/4.
func randomizeFlags(random *rand.Rand, value reflect.Value) {
	for _, field := range value.Fields() {
		if field.Kind() == reflect.Bool {
			field.SetBool(random.IntN(4) == 0)
		} else if field.Kind() == reflect.Struct {
			randomizeFlags(random, field)
		}
	}
}

func TestNameReducesCopyOnlyToNotice(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for range 100_000 {
		evidence := Evidence{Operation: Operation(random.IntN(3)), Handle: HandleState(random.IntN(4))}
		evidence.Record, evidence.Lock = RecordState(random.IntN(5)), LockState(random.IntN(3))
		randomizeFlags(random, reflect.ValueOf(&evidence).Elem())
		if evidence.Handle == HandleNone {
			evidence.KeepsOtherBytes, evidence.HasUnwrittenBytes = false, false
		} else {
			evidence.DiscardsBackup = false
		}
		results := origins{}
		for kind := range CompareEqualToLoadedCopy + 1 {
			results[kind] = Origin(random.IntN(3))
		}
		expected := min(Decide(evidence, results.compare).Verdict, VerdictAmbiguous)
		for _, evidence.Name = range []NameClass{NameLikelyBackup, NameAuxiliary} {
			require.Equal(t, expected, Decide(evidence, results.compare).Verdict, "%+v", evidence)
		}
	}
}

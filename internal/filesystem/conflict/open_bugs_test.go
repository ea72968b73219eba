package conflict

import (
	"os"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// The tests in this file are expected failures. Scripts in test/regression run them; see journal/strict-checks.md.

// selectOpenBugCase skips the test unless its script runs it.
func selectOpenBugCase(t *testing.T) (isControl bool) {
	selected := os.Getenv("SITEFS_OPEN_BUG_CASE")
	if selected == "" {
		t.Skip(`expected failure: SITEFS_OPEN_BUG_CASE is empty, expected "bug" or "control"`)
	}
	return selected == "control"
}

// The control case omits what makes each save look like a database's.
func TestStaleSaveLikeATransactionGetsACopy(t *testing.T) {
	isBug := !selectOpenBugCase(t)
	overwritesUnreadChange := origins{
		CompareWrittenRanges: OriginOlder, CompareUnreadRanges: OriginOlder, CompareReadRanges: OriginNewer, CompareUpdatedRanges: OriginNewer,
		CompareSaveOrDefer: OriginOlder,
	}
	for name, evidence := range map[string]Evidence{
		"rollback journal": newPatch(hasOther, PatchEvidence{IsLocked: true, UsesJournal: isBug}),
		"header update":    newPatch(hasOther, PatchEvidence{HasRead: true, IsLocalVersion: isBug}),
		"compaction":       {BaseEvidence: hasBoth, Handle: HandleCurrent, Patch: PatchEvidence{IsLocked: true, HasRead: true, IsLocalVersion: isBug}},
	} {
		assert.Equal(t, VerdictDiverged, Decide(evidence, overwritesUnreadChange.compare).Verdict, "missing copy: %s", name)
	}
}

// Release df049876 gave none of these turns a listed notice. The control case has contents that prove the turn.
func TestLikelyTurnGetsNoListedNotice(t *testing.T) {
	const walls, roof, doors = "The walls are of concrete, 200 mm thick", "The roof is of timber and has a pitch of 30 degrees towards the yard", "All doors are of steel"
	likelyOrigin, packedOrigin, anchor := OriginLikelyNewer, OriginOlder, ""
	if selectOpenBugCase(t) {
		likelyOrigin, packedOrigin, anchor = OriginNewer, OriginUnknown, " a*999"
	}
	decision := Decide(Evidence{BaseEvidence: hasBoth}, origins{CompareSaveOrDefer: likelyOrigin}.compare)
	assert.Equal(t, VerdictCurrent, decision.Verdict, "needless notice: likely newer content")

	newer := "0*5000 2 0*5000" + anchor
	origin, err := CompareContents(buildContent(newer+" x"), buildContent("0*5000 1 0*5000"+anchor), buildContent(newer))
	require.NoError(t, err)
	assert.True(t, origin.HoldsChanges(), "needless notice: change among zeros")

	for name, newer := range map[string][]string{"edit": {strings.Replace(walls, "200", "300", 1), roof}, "deletion": {roof}} {
		origin, _ = CompareUnpacked(packedOrigin, packDocument("alice", append(newer, doors)...), packDocument("alice", walls, roof), packDocument("bob", newer...), 1<<20)
		assert.True(t, origin.HoldsChanges(), "needless notice: turn after the %s", name)
	}
}

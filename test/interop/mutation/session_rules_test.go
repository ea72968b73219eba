//go:build interop

package mutation

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// sessionMutations has an edit for each case of TestRules in internal/filesystem/openfile, which removes the rule of that case.
var sessionMutations = map[string]edit{
	"overlapping writes do not merge":            {"filesystem/openfile/state.go", "if !source.includesRange(s, e.Range) {", "if false {"},
	"a truncation does not merge with an append": {"filesystem/openfile/state.go", "shorter.truncatedBy == longer.truncatedBy", "true"},
	"a late append merges with a rotation":       {"filesystem/openfile/state.go", "e.setBy.session.isClosed()", "false"},

	"a read merges the other sessions":                                  {"filesystem/openfile/session.go", "if !s.isUnseenByRead(source, r) {", "if false {"},
	"a read of unchanged bytes displaces no write":                      {"filesystem/openfile/session.go", "if !s.isUnseenByRead(source, r) {", "if true {"},
	"a save that goes on over another's bytes keeps both":               {"filesystem/openfile/session.go", "s.recordDisplacement(m, effects)", ""},
	"a displaced session updates the closed save that it reads":         {"filesystem/openfile/session.go", "addSource(overtaking)", "_ = overtaking"},
	"an append with no query merges only the session that set the size": {"filesystem/openfile/session.go", "!s.hasQueriedSize && ", "false && "},
	"a read does not change what a close saves":                         {"filesystem/openfile/session.go", "if s.IsDirty() && s.overlay == 0 {", "if false {"},
	"a write after a merge is a new one":                                {"filesystem/openfile/session.go", "source.vector.endWrites()", ""},
	"a save does not merge an unfinished overwrite":                     {"filesystem/openfile/session.go", " && !s.isSeparateSave(source)", ""},
	"a lock ignores devices that do not lock":                           {"filesystem/openfile/session.go", "return isOrderedByLocks(id) && ", "return "},
	"a lock does not excuse a whole save":                               {"filesystem/openfile/session.go", " && s.hasReadSinceMerge {", " {"},
	"a lock and a read reduce a copy to a report":                       {"filesystem/openfile/session.go", "s.markRead(isOrderedByLocks)", ""},
	"a loaded draft is not a conflict":                                  {"filesystem/openfile/session.go", "s.markRead(loaded.vector.includes)", ""},

	"an append merges the rows before it":                        {"filesystem/openfile/write.go", "case s.isAppendToOthers(r.Start):", "case false:"},
	"a first write beyond the end is into the other's content":   {"filesystem/openfile/write.go", "s.counter == 0 && s.Size() < offset", "false"},
	"a header is no append to an emptied file":                   {"filesystem/openfile/write.go", "s.hasQueriedSize && offset == s.queriedSize", "true"},
	"a flushed log goes on at offset 0":                          {"filesystem/openfile/write.go", "end.isRotated()", "false"},
	"a slot of a flushed file is updated":                        {"filesystem/openfile/write.go", "r.Start > 0 && !s.hasReadView", "false"},
	"a close leaves a rotated log empty":                         {"filesystem/openfile/write.go", "ok && len(m.changes) > 0", "ok && len(m.changes) < 0"},
	"a log follows a rotation":                                   {"filesystem/openfile/write.go", "other.emptiedBy = id", ""},
	"a device that has read nothing rewrites its record":         {"filesystem/openfile/write.go", "case s.updatesRecord(r):", "case false:"},
	"a device that has read nothing does not patch a whole save": {"filesystem/openfile/write.go", "isPartialUpdate(changedBytes, flushed.end.size)", "changedBytes > 0"},
	"replacing unread bytes keeps their version":                 {"filesystem/openfile/write.go", "s.keepReplacedVersion(e, id, effects)", "_ = e"},

	"a resize within queried appends cuts them":                              {"filesystem/openfile/write.go", "s.mergeBeforeResize(size, &effects)", ""},
	"a resize within unknown appends keeps both":                             {"filesystem/openfile/write.go", "size < s.computeMergedEnd().size", "false"},
	"locked writes that another has merged outlive their session":            {"filesystem/openfile/session.go", "s.keepAbandonedWrites(&effects)", ""},
	"an unflushed save that a device with two contents replaces is reported": {"filesystem/openfile/interleaved.go", " && !s.losesUnflushedSave(m)", ""},

	"a read replaces the writes of a lost session that another has not seen": {"filesystem/openfile/session.go", "s.replaceLostWrites(source, &effects)", ""},
	"a locked save in parts keeps an update that only its last part reaches": {"filesystem/openfile/write.go", "s.keepPendingVersion(id, effects)", ""},
	"a locked save that ends before an update keeps nothing":                 {"filesystem/openfile/replaced.go", "if r.cause != causePendingBytes && d.vector", "if d.vector"},
	"a lock and a read excuse a partial update":                              {"filesystem/openfile/replaced.go", "causeLockedBytes || r.cause == causeAcceptedBytes || ", "causeLockedBytes || "},
	"also if that device has unflushed writes of its own":                    {"filesystem/openfile/session.go", "s.hasReadView || s.hasRead && !hasUnflushedSave", "s.hasRead && !s.IsDirty() && !hasUnflushedSave"},
	"or has an unflushed whole save of its own":                              {"filesystem/openfile/session.go", "s.hasReadBeforeMerge || s.hasReadView", "s.hasReadBeforeMerge"},
	"also for an unflushed update":                                           {"filesystem/openfile/write.go", "s.keepHolder(e, id, causeAcceptedBytes, effects)", ""},

	"a small update of unread bytes is reported": {"filesystem/openfile/replaced.go", "r.cause == causeUnreadBytes && r.isPartlyKeptBy(d)", "false"},
	"a lock excuses a small update":              {"filesystem/openfile/replaced.go", "cause = causeLockedBytes", ""},
	"a split save is kept whole":                 {"filesystem/openfile/replaced.go", "if author == replacer ||", "if true ||"},

	"a former head is not replaced unread":          {"filesystem/openfile/commit.go", "if !c.isReplaceableBy(d) {", "if false {"},
	"a flush does not end a locked save":            {"filesystem/openfile/commit.go", "return slices.Contains(kept, r)", "return d.vector.includes(r.replacedBy)"},
	"a save with a refused write is not saved":      {"filesystem/openfile/commit.go", "if s.IsIncomplete() {", "if false {"},
	"a flush includes the other drafts":             {"filesystem/openfile/commit.go", "range stream.listFlushed() {", "range stream.listFlushed()[:1] {"},
	"a replaced version is kept once":               {"filesystem/openfile/commit.go", "replacer.markRead(r.vector.includes)", ""},
	"open writers that have diverged make one copy": {"filesystem/openfile/commit.go", "!s.headAuthor.isClosed()", "false"},
	"the last save has the name":                    {"filesystem/openfile/commit.go", "!s.headAuthor.isClosed()", "true"},
	"a late publication leaves the name":            {"filesystem/openfile/commit.go", "if d.content < s.head.content {", "if false {"},
}

func TestSessionCaseFailsWithoutItsRule(t *testing.T) {
	for rule, removal := range sessionMutations {
		t.Run(rule, func(t *testing.T) {
			t.Parallel()
			testName := "TestRules/" + strings.ReplaceAll(rule, " ", "_")
			output, err := runGoWithEdits(t, []edit{removal}, "test", "-vet=off", "-run", testName, "./internal/filesystem/openfile")
			require.Error(t, err, "%s", output)
			require.Contains(t, string(output), "--- FAIL: "+testName)
		})
	}
}

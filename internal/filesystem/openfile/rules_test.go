package openfile

import (
	"os"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"

	"sitefs/testbed/interleaving"
)

// Each case shows what one rule is for. Devices A and B have opened the file, unless a step does.
func TestRules(t *testing.T) {
	for name, test := range map[string]struct{ steps, current, copies, reported string }{
		"overlapping writes do not merge": {steps: "A:write 0 2, B:write 1 3, A:close, B:close", current: "oBBo", copies: "AAoo"},
		"a truncation does not merge with an append": {
			steps: "A:write 0 3, A:resize 3, B:write 4 5, A:close, B:close", current: "ooooB", copies: "AAA"},
		"a read does not change what a close saves": {steps: "A:write 0 1, B:write 2 3, A:read, A:close, B:abort", current: "Aooo"},
		"a write after a merge is a new one": {
			steps: "A:write 0 1, B:read, A:write 0 2, B:write 0 4, A:close, B:close", current: "BBBB", copies: "AAoo"},
		"a read merges the other sessions":                         {steps: "A:write 0 2, B:read, B:write 1 3, A:close, B:close", current: "ABBo"},
		"an append merges the rows before it":                      {steps: "A:append, B:append, B:close, A:abort", current: "ooooAB"},
		"a first write beyond the end is into the other's content": {steps: "A:write 4 8, B:write 6 7, A:close, B:close", current: "ooooAABA", reported: "ooooAAAA"},
		"a header is no append to an emptied file": {
			steps: "A:write 1 5, A:flush, B:read, B:resize 0, A:write 0 1, A:close, B:abort", current: "AAAAA"},
		"a save with a refused write is not saved": {steps: "A:write 0 2, A:refuse 2 4, A:close", current: "oooo"},
		"a flush includes the other drafts":        {steps: "A:write 0 1, B:write 2 3, A:flush, B:flush, C:crash", current: "AoBo"},
		"replacing unread bytes keeps their version": {
			steps: "A:write 0 4, B:read 0 1, B:write 0 4, A:close, B:close", current: "BBBB", copies: "AAAA"},
		"a small update of unread bytes is reported": {
			steps: "A:write 0 4, A:close, B:read 0 1, B:write 2 3, B:close", current: "AABA", reported: "AAAA"},
		"a replaced version is kept once": {
			steps: "A:write 0 8, A:close, B:read 0 1, B:write 0 6, B:flush, C:timer, B:write 6 8, B:close", current: "BBBBBBBB", copies: "AAAAAAAA"},
		"a split save is kept whole": {
			steps:   "A:write 0 2, B:read, B:write 0 2, B:flush, A:write 2 4, A:close, B:write 2 4, B:close",
			current: "BBBB", copies: "AAAA BBAA"},
		"a save that goes on over another's bytes keeps both": {
			steps:   "A:write 0 2, A:flush, B:read, B:write 0 4, B:close, A:read, A:write 2 4, A:close",
			current: "BBAA", reported: "AAAA BBBB"},
		"a read of unchanged bytes displaces no write": {
			steps: "A:write 0 2, B:read, B:write 0 2, A:read 2 3, A:write 3 4, A:write 2 3, A:close, B:abort", current: "AAAA"},
		"a read of unchanged bytes leaves a sequential save whole": {
			steps: "A:write 0 2, B:read, B:write 0 2, A:read 2 3, A:write 2 4, A:close, B:abort", current: "AAAA"},
		"whole rewrites in turn are not reported": {
			steps: "A:write 0 4, B:read, B:write 0 4, A:read, A:write 0 2, A:write 2 4, A:close, B:close", current: "AAAA"},
		"an unflushed save that a device with two contents replaces is reported": {
			steps: "B:read, A:write 0 4, B:read, B:write 0 4, B:close, A:close", current: "BBBB", reported: "AAAA"},
		"also if that device has unflushed writes of its own": {
			steps: "B:read, B:write 1 2, A:read, A:write 0 4, B:read, B:write 0 4, B:close, A:close", current: "BBBB", reported: "AAAA"},
		"or has an unflushed whole save of its own": {
			steps: "B:read, B:write 0 4, A:read, A:write 0 4, B:read, B:write 0 4, B:close, A:close", current: "BBBB", reported: "AAAA"},
		"or had loaded the file through another handle before those": {
			steps: "B:write 1 2, A:read, A:write 0 4, B:read, B:write 0 4, B:close, A:close", current: "BBBB", reported: "AAAA"},
		"a resize within queried appends cuts them": {
			steps: "B:write 4 7, B:close, A:size, A:resize 6, A:close", current: "ooooBB", reported: "ooooBBB"},
		"a resize within unknown appends keeps both": {steps: "B:write 4 7, B:close, A:resize 6, A:close", current: "oooo00", copies: "ooooBBB"},
		"locked writes that another has merged outlive their session": {
			steps:   "A:lock, A:write 0 1, B:lock, B:read, A:abort, C:open, C:lock, C:read, C:write 1 2, C:close, B:close",
			current: "ACoo"},
		"a later write to the bytes of an ended session merges": {
			steps:   "A:lock, A:write 0 1, B:lock, B:read, A:abort, C:open, C:lock, C:read, C:write 0 1, B:lock, B:read, B:write 1 2, B:close, C:close",
			current: "CBoo"},
		"a read replaces the writes of a lost session that another has not seen": {
			steps:   "A:write 0 2, B:read, A:abort, C:open, C:read, C:write 0 1, B:read, B:write 3 4, B:close, C:close",
			current: "CooB"},
		"a displaced session updates the closed save that it reads": {
			steps:   "A:write 0 5, A:flush, C:timer, B:write 0 2, B:close, A:read, A:write 3 4, A:close",
			current: "BBoA", copies: "AAAAA", reported: "AAAAA"},
		"a flush leaves a rotated log empty": {steps: "A:append, B:resize 0, B:close, A:flush, A:close", reported: "ooooA"},
		"a save that a rotation splits is kept": {
			steps: "A:write 4 9, B:resize 0, B:close, A:flush, A:write 0 1, A:close", current: "A", reported: "ooooAAAAA AoooAAAAA"},
		"an append with no query merges only the session that set the size": {
			steps: "C:open, C:write 4 6, B:read, B:write 0 2, A:write 6 7, A:close, B:abort, C:close", current: "ooooCCA"},
		"a save does not merge an unfinished overwrite": {
			steps: "A:write 1 5, A:flush, C:timer, C:overwrite, A:size, A:write 0 1, A:close, C:abort", current: "AAAAA"},
		"a lock ignores devices that do not lock": {steps: "A:write 0 2, B:lock, B:write 3 4, B:close, A:abort", current: "oooB"},
		"a lock excuses a small update":           {steps: "A:lock, A:write 0 4, A:close, B:lock, B:write 2 3, B:close", current: "AABA"},
		"a lock does not excuse a whole save":     {steps: "A:lock, A:write 0 4, A:close, B:lock, B:write 0 4, B:close", current: "BBBB", copies: "AAAA"},
		"a flush does not end a locked save": {
			steps: "A:lock, A:write 0 4, A:close, B:lock, B:write 0 1, B:flush, C:timer, B:write 1 4, B:close", current: "BBBB", copies: "AAAA"},
		"a lock and a read reduce a copy to a report": {
			steps: "A:lock, A:write 0 4, A:close, B:read 0 1, B:lock, B:write 0 4, B:close", current: "BBBB", reported: "AAAA"},
		"also for an unflushed update": {
			steps: "A:lock, A:write 2 3, B:lock, B:read 0 1, B:write 0 4, B:close, A:close", current: "BBBB", reported: "ooAo"},
		"a lock and a read excuse a partial update": {steps: "A:lock, A:write 0 4, A:close, B:lock, B:read 0 1, B:write 2 4, B:close", current: "AABB"},
		"a locked save in parts keeps an update that only its last part reaches": {
			steps: "A:lock, A:write 3 4, A:close, B:lock, B:write 0 2, B:flush, C:timer, B:write 2 4, B:close", current: "BBBB", copies: "oooA"},
		"a locked save that ends before an update keeps nothing": {steps: "A:lock, A:write 3 4, A:close, B:lock, B:write 0 3, B:close", current: "BBBA"},
		"a loaded draft is not a conflict":                       {steps: "A:write 0 4, A:flush, C:load, C:overwrite, C:write 0 4, C:close, A:close", current: "CCCC"},
		"a late append merges with a rotation":                   {steps: "B:read, B:resize 0, B:close, A:write 4 5, A:close", current: "0000A"},
		"a flushed log goes on at offset 0":                      {steps: "A:append, A:flush, B:read, B:resize 0, B:close, A:write 0 1, A:close", current: "A"},
		"a slot of a flushed file is updated":                    {steps: "A:write 0 4, A:flush, B:write 2 3, A:write 0 1, A:close, B:close", current: "AABA", reported: "AAAA"},
		"a close leaves a rotated log empty":                     {steps: "A:append, B:resize 0, B:close, A:close", reported: "ooooA"},
		"a log follows a rotation":                               {steps: "A:append, B:resize 0, B:close, A:append, A:close", current: "A", reported: "ooooA"},
		"a device that has read nothing rewrites its record": {
			steps:   "A:write 3 4, A:close, C:open, D:open, C:write 0 1, C:flush, A:timer, D:write 0 1, D:flush, A:timer, C:write 0 1, C:close, D:close",
			current: "CooA", reported: "CooA DooA"},
		"a device that has read nothing does not patch a whole save": {
			steps: "A:write 3 4, A:close, C:open, D:open, C:read, C:write 0 4, C:close, D:write 0 1, D:close", current: "DooA", copies: "CCCC"},
		"open writers that have diverged make one copy": {
			steps:   "A:write 4 5, B:write 4 5, A:flush, B:flush, C:timer, A:append, A:flush, C:timer, B:append, B:flush, C:timer, A:append, A:flush",
			current: "ooooBB", copies: "ooooAAA"},
		"a former head is not replaced unread": {
			steps:   "A:write 1 2, A:close, C:open, C:write 2 4, C:flush, D:timer, B:write 0 4, B:flush, D:timer, C:write 0 2, C:close",
			current: "BBBB", copies: "oACC CCCC"},
		"a read does not join an unflushed save and a closed one": {
			steps: "A:write 0 2, B:read, B:write 0 4, B:close, A:read, A:write 2 4, A:close", current: "AAAA", copies: "BBBB"},
		"a read does not join two sequential saves": {
			steps: "A:write 0 2, B:read, B:write 0 3, A:read, A:write 2 4, B:resize 3, B:close, A:close", current: "AAAA", copies: "BBB"},
		"a read does not join an emptying and a save": {
			steps: "A:read, A:resize 0, B:read, B:write 0 4, B:close, A:read 0 1, A:write 0 3, A:close", current: "AAA", copies: "BBBB"},
		"an overwrite that has read all of a longer save is reported": {
			steps: "A:read, A:resize 0, B:read, B:write 0 4, B:close, A:read, A:write 0 3, A:close", current: "AAAB", reported: "AAA"},
		"a flushed emptying that a longer save has followed is reported": {
			steps: "A:read, A:resize 0, A:flush, B:read, B:write 0 4, B:close, A:read, A:write 0 3, A:close", current: "AAAB", reported: "AAA"},
		"an overwrite that has read and replaced all of a save is not": {
			steps: "A:read, A:resize 0, B:read, B:write 0 4, B:close, A:read, A:write 0 3, A:write 3 5, A:close", current: "AAAAA"},
		"a read does not join two saves before the resize": {
			steps: "A:write 0 3, B:read, B:write 0 4, B:close, A:read, A:resize 3, A:close", current: "AAA", copies: "BBBB"},
		"the last save has the name":         {steps: "A:write 0 4, A:flush, C:timer, B:write 0 4, B:close, A:resize 3, A:close", current: "AAA", copies: "AAAA BBBB"},
		"a late publication leaves the name": {steps: "A:write 0 2, A:flush, B:write 0 4, B:close, A:abort", current: "BBBB", copies: "AAoo"},
	} {
		t.Run(name, func(t *testing.T) {
			_, outcome := interleaving.Check(newModelFile(), interleaving.ParseCase("A:open, B:open, "+test.steps), false)
			assert.Equal(t, test.current, outcome.Current)
			assert.ElementsMatch(t, strings.Fields(test.copies), outcome.Copies)
			assert.ElementsMatch(t, strings.Fields(test.reported), outcome.Reported)
		})
	}
}

func TestMissingHeaderFollowsNoRotation(t *testing.T) {
	steps := "A:overwrite, A:resize 4, A:write 1 4, B:overwrite, B:close, A:write 0 1, A:close"
	_, outcome := interleaving.Check(newModelFile(), interleaving.ParseCase(steps), false)
	assert.Equal(t, "AAAA", outcome.Current)
}

// An expected failure that a script in test/regression runs. In the control case, the first writer reads before it writes.
func TestUnflushedSaveBesideAnAppendIsReportedOnce(t *testing.T) {
	steps, isSelected := map[string]string{
		"bug":     "A:open, B:open, B:read, B:write 4 5, A:write 0 4, B:read, B:write 0 4, B:close, A:close",
		"control": "A:open, B:open, B:read, B:write 1 2, A:read, A:write 0 4, B:read, B:write 0 4, B:close, A:close",
	}[os.Getenv("SITEFS_OPEN_BUG_CASE")]
	if !isSelected {
		t.Skip(`expected failure: SITEFS_OPEN_BUG_CASE is not "bug" or "control"`)
	}
	_, outcome := interleaving.Check(newModelFile(), interleaving.ParseCase(steps), false)
	assert.Equal(t, []string{"AAAA"}, outcome.Reported, "reported versions")
}

package main

import (
	"io"
	"maps"
	"slices"
	"testing"
	"time"
)

const (
	testFile = "project/plan.dwg"
	fillFile = fillDirectory + "/0.dwg"
)

func getTime(second int) time.Time { return time.Unix(int64(1_800_000_000+second), 0) }

func newOperation(kind, site string, second int, result string, version uint64, parents ...uint64) operation {
	return operation{Kind: kind, Site: site, File: testFile, Result: result, Version: version, Parents: parents,
		Style: styleRename, Start: getTime(second), End: getTime(second).Add(10 * time.Millisecond)}
}

func newSave(site string, second int, version uint64, parents ...uint64) operation {
	return newOperation(kindSave, site, second, resultOK, version, parents...)
}

func newRead(site string, second int, version uint64) operation {
	return newOperation(kindRead, site, second, resultOK, version)
}

func newListing(site string, second int, hasOldPath bool) operation {
	listing := newOperation(kindList, site, second, resultOK, 0)
	listing.File, listing.HasOldPath = largeDirectory+"/project", hasOldPath
	return listing
}

// fillJournal makes site b accept fillFile as version 100, which fills its journal, and refuse the next file.
func fillJournal(recorded *history) {
	accepted, refused := newSave("b", 16, 100), newOperation(kindSave, "b", 17, resultDiskFull, 101)
	accepted.File, accepted.Size, refused.File = fillFile, 1000, fillDirectory+"/1.dwg"
	recorded.FillSite, recorded.JournalBytes, recorded.Operations = "b", 1000, append(recorded.Operations, accepted, refused)
}

func newFault(node, action string, startSecond, endSecond int) []fault {
	return []fault{{Node: node, Action: action, Start: getTime(startSecond), End: getTime(endSecond)}}
}

// checkTestHistory checks operations after site a saved version 1 and site b read it. Both sites end with final.
func checkTestHistory(operations []operation, faults []fault, final map[string]uint64, modify func(*history)) *report {
	recorded := &history{Operations: append([]operation{newSave("a", 0, 1), newRead("b", 1, 1)}, operations...)}
	tree := map[string]finalFile{}
	for name, version := range final {
		tree[name] = finalFile{Result: resultOK, Version: version}
	}
	recorded.FinalTrees = map[string]map[string]finalFile{"a": tree, "b": maps.Clone(tree)}
	if modify != nil {
		modify(recorded)
	}
	return checkHistory(recorded, faults)
}

func TestCheckHistory(t *testing.T) {
	type tree = map[string]uint64
	const copyOfA, copyOfB = "project/plan (conflict a).dwg", "project/plan (conflict b).dwg"
	edit, collidingEdit := newSave("a", 10, 2, 1), newSave("b", 11, 3, 1)
	failedRead := newOperation(kindRead, "b", 20, resultError, 0)
	slowRead := newRead("b", 20, 1)
	slowRead.End = getTime(25).Add(100 * time.Millisecond)
	slowSave := newSave("b", 20, 2, 1)
	slowSave.End = getTime(27)
	saveAfterDiskLoss := newSave("b", 40, 3, 1)
	saveAfterDiskLoss.Loaded = getTime(1)
	interruptedSave := newOperation(kindSave, "a", 10, resultDisconnected, 2, 1)
	interruptedSave.Style = styleBackup
	longSave := edit
	longSave.Style, longSave.End = styleBackup, getTime(21)
	deletion := newOperation(kindDelete, "a", 10, resultOK, 2, 1)
	laterEdits := []operation{edit, newSave("a", 45, 3, 2)}
	creation := newSave("a", 50, 3)
	creation.Style = styleCreate
	oldLoad, firstCreate, secondCreate := newRead("b", 2, 1), newSave("b", 50, 3), newSave("b", 70, 5)
	oldLoad.Session, firstCreate.Session, secondCreate.Session = 1, 2, 1
	firstCreate.Style, secondCreate.Style = styleCreate, styleCreate
	createdTwice := []operation{oldLoad, deletion, firstCreate, newOperation(kindDelete, "b", 60, resultOK, 4, 3), secondCreate}
	colleagueEdit := newSave("a", 12, 3, 1)
	colleagueEdit.Session = 2
	cases := []struct {
		name         string
		operations   []operation
		faults       []fault
		final        tree
		modify       func(*history)
		expectedRule string
	}{
		{name: "sequential edits", operations: []operation{edit, newRead("b", 11, 2), newSave("b", 12, 3, 2)}, final: tree{testFile: 3}},
		{name: "both kept", operations: []operation{edit, collidingEdit}, final: tree{testFile: 3, copyOfA: 2}},
		{name: "collision lost", operations: []operation{edit, collidingEdit}, final: tree{testFile: 3}, expectedRule: ruleLostEdit},
		{name: "kept only as a backup", operations: []operation{edit, collidingEdit}, final: tree{testFile: 3, "project/plan.bak": 2}, expectedRule: ruleLostEdit},
		{name: "lost to a power loss", operations: []operation{edit, collidingEdit}, faults: newFault("a", "power-loss", 11, 12), final: tree{testFile: 3}, expectedRule: ruleLostEdit},
		{name: "unstored and lost with the disk", operations: []operation{edit}, faults: newFault("a", "empty-disk", 11, 12), final: tree{testFile: 1}},
		{name: "stored and lost with the disk", operations: []operation{edit, collidingEdit, newRead("c", 12, 2)}, faults: newFault("a", "empty-disk", 14, 15), final: tree{testFile: 3}, expectedRule: ruleLostEdit},
		{name: "deleted after loading", operations: []operation{newOperation(kindDelete, "b", 10, resultOK, 2, 1)}},
		{name: "delete beats a save", operations: []operation{edit, newOperation(kindDelete, "b", 11, resultOK, 3, 1)}, expectedRule: ruleLostEdit},
		{name: "false conflict", operations: []operation{newSave("b", 10, 2, 1)}, final: tree{testFile: 2, copyOfA: 1}, expectedRule: ruleFalseConflict},
		{name: "wrong site in the name", operations: []operation{edit, collidingEdit}, final: tree{testFile: 3, copyOfB: 2}, expectedRule: ruleCopyName},
		{name: "two copies", operations: []operation{edit, collidingEdit}, final: tree{testFile: 3, copyOfA: 2, "project/plan (conflict a 2).dwg": 2}, expectedRule: ruleCopyName},
		{name: "torn read", operations: []operation{newOperation(kindRead, "b", 5, resultCorrupt, 1)}, final: tree{testFile: 1}, expectedRule: ruleWrongContent},
		{name: "empty read", operations: []operation{newOperation(kindRead, "b", 5, resultEmpty, 0)}, final: tree{testFile: 1}, expectedRule: ruleWrongContent},
		{name: "backwards", operations: []operation{edit, newRead("b", 11, 2), newRead("b", 12, 1)}, final: tree{testFile: 2}, expectedRule: ruleOrder},
		{name: "opposite orders", operations: []operation{edit, collidingEdit, newRead("a", 12, 3), newRead("b", 12, 2)}, final: tree{testFile: 3, copyOfA: 2}, expectedRule: ruleOrder},
		{name: "stale", operations: []operation{edit, newRead("c", 11, 2), newRead("b", 42, 1)}, final: tree{testFile: 2}, expectedRule: ruleStale},
		{name: "stale 31 s after an unread save", operations: []operation{edit, newRead("b", 41, 1)}, final: tree{testFile: 2}, expectedRule: ruleStale},
		{name: "lost with the disk after 8 connected seconds", operations: []operation{edit, collidingEdit}, faults: newFault("a", "empty-disk", 18, 19), final: tree{testFile: 3}, expectedRule: ruleLostEdit},
		{name: "gap of a save of 11 s", operations: []operation{longSave, newOperation(kindRead, "b", 20, resultNotFound, 0)}, final: tree{testFile: 2}, expectedRule: ruleVanished},
		{name: "stale without a sequencer", operations: []operation{edit, newRead("b", 75, 1)}, faults: newFault("sequencer1", "kill", 5, 80), final: tree{testFile: 2}, expectedRule: ruleStale},
		{name: "stale while cut off", operations: []operation{edit, newRead("b", 75, 1)}, faults: newFault("b", actionPartition, 5, 80), final: tree{testFile: 2}},
		{name: "vanished", operations: []operation{newOperation(kindRead, "b", 5, resultNotFound, 0)}, final: tree{testFile: 1}, expectedRule: ruleVanished},
		{name: "diverged", final: tree{testFile: 1}, modify: func(h *history) { clear(h.FinalTrees["b"]) }, expectedRule: ruleDiverged},
		{name: "own save hidden", operations: []operation{edit, newRead("a", 11, 1)}, final: tree{testFile: 2}, expectedRule: ruleOwnSave},
		{name: "cached read fails", operations: []operation{failedRead}, faults: newFault(wholeStore, actionPartition, 15, 30), final: tree{testFile: 1}, expectedRule: ruleCachedRead},
		{name: "uncached read fails", operations: []operation{newOperation(kindRead, "c", 20, resultError, 0)}, faults: newFault("c", actionPartition, 15, 30), final: tree{testFile: 1}},
		{name: "slow in an outage", operations: []operation{slowRead}, faults: newFault("b", actionPartition, 15, 30), final: tree{testFile: 1}, expectedRule: ruleSlowOperation},
		{name: "slow save in an outage", operations: []operation{slowSave}, faults: newFault("b", actionPartition, 15, 30), final: tree{testFile: 2}, expectedRule: ruleSlowOperation},
		{name: "slow save at the end of an outage", operations: []operation{slowSave}, faults: newFault("b", actionPartition, 15, 20), final: tree{testFile: 2}, expectedRule: ruleSlowOperation},
		{name: "slow save while a full journal drains", operations: []operation{slowSave}, faults: newFault("b", actionPartition, 15, 20), final: tree{testFile: 2, fillFile: 100}, modify: fillJournal},
		{name: "slow save to a full journal in an outage", operations: []operation{slowSave}, faults: newFault("b", actionPartition, 15, 30), final: tree{testFile: 2, fillFile: 100}, modify: fillJournal, expectedRule: ruleSlowOperation},
		{name: "delete refused by a full journal", operations: []operation{newOperation(kindDelete, "b", 18, resultDiskFull, 2, 1)}, faults: newFault("b", actionPartition, 15, 20), final: tree{testFile: 1, fillFile: 100}, modify: fillJournal, expectedRule: ruleUnavailable},
		{name: "replaced after a lost disk", operations: []operation{edit, saveAfterDiskLoss}, faults: newFault("b", "empty-disk", 30, 31), final: tree{testFile: 3}, expectedRule: ruleLostEdit},
		{name: "extra copy after a lost disk", operations: []operation{saveAfterDiskLoss}, faults: newFault("b", "empty-disk", 30, 31), final: tree{testFile: 3, copyOfA: 1}},
		{name: "extra copy after another site's lost disk", operations: []operation{saveAfterDiskLoss}, faults: newFault("c", "empty-disk", 30, 31), final: tree{testFile: 3, copyOfA: 1}, expectedRule: ruleFalseConflict},
		{name: "copy of a save that was pending on a restored disk", operations: laterEdits, faults: append(newFault("a", actionSnapshot, 11, 11), newFault("a", actionOldDisk, 60, 61)...), final: tree{testFile: 3, copyOfA: 2}},
		{name: "copy of a save that was stored before the disk was copied", operations: laterEdits, faults: append(newFault("a", actionSnapshot, 30, 30), newFault("a", actionOldDisk, 60, 61)...), final: tree{testFile: 3, copyOfA: 2}, expectedRule: ruleFalseConflict},
		{name: "copy although the disk was never restored", operations: laterEdits, faults: newFault("a", actionSnapshot, 11, 11), final: tree{testFile: 3, copyOfA: 2}, expectedRule: ruleFalseConflict},
		{name: "copy by a create after a lost disk", operations: []operation{deletion, creation}, faults: newFault("a", "empty-disk", 30, 31), final: tree{testFile: 3, copyOfA: 1}},
		{name: "copy by a create", operations: []operation{deletion, creation}, final: tree{testFile: 3, copyOfA: 1}, expectedRule: ruleFalseConflict},
		{name: "copy of deleted content by a create with an older load", operations: createdTwice, final: tree{testFile: 5, copyOfB: 3}, expectedRule: ruleFalseConflict},
		{name: "colleagues both kept", operations: []operation{edit, colleagueEdit}, final: tree{testFile: 3, copyOfA: 2}},
		{name: "colleague overwritten", operations: []operation{edit, colleagueEdit}, final: tree{testFile: 3}, expectedRule: ruleLostEdit},
		{name: "loser of a collision stays shown", operations: []operation{edit, collidingEdit, newRead("c", 12, 2), newRead("c", 13, 3), newRead("a", 50, 2)}, final: tree{testFile: 3, copyOfA: 2}, expectedRule: ruleStale},
		{name: "gap of an interrupted save", operations: []operation{interruptedSave, newSave("a", 12, 3, 2, 1), newOperation(kindRead, "b", 13, resultNotFound, 0)}, faults: newFault("a", "kill", 10, 11), final: tree{testFile: 3}},
		{name: "gap long after the retry", operations: []operation{interruptedSave, newSave("a", 12, 3, 2, 1), newOperation(kindRead, "b", 90, resultNotFound, 0)}, faults: newFault("a", "kill", 10, 11), final: tree{testFile: 3}, expectedRule: ruleVanished},
		{name: "absent after a delete", operations: []operation{deletion, newOperation(kindRead, "b", 90, resultNotFound, 0)}},
		{name: "absent long after it was created again", operations: []operation{deletion, newSave("a", 12, 3), newOperation(kindRead, "b", 90, resultNotFound, 0)}, final: tree{testFile: 3}, expectedRule: ruleStale},
		{name: "stale directory name", operations: []operation{newListing("a", 10, false), newListing("b", 50, true)}, final: tree{testFile: 1}, expectedRule: ruleStale},
		{name: "read fails without a fault", operations: []operation{failedRead}, final: tree{testFile: 1}, expectedRule: ruleUnavailable},
		{name: "save fails in an outage", operations: []operation{newOperation(kindSave, "b", 20, resultError, 2, 1)}, faults: newFault("b", actionPartition, 15, 30), final: tree{testFile: 1}, expectedRule: ruleUnavailable},
		{name: "journal never full", final: tree{testFile: 1}, modify: func(h *history) { h.FillSite = "b" }, expectedRule: ruleFullJournal},
		{name: "left in the old directory", final: tree{testFile: 1, largeDirectoryOld + "/save2.tmp": 2}, expectedRule: ruleRename},
	}
	for _, each := range cases {
		t.Run(each.name, func(t *testing.T) {
			result := checkTestHistory(each.operations, each.faults, each.final, each.modify)
			expected := slices.DeleteFunc([]string{each.expectedRule}, func(rule string) bool { return rule == "" })
			if !slices.Equal(slices.Collect(maps.Keys(result.violations)), expected) {
				t.Errorf("violations are %v, expected the rules %q", result.violations, expected)
			}
			if err := result.write(io.Discard); (err != nil) != (each.expectedRule != "") {
				t.Errorf("write returned %v for the rules %q", err, expected)
			}
		})
	}
}

func TestIdentifyContent(t *testing.T) {
	first, second := generateContent(testFile, 1, 1000), generateContent(testFile, 2, 1000)
	if version, result := identifyContent(testFile, first); version != 1 || result != resultOK {
		t.Errorf("identifyContent returned %d and %q, expected 1 and %q", version, result, resultOK)
	}
	for name, content := range map[string][]byte{
		"torn": slices.Concat(first[:990], second[990:]), "truncated": first[:999], "another file": generateContent("other", 1, 1000),
	} {
		if _, result := identifyContent(testFile, content); result != resultCorrupt {
			t.Errorf("%s: result is %q, expected %q", name, result, resultCorrupt)
		}
	}
}

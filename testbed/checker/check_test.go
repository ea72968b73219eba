package checker

import (
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"sitefs/testbed/workload"
)

const (
	documentPath = "p/plan.dwg"
	copyOfA      = "p/plan (conflict a).dwg"
	copyOfB      = "p/plan (conflict b).dwg"
)

func getTime(seconds float64) time.Time {
	return time.Unix(1e9, 0).Add(time.Duration(seconds * float64(time.Second)))
}

func newRead(site string, seconds float64, version uint64) Operation {
	return Operation{Kind: KindRead, Site: site, Path: documentPath, Start: getTime(seconds), End: getTime(seconds + 0.1), Outcome: OutcomeOK, Version: version}
}

func newSave(site string, seconds float64, version, parent uint64) Operation {
	save := newRead(site, seconds, version)
	save.Kind, save.Parent, save.Style = KindSave, parent, workload.StyleBackup
	return save
}

func withOutcome(operation Operation, outcome Outcome) Operation {
	operation.Outcome = outcome
	return operation
}

func withDuration(operation Operation, duration time.Duration) Operation {
	operation.End = operation.Start.Add(duration)
	return operation
}

// newReset returns a read at site b that fails at 10 s on a connection that was last answered at answerSeconds.
func newReset(answerSeconds float64) Operation {
	read := withOutcome(newRead("b", 10, 0), OutcomeDisconnected)
	read.LastResponse = getTime(answerSeconds)
	return read
}

func newFault(node, action string, startSeconds, endSeconds float64) []Fault {
	return []Fault{{Node: node, Action: action, Start: getTime(startSeconds), End: getTime(endSeconds)}}
}

type finalVersions = map[string]uint64

// newHistory starts with version 1 saved at site a and read at site b.
func newHistory(operations []Operation, faults []Fault, final finalVersions) *History {
	history := &History{FormatVersion: historyFormatVersion, HasFaultLog: true, Faults: faults, Final: map[string]map[string]FinalFile{}}
	history.Operations = append([]Operation{newSave("a", 0, 1, 0), newRead("b", 1, 1)}, operations...)
	for _, site := range []string{"a", "b"} {
		history.Final[site] = map[string]FinalFile{}
		for path, version := range final {
			history.Final[site][path] = FinalFile{SizeBytes: 100, Version: version}
		}
	}
	return history
}

func assertRules(t *testing.T, history *History, expected ...Rule) {
	t.Helper()
	result := Check(history)
	var actual []Rule
	for _, violation := range result.Violations {
		actual = append(actual, violation.Rule)
	}
	if !slices.Equal(actual, expected) || (result.Err() == nil) != (len(expected) == 0) {
		t.Errorf("violations are %v, expected rules %q", result.Violations, expected)
	}
}

func TestCheck(t *testing.T) {
	edit := newSave("a", 2, 2, 1)
	collision := []Operation{edit, newSave("b", 2, 3, 1)}
	interrupted := withOutcome(edit, OutcomeDisconnected)
	crash := newFault("a", "kill", 2, 3)
	powerLoss := newFault("b", ActionPowerLoss, 2, 3)
	only := func(version uint64) finalVersions { return finalVersions{documentPath: version} }
	bothKept := finalVersions{documentPath: 3, copyOfA: 2}
	for _, test := range []struct {
		name       string
		operations []Operation
		faults     []Fault
		final      finalVersions
		expected   []Rule
	}{
		{"sites take turns", []Operation{edit, newRead("b", 3, 2), newSave("b", 4, 3, 2)}, nil, only(3), nil},
		{"acknowledged save lost", []Operation{edit}, nil, only(1), []Rule{RuleLostSave}},
		{"save survives only as a backup", []Operation{edit}, nil, finalVersions{documentPath: 1, "p/plan.bak": 2}, []Rule{RuleLostSave}},
		{"unacknowledged save absent", []Operation{interrupted}, crash, only(1), nil},
		{"unacknowledged save present", []Operation{interrupted}, crash, only(2), nil},
		{"unacknowledged save read, then lost", []Operation{interrupted, newRead("a", 4, 2)}, crash, only(1), []Rule{RuleLostSave}},
		{"failed save destroys its parent", []Operation{interrupted}, crash, finalVersions{}, []Rule{RuleLostSave, RuleMissing}},

		{"collision keeps both", collision, nil, bothKept, nil},
		{"collision loses one", collision, nil, only(3), []Rule{RuleLostCollision}},
		{"stale editor overwrites", []Operation{edit, newRead("b", 3, 2), newSave("b", 60, 3, 1)}, nil, only(3), []Rule{RuleLostCollision}},
		{"copy without collision", []Operation{edit}, nil, finalVersions{documentPath: 2, copyOfA: 1}, []Rule{RuleNeedlessConflict}},
		{"needless copy after a collision", append(collision, newSave("b", 40, 4, 3), newSave("a", 42, 5, 4)), nil, finalVersions{documentPath: 5, copyOfA: 2, copyOfB: 4}, []Rule{RuleNeedlessConflict}},
		{"copy of a lock file", nil, nil, finalVersions{documentPath: 1, "p/~$plan (conflict a).docx": 0}, []Rule{RuleNeedlessConflict}},
		{"copy names the wrong site", collision, nil, finalVersions{documentPath: 3, copyOfB: 2}, []Rule{RuleConflictName}},
		{"two copies of one save", collision, nil, finalVersions{documentPath: 3, copyOfA: 2, "p/plan (conflict a 2).dwg": 2}, []Rule{RuleConflictName}},

		{"torn read", []Operation{withOutcome(newRead("b", 2, 0), OutcomeWrongContent)}, nil, only(1), []Rule{RuleWrongContent}},
		{"read of another file's content", []Operation{newRead("b", 2, 99)}, nil, only(1), []Rule{RuleWrongContent}},
		{"version goes backwards", []Operation{edit, newRead("b", 3, 2), newRead("b", 4, 1)}, nil, only(2), []Rule{RuleOrder}},
		{"overlapping reads differ", []Operation{edit, newRead("b", 3, 2), newRead("b", 3.05, 1)}, nil, only(2), nil},
		{"sites see opposite orders", append([]Operation{newRead("a", 3, 3), newRead("b", 3, 2)}, collision...), nil, bothKept, []Rule{RuleOrder}},
		{"losing version returns", append([]Operation{newRead("a", 3, 3), newRead("a", 4, 2)}, collision...), nil, bothKept, []Rule{RuleOrder}},
		{"file vanishes during a remote save", []Operation{edit, withOutcome(newRead("b", 2.5, 0), OutcomeNotFound)}, nil, only(2), []Rule{RuleMissing}},
		{"file vanishes much later", []Operation{withOutcome(newRead("b", 99, 0), OutcomeNotFound)}, nil, only(1), []Rule{RuleMissing}},
		{"file vanishes after an interrupted save", []Operation{interrupted, withOutcome(newRead("b", 5, 0), OutcomeNotFound)}, crash, only(2), nil},
		{"file vanishes after the save was repeated", []Operation{interrupted, newSave("a", 4, 3, 2), newRead("b", 5, 3), withOutcome(newRead("b", 6, 0), OutcomeNotFound)}, crash, only(3), []Rule{RuleMissing}},
		{"file vanishes during a save of 11 s", []Operation{withDuration(edit, 11*time.Second), withOutcome(newRead("b", 12, 0), OutcomeNotFound)}, nil, only(2), []Rule{RuleMissing}},
		{"file is missing 30 s after the save was repeated", []Operation{interrupted, newSave("a", 4, 3, 2), withOutcome(newRead("b", 35, 0), OutcomeNotFound)}, crash, only(3), []Rule{RuleMissing}},

		{"old version within 30 s", []Operation{edit, newRead("b", 32, 1)}, nil, only(2), nil},
		{"old version after 30 s", []Operation{edit, newRead("b", 33, 1)}, nil, only(2), []Rule{RuleStale}},
		{"old version after a partition of its successor's site", []Operation{edit, newRead("b", 49, 1)}, newFault("a", "partition", 10, 20), only(2), nil},
		{"old version 30 s after a third site read its successor", []Operation{edit, newRead("c", 3, 2), newRead("b", 34, 1)}, newFault("a", "partition", 10, 20), only(2), []Rule{RuleStale}},
		{"old version after a partition", []Operation{edit, newRead("c", 3, 2), newRead("b", 34, 1)}, newFault("b", "partition", 10, 20), only(2), nil},
		{"old version after a store outage", []Operation{edit, newRead("c", 3, 2), newRead("b", 34, 1)}, newFault(WholeStore, "kill", 10, 20), only(2), nil},
		{"old version after a sequencer fault", []Operation{edit, newRead("c", 3, 2), newRead("b", 34, 1)}, newFault("sequencer1", "kill", 1, 40), only(2), []Rule{RuleStale}},
		{"old version with a slow store", []Operation{edit, newRead("b", 33, 1)}, newFault(WholeStore, "slow-store", 1, 40), only(2), []Rule{RuleStale}},
		{"old version with a slow disk", []Operation{edit, newRead("b", 33, 1)}, newFault("a", "slow-disk", 1, 40), only(2), []Rule{RuleStale}},
		{"old version with a throttling store", []Operation{edit, newRead("b", 33, 1)}, newFault(WholeStore, "throttle-store", 1, 40), only(2), nil},
		{"old version 30 s after a flapping link", []Operation{edit, newRead("b", 71, 1)}, newFault("a", "flap-link", 1, 40), only(2), []Rule{RuleStale}},
		{"connection drops with a flapping link", []Operation{interrupted}, newFault("a", "flap-link", 1, 9), only(1), []Rule{RuleUnavailable}},
		{"save never leaves its site", []Operation{edit, newRead("b", 63, 1)}, nil, only(2), []Rule{RuleStale}},
		{"new file never appears", []Operation{withOutcome(newRead("c", 32, 0), OutcomeNotFound)}, nil, only(1), []Rule{RuleStale}},

		{"own save not visible", []Operation{edit, newRead("a", 3, 1)}, nil, only(2), []Rule{RuleOwnSave}},

		{"cached read fails", []Operation{withOutcome(newRead("b", 2, 0), OutcomeRefused)}, newFault("b", "partition", 1.5, 9), only(1), []Rule{RuleCachedRead}},
		{"uncached read fails quickly", []Operation{withOutcome(newRead("c", 2, 0), OutcomeRefused)}, newFault("c", "partition", 1, 9), only(1), nil},
		{"uncached read hangs", []Operation{withDuration(withOutcome(newRead("c", 2, 0), OutcomeRefused), 5100*time.Millisecond)}, newFault("c", "partition", 1, 9), only(1), []Rule{RuleSlowFailure}},
		{"throttled read hangs", []Operation{withDuration(withOutcome(newRead("c", 2, 0), OutcomeRefused), 6*time.Second)}, newFault(WholeStore, "throttle-store", 1, 40), only(1), []Rule{RuleSlowFailure}},
		{"uncached read waits out the outage", []Operation{withDuration(newRead("c", 2, 1), 20*time.Second)}, newFault("c", "partition", 1, 21), only(1), []Rule{RuleSlowFailure}},
		{"save refused in an outage", []Operation{withOutcome(edit, OutcomeRefused)}, newFault("a", "partition", 1, 9), only(1), []Rule{RuleSaveRefused}},
		{"connection drops in an outage", []Operation{interrupted}, newFault("a", "partition", 1, 9), only(1), []Rule{RuleUnavailable}},

		{"idle session is reset after a power loss", []Operation{newReset(1)}, powerLoss, only(1), nil},
		{"idle session hangs after a power loss", []Operation{withDuration(newReset(1), 7*time.Second)}, powerLoss, only(1), []Rule{RuleUnavailable}},
		{"new session is reset after a power loss", []Operation{newReset(4)}, powerLoss, only(1), []Rule{RuleUnavailable}},
		{"connection is refused after a power loss", []Operation{withOutcome(newRead("b", 10, 0), OutcomeDisconnected)}, powerLoss, only(1), []Rule{RuleUnavailable}},
		{"idle session is reset before a power loss", []Operation{newReset(1)}, newFault("b", ActionPowerLoss, 20, 21), only(1), []Rule{RuleUnavailable}},
		{"idle session is reset after another site's power loss", []Operation{newReset(1)}, newFault("a", ActionPowerLoss, 2, 3), only(1), []Rule{RuleUnavailable}},
		{"idle session is reset after a kill", []Operation{newReset(1)}, newFault("b", "kill", 2, 3), only(1), []Rule{RuleUnavailable}},
	} {
		t.Run(test.name, func(t *testing.T) {
			assertRules(t, newHistory(test.operations, test.faults, test.final), test.expected...)
		})
	}
}

func TestCheckFindsDivergenceAndCrashes(t *testing.T) {
	history := newHistory([]Operation{newSave("a", 2, 2, 1), newSave("b", 2, 3, 1)}, nil, finalVersions{documentPath: 3, copyOfA: 2})
	delete(history.Final["b"], copyOfA)
	history.NodeFailures = []string{"site01 crashed"}
	assertRules(t, history, RuleNodeFailure, RuleDiverged)
	history.CorruptionReports = []string{"sequencer1: corrupt record"}
	assertRules(t, history, RuleNodeFailure, RuleCorruption, RuleDiverged)
	assertRules(t, &History{}, RuleEmptyHistory)
}

func TestFaultLogEnablesTimeLimits(t *testing.T) {
	history := newHistory([]Operation{newSave("a", 2, 2, 1), newRead("b", 100, 1)}, nil, finalVersions{documentPath: 2})
	history.HasFaultLog = false
	historyPath, logPath := filepath.Join(t.TempDir(), "history.json"), filepath.Join(t.TempDir(), "faults.jsonl")
	if err := history.WriteFile(historyPath); err != nil {
		t.Fatal(err)
	}
	history, err := ReadHistory(historyPath)
	if err != nil {
		t.Fatal(err)
	}
	assertRules(t, history)
	line := `{"node":"b","action":"kill","start":"2001-09-09T01:46:45Z","end":"2001-09-09T01:46:50Z"}` + "\n"
	if err := os.WriteFile(logPath, []byte(line), 0o600); err != nil {
		t.Fatal(err)
	}
	if err := history.AddFaultLog(logPath); err != nil {
		t.Fatal(err)
	}
	assertRules(t, history, RuleStale)
}

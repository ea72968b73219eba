//go:build interop

package mutation

import (
	"testing"

	"sitefs/testbed/simulation"
)

const lostAnsweredWrite = "answered bytes"

func TestSimulationFailsWithoutEachRecoveryRule(t *testing.T) {
	checkMutations(t, map[string]mutation{
		"a write is in the journal before its reply": {lostAnsweredWrite, []edit{
			{"storage/continuity/continuity.go", "err := t.config.Journal.Flush(); err", "err := error(nil); err"},
		}},
		"a reclaim needs the same boot": {lostAnsweredWrite, []edit{
			{"storage/continuity/continuity.go", "(e.isStopped || e.isSameBoot)", "true"},
		}},
		"unreclaimed writes become a cut-off save": {"no cut-off save", []edit{
			{"filesystem/vfs/handle_recovery.go", "!log.isResumed {", "false {"},
		}},
	}, simulation.Options{})
	checkMutations(t, map[string]mutation{
		"a write waits for the standby": {lostAnsweredWrite, []edit{
			{"storage/continuity/continuity.go", "wait != nil {", "false {"},
		}},
		"an isolated primary gives up its handles": {lostAnsweredWrite, []edit{
			{"replication/pair/term.go", "if mayStandbyContinueEpoch(f) {", "if false {"},
		}},
	}, simulation.Options{HasPairs: true})
}

package scenarios

import "testing"

// These are expected failures, as in open_bugs_test.go.

func TestTravellersPackageSaveCopiesAnAddedMember(t *testing.T) {
	runOpenScript(t, nil, `repeat 1 A mkdir p.pkg; A write p.pkg/f v1; sync; C.viewer read p.pkg/f; $trigger; C read p.pkg/f; wait 1m
		repeat 1 A write p.pkg/added theirs; wait 1m; B.user@C connect; wait 5s
		repeat 1 B.user@C mkdir new; B.user@C write new/f edit; B.user@C rename p.pkg old; B.user@C rename new p.pkg; B.user@C delete-tree old
		repeat 1 C heal; wait 31m; contents => edit, theirs`, "C partition", "wait 1s")
}

func TestHotJournalGivesWayToACommitWhileItsGatewayIsDown(t *testing.T) {
	runOpenScript(t, nil, "repeat 1 "+transactionSteps[0]+`; B read db; B partition; A kill; wait 1m; $trigger
		repeat 1 B write db later; B heal; wait 1m; C exists db-journal => false`, "A stop", "wait 1s")
}

func TestSecondReplacementOfATreeRevivesNoUnreadFile(t *testing.T) {
	runOpenScript(t, nil, `repeat 1 A mkdir p; A mkdir p/q; A write p/q/f first; sync; wait 1m; $trigger
		repeat 1 B delete-tree p; B mkdir p; B mkdir p/q; B write p/q/f second; sync
		repeat 1 B delete-tree p/q; B mkdir p/q; B write p/q/f third; contents => third`, "wait 1s", "B read p/q/f")
}

package scenarios

import "testing"

// Both sites rename a to c. B stores c and is partitioned before it attempts the tombstone of a, which it has already attempted
// in the control case.
func TestRenameBackAfterEqualRenamesKeepsTheFile(t *testing.T) {
	runOpenScript(t, nil, `repeat 1 share a v1; B latency 100ms; B partition; A rename a c; B rename a c; wait 3s; B heal; wait $trigger
		repeat 1 B partition; B rename c a; A write x.tmp v2; A rename x.tmp a; wait 5s; B heal; sync; wait 1m
		contents => v1, v2`, "1500ms", "10s")
}

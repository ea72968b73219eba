package scenarios

import "testing"

// An expected failure, as in open_bugs_test.go. The stale editor of edits2-4 sends the same requests, and needs the copy.
func TestUnreadPageReuseMakesNoCopy(t *testing.T) { runOpenScenarios(t, "header_read") }

package scenarios

import "testing"

// These are expected failures, as in open_bugs_test.go. In each, a program with the opposite need sends the same requests.

func TestPatchOverAnotherProgramMakesACopy(t *testing.T) { runOpenScenarios(t, "own_patch") }

func TestReloadBesideAPreviewerMakesNoCopy(t *testing.T) {
	runOpenScenarios(t, "reload_beside_previewer")
}

func TestReusedArchiveNameKeepsBothEdits(t *testing.T) { runOpenScenarios(t, "reused_archive") }

func TestLockedPatchOfUnflushedEditIsKept(t *testing.T) { runOpenScenarios(t, "locked_patch") }

func TestPatchOfReadBytesGetsNoNotice(t *testing.T) { runOpenScenarios(t, "read_patch") }

package openfile

import (
	"os"
	"testing"

	"github.com/stretchr/testify/assert"

	"sitefs/testbed/interleaving"
)

// An expected failure that a script in test/regression runs. In the control case, A does not open the file a second time.
func TestOverwrittenUnflushedSaveIsReportedAfterASecondOpen(t *testing.T) {
	secondOpen, isSelected := map[string]string{"bug": "A:open, ", "control": ""}[os.Getenv("SITEFS_OPEN_BUG_CASE")]
	if !isSelected {
		t.Skip(`expected failure: SITEFS_OPEN_BUG_CASE is not "bug" or "control"`)
	}
	steps := "B:open, B:read, A:open, A:read, A:write 0 4, B:read, B:write 0 4, B:close, " + secondOpen + "A:flush, A:close"
	_, outcome := interleaving.Check(newModelFile(), interleaving.ParseCase(steps), false)
	assert.Contains(t, append(outcome.Reported, outcome.Copies...), "AAAA", "reported versions and conflict copies")
}

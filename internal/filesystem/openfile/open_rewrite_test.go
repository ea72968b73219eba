package openfile

import (
	"os"
	"testing"

	"github.com/stretchr/testify/assert"

	"sitefs/testbed/interleaving"
)

// An expected failure that a script in test/regression runs. In the control case, B's first write covers only one byte.
func TestUnflushedSaveBetweenTwoRewritesIsReported(t *testing.T) {
	firstWrite, isSelected := map[string]string{"bug": "B:write 0 4", "control": "B:write 1 2"}[os.Getenv("SITEFS_OPEN_BUG_CASE")]
	if !isSelected {
		t.Skip(`expected failure: SITEFS_OPEN_BUG_CASE is not "bug" or "control"`)
	}
	steps := "A:open, B:open, " + firstWrite + ", A:read, A:write 0 4, B:read, B:write 0 4, B:close, A:close"
	_, outcome := interleaving.Check(newModelFile(), interleaving.ParseCase(steps), false)
	assert.Contains(t, append(outcome.Reported, outcome.Copies...), "AAAA", "reported versions and conflict copies")
}

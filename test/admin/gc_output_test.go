package admin

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestCollectorDoesNotReportItsOwnExitAsALostSequencer(t *testing.T) {
	f := newFixture(t, 1)
	f.connect(0, "alice").save("plan", "1")
	f.requireExit(0, 0, "drain")
	require.NotContains(t, f.requireExit(0, 0, "gc"), "no sequencer is available")
}

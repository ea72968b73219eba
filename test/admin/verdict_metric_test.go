package admin

import (
	"testing"

	"github.com/stretchr/testify/require"

	"sitefs/internal/server/admin/api"
)

func TestMetricsCountVerdictsByRule(t *testing.T) {
	f := newFixture(t, 1)
	alice, mallory := f.connect(0, "alice"), f.connect(0, "mallory")
	alice.save("plan.dwg", "the first version")
	mallory.save("plan.dwg", "an unrelated drawing") // Mallory has not loaded the version, which has just arrived.
	mallory.save("plan.dwg", "the next version")
	_, metrics := f.sendRequest(0, "GET /metrics", "", "Authorization", "Bearer "+f.readToken(0, api.MetricsTokenFileName))
	require.Contains(t, metrics, `sitefs_verdicts_total{rule="recent_arrival",verdict="diverged"} 1`+"\n")
	require.Contains(t, metrics, `sitefs_verdicts_total{rule="current_record",verdict="current"} 1`+"\n")
	require.Contains(t, metrics, `sitefs_verdicts_total{rule="no_record",verdict="ambiguous"} 0`+"\n")
}

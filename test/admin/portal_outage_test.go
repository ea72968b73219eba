package admin

import (
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"

	"sitefs/testbed/cluster"
)

// The first request starts before the gateway has classified the store as unreachable.
func TestPortalReportsTheStartOfAnOutage(t *testing.T) {
	f := newPortalFixture(t, 1)
	alice, browser := f.connect(0, "alice"), f.logOn(0, "alice")
	for _, content := range []string{"1", "2"} {
		alice.save("p/plan", content)
		f.requireExit(0, 0, "drain")
	}
	f.Apply(cluster.Partition, "site01")
	require.Contains(t, browser.Get("/files", "path", "p/plan").GetText(), "This needs the store, which is unreachable.")
	require.Equal(t, http.StatusServiceUnavailable, browser.Get("/download", "path", "p/plan", "version", "0000000000000001").Status)
}

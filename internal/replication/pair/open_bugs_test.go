package pair

import (
	"os"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

// An expected failure, which a script in test/regression runs. In the control case the link drops connections.
func TestStandbyBehindARejectingLinkNeverServesAfterItsPrimaryWentOnAlone(t *testing.T) {
	selected := os.Getenv("SITEFS_OPEN_BUG_CASE")
	if selected == "" {
		t.Skip(`expected failure: SITEFS_OPEN_BUG_CASE is empty, expected "bug" or "control"`)
	}
	for duration := time.Second; duration < 6*time.Second; duration += 250 * time.Millisecond {
		synctest.Test(t, func(t *testing.T) {
			a, b := newTestPair(t)
			if selected == "bug" {
				a.linkErr, b.linkErr = syscall.ECONNREFUSED, syscall.ECONNREFUSED
			}
			startProtectedPair(t, a, b)
			a.setOutage(true)
			a.isPeerCut.Store(true)
			time.Sleep(duration)
			wasAlone := a.member.Load().getState().Copy.Standing == standingSole
			b.isStoreCut.Store(false)
			time.Sleep(3 * time.Second)
			require.False(t, wasAlone && b.member.Load().GetStatus().Role == RolePrimary, "the standby serves without its primary's saves after %s", duration)
		})
	}
}

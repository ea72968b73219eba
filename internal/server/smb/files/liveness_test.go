package files

import (
	"testing"

	"github.com/stretchr/testify/require"

	"sitefs/internal/server/smb/wire"
)

type livenessRecorder struct {
	*testClient
	checkCount int
}

func (r *livenessRecorder) CheckLiveness() { r.checkCount++ }

func TestLivenessIsCheckedOnlyForHolderOfConflictingShareMode(t *testing.T) {
	runOneSite(t, func(t *testing.T, alice, bob *testClient) {
		carol := newTestClient(t, alice.server, "carol")
		denier, reader := &livenessRecorder{testClient: alice}, &livenessRecorder{testClient: carol}
		alice.session.identity.Connection, carol.session.identity.Connection = denier, reader
		bob.save("plan.dwg", "data")
		denyingWrites := forReading
		denyingWrites.denied = shareWrite
		alice.open("plan.dwg", denyingWrites)
		carol.open("plan.dwg", forReading)
		bob.open("plan.dwg", forReading)
		require.Zero(t, denier.checkCount)

		_, status := bob.execute(wire.CommandCreate, encodeCreate("plan.dwg", forEditing))
		require.Equal(t, wire.StatusSharingViolation, status)
		require.Positive(t, denier.checkCount)
		require.Zero(t, reader.checkCount)
	})
}

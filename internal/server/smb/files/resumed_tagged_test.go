package files

import (
	"strings"
	"testing"

	"sitefs/internal/server/smb/wire"
)

func TestResumedCopyIsRefusedAfterRenameAndStreamWrite(t *testing.T) {
	runTwoSites(t, func(t *testing.T, alice, bob, _ *testClient) {
		copied := strings.Repeat("N", 40)
		alice.open("plan.dwg", forOverwriting).write(copied[:30])
		alice.session.End(EndConnectionLost)
		alice.client.GUID[15]++
		alice.client.Address = "192.0.2.9"
		alice.connect(defaultShare)
		renamed := alice.open("plan.dwg", forEditing)
		renamed.requireStatus(renamed.tryRename("plan.part"), wire.StatusSuccess)
		renamed.close()
		alice.save("plan.part:Zone.Identifier", "[ZoneTransfer]")
		alice.requireStatus(alice.tryAppend("plan.part", copied[2:], 2), wire.StatusUnexpectedNetworkError)
		bob.requireContent("plan.part", "v1")
	})
}

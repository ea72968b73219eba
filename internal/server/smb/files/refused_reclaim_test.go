package files

import (
	"testing"
	"testing/synctest"

	"sitefs/internal/server/smb/wire"
)

// A WRITE that waits for journal space keeps its handle from being reclaimed.
func TestReaderSeesNoWritesOfAHandleWhoseReclaimWasRefused(t *testing.T) {
	runWithRestarts(t, func(_ *testing.T, alice, _ *testClient, _ func()) {
		file := alice.open("plan.dwg", forOverwriting.asDurable())
		file.write("half")
		blocked := alice.session.acquireOpen(file.id, nil)
		go alice.session.End(EndConnectionLost)
		synctest.Wait()
		defer synctest.Wait()
		defer blocked.release()
		alice.connect(defaultShare)
		alice.requireOpenStatus("plan.dwg", forReconnecting(file), wire.StatusUnexpectedNetworkError)
		alice.open("plan.dwg", forReading.withLease(1)).requireRead("v1")
	})
}

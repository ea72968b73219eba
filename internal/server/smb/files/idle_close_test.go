package files

import (
	"testing"
	"time"

	"sitefs/internal/server/smb/wire"
)

// closeIdleHandleInMidSave returns a handle that has overwritten plan.dwg with "ab", and during that has had a second
// writable handle of its cache opened and closed.
func (c *testClient) closeIdleHandleInMidSave() testFile {
	writer := c.open("plan.dwg", forOverwriting.withLease(1))
	writer.write("a")
	idle := c.open("plan.dwg", forUpdating.withLease(1))
	c.requireStatus(writer.tryWriteAtOffset("b", 1), wire.StatusSuccess)
	idle.close()
	return writer
}

func TestCloseOfIdleHandleDoesNotPublishSaveThatContinues(t *testing.T) {
	runTwoSites(t, func(_ *testing.T, alice, _, remote *testClient) {
		writer := alice.closeIdleHandleInMidSave()
		for range 30 {
			alice.requireStatus(writer.tryWriteAtOffset("c", 2), wire.StatusSuccess)
			time.Sleep(2 * time.Second)
			remote.requireContent("plan.dwg", "v1")
		}
		writer.close()
		waitForSynchronization()
		remote.requireContent("plan.dwg", "abc")
	})
}

// Linux sends these requests for `exec 7>plan.dwg; echo b >>plan.dwg` too.
func TestCloseOfIdleHandlePublishesWritesThatNoneFollow(t *testing.T) {
	runTwoSites(t, func(_ *testing.T, alice, bob, remote *testClient) {
		alice.closeIdleHandleInMidSave()
		bob.requireContent("plan.dwg", "ab")
		time.Sleep(10 * time.Second)
		remote.requireContent("plan.dwg", "ab")
	})
}

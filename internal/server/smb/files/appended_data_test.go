package files

import (
	"testing"

	"sitefs/internal/server/smb/wire"
)

func TestReaderOfExistingLogFollowsOnlyAppends(t *testing.T) {
	runTwoSites(t, func(_ *testing.T, alice, bob, remote *testClient) {
		reader, expected := alice.open("plan.dwg", forReading), "v1"
		reader.requireRead(expected)
		for _, appender := range []*testClient{bob, remote, bob} {
			writer := appender.open("plan.dwg", forEditing)
			appender.requireStatus(writer.tryWriteAtOffset("+", uint64(len(expected))), wire.StatusSuccess)
			reader.requireRead(expected)
			writer.close()
			waitForSynchronization()
			expected += "+"
			reader.requireRead(expected)
		}
		bob.save("plan.dwg", "v2++++")
		reader.requireRead(expected)
	})
}

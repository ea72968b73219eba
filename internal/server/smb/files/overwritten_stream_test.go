package files

import (
	"testing"

	"sitefs/internal/server/smb/wire"
)

// runDuringOverwrite calls test while alice has an unflushed overwrite of plan.dwg, which has the stream "notes".
func runDuringOverwrite(t *testing.T, test func(overwrite testFile, alice, bob, remote *testClient)) {
	runTwoSites(t, func(_ *testing.T, alice, bob, remote *testClient) {
		alice.requireContent("plan.dwg", "v1")
		alice.save("plan.dwg:notes", "note")
		overwrite := alice.open("plan.dwg", forOverwriting)
		overwrite.write("v2")
		test(overwrite, alice, bob, remote)
	})
}

func TestOverwriteRemovesStreamsForOthersOnlyOnceFlushed(t *testing.T) {
	runDuringOverwrite(t, func(overwrite testFile, alice, bob, _ *testClient) {
		alice.requireOpenStatus("plan.dwg:notes", forReading, wire.StatusObjectNameNotFound)
		bob.requireContent("plan.dwg:notes", "note")
		overwrite.flush()
		bob.requireOpenStatus("plan.dwg:notes", forReading, wire.StatusObjectNameNotFound)
	})
}

func TestStreamOpenedDuringAbortedOverwriteKeepsItsContent(t *testing.T) {
	for written, expected := range map[string]string{"": "note", "N": "Note"} {
		runDuringOverwrite(t, func(_ testFile, alice, bob, remote *testClient) {
			stream := bob.open("plan.dwg:notes", forEditing)
			if written != "" {
				stream.write(written)
			}
			stream.close()
			alice.session.End(EndConnectionLost)
			waitForSynchronization()
			remote.requireContent("plan.dwg", "v1")
			remote.requireContent("plan.dwg:notes", expected)
		})
	}
}

func TestStreamWrittenDuringOverwriteIsMerged(t *testing.T) {
	for _, isStreamClosedFirst := range []bool{false, true} {
		runDuringOverwrite(t, func(overwrite testFile, _, bob, remote *testClient) {
			stream := bob.open("plan.dwg:notes", forEditing)
			stream.write("N")
			first, second := overwrite, stream
			if isStreamClosedFirst {
				first, second = stream, overwrite
			}
			first.close()
			second.close()
			waitForSynchronization()
			remote.requireContent("plan.dwg", "v2")
			remote.requireContent("plan.dwg:notes", "Note")
		})
	}
}

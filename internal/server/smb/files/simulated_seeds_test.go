package files

import (
	"testing"

	"sitefs/internal/server/smb/wire"
)

// These tests repeat the requests of failed seeds of `simulate --smb`. See journal/simulation-of-smb-clients.md.

func TestFlushOfTruncatingOpenSavesNothingBesideColleague(t *testing.T) {
	for name, options := range map[string]createOptions{"write": forEditing, "overwrite": forOverwriting} {
		t.Run(name, func(t *testing.T) {
			runTwoSites(t, func(_ *testing.T, alice, bob, remote *testClient) {
				alice.connectAsLinux()
				alice.requireContent("plan.dwg", "v1")
				bob.requireContent("plan.dwg", "v1")
				colleague := bob.open("plan.dwg", forEditing)
				file := alice.open("plan.dwg", forOverwriting.withLease(1))
				if options.disposition == dispositionOverwriteIf {
					colleague = bob.open("plan.dwg", options)
				}
				colleague.write("BB")
				file.flush()
				waitForSynchronization()
				remote.requireContent("plan.dwg", "v1")
				file.setSize(0)
				colleague.close()
				file.write("AAA")
				file.close()
				remote.requireFiles("plan.dwg", "AAA", "BB")
			})
		})
	}
}

func TestReplayedFlushOfTruncatingOpenSavesNothing(t *testing.T) {
	runWithRestarts(t, func(_ *testing.T, alice, bob *testClient, restart func()) {
		alice.connectAsLinux()
		file := alice.open("plan.dwg", forOverwriting.asDurable())
		file.flush()
		alice.session.End(EndConnectionLost)
		alice.connect(defaultShare)
		for range 2 {
			file = alice.open("plan.dwg", forReconnecting(file))
			file.flush()
			restart()
		}
		file = alice.open("plan.dwg", forReconnecting(file))
		waitForSynchronization()
		bob.requireContent("plan.dwg", "v1")
		file.setSize(0)
		restart()
		alice.open("plan.dwg", forReconnecting(file)).flush()
		waitForSynchronization()
		bob.requireContent("plan.dwg", "")
	})
}

func TestStaleSaveIsJudgedWhenColleagueBuildsOnIt(t *testing.T) {
	for name, hasLoaded := range map[string]bool{"stale": false, "current": true} {
		t.Run(name, func(t *testing.T) {
			runTwoSites(t, func(_ *testing.T, alice, bob, remote *testClient) {
				alice.requireContent("plan.dwg", "v1")
				bob.requireContent("plan.dwg", "v1")
				remote.save("plan.dwg", "v2")
				waitForSynchronization()
				expectedCopies := []string{"v2"}
				if hasLoaded {
					alice.requireContent("plan.dwg", "v2")
					expectedCopies = nil
				}
				file := alice.open("plan.dwg", forOverwriting)
				file.write("AA")
				colleague := bob.open("plan.dwg", forEditing)
				colleague.requireRead("AA")
				colleague.write("BB")
				colleague.close()
				file.close()
				remote.requireFiles("plan.dwg", "BB", expectedCopies...)
			})
		})
	}
}

func TestReadOfUnflushedWritesOutlivesRestart(t *testing.T) {
	runWithRestarts(t, func(_ *testing.T, alice, bob *testClient, restart func()) {
		alice.requireContent("plan.dwg", "v1")
		reader, writer := bob.open("plan.dwg", forEditing.asDurable()), alice.open("plan.dwg", forEditing.asDurable())
		writer.write("AAAAA")
		reader.readRange(0, 4)
		reader.readRange(4, 1)
		restart()
		reader, writer = bob.open("plan.dwg", forReconnecting(reader)), alice.open("plan.dwg", forReconnecting(writer))
		reader.write("BBBBB")
		reader.close()
		writer.close()
		bob.requireFiles("plan.dwg", "BBBBB")
	})
}

func (f testFile) readRange(offset uint64, length uint32) {
	f.t.Helper()
	body := newBody(wire.CommandRead, f.id)
	wire.PutUint32(body, 4, length)
	wire.PutUint64(body, 8, offset)
	f.run(wire.CommandRead, body)
}

func TestCachedReaderDoesNotKeepNewWriterOnOldVersion(t *testing.T) {
	runTwoSites(t, func(_ *testing.T, alice, _, remote *testClient) {
		alice.connectAsLinux()
		reader, writer := alice.open("plan.dwg", forReading.withLease(1)), alice.open("plan.dwg", forEditing.withLease(1))
		writer.write("v2")
		writer.close()
		waitForSynchronization()
		remote.requireContent("plan.dwg", "v2")
		remote.save("plan.dwg", "v3")
		waitForSynchronization()
		writer = alice.open("plan.dwg", forEditing.withLease(1))
		writer.requireRead("v3")
		_, status := reader.tryRead()
		alice.requireStatus(status, wire.StatusFileInvalid)
		writer.write("v4")
		writer.close()
		remote.requireFiles("plan.dwg", "v4")
	})
}

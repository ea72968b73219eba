package files

import (
	"encoding/json"
	"os"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"sitefs/internal/filesystem/security"
	"sitefs/internal/filesystem/vfs"
	"sitefs/internal/server/smb/quota"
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

// lostHandleFileSystem reports handles as recovered after a power loss.
type lostHandleFileSystem struct {
	vfs.FileSystem
	handles []vfs.RecoveredHandle
}

func (f lostHandleFileSystem) TakeRecoveredHandles() ([]vfs.RecoveredHandle, bool) {
	return f.handles, false
}

// Linux ignores a CLOSE that gets no reply, and reclaims no closed handle.
func TestRenameFailsAfterAPowerLossThatTookTheRecord(t *testing.T) {
	forRenaming := createOptions{access: security.Delete, disposition: dispositionOpen}
	for name, flushedContent := range map[string]string{"no handle record": "", "handle record": "v"} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				config, tablePath := newDurableConfig(t)
				alice := newTestClient(t, NewServer(config), "alice")
				alice.connectAsLinux()
				alice.save("plan.dwg", "v1")
				alice.save("closed.dwg", "v1")
				file := alice.open("save.tmp", forOverwriting.withLease(1))
				file.write(flushedContent)
				file.flush()
				time.Sleep(2 * syncDelay)
				syncedContent, err := os.ReadFile(tablePath)
				require.NoError(t, err)
				file.write("v2")
				alice.server.Close()
				require.NoError(t, os.WriteFile(tablePath, syncedContent, 0o600))

				recoverer := lostHandleFileSystem{FileSystem: config.FileSystem}
				if flushedContent != "" {
					encoded, err := json.Marshal(handleRecord{Version: handleRecordVersion, ClientPath: "save.tmp", IsLinux: true, WasCreated: true})
					require.NoError(t, err)
					recoverer.handles = []vfs.RecoveredHandle{{ServerRecord: encoded, Client: alice.client, Err: vfs.ErrHandleLost, DiscardRecord: func() {}}}
				}
				config.FileSystem, config.BootSalt = recoverer, "next boot"
				alice.server = NewServer(config)
				defer alice.server.Close()
				alice.server.RestoreOpens(&quota.Pool{Limit: 1 << 30})
				alice.connect(defaultShare)
				source := alice.open("save.tmp", forRenaming.withLease(1))
				alice.requireStatus(source.tryRename("plan.dwg"), wire.StatusUnexpectedNetworkError)
				alice.requireContent("plan.dwg", "v1")
				alice.requireStatus(source.tryRename("other.dwg"), wire.StatusSuccess)
				alice.requireStatus(alice.open("closed.dwg", forRenaming.withLease(2)).tryRename("final.dwg"), wire.StatusSuccess)
			})
		})
	}
}

func TestEmptyingOutlivesColleaguesSaveAndRestart(t *testing.T) {
	for name, testCase := range map[string]struct {
		steps    string
		contents []string
	}{
		"write":          {"restart write", []string{"AAA", "BBBB"}},
		"two restarts":   {"restart restart write", []string{"AAA", "BBBB"}},
		"read and write": {"restart read write", []string{"AAA", "BBBB"}},
		"close":          {"restart", []string{"BBBB"}},
	} {
		t.Run(name, func(t *testing.T) {
			runWithRestarts(t, func(_ *testing.T, alice, bob *testClient, restart func()) {
				alice.requireContent("plan.dwg", "v1")
				bob.requireContent("plan.dwg", "v1")
				file := alice.open("plan.dwg", forOverwriting.asDurable())
				colleague := bob.open("plan.dwg", forEditing)
				colleague.write("BBBB")
				colleague.close()
				for step := range strings.FieldsSeq(testCase.steps) {
					switch step {
					case "restart":
						restart()
						file = alice.open("plan.dwg", forReconnecting(file))
					case "read":
						file.readRange(0, 1)
					case "write":
						file.write("AAA")
					}
				}
				file.close()
				bob.requireFiles("plan.dwg", testCase.contents[0], testCase.contents[1:]...)
			})
		})
	}
}

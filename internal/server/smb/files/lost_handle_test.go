package files

import (
	"hash/crc32"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"sitefs/internal/filesystem/security"
	"sitefs/internal/platform"
	"sitefs/internal/server/site/sitetest"
	"sitefs/internal/server/smb/wire"
)

// forReopening is how macOS reopens a lost handle.
var forReopening = createOptions{access: forEditing.access, disposition: dispositionOpen}

// forReconnecting is how Linux reopens a lost handle.
func forReconnecting(file testFile) createOptions {
	return forReopening.withLease(1).withContext(contextReconnect, file.id.Append(nil))
}

// runWithEachFault runs test once for each way to lose alice's connection. After applyFault both clients are connected.
func runWithEachFault(t *testing.T, test func(alice, bob *testClient, applyFault func())) {
	for _, fault := range []string{"disconnect", "stop", "kill"} {
		t.Run(fault, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				config, tablePath := newDurableConfig(t)
				server := NewServer(config)
				defer func() { server.Close() }()
				alice, bob := newTestClient(t, server, "alice"), newTestClient(t, server, "bob")
				alice.save("plan.dwg", "v1")
				test(alice, bob, func() {
					contentBeforeFault, err := os.ReadFile(tablePath)
					require.NoError(t, err)
					alice.session.End(EndConnectionLost)
					if fault != "disconnect" {
						server.Close()
						if fault == "kill" {
							require.NoError(t, os.WriteFile(tablePath, contentBeforeFault, 0o600))
						}
						server = NewServer(config)
						alice.server, bob.server = server, server
						bob.connect(defaultShare)
					}
					alice.connect(defaultShare)
				})
			})
		})
	}
}

func TestReopenAfterDiscardedWrites(t *testing.T) {
	leased := forOverwriting.withLease(1)
	durable := leased.withContext(contextDurable, make([]byte, 16))
	writeData := func(file testFile) { file.write("partial") }
	for name, testCase := range map[string]struct {
		options        createOptions
		beforeFault    func(testFile)
		beforeReopen   func(alice, bob *testClient)
		reopenLeaseKey byte
		isRefused      bool
	}{
		"unflushed write":     {options: leased, beforeFault: writeData, isRefused: true},
		"truncation":          {options: leased, isRefused: true},
		"disconnected handle": {options: durable, beforeFault: writeData, isRefused: true},
		"expired handle": {options: durable, beforeFault: writeData, isRefused: true, beforeReopen: func(_, _ *testClient) {
			time.Sleep(2 * defaultDurableTimeout)
		}},
		"after a read and another client's open": {options: leased, beforeFault: writeData, isRefused: true, beforeReopen: func(alice, bob *testClient) {
			alice.requireContent("plan.dwg", "v1")
			bob.requireOpenStatus("plan.dwg", forReopening, wire.StatusSuccess)
		}},
		"write after a flush": {options: leased, beforeFault: func(file testFile) { file.flush(); writeData(file) }, isRefused: true},
		"same lease key":      {options: leased, beforeFault: writeData, reopenLeaseKey: 1, isRefused: true},
		"new lease key":       {options: leased, beforeFault: writeData, reopenLeaseKey: 2},
		"expired record": {options: leased, beforeFault: writeData, beforeReopen: func(alice, _ *testClient) {
			alice.server.unflushedWrites.discarded[0].discardedAt -= int64(discardedWritesTimeout/time.Second) + 1
		}},
		"after a new save": {options: leased, beforeFault: writeData, beforeReopen: func(alice, _ *testClient) { alice.save("plan.dwg", "v2") }},
		"after a new save by rename": {options: leased, beforeFault: writeData, beforeReopen: func(alice, _ *testClient) {
			file := alice.open("plan.tmp", forEditing)
			file.write("v2")
			file.requireStatus(file.tryRename("plan.dwg"), wire.StatusSuccess)
			file.close()
		}},
		"flushed write": {options: leased, beforeFault: func(file testFile) { writeData(file); file.flush() }},
		"flush through another open": {options: leased, beforeFault: func(file testFile) {
			writeData(file)
			file.open("plan.dwg", forEditing.withLease(1)).flush()
		}},
		"renamed file": {options: forEditing.withLease(1), beforeFault: func(file testFile) {
			writeData(file)
			file.requireStatus(file.tryRename("Plan.dwg"), wire.StatusSuccess)
		}},
		"closed file": {options: leased, beforeFault: func(file testFile) { writeData(file); file.close() }},
		"no write":    {options: forEditing.withLease(1)},
		"no lease":    {options: forOverwriting, beforeFault: writeData, isRefused: true},
	} {
		t.Run(name, func(t *testing.T) {
			runWithEachFault(t, func(alice, bob *testClient, applyFault func()) {
				if file := alice.open("plan.dwg", testCase.options); testCase.beforeFault != nil {
					testCase.beforeFault(file)
				}
				applyFault()
				if testCase.beforeReopen != nil {
					testCase.beforeReopen(alice, bob)
				}
				reopen := forReopening.withLease(testCase.reopenLeaseKey)
				if testCase.isRefused {
					reopened := alice.open("PLAN.dwg", reopen)
					alice.requireStatus(reopened.tryWrite("rest"), wire.StatusUnexpectedNetworkError)
					reopened.close()
				}
				alice.open("plan.dwg", reopen).write("whole")
			})
		})
	}
}

func TestEveryReconnectFailsAfterDiscardedWrites(t *testing.T) {
	runWithEachFault(t, func(alice, _ *testClient, applyFault func()) {
		written, unwritten := alice.open("plan.dwg", forEditing.withLease(1)), alice.open("plan.dwg", forEditing.withLease(1))
		written.write("partial")
		for range 3 {
			applyFault()
			alice.requireOpenStatus("plan.dwg", forReconnecting(unwritten), wire.StatusUnexpectedNetworkError)
			alice.requireOpenStatus("plan.dwg", forReconnecting(written), wire.StatusUnexpectedNetworkError)
		}
		// The kernel may still send cached writes, whatever errors it has had.
		reopened := alice.open("plan.dwg", forReopening.withLease(1))
		alice.requireStatus(reopened.tryWrite("rest"), wire.StatusUnexpectedNetworkError)
		reopened.close()
		applyFault()
		alice.requireOpenStatus("plan.dwg", forReconnecting(written), wire.StatusUnexpectedNetworkError)
		alice.requireOpenStatus("plan.dwg", forReconnecting(unwritten), wire.StatusObjectNameNotFound)
	})
}

func TestReopenFailsAfterSaveThatFollowsFailedReconnect(t *testing.T) {
	runWithEachFault(t, func(alice, bob *testClient, applyFault func()) {
		reading := forReading.withLease(1)
		lost := alice.open("plan.dwg", reading)
		applyFault()
		alice.requireOpenStatus("plan.dwg", reading.withContext(contextReconnect, lost.id.Append(nil)), wire.StatusObjectNameNotFound)
		bob.save("plan.dwg", "w2")
		body := newBody(wire.CommandRead, alice.open("plan.dwg", reading).id)
		wire.PutUint32(body, 4, 1)
		_, status := alice.execute(wire.CommandRead, body)
		alice.requireStatus(status, wire.StatusFileInvalid)
		alice.open("plan.dwg", reading).requireRead("w2")
	})
}

func TestReconnectMayOvertakeTheEndOfTheOldConnection(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		alice := newTestClient(t, startServers(t, 1)[0], "alice")
		file := alice.open("plan.dwg", forEditing.withLease(1).withContext(contextDurable, make([]byte, 16)))
		oldSession := alice.session
		time.AfterFunc(disconnectTimeout/10, func() { oldSession.End(EndConnectionLost) })
		alice.connect(defaultShare)
		alice.requireOpenStatus("plan.dwg", forReconnecting(file), wire.StatusSuccess)
	})
}

func (f testFile) tryWrite(content string) wire.Status {
	_, status := f.execute(wire.CommandWrite, encodeWrite(f.id, content))
	return status
}

func TestReopenWithoutALeaseCannotSaveAMix(t *testing.T) {
	runWithEachFault(t, func(alice, bob *testClient, applyFault func()) {
		alice.open("plan.dwg", forReopening).write("w")
		applyFault()
		alice.open("plan.dwg", forReopening).close()
		reopened := alice.open("plan.dwg", forReopening)
		for range 2 {
			alice.requireStatus(reopened.tryWrite("2"), wire.StatusUnexpectedNetworkError)
		}
		reopened.close()
		bob.requireContent("plan.dwg", "v1")
		repeated := alice.open("plan.dwg", forReopening)
		repeated.write("w2")
		repeated.close()
		bob.requireContent("plan.dwg", "w2")
	})
}

func TestCachedWritesOfLostHandleFailAfterRename(t *testing.T) {
	runWithEachFault(t, func(alice, bob *testClient, applyFault func()) {
		alice.connectAsLinux()
		alice.open("plan.dwg", forEditing.withLease(1)).write("w")
		applyFault()
		renamed := alice.open("plan.dwg", createOptions{access: security.Delete, disposition: dispositionOpen})
		alice.requireStatus(renamed.tryRename("final.dwg"), wire.StatusUnexpectedNetworkError)
		alice.requireStatus(renamed.tryRename("final.dwg"), wire.StatusSuccess)
		renamed.close()
		second := alice.open("final.dwg", forEditing.withLease(1))
		alice.requireStatus(second.tryWriteAtOffset("2", 1), wire.StatusUnexpectedNetworkError)
		second.close()
		bob.requireContent("final.dwg", "v1")
		alice.open("final.dwg", forEditing.withLease(1)).write("w2")
	})
}

func TestCachedWritesOfLostHandleFailWithNewNameAndLeaseKey(t *testing.T) {
	runWithEachFault(t, func(alice, bob *testClient, applyFault func()) {
		alice.open("plan.dwg", forEditing.withLease(1)).write("w")
		applyFault()
		bob.renamePath("plan.dwg", "final.dwg")
		second := alice.open("final.dwg", forEditing.withLease(2))
		alice.requireStatus(second.tryWriteAtOffset("2", 1), wire.StatusUnexpectedNetworkError)
		second.close()
		bob.requireContent("final.dwg", "v1")
		alice.open("final.dwg", forEditing.withLease(2)).write("w2")
	})
}

func TestLostRewriteCannotBeResumedUntilClientStartsAgain(t *testing.T) {
	for name, startAgain := range map[string]func(*testClient){
		"overwrite": func(alice *testClient) { alice.save("plan.dwg", "v2") },
		"load":      func(alice *testClient) { alice.requireContent("plan.dwg", "v1") },
		"load through the writing handle": func(alice *testClient) {
			file := alice.open("plan.dwg", forEditing)
			file.requireRead("v1")
			alice.requireStatus(file.tryWriteAtOffset("2", 1), wire.StatusSuccess)
			file.close()
		},
		"write at offset 0": func(alice *testClient) {
			file := alice.open("plan.dwg", forEditing)
			file.write("v2")
			file.close()
		},
	} {
		t.Run(name, func(t *testing.T) {
			runWithEachFault(t, func(alice, bob *testClient, applyFault func()) {
				alice.open("plan.dwg", forOverwriting.withLease(1)).write("www")
				for leaseKey := range byte(3) {
					applyFault()
					resumed := alice.open("plan.dwg", forEditing.withLease(leaseKey))
					alice.requireStatus(resumed.tryWriteAtOffset("w2", 2), wire.StatusUnexpectedNetworkError)
					resumed.close()
				}
				bob.requireContent("plan.dwg", "v1")
				startAgain(alice)
				alice.requireStatus(alice.open("plan.dwg", forEditing).tryWriteAtOffset("+", 2), wire.StatusSuccess)
			})
		})
	}
}

func TestLostRewriteIsGuardedOnlyUntilAnotherClientSaves(t *testing.T) {
	runWithEachFault(t, func(alice, bob *testClient, applyFault func()) {
		tryAppend := func() wire.Status {
			file := alice.open("plan.dwg", forEditing.withLease(2))
			defer file.close()
			return file.tryWriteAtOffset("+", 2)
		}
		bob.requireContent("plan.dwg", "v1")
		bob.save("plan.dwg", "v2")
		lost := alice.open("plan.dwg", forOverwriting.withLease(1))
		lost.write("www")
		applyFault()
		alice.requireStatus(tryAppend(), wire.StatusUnexpectedNetworkError)
		for saveCount, hasEqualDigest := 0, true; hasEqualDigest; saveCount++ { // One save in 64 keeps the digest.
			bob.save("plan.dwg", "w"+strconv.Itoa(saveCount))
			file := bob.open("plan.dwg", forReading)
			hasEqualDigest = getDataDigest(file.id) == getDataDigest(lost.id)
			file.close()
		}
		alice.requireStatus(tryAppend(), wire.StatusSuccess)
	})
}

func TestTruncatingOpenDoesNotFlushCachedWritesOfLostHandle(t *testing.T) {
	runWithEachFault(t, func(alice, bob *testClient, applyFault func()) {
		alice.connectAsLinux()
		alice.open("plan.dwg", forEditing.withLease(1)).write("w")
		applyFault()
		second := alice.open("plan.dwg", forOverwriting.withLease(1))
		alice.requireStatus(second.tryWriteAtOffset("2", 1), wire.StatusSuccess)
		second.flush()
		second.setSize(0)
		bob.requireContent("plan.dwg", "v1")
		second.write("v3")
		second.flush()
		bob.requireContent("plan.dwg", "v3")
	})
}

func TestFlushOfOtherClientsOverwriteAfterLostWritesSaves(t *testing.T) {
	runWithEachFault(t, func(alice, bob *testClient, applyFault func()) {
		alice.open("plan.dwg", forEditing.withLease(1)).write("w")
		applyFault()
		second := alice.open("plan.dwg", forOverwriting.withLease(1))
		second.write("v2")
		second.flush()
		alice.session.End(EndConnectionLost)
		bob.requireContent("plan.dwg", "v2")
	})
}

func TestTruncatingOpenDoesNotFlushCachedWritesOfOpenHandle(t *testing.T) {
	for _, flushesBeforeTruncation := range []bool{true, false} {
		runTwoSites(t, func(_ *testing.T, alice, bob, _ *testClient) {
			alice.connectAsLinux()
			first := alice.open("plan.dwg", forEditing.withLease(1))
			first.write("w")
			second := alice.open("plan.dwg", forOverwriting.withLease(1))
			if alice.requireStatus(first.tryWriteAtOffset("2", 1), wire.StatusSuccess); flushesBeforeTruncation {
				first.flush()
			}
			second.setSize(0)
			bob.requireContent("plan.dwg", "v1")
			second.write("v3")
			second.flush()
			bob.requireContent("plan.dwg", "v3")
		})
	}
}

func TestReopenAfterAPowerLossThatTookTheRecord(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		config, tablePath := newDurableConfig(t)
		server := NewServer(config)
		config.BootSalt = "next boot"
		alice, bob := newTestClient(t, server, "alice"), newTestClient(t, server, "bob")
		for _, name := range []string{"leased", "uncached", "later"} {
			alice.save(name, "v1")
		}
		time.Sleep(2 * syncDelay)
		syncedContent, err := os.ReadFile(tablePath)
		require.NoError(t, err)
		leased := alice.open("leased", forEditing.withLease(1))
		leased.write("w")
		alice.open("uncached", forReopening).write("w")
		server.Close()
		require.NoError(t, os.WriteFile(tablePath, syncedContent, 0o600))

		server = NewServer(config)
		defer server.Close()
		alice.server, bob.server = server, server
		alice.previousSessionID = 1
		alice.connect(defaultShare)
		bob.connect(defaultShare)
		time.Sleep(time.Hour)
		alice.requireOpenStatus("leased", forReconnecting(leased), wire.StatusUnexpectedNetworkError)
		alice.requireStatus(alice.open("uncached", forReopening).tryWrite("2"), wire.StatusUnexpectedNetworkError)
		alice.open("uncached", forReopening).write("w2")
		bob.open("later", forReopening).write("w2")
		time.Sleep(2 * reopenWindow)
		alice.requireOpenStatus("leased", forReconnecting(leased), wire.StatusUnexpectedNetworkError)
		alice.open("later", forReopening).write("w2")
	})
}

func loadWriteTable(t *testing.T, path string) *writeTable {
	table := &writeTable{}
	disk, err := platform.OpenDirectory(filepath.Dir(path))
	require.NoError(t, err)
	table.load(platform.System{}, disk, "", slog.New(slog.DiscardHandler))
	t.Cleanup(table.close)
	return table
}

func TestWriteTableSkipsInvalidRecords(t *testing.T) {
	encodeRecord := func(openID uint64) []byte { return (&writeRecord{openID: openID}).encode() }
	damaged, newer := encodeRecord(1), encodeRecord(2)
	damaged[30]++
	newer[0]++
	wire.PutUint32(newer, 60, crc32.Checksum(newer[:60], castagnoliTable))
	path := filepath.Join(t.TempDir(), writeTableFileName)
	require.NoError(t, os.WriteFile(path, slices.Concat(damaged, newer, encodeRecord(3), encodeRecord(4)[:40]), 0o600))
	loadWriteTable(t, path).add(&writeRecord{openID: 5})
	table := loadWriteTable(t, path)
	require.Len(t, table.discarded, 2)
	require.Contains(t, table.byOpenID, uint64(3))
	require.Contains(t, table.byOpenID, uint64(5))
}

func TestWriteTableWorksInMemoryWithoutItsFile(t *testing.T) {
	path := filepath.Join(t.TempDir(), writeTableFileName)
	require.NoError(t, os.Mkdir(path, 0o700))
	table, record := loadWriteTable(t, path), &writeRecord{openID: 1}
	table.add(record)
	table.markDiscarded(record)
	require.True(t, table.isReconnectRefused(1, [16]byte{}))
}

func TestWriteTableIsBounded(t *testing.T) {
	path := filepath.Join(t.TempDir(), writeTableFileName)
	table := loadWriteTable(t, path)
	for openID := range uint64(maxWriteSlotCount + 10) {
		table.add(&writeRecord{openID: openID, writer: writerKey{byte(openID), byte(openID >> 8)}})
	}
	info, err := os.Stat(path)
	require.NoError(t, err)
	require.EqualValues(t, 4<<20, info.Size())
	require.Len(t, loadWriteTable(t, path).discarded, maxDiscardedCount)
}

func newDurableConfig(t *testing.T) (config Config, tablePath string) {
	directory := t.TempDir()
	disk, err := platform.OpenDirectory(directory)
	require.NoError(t, err)
	return Config{FileSystem: sitetest.Start(t, 1)[0].Volume, StateDisk: disk}, filepath.Join(directory, writeTableFileName)
}

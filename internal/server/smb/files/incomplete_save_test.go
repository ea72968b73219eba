package files

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"sitefs/internal/filesystem/vfs"
	"sitefs/internal/server/smb/wire"
)

func (f testFile) tryWriteAtOffset(content string, offset uint64) wire.Status {
	body := encodeWrite(f.id, content)
	wire.PutUint64(body, 8, offset)
	_, status := f.execute(wire.CommandWrite, body)
	return status
}

func (f testFile) setSize(size uint64) {
	f.t.Helper()
	f.run(wire.CommandSetInfo, encodeSetInfo(f.id, infoFile, classEndOfFile, 0, wire.AppendUint64(nil, size)))
}

func (f testFile) requireFailedClose() {
	f.t.Helper()
	_, status := f.execute(wire.CommandClose, newBody(wire.CommandClose, f.id))
	require.NotEqual(f.t, wire.StatusSuccess, status)
}

func TestCloseSavesWritesOfItsClientCache(t *testing.T) {
	runTwoSites(t, func(t *testing.T, alice, _, remote *testClient) {
		first, second := alice.open("plan.dwg", forEditing.withLease(1)), alice.open("plan.dwg", forEditing.withLease(1))
		first.write("v2")
		second.close()
		first.write("v3")
		alice.open("plan.dwg", forEditing.withLease(1)).close() // It was opened after that write.
		waitForSynchronization()
		remote.requireContent("plan.dwg", "v2")
	})
}

func TestTruncatingOpenOfLinuxSavesNothing(t *testing.T) {
	runTwoSites(t, func(t *testing.T, alice, bob, remote *testClient) {
		file := alice.open("plan.dwg", forOverwriting)
		file.flush()
		alice.save("other.dwg", "text")
		read := make(chan string, 1)
		go func() {
			content, _ := bob.open("plan.dwg", forReading).tryRead()
			read <- content
		}()
		synctest.Wait()
		file.setSize(0)
		require.Equal(t, "v1", <-read)
		file.write("partial")
		waitForSynchronization()
		alice.session.End(EndConnectionLost)
		waitForSynchronization()
		remote.requireContent("plan.dwg", "v1")
	})
}

func TestFlushOfEmptiedFileIsSaved(t *testing.T) {
	for _, isLinux := range []bool{false, true} {
		runTwoSites(t, func(t *testing.T, alice, bob, remote *testClient) {
			file := alice.open("plan.dwg", forOverwriting)
			if file.flush(); isLinux {
				file.setSize(0)
				file.flush()
			}
			bob.requireContent("plan.dwg", "")
			alice.session.End(EndConnectionLost)
			waitForSynchronization()
			remote.requireContent("plan.dwg", "")
		})
	}
}

func TestOpenWaitsForDeferredClose(t *testing.T) {
	runTwoSites(t, func(t *testing.T, alice, bob, _ *testClient) {
		file := alice.open("plan.dwg", forEditing.withLease(1))
		file.write("v2")
		go func() {
			if state := alice.receiveBreak(time.Second); state&cachingHandle == 0 {
				file.close()
			} else {
				alice.acknowledgeBreak(1, state)
			}
		}()
		bob.requireContent("plan.dwg", "v2")
	})
}

func TestWriteRefusedByLockFailsSave(t *testing.T) {
	for _, isRepeated := range []bool{false, true} {
		runTwoSites(t, func(t *testing.T, alice, bob, _ *testClient) {
			locked := bob.open("plan.dwg", forEditing)
			locked.run(wire.CommandLock, encodeLock(locked.id, lockExclusive))
			file := alice.open("plan.dwg", forOverwriting)
			alice.requireStatus(file.tryWriteAtOffset("v2", 0), wire.StatusFileLockConflict)
			if locked.close(); isRepeated {
				file.write("v2")
				file.close()
				bob.requireContent("plan.dwg", "v2")
			} else {
				file.requireFailedClose()
				bob.requireContent("plan.dwg", "v1")
			}
		})
	}
}

func TestRefusalOutlastsTruncationAndUnrelatedWrite(t *testing.T) {
	for name, giveUp := range map[string]func(file testFile, bob *testClient){
		"header": func(file testFile, _ *testClient) { file.setSize(4); file.write("h") },
		"tag": func(file testFile, bob *testClient) {
			file.setSize(0)
			bob.open("plan.dwg:tag", forEditing).write("red")
		},
	} {
		t.Run(name, func(t *testing.T) {
			runTwoSites(t, func(t *testing.T, alice, bob, _ *testClient) {
				file := alice.open("plan.dwg", forOverwriting)
				file.write("partial")
				alice.requireStatus(file.tryWriteAtOffset("end", vfs.MaxFileSize), wire.StatusDiskFull)
				giveUp(file, bob)
				file.requireFailedClose()
				bob.requireContent("plan.dwg", "v1")
			})
		})
	}
}

func TestOnlyCloseCompletesOverwrite(t *testing.T) {
	for name, leave := range map[string]func(alice *testClient){
		"logoff":          func(alice *testClient) { alice.session.End(EndLogoff) },
		"tree disconnect": func(alice *testClient) { alice.tree.Disconnect() },
	} {
		t.Run(name, func(t *testing.T) {
			runTwoSites(t, func(t *testing.T, alice, bob, _ *testClient) {
				alice.open("plan.dwg", forOverwriting).write("partial")
				bob.open("plan.dwg", forEditing)
				leave(alice)
				bob.requireContent("plan.dwg", "v1")
			})
		})
	}
}

func TestSecondWriterDoesNotCompleteOverwrite(t *testing.T) {
	runTwoSites(t, func(t *testing.T, alice, bob, _ *testClient) {
		alice.open("plan.dwg", forOverwriting).write("partial")
		second := bob.open("plan.dwg", forEditing)
		second.write("x")
		alice.session.End(EndConnectionLost)
		second.close()
		bob.requireFiles("plan.dwg", "x1")
	})
}

func TestTagDoesNotPublishFileBeingRecreated(t *testing.T) {
	runTwoSites(t, func(t *testing.T, alice, _, remote *testClient) {
		alice.deletePath("plan.dwg")
		file := alice.open("plan.dwg", forOverwriting)
		alice.save("plan.dwg:tag", "red")
		file.write("partial")
		alice.save("other.dwg", "text")
		waitForSynchronization()
		alice.session.End(EndConnectionLost)
		waitForSynchronization()
		remote.requireContent("plan.dwg", "v1")
	})
}

func TestReconnectFailsAfterAnotherClientsSave(t *testing.T) {
	for name, expected := range map[string]wire.Status{"own": wire.StatusObjectNameNotFound, "tag": wire.StatusObjectNameNotFound, "remote": wire.StatusFileInvalid} {
		t.Run(name, func(t *testing.T) {
			runTwoSites(t, func(t *testing.T, alice, _, remote *testClient) {
				file := alice.open("plan.dwg", forEditing)
				switch file.requireRead("v1"); name {
				case "own":
					file.write("v2")
					file.flush()
				case "tag":
					remote.save("plan.dwg:tag", "red")
				default:
					remote.save("plan.dwg", "v2")
				}
				waitForSynchronization()
				alice.session.End(EndConnectionLost)
				alice.server = NewServer(Config{FileSystem: alice.server.fileSystem})
				defer alice.server.Close()
				alice.connect(defaultShare)
				alice.requireOpenStatus("plan.dwg", forEditing.withContext(contextReconnect, file.id.Append(nil)), expected)
			})
		})
	}
}

func TestUnflushedTransactionsStayWhole(t *testing.T) {
	for _, isAborted := range []bool{false, true} {
		runTwoSites(t, func(t *testing.T, alice, bob, remote *testClient) {
			alice.save("rooms.db", "0000")
			idle, busy := alice.open("rooms.db", forEditing), bob.open("rooms.db", forEditing)
			idle.write("1111")
			journal := bob.open("rooms.db-journal", forEditing)
			journal.write("1111")
			busy.write("22")
			expected := "1111"
			if isAborted {
				bob.session.End(EndConnectionLost)
			}
			if idle.close(); !isAborted {
				expected = "2222"
				busy.write(expected)
				journal.close()
				bob.deletePath("rooms.db-journal")
			}
			time.Sleep(time.Minute)
			remote.requireContent("rooms.db", expected)
		})
	}
}

func TestZeroedJournalHeaderEndsTransaction(t *testing.T) {
	runTwoSites(t, func(t *testing.T, alice, _, remote *testClient) {
		database, journal := alice.open("rooms.db", forEditing), alice.open("rooms.db-journal", forEditing)
		for range 10 {
			journal.write("old pages")
			journal.flush()
			database.write("rows")
			database.flush()
			journal.write(string(make([]byte, 28)))
			journal.flush()
			time.Sleep(5 * time.Second)
		}
		remote.requireContent("rooms.db", "rows")
	})
}

func TestDescriptorOfFlushedNewFileStays(t *testing.T) {
	runTwoSites(t, func(t *testing.T, alice, bob, _ *testClient) {
		file := alice.open("new.dwg", forEditing)
		file.write("start")
		file.flush()
		file.write("secret")
		file.restrictTo(alice)
		waitForSynchronization()
		file.close()
		bob.requireOpenStatus("new.dwg", forReading, wire.StatusAccessDenied)
	})
}

func TestReaderOfPreviousVersionLosesEarlierLease(t *testing.T) {
	runTwoSites(t, func(t *testing.T, alice, bob, _ *testClient) {
		alice.open("plan.dwg", forOverwriting).write("v2")
		bob.open("plan.dwg", createOptions{access: attributeAccess, disposition: dispositionOpen, leaseKey: 1})
		bob.open("plan.dwg", forReading.withLease(1)).requireRead("v1")
		requireCaching(t, bob.receiveBreak(time.Second), cachingNone)
	})
}

func TestReopenOfRenamedHandleWithLostWritesFails(t *testing.T) {
	runTwoSites(t, func(t *testing.T, alice, _, _ *testClient) {
		file := alice.open("plan.dwg", forEditing)
		alice.renamePath("plan.dwg", "tower.dwg")
		file.write("lost")
		alice.session.End(EndConnectionLost)
		alice.connect(defaultShare)
		alice.requireStatus(alice.open("tower.dwg", forEditing).tryWriteAtOffset("rest", 4), wire.StatusUnexpectedNetworkError)
	})
}

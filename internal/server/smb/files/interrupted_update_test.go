package files

import (
	"testing"
	"testing/synctest"
	"time"

	"sitefs/internal/server/smb/wire"
)

func TestReaderWithSharedLocksFollowsUpdatesAfterLostWriter(t *testing.T) {
	runTwoSites(t, func(t *testing.T, alice, bob, _ *testClient) {
		reader := bob.open("plan.dwg", forReading)
		for _, content := range []string{"v2", "v3"} {
			writer := alice.open("plan.dwg", forUpdating)
			writer.lockUnusedByte(1<<31, lockExclusive)
			writer.write(content)
			reader.lockUnusedByte(1<<30, lockShared)
			reader.requireRead(content)
			alice.session.End(EndConnectionLost)
			alice = newTestClient(t, bob.server, "carol")
		}
	})
}

func TestNoOtherChangePublishesHalfOfFlushedSave(t *testing.T) {
	for saveName, options := range map[string]createOptions{"overwrite": forOverwriting, "save in place": forUpdating} {
		for changeName, applyChange := range map[string]func(saver, colleague *testClient){
			"new file":            func(saver, _ *testClient) { saver.save(".DS_Store", "view") },
			"flush of other file": func(saver, _ *testClient) { saver.open("notes.txt", forEditing).flush() },
			"delete of other file": func(saver, _ *testClient) {
				file := saver.open("old.txt", forEditing)
				file.markDeleted()
				file.close()
			},
			"own stream":         func(saver, _ *testClient) { saver.save("plan.dwg:tag", "red") },
			"colleague's stream": func(_, colleague *testClient) { colleague.save("plan.dwg:tag", "red") },
		} {
			t.Run(saveName+"/"+changeName, func(t *testing.T) {
				runTwoSites(t, func(_ *testing.T, alice, bob, remote *testClient) {
					alice.save("old.txt", "old")
					alice.requireContent("plan.dwg", "v1")
					alice.save("plan.dwg", "oooooo")
					waitForSynchronization()
					file := alice.open("plan.dwg", options)
					file.write("NN")
					file.flush()
					alice.requireStatus(file.tryWriteAtOffset("NN", 2), wire.StatusSuccess)
					applyChange(alice, bob)
					time.Sleep(10 * time.Second)
					remote.requireContent("plan.dwg", "oooooo")
					alice.requireStatus(file.tryWriteAtOffset("NN", 4), wire.StatusSuccess)
					file.close()
					waitForSynchronization()
					remote.requireContent("plan.dwg", "NNNNNN")
				})
			})
		}
	}
}

// The second request comes from another program of the saving computer, while the first has not sent its next write yet.
func TestChangeDirectlyAfterFlushPublishesNoHalfOverwrite(t *testing.T) {
	for name, delay := range map[string]time.Duration{".DS_Store": 0, "notes.txt": 500 * time.Millisecond} {
		t.Run(name, func(t *testing.T) {
			runTwoSites(t, func(_ *testing.T, alice, _, remote *testClient) {
				alice.requireContent("plan.dwg", "v1")
				other, file := alice.open(name, forOverwriting), alice.open("plan.dwg", forOverwriting)
				other.write("view")
				file.write("NN")
				file.flush()
				closed := make(chan struct{})
				go func() {
					defer close(closed)
					other.close()
				}()
				time.Sleep(delay)
				synctest.Wait()
				alice.requireStatus(file.tryWriteAtOffset("NN", 2), wire.StatusSuccess)
				<-closed
				time.Sleep(10 * time.Second)
				remote.requireContent("plan.dwg", "v1")
				remote.requireContent(name, "view")
			})
		})
	}
}

func TestFlushedOverwriteAppearsBeforeLaterChange(t *testing.T) {
	runTwoSites(t, func(_ *testing.T, alice, _, remote *testClient) {
		alice.requireContent("plan.dwg", "v1")
		file := alice.open("plan.dwg", forOverwriting)
		file.write("v2")
		file.flush()
		alice.save("done.txt", "yes")
		for range 1000 {
			if _, status := remote.tryOpen("done.txt", forReading); status == wire.StatusSuccess {
				break
			}
			time.Sleep(10 * time.Millisecond)
		}
		remote.requireContent("plan.dwg", "v2")
	})
}

func TestLostWriterSavesOnlyFinishedUpdateThatAnotherHasMerged(t *testing.T) {
	const lockOffset = 1 << 30
	for name, test := range map[string]struct {
		update, expected                string
		keepsLock, isUnread, writesMore bool
	}{
		"finished and read": {update: "A", expected: "A1"},
		"not read":          {update: "A", isUnread: true, expected: "v1"},
		"under its lock":    {update: "A", keepsLock: true, expected: "v1"},
		"continued":         {update: "A", writesMore: true, expected: "v1"},
		"whole file":        {update: "AA", expected: "v1"},
	} {
		t.Run(name, func(t *testing.T) {
			runTwoSites(t, func(_ *testing.T, alice, bob, remote *testClient) {
				first, second := alice.open("plan.dwg", forUpdating), bob.open("plan.dwg", forUpdating)
				first.lockUnusedByte(lockOffset, lockExclusive)
				first.requireRead("v1")
				if first.write(test.update); !test.keepsLock {
					first.lockUnusedByte(lockOffset, lockUnlock)
				}
				if test.writesMore {
					first.write("B")
				}
				if !test.isUnread {
					second.lockUnusedByte(lockOffset+1, lockExclusive)
					_, _ = second.tryRead()
				}
				alice.session.End(EndConnectionLost)
				second.close()
				waitForSynchronization()
				remote.requireContent("plan.dwg", test.expected)
			})
		})
	}
}

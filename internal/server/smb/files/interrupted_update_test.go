package files

import (
	"testing"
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

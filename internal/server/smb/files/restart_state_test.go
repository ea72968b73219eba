package files

import (
	"context"
	"reflect"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"sitefs/internal/filesystem/security"
	"sitefs/internal/filesystem/vfs"
	"sitefs/internal/server/smb/wire"
	"sitefs/testbed/statefields"
)

func TestEveryFieldOfOpenHasRecoveryRule(t *testing.T) {
	statefields.Check(t, map[string]statefields.Fields{"files.open": {
		Recorded: "id handle share client token access shareAccess leaseKey hasBackupIntent isLinux mayOverwrite openedAt mode hasEmptied " +
			"keepsChangeTime requestedPath lockSequences deleteOnClose wasCreated wasOverwritten mustSendClose lease durable stream resumeKey recentAppends",
		Derived: "node isDirectory isNamedStream memory requestCount idle hasUnreportedWrite mayHaveUnsentPages tree state index isPinned " +
			"isSuperseded isModified hasWritten writeRecord machineRecord lastWriteSequence openedSequence recordMu hasRecord cursorMu",
		Refusing: "isHistory guard",
		// A client repeats these after any reconnect, or they only spare work or an error, or keep a cache for longer.
		Reset: "unleased lateCloseDeadline position hasFlushedBytes isArchiveChecked hasRead readByteCount isRetired watcher hasLeftCache precedesSave " +
			"isRecordDelayed mayFlushLostWrites mayPrecedeOverwrite hasMissedHandleBreak isReclaimRefused search extendedAttributeIndex",
	}}, nil, reflect.TypeFor[open]())
}

// A sequence number has 4 bits, so a client that polls for a lock repeats that of its last successful request.
func TestRefusedLockIsNoReplayAfterRestart(t *testing.T) {
	for refusedCount := range uint32(17) {
		runWithRestarts(t, func(_ *testing.T, alice, bob *testClient, restart func()) {
			holder, poller := bob.open("plan.dwg", forEditing.asDurable()), alice.open("plan.dwg", forEditing.asDurable())
			requireLockStatus := func(number, flags uint32, expected wire.Status) {
				body := encodeLock(poller.id, flags)
				wire.PutUint32(body, 4, 1<<4|number%16)
				_, status := poller.execute(wire.CommandLock, body)
				alice.requireStatus(status, expected)
			}
			requireLockStatus(15, lockExclusive|lockFailImmediately, wire.StatusSuccess)
			requireLockStatus(0, lockUnlock, wire.StatusSuccess)
			bob.requireStatus(holder.tryLock(), wire.StatusSuccess)
			for number := range refusedCount {
				requireLockStatus(number+1, lockExclusive|lockFailImmediately, wire.StatusLockNotGranted)
			}
			restart()
			bob.open("plan.dwg", forReconnecting(holder))
			poller = alice.open("plan.dwg", forReconnecting(poller))
			requireLockStatus(refusedCount+1, lockExclusive|lockFailImmediately, wire.StatusLockNotGranted)
		})
	}
}

func TestPendingDeleteOfUnflushedStreamOutlivesRestarts(t *testing.T) {
	for restartCount := range 3 {
		runWithRestarts(t, func(t *testing.T, alice, bob *testClient, restart func()) {
			writer := alice.open("plan.dwg:tag", forOverwriting.asDurable())
			writer.write("w")
			options := forReading.asDurable()
			options.access |= security.Delete
			deleter := bob.open("plan.dwg:tag", options)
			deleter.markDeleted()
			for range restartCount {
				restart()
				writer, deleter = alice.open("plan.dwg:tag", forReconnecting(writer)), bob.open("plan.dwg:tag", forReconnecting(deleter))
			}
			writer.close()
			deleter.close()
			t.Log(restartCount, "restarts")
			bob.requireOpenStatus("plan.dwg:tag", forReading, wire.StatusObjectNameNotFound)
		})
	}
}

// failedDiskHandle fails each write, and can record nothing.
type failedDiskHandle struct{ vfs.FileHandle }

func (failedDiskHandle) WriteAt(context.Context, []byte, int64) error { return syscall.EIO }
func (failedDiskHandle) StoreRecord(context.Context, []byte) error    { return syscall.EIO }
func (failedDiskHandle) ConfirmState() error                          { return syscall.EIO }

func TestFailedWriteThatCannotBeRecordedGetsNoAnswer(t *testing.T) {
	runWithRestarts(t, func(t *testing.T, alice, _ *testClient, _ func()) {
		file := alice.open("plan.dwg", forOverwriting.asDurable())
		o := alice.session.acquireOpen(file.id, nil)
		o.handle = failedDiskHandle{o.handle.(vfs.FileHandle)}
		o.release()
		alice.requireStatus(file.tryWriteAtOffset("w", 0), wire.StatusUnexpectedIOError)
		require.True(t, alice.isDisconnected)
	})
}

func TestRefusedWriteOutlastsRestart(t *testing.T) {
	for _, isRepeated := range []bool{false, true} {
		for restartCount := range 3 {
			runWithRestarts(t, func(t *testing.T, alice, bob *testClient, restart func()) {
				holder, file := bob.open("plan.dwg", forEditing), alice.open("plan.dwg", forOverwriting.asDurable())
				bob.requireStatus(holder.tryLock(), wire.StatusSuccess)
				alice.requireStatus(file.tryWrite("v"), wire.StatusFileLockConflict)
				holder.close()
				for range restartCount {
					restart()
					file = alice.open("plan.dwg", forReconnecting(file))
					alice.requireStatus(file.tryWriteAtOffset("3", 1), wire.StatusSuccess)
				}
				if alice.requireStatus(file.tryWriteAtOffset("2", 1), wire.StatusSuccess); isRepeated {
					file.write("v")
					file.close()
					bob.requireContent("plan.dwg", "v2")
				} else {
					file.requireFailedClose()
					bob.requireContent("plan.dwg", "v1")
				}
			})
		}
	}
}

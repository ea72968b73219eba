package files

import (
	"context"
	"reflect"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"sitefs/internal/filesystem/vfs"
	"sitefs/internal/server/smb/wire"
	"sitefs/testbed/statefields"
)

func TestEveryFieldOfOpenHasRecoveryRule(t *testing.T) {
	statefields.Check(t, map[string]statefields.Fields{"files.open": {
		Recorded: "id handle share client token access shareAccess leaseKey hasBackupIntent isLinux mayOverwrite openedAt mode hasEmptied " +
			"keepsChangeTime requestedPath lockSequences deleteOnClose wasCreated wasOverwritten mustSendClose lease durable stream",
		Derived: "node isDirectory isNamedStream memory requestCount idle hasUnreportedWrite mayHaveUnsentPages tree state index isPinned " +
			"isSuperseded isModified hasWritten writeRecord lastWriteSequence openedSequence recordMu hasRecord cursorMu",
		Refusing: "isHistory guard",
		// A client repeats these after any reconnect, or they only spare work or keep a cache for longer.
		Reset: "unleased lateCloseDeadline position isArchiveChecked hasRead readByteCount isRetired watcher resumeKey hasLeftCache precedesSave " +
			"mayFlushLostWrites search extendedAttributeIndex",
	}}, nil, reflect.TypeFor[open]())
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

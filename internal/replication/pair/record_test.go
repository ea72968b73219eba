package pair

import (
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"sitefs/internal/filesystem/vfs"
)

func TestPrimaryWithASlowStoreNoticesItsSuccessor(t *testing.T) {
	runProtectedGateways(t, 1, func(t *testing.T, a, b *testGateway) {
		a.putDelays[0].Store(int64(hedgeInterval + 300*time.Millisecond))
		setLinkStalled(true, a, b)
		requireServedBy(t, b, a, 0)
		require.NotEqual(t, RolePrimary, a.group.GetStatus().Role)
	})
}

func TestReturningMemberUndoesNoDeleteOfASuccessorThatIsDown(t *testing.T) {
	runProtectedPair(t, func(t *testing.T, a, b *testMember) {
		first := a.waitUntilServing(t)
		a.setOutage(true)
		saveFile(t, first, "export.tmp")
		a.setIsolated(true)
		saveFile(t, first, "diverged")
		require.NoError(t, b.member.Load().TakeOver(t.Context(), true))
		second := b.waitUntilServing(t)
		saveFile(t, second, "later")
		handle, err := second.Volume.Open(t.Context(), vfs.Client{User: "alice"}, "export.tmp", vfs.OpenOptions{})
		require.NoError(t, err)
		require.NoError(t, errors.Join(handle.Remove(t.Context()), handle.Close(t.Context())))
		b.isStoreCut.Store(false)
		require.Eventually(t, func() bool { return second.GetBacklog().PendingCount == 0 && !second.IsInheritanceUnrecorded() }, renewalInterval/2, time.Millisecond)
		b.kill()
		a.setIsolated(false)
		time.Sleep(2 * inheritedChangesTimeout)
		b.start(t)
		a.waitUntilProtected(t)
		time.Sleep(time.Minute)
		second = b.waitUntilServing(t)
		checkFile(t, second, "diverged")
		_, err = second.Volume.Open(t.Context(), vfs.Client{User: "alice"}, "export.tmp", vfs.OpenOptions{})
		require.ErrorIs(t, err, vfs.ErrNotFound)
	})
}

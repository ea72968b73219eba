package pair

import (
	"context"
	"errors"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"sitefs/internal/filesystem/vfs"
	"sitefs/internal/platform"
	"sitefs/internal/storage/objectstore"
)

// variableDelayStore delays each put by delay, a time.Duration.
type variableDelayStore struct {
	objectstore.Store
	delay *atomic.Int64
}

func (s variableDelayStore) Put(ctx context.Context, key string, body []byte, condition objectstore.Condition) (objectstore.Version, error) {
	if err := platform.Sleep(ctx, platform.System{}, time.Duration(s.delay.Load())); err != nil {
		return objectstore.Version{}, err
	}
	return s.Store.Put(ctx, key, body, condition)
}

func TestPrimaryWithASlowStoreNoticesItsSuccessor(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var putDelay atomic.Int64
		a, b := newTestPair(t)
		a.config.Bucket = variableDelayStore{a.config.Bucket, &putDelay}
		startProtectedPair(t, a, b)
		putDelay.Store(int64(hedgeInterval + 300*time.Millisecond))
		a.isLinkStalled.Store(true)
		b.isLinkStalled.Store(true)
		time.Sleep(time.Minute)
		require.Equal(t, RolePrimary, b.member.Load().GetStatus().Role)
		require.NotEqual(t, RolePrimary, a.member.Load().GetStatus().Role)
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

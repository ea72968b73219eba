package pair

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"sitefs/internal/platform"
	"sitefs/internal/storage/cache"
	"sitefs/internal/storage/journal"
	"sitefs/internal/storage/kv"
)

func TestStandbyHasAConfirmedWrite(t *testing.T) {
	for _, size := range []int{100, 1 << 20} {
		runProtectedPair(t, func(t *testing.T, a, b *testMember) {
			primary := a.waitUntilServing(t)
			working := primary.Cache.NewWorkingCopy(nil)
			defer working.Close()
			a.isLinkStalled.Store(true)
			time.AfterFunc(heartbeatInterval, func() { a.isLinkStalled.Store(false) })
			require.NoError(t, working.WriteAt(t.Context(), make([]byte, size), 0))
			hasFileBytes, err := working.AppendToLog(t.Context(), []byte("description"), time.Now())
			require.NoError(t, err)
			require.NoError(t, primary.Continuity.Confirm(hasFileBytes))

			active, _ := getSlots(b.member.Load().getState())
			disk := slotDisk{b.disk.Clone(), active}
			log, err := journal.Open(journal.Config{Runtime: platform.System{}, Disk: disk})
			require.NoError(t, err)
			contents, err := cache.Open(cache.Config{Runtime: platform.System{}, Disk: disk, Journal: log, KV: kv.NewMemory()})
			require.NoError(t, err)
			copies := contents.TakeRecoveredCopies()
			require.Len(t, copies, 1)
			require.EqualValues(t, size, copies[0].Size())
		})
	}
}

func TestEpochContinuesOnAtMostOneMember(t *testing.T) {
	for name, test := range map[string]struct {
		injectFault                func(t *testing.T, a, b *testMember)
		continuesOnA, continuesOnB bool
	}{
		"handover": {continuesOnB: true, injectFault: func(t *testing.T, _, b *testMember) {
			require.NoError(t, b.member.Load().TakeOver(t.Context(), false))
		}},
		"isolated primary": {continuesOnB: true, injectFault: func(_ *testing.T, a, _ *testMember) { a.setIsolated(true) }},
		"isolated standby": {continuesOnA: true, injectFault: func(_ *testing.T, _, b *testMember) { b.setIsolated(true) }},
		"stopped standby":  {continuesOnA: true, injectFault: func(_ *testing.T, _, b *testMember) { b.stop() }},
		"forced takeover": {continuesOnA: true, injectFault: func(t *testing.T, _, b *testMember) {
			b.isPeerCut.Store(true)
			b.isStoreCut.Store(true)
			require.NoError(t, b.member.Load().TakeOver(t.Context(), true))
		}},
		"standby regains the store as it loses the primary": {continuesOnA: true, injectFault: func(t *testing.T, a, b *testMember) {
			a.isStoreCut.Store(true)
			b.isStoreCut.Store(true)
			time.Sleep(2 * healthDelay)
			b.isPeerCut.Store(true)
			time.Sleep(2 * heartbeatInterval) // A last heartbeat could still announce the store's return, which ends the epoch.
			b.isStoreCut.Store(false)
			b.waitUntilServing(t)
		}},
	} {
		t.Run(name, func(t *testing.T) {
			runProtectedPair(t, func(t *testing.T, a, b *testMember) {
				epoch := a.waitUntilServing(t).Continuity.GetEpoch()
				test.injectFault(t, a, b)
				time.Sleep(uncertaintyTimeout)
				continuesEpoch := func(m *testMember) bool { return m.site.Load() != nil && m.site.Load().Continuity.GetEpoch() == epoch }
				require.Equal(t, test.continuesOnA, continuesEpoch(a))
				require.Equal(t, test.continuesOnB, continuesEpoch(b))
			})
		})
	}
}

// The standby's last heartbeat may or may not announce that its outage has ended.
func TestStandbyThatRegainsTheStoreAtTheSplitContinuesNoEpoch(t *testing.T) {
	runProtectedPair(t, func(t *testing.T, a, b *testMember) {
		epoch := a.waitUntilServing(t).Continuity.GetEpoch()
		a.isStoreCut.Store(true)
		b.isStoreCut.Store(true)
		time.Sleep(2 * healthDelay)
		b.isPeerCut.Store(true)
		b.isStoreCut.Store(false)
		require.NotEqual(t, epoch, b.waitUntilServing(t).Continuity.GetEpoch())
	})
}

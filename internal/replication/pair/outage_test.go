package pair

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"sitefs/internal/storage/continuity"
)

// The link between the members fails during an outage of both, which ends a random time later.
func TestStandbyNeverServesAfterItsPrimaryWentOnAlone(t *testing.T) {
	for seed := range uint64(48) {
		t.Run(fmt.Sprintf("seed=%d", seed), func(t *testing.T) {
			t.Parallel()
			random := rand.New(rand.NewPCG(seed, 0))
			sleepUpTo := func(limit time.Duration) { time.Sleep(time.Duration(random.Int64N(int64(limit)))) }
			runProtectedPair(t, func(t *testing.T, a, b *testMember) {
				sleepUpTo(slowPollInterval)
				a.setOutage(true)
				sleepUpTo(16 * time.Second)
				a.isPeerCut.Store(true)
				sleepUpTo(6 * time.Second)
				wasAlone := a.member.Load().getState().Copy.Standing == standingSole
				b.isStoreCut.Store(false) // Its put reaches the store first.
				time.Sleep(time.Second)
				a.isStoreCut.Store(false)
				time.Sleep(2 * time.Second)
				require.False(t, wasAlone && b.member.Load().GetStatus().Role == RolePrimary, "the standby serves without its primary's saves")
				time.Sleep(2 * restartTimeout)
				require.False(t, wasAlone && b.member.Load().GetStatus().Role == RolePrimary, "the standby has trusted its copy again")
				require.Eventually(t, func() bool { return a.site.Load() != nil || b.site.Load() != nil }, time.Minute, heartbeatInterval)
			})
		})
	}
}

func TestRestoredPairWaitsForTheStore(t *testing.T) {
	for _, restoredNames := range [][]string{{"a", "b"}, {"a"}, {"b"}} {
		t.Run(fmt.Sprint(restoredNames), func(t *testing.T) {
			runProtectedPair(t, func(t *testing.T, a, b *testMember) {
				members := map[string]*testMember{"a": a, "b": b}
				saveFile(t, a.waitUntilServing(t), "plan")
				a.setOutage(true)
				a.isPeerCut.Store(true)
				b.stop()
				a.kill()
				for _, name := range restoredNames {
					members[name].disk.MarkAsCopy()
				}
				a.start(t)
				b.start(t)
				time.Sleep(time.Minute)
				primary, standby := a, b
				if b.member.Load().GetStatus().Role == RolePrimary {
					primary, standby = b, a
				}
				isRestored := continuity.HasCopyMarker(primary.disk)
				require.True(t, isRestored || len(restoredNames) == 1)
				require.Equal(t, isRestored, primary.site.Load() == nil, "only a restored primary waits")
				primary.stop()
				time.Sleep(time.Minute)
				require.Equal(t, isRestored, standby.site.Load() == nil, "its successor waits if it did")

				a.setOutage(false)
				time.Sleep(time.Minute)
				checkFile(t, standby.waitUntilServing(t), "plan")
				primary.start(t)
				primary.waitUntilProtected(t)
				time.Sleep(time.Second)
				require.False(t, continuity.HasCopyMarker(a.disk) || continuity.HasCopyMarker(b.disk))
			})
		})
	}
}

// The primary fails during an outage that ends before uncertaintyTimeout. The standby's claim may arrive late.
func TestStandbyServesAfterABriefOutage(t *testing.T) {
	for seed := range uint64(16) {
		t.Run(fmt.Sprintf("seed=%d", seed), func(t *testing.T) {
			t.Parallel()
			random := rand.New(rand.NewPCG(seed, 0))
			synctest.Test(t, func(t *testing.T) {
				a, b := newTestPair(t)
				if seed%2 == 0 {
					b.config.Bucket = delayingStore{b.config.Bucket.(partitionedStore)}
				}
				startProtectedPair(t, a, b)
				saveFile(t, a.waitUntilServing(t), "plan")
				time.Sleep(slowPollInterval + time.Duration(random.Int64N(int64(slowPollInterval))))
				a.setOutage(true)
				a.isPeerCut.Store(true)
				time.Sleep(uncertaintyTimeout - time.Duration(random.Int64N(int64(time.Second))) - hedgeInterval)
				b.isStoreCut.Store(false)
				time.Sleep(time.Second)
				require.False(t, b.member.Load().GetStatus().NeedsForce)
				time.Sleep(restartTimeout)
				checkFile(t, b.waitUntilServing(t), "plan")
			})
		})
	}
}

func TestRestartedStandbyWithdrawsItsLateClaim(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		a, b := newTestPair(t)
		b.config.Bucket = delayingStore{b.config.Bucket.(partitionedStore)}
		a.start(t)
		primary := a.waitUntilServing(t)
		b.start(t)
		b.waitUntilProtected(t)
		time.Sleep(2 * slowPollInterval)
		a.isStoreCut.Store(true)
		a.isPeerCut.Store(true)
		time.Sleep(time.Second)
		b.isStoreCut.Store(true)
		time.Sleep(2 * uncertaintyTimeout)
		saveFile(t, primary, "on one disk")
		b.kill()
		b.isStoreCut.Store(false) // The claim arrives.
		time.Sleep(time.Second)
		a.isStoreCut.Store(false)
		time.Sleep(2 * slowPollInterval)
		require.True(t, a.site.Load() == nil, "the primary has yielded to the claim")
		b.start(t)
		time.Sleep(time.Minute)
		checkFile(t, a.waitUntilServing(t), "on one disk")
	})
}

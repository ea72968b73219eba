package pair

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"sitefs/internal/platform"
	"sitefs/internal/replication/feed"
	"sitefs/internal/storage/objectstore"
	"sitefs/internal/storage/objectstore/memstore"
)

// settleTimeout exceeds the time after which a pair without faults has stopped moving its volumes.
const settleTimeout = healthDelay + strandedTimeout + bidTimeout

// testGateway has a member for each volume, in the order of their IDs.
type testGateway struct {
	name    string
	members []*testMember
	// putDelays has a time.Duration for each member.
	putDelays []atomic.Int64
	group     *Group
	running   []*testMember
}

type delayedStore struct {
	objectstore.Store
	putDelay *atomic.Int64
}

func (s delayedStore) Put(ctx context.Context, key string, body []byte, condition objectstore.Condition) (objectstore.Version, error) {
	if err := platform.Sleep(ctx, platform.System{}, time.Duration(s.putDelay.Load())); err != nil {
		return objectstore.Version{}, err
	}
	return s.Store.Put(ctx, key, body, condition)
}

func newTestGateways(t *testing.T, volumeCount int) (a, b *testGateway) {
	type volume struct {
		id     uint64
		bucket objectstore.Store
	}
	volumes := make([]volume, volumeCount)
	for index := range volumes {
		bucket := memstore.New(time.Now)
		opened, err := feed.OpenVolume(t.Context(), platform.System{}, bucket)
		require.NoError(t, err)
		volumes[index] = volume{opened.ID, bucket}
	}
	slices.SortFunc(volumes, func(a, b volume) int { return cmp.Compare(a.id, b.id) })
	a, b = &testGateway{name: "a"}, &testGateway{name: "b"}
	for _, gateway := range []*testGateway{a, b} {
		gateway.putDelays = make([]atomic.Int64, volumeCount)
		for index, volume := range volumes {
			member := newTestMember(gateway.name, delayedStore{volume.bucket, &gateway.putDelays[index]})
			member.volumeName, member.config.Feed.VolumeID = fmt.Sprint("volume", index), volume.id
			member.config.CheckConditions = nil
			gateway.members = append(gateway.members, member)
		}
	}
	for index := range volumes {
		a.members[index].peer, b.members[index].peer = b.members[index], a.members[index]
	}
	return a, b
}

// start runs the volumes at indexes, or all.
func (g *testGateway) start(t *testing.T, indexes ...int) {
	config := GroupConfig{Runtime: platform.System{}, Logger: slog.New(slog.NewTextHandler(t.Output(), nil)).With("member", g.name), Member: g.name}
	for index, member := range g.members {
		if len(indexes) == 0 || slices.Contains(indexes, index) {
			g.running, config.VolumeNames = append(g.running, member), append(config.VolumeNames, member.volumeName)
		}
	}
	g.group = NewGroup(config)
	for _, member := range g.running {
		member.config.Logger = config.Logger.With("volume", member.volumeName)
		member.group.Store(g.group)
		member.start(t)
	}
}

func (g *testGateway) stop() {
	var stopping sync.WaitGroup
	for _, member := range g.running {
		stopping.Go(member.stop)
	}
	stopping.Wait()
	g.running = nil
}

func (g *testGateway) setPeerCut(isCut bool) {
	for _, member := range g.members {
		member.isPeerCut.Store(isCut)
	}
}

// kill leaves no trace in the buckets.
func (g *testGateway) kill() {
	g.setPeerCut(true)
	wasCut := make([]bool, len(g.members))
	for index, member := range g.members {
		wasCut[index] = member.isStoreCut.Swap(true)
	}
	g.stop()
	g.setPeerCut(false)
	for index, member := range g.members {
		member.isStoreCut.Store(wasCut[index])
	}
}

func (g *testGateway) listServedIndexes() (indexes []int) {
	for index, member := range g.members {
		if member.site.Load() != nil {
			indexes = append(indexes, index)
		}
	}
	return indexes
}

func (g *testGateway) waitUntilProtected(t *testing.T) {
	require.EventuallyWithT(t, func(t *assert.CollectT) { assert.Empty(t, g.group.GetStatus().Reason) }, 2*time.Minute, heartbeatInterval)
}

func (g *testGateway) saveFiles(t *testing.T, name string) {
	for _, index := range g.listServedIndexes() {
		saveFile(t, g.members[index].waitUntilServing(t), name)
	}
}

func (g *testGateway) checkFiles(t *testing.T, name string) {
	for _, member := range g.running {
		checkFile(t, member.waitUntilServing(t), name)
	}
}

// requireServedBy checks that gateway soon serves the volumes at indexes and other none, and that this lasts.
func requireServedBy(t *testing.T, gateway, other *testGateway, indexes ...int) {
	t.Helper()
	time.Sleep(settleTimeout)
	for range settleTimeout / heartbeatInterval {
		require.Equal(t, indexes, gateway.listServedIndexes(), "volumes of %s", gateway.name)
		require.Empty(t, other.listServedIndexes(), "volumes of %s", other.name)
		time.Sleep(heartbeatInterval)
	}
}

// runProtectedGateways passes test two gateways, of which a serves and has saved "first" in each volume.
func runProtectedGateways(t *testing.T, volumeCount int, test func(t *testing.T, a, b *testGateway)) {
	synctest.Test(t, func(t *testing.T) {
		a, b := newTestGateways(t, volumeCount)
		a.start(t)
		for _, member := range a.members {
			member.waitUntilServing(t)
		}
		b.start(t)
		b.waitUntilProtected(t)
		a.saveFiles(t, "first")
		test(t, a, b)
	})
}

func TestHandoverMovesEveryVolume(t *testing.T) {
	runProtectedGateways(t, 3, func(t *testing.T, a, b *testGateway) {
		a.members[1].setOutage(true)
		require.NoError(t, b.group.TakeOver(t.Context(), false))
		b.checkFiles(t, "first")
		requireServedBy(t, b, a, 0, 1, 2)
		require.Equal(t, []Role{RolePrimary, RoleStandby}, []Role{b.group.GetStatus().Role, a.group.GetStatus().Role})
	})
}

func TestHandoverIsRefusedWhileOneVolumeIsUnprotected(t *testing.T) {
	runProtectedGateways(t, 2, func(t *testing.T, a, b *testGateway) {
		b.members[1].isPeerCut.Store(true)
		time.Sleep(uncertaintyTimeout)
		serving, other := a, b
		if time.Sleep(settleTimeout); len(a.listServedIndexes()) == 0 {
			serving, other = b, a
		}
		err := other.group.TakeOver(t.Context(), false)
		require.ErrorIs(t, err, ErrNotCurrent)
		require.ErrorContains(t, err, `volume "volume1"`)
		requireServedBy(t, serving, other, 0, 1)
	})
}

func TestOutageOfOneVolumeDoesNotStopTheTakeoverOfAnother(t *testing.T) {
	for cutIndex := range 2 {
		runProtectedGateways(t, 2, func(t *testing.T, a, b *testGateway) {
			a.members[cutIndex].setOutage(true)
			killTime := time.Now()
			go a.kill()
			checkFile(t, b.members[1-cutIndex].waitUntilServing(t), "first")
			require.Less(t, time.Since(killTime), 5*time.Second)
			requireServedBy(t, b, a, 1-cutIndex)
			require.True(t, b.group.GetStatus().NeedsForce)
			require.ErrorIs(t, b.group.TakeOver(t.Context(), false), ErrNeedsForce)
			require.NoError(t, b.group.TakeOver(t.Context(), true))
			b.checkFiles(t, "first")
		})
	}
}

func TestReturningMemberGivesItsVolumeToTheServingOne(t *testing.T) {
	for cutIndex := range 2 {
		runProtectedGateways(t, 2, func(t *testing.T, a, b *testGateway) {
			a.members[cutIndex].setOutage(true)
			b.members[cutIndex].isPeerCut.Store(true)
			time.Sleep(uncertaintyTimeout + time.Second)
			a.saveFiles(t, "only at a")
			a.kill()
			b.setPeerCut(false)
			requireServedBy(t, b, a, 1-cutIndex)
			served := b.members[1-cutIndex].waitUntilServing(t)
			a.start(t)
			requireServedBy(t, b, a, 0, 1)
			require.Same(t, served, b.members[1-cutIndex].site.Load(), "the other volume's clients were not interrupted")
			b.checkFiles(t, "only at a")
			b.waitUntilProtected(t)
		})
	}
}

func TestOneMemberWinsEveryVolumeWhenTheLinkFails(t *testing.T) {
	for winnerIndex := range 2 {
		runProtectedGateways(t, 3, func(t *testing.T, a, b *testGateway) {
			winner, loser := []*testGateway{a, b}[winnerIndex], []*testGateway{b, a}[winnerIndex]
			// The link stalls, so both notice it at about the same time. Only the first bucket is nearer to the winner.
			const delay = int64(500 * time.Millisecond)
			loser.putDelays[0].Store(delay)
			winner.putDelays[1].Store(delay)
			winner.putDelays[2].Store(delay)
			setLinkStalled(true, a, b)
			requireServedBy(t, winner, loser, 0, 1, 2)
			setLinkStalled(false, a, b)
			requireServedBy(t, winner, loser, 0, 1, 2)
			loser.waitUntilProtected(t)
		})
	}
}

func setLinkStalled(isStalled bool, gateways ...*testGateway) {
	for _, gateway := range gateways {
		for _, member := range gateway.members {
			member.isLinkStalled.Store(isStalled)
		}
	}
}

func TestMemberThatLostTheLinkAndOneElectionServesNothing(t *testing.T) {
	runProtectedGateways(t, 2, func(t *testing.T, a, b *testGateway) {
		a.members[1].setOutage(true) // It goes on alone there.
		a.putDelays[0].Store(int64(900 * time.Millisecond))
		setLinkStalled(true, a, b)
		requireServedBy(t, b, a, 0)
		setLinkStalled(false, a, b)
		requireServedBy(t, b, a, 0, 1)
		b.checkFiles(t, "first")
	})
}

func TestVolumesMoveTogetherWhenThePrimaryLacksOneStore(t *testing.T) {
	runProtectedGateways(t, 2, func(t *testing.T, a, b *testGateway) {
		a.members[1].isStoreCut.Store(true)
		requireServedBy(t, b, a, 0, 1)
		b.checkFiles(t, "first")
	})
}

func TestVolumesStayWhenEachMemberLacksOneStore(t *testing.T) {
	runProtectedGateways(t, 2, func(t *testing.T, a, b *testGateway) {
		b.members[0].isStoreCut.Store(true)
		time.Sleep(settleTimeout)
		a.members[1].isStoreCut.Store(true)
		requireServedBy(t, a, b, 0, 1)
	})
}

func TestVolumesFollowOneThatHasStoppedAtThePrimary(t *testing.T) {
	runProtectedGateways(t, 2, func(t *testing.T, a, b *testGateway) {
		a.members[0].stop()
		requireServedBy(t, b, a, 0, 1)
		b.checkFiles(t, "first")
	})
}

func TestVolumeIsAddedToOneMemberAfterTheOther(t *testing.T) {
	for _, volumeCount := range []int{2, 3} {
		synctest.Test(t, func(t *testing.T) {
			allIndexes := []int{0, 1, 2}[:volumeCount]
			oldIndexes := allIndexes[1:]
			a, b := newTestGateways(t, volumeCount)
			a.start(t, oldIndexes...)
			requireServedBy(t, a, b, oldIndexes...)
			b.start(t)
			requireServedBy(t, b, a, allIndexes...)
			b.saveFiles(t, "first")
			for _, gateway := range []*testGateway{a, b} {
				require.Contains(t, gateway.group.GetStatus().Reason, `volume "volume0"`)
			}
			require.ErrorIs(t, a.group.TakeOver(t.Context(), false), ErrNotCurrent)
			a.stop()
			a.start(t)
			a.waitUntilProtected(t)
			b.kill()
			a.checkFiles(t, "first")
		})
	}
}

func TestMembersWithDifferentVolumesDoNotAlternate(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		a, b := newTestGateways(t, 3)
		a.start(t, 1, 2)
		requireServedBy(t, a, b, 1, 2)
		b.start(t, 0, 1)
		requireServedBy(t, a, b, 1, 2)
		require.Contains(t, b.group.GetStatus().Reason, `volume "volume0": its primary is not the member that clients reach`)
	})
}

// The faults are those after which the pair needs no administrator, and no member serves without knowing of the other.
func TestVolumesConvergeAfterRandomFaults(t *testing.T) {
	const seedCount, faultCount = 4, 8
	for seed := range uint64(seedCount) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			runProtectedGateways(t, 3, func(t *testing.T, a, b *testGateway) {
				random := rand.New(rand.NewPCG(seed, 0))
				for range faultCount {
					target := []*testGateway{a, b}[random.IntN(2)]
					injectRandomFault(t, random, target)
					time.Sleep(time.Duration(random.Int64N(int64(2 * strandedTimeout))))
				}
				a.waitUntilProtected(t)
				b.waitUntilProtected(t)
				if a.group.GetStatus().Role != RolePrimary {
					a, b = b, a
				}
				requireServedBy(t, a, b, 0, 1, 2)
				a.checkFiles(t, "first")
			})
		})
	}
}

func injectRandomFault(t *testing.T, random *rand.Rand, target *testGateway) {
	member := target.members[random.IntN(len(target.members))]
	wait := func() { time.Sleep(time.Duration(random.Int64N(int64(2 * uncertaintyTimeout)))) }
	if random.IntN(2) == 0 {
		member.setOutage(true)
		defer member.setOutage(false)
	}
	switch random.IntN(5) {
	case 0:
		target.kill()
		wait()
		target.start(t)
	case 1:
		target.stop()
		wait()
		target.start(t)
	case 2:
		target.setPeerCut(true)
		wait()
		target.setPeerCut(false)
	case 3:
		member.stop()
		wait()
		member.start(t)
	case 4:
		ctx, cancel := context.WithTimeout(t.Context(), bidTimeout)
		defer cancel()
		_ = target.group.TakeOver(ctx, false) // It may not have caught up.
	}
}

package admin

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"sitefs/internal/filesystem/security"
	"sitefs/internal/replication/replica"
	"sitefs/internal/server/smb/auth"
	"sitefs/internal/server/smb/smbtest"
	"sitefs/internal/server/smb/wire"
	"sitefs/testbed/cluster"
)

func (f *fixture) connectRawToMember(name string) *smbtest.Client {
	return smbtest.Connect(f.t, f.getMember(name).SMBAddress, smbtest.Credentials{User: "alice", NTHash: auth.HashPassword(password)}, cluster.ShareName)
}

// splitPair leaves both members serving. Only memberB reaches the store.
func (f *fixture) splitPair() {
	f.Apply(cluster.Partition, memberA)
	f.waitUntilServing(memberB)
}

func (f *fixture) rejoinPair() {
	f.Apply(cluster.Heal, memberA)
	f.waitUntilProtected()
}

// runBeforeAndAfterRejoin runs test twice. Its call of endSplit ends the split in one of the runs.
func runBeforeAndAfterRejoin(t *testing.T, test func(f *fixture, endSplit func())) {
	t.Parallel()
	t.Run("BeforeRejoin", func(t *testing.T) { test(newPairFixture(t), func() {}) })
	t.Run("AfterRejoin", func(t *testing.T) {
		f := newPairFixture(t)
		test(f, f.rejoinPair)
	})
}

// writeInPlace opens name as a client without leases reopens it.
func writeInPlace(client *smbtest.Client, name string, offset uint64, content string) (wire.FileID, wire.Status) {
	reply := client.Call(smbtest.NewCreate(smbtest.Create{Name: name, Access: security.FileGenericWrite, Disposition: smbtest.DispositionOpen}))
	if reply.Status != wire.StatusSuccess {
		return wire.FileID{}, reply.Status
	}
	return reply.FileID(), client.Call(smbtest.NewWrite(reply.FileID(), offset, []byte(content))).Status
}

func TestSaveThatMovesBetweenSplitMembersIsNoMix(t *testing.T) {
	runBeforeAndAfterRejoin(t, func(f *fixture, endSplit func()) {
		f.connect(0, "mallory").save("model.3dm", "ABCD")
		f.requireExit(0, 0, "drain")
		f.splitPair()
		first := f.connectRawToMember(memberA)
		require.Equal(f.t, "ABCD", loadRaw(first, "model.3dm"))
		_, status := writeInPlace(first, "model.3dm", 0, "ab")
		require.Equal(f.t, wire.StatusSuccess, status)
		endSplit()

		client := f.connectRawToMember(memberB)
		id, status := writeInPlace(client, "model.3dm", 2, "cd")
		require.NotEqual(f.t, wire.StatusSuccess, status)
		client.Call(smbtest.NewClose(id))
		require.Equal(f.t, "ABCD", loadRaw(client, "model.3dm"))
		f.rejoinPair()
		_, status = writeInPlace(client, "model.3dm", 0, "abcd")
		require.Equal(f.t, wire.StatusSuccess, status, "the application's next save succeeds")
	})
}

func TestLoadAtTheIsolatedMemberCausesAConflictCopy(t *testing.T) {
	runBeforeAndAfterRejoin(t, func(f *fixture, endSplit func()) {
		colleague, observer := f.connect(1, "mallory"), f.connect(0, "mallory")
		colleague.save("plan.psd", "original")
		observer.waitForContent("plan.psd", "original")
		f.splitPair()
		require.Equal(f.t, "original", loadRaw(f.connectRawToMember(memberA), "plan.psd"))
		endSplit()
		colleague.save("plan.psd", "colleague's edit")
		observer.waitForContent("plan.psd", "colleague's edit")
		time.Sleep(replica.ArrivalWindow + 10*time.Second)
		saveRaw(f.t, f.connectRawToMember(memberB), "plan.psd", "stale edit")
		colleague.waitForContent("plan.psd", "stale edit", "plan (conflict site02).psd", "colleague's edit")
	})
}

// prepareTraveller leaves alice with an outdated load record of plan.psd at the second site.
func (f *fixture) prepareTraveller() {
	colleague := f.connect(0, "mallory")
	colleague.save("plan.psd", "original")
	f.connect(1, "mallory").waitForContent("plan.psd", "original")
	require.Equal(f.t, "original", loadRaw(f.connectRaw(1, "alice"), "plan.psd"))
	colleague.save("plan.psd", "colleague's edit")
	time.Sleep(replica.ArrivalWindow + 10*time.Second)
}

func TestReviewAtTheIsolatedMemberIsCompleted(t *testing.T) {
	f := newPairFixture(t)
	f.prepareTraveller()
	f.splitPair()
	client := f.connectRawToMember(memberA)
	saveRaw(t, client, "plan.psd", "stale edit")
	f.Apply(cluster.Rejoin, memberA)
	time.Sleep(2 * time.Second) // The review's fetch backs off, so the upload ends first.
	f.rejoinPair()
	f.connect(1, "mallory").waitForContent("plan.psd", "stale edit", "plan (conflict site01).psd", "colleague's edit")
}

func TestDrainWaitsForAReview(t *testing.T) {
	f := newFixture(t, 2)
	f.prepareTraveller()
	f.Apply(cluster.Partition, "site01")
	saveRaw(t, f.connectRaw(0, "alice"), "plan.psd", "stale edit")
	time.Sleep(20 * time.Second) // The review's fetch backs off, so the upload ends first.
	f.Apply(cluster.Heal, "site01")
	f.requireExit(0, 0, "drain", "--disconnect")
	f.Apply(cluster.Kill, "site01")
	f.connect(1, "mallory").waitForContent("plan.psd", "stale edit", "plan (conflict site01).psd", "colleague's edit")
}

func TestStateOfTheIsolatedMemberOutlastsTheSplit(t *testing.T) {
	f := newPairFixture(t)
	f.connect(0, "alice").save("tower/plan.dwg", "complete")
	f.requireExit(0, 0, "drain")
	f.splitPair()
	client, content := f.connectRawToMember(memberA), generateContent(2<<20+100)
	rawFile{client, t, writeUnflushed(t, client, `tower\plan.dwg`, "half")}.writeAt(0, content)
	f.requireMemberExit(0, memberA, "pin", "tower")
	f.requireMemberExit(3, memberA, "block", "mallory", "--timeout", "1ms")
	f.rejoinPair()

	require.Error(t, f.connect(0, "mallory").client.Connect(t.Context(), timeout))
	require.Contains(t, f.requireExit(0, 0, "pin"), "tower")
	f.requireExit(0, 0, "conflicts", "recover", f.waitForConflicts(0, 1)[0].ID)
	f.connect(1, "alice").waitForContent("tower/plan.dwg", "complete", "tower/plan (recovered).dwg", content)
}

func TestDisconnectingDrainCausesNoTakeover(t *testing.T) {
	f := newPairFixture(t)
	f.connect(0, "alice").save("plan.dwg", "saved")
	f.requireExit(0, 0, "drain")
	time.Sleep(time.Second) // The delayed sync of the save's write record has run.
	f.requireExit(0, 0, "drain", "--disconnect")
	time.Sleep(5 * time.Second)
	require.False(t, f.getPairStatus(memberA).IsServing || f.getPairStatus(memberB).IsServing)
}

func TestTakeoverFromAnExitedPrimaryRefusesNoNewWriter(t *testing.T) {
	f := newPairFixture(t)
	f.connect(0, "mallory").save("schedule.csv", "rows")
	f.Apply(cluster.Kill, memberA)
	f.waitUntilServing(memberB)
	_, status := writeInPlace(f.connectRawToMember(memberB), "schedule.csv", 4, "more")
	require.Equal(t, wire.StatusSuccess, status)
}

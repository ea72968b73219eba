package files

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"sitefs/internal/server/site/sitetest"
	"sitefs/internal/server/smb/quota"
	"sitefs/internal/server/smb/wire"
)

// runWithRestarts gives test a function that replaces the site and its server. plan.dwg has "v1".
func runWithRestarts(t *testing.T, test func(t *testing.T, alice, bob *testClient, restart func())) {
	synctest.Test(t, func(t *testing.T) {
		site, restartSite := sitetest.StartRestartable(t)
		config, _ := newDurableConfig(t)
		config.FileSystem = site.Volume
		server := NewServer(config)
		defer func() { server.Close() }()
		alice, bob := newTestClient(t, server, "alice"), newTestClient(t, server, "bob")
		alice.save("plan.dwg", "v1")
		waitForSynchronization()
		test(t, alice, bob, func() {
			alice.session.End(EndConnectionLost)
			bob.session.End(EndConnectionLost)
			server.Suspend()
			config.FileSystem = restartSite().Volume
			server = NewServer(config)
			server.RestoreOpens(&quota.Pool{Limit: 1 << 30})
			for _, client := range []*testClient{alice, bob} {
				client.server = server
				client.connect(defaultShare)
			}
		})
	})
}

func (o createOptions) asDurable() createOptions {
	return o.withLease(1).withContext(contextDurable, make([]byte, 16))
}

func (f testFile) tryLock() wire.Status {
	_, status := f.execute(wire.CommandLock, encodeLock(f.id, lockExclusive|lockFailImmediately))
	return status
}

func TestReclaimedHandleHasItsWritesLocksShareModeAndLease(t *testing.T) {
	runWithRestarts(t, func(t *testing.T, alice, bob *testClient, restart func()) {
		options := forOverwriting.asDurable()
		options.denied = shareWrite
		file := alice.open("plan.dwg", options)
		file.write("w")
		alice.requireStatus(file.tryLock(), wire.StatusSuccess)
		for range 2 {
			restart()
		}
		file = alice.open("plan.dwg", forReconnecting(file))
		requireCaching(t, file.caching, cachingRead|cachingWrite)
		require.Equal(t, 1, alice.server.ListOpens()[0].LockCount)
		bob.requireOpenStatus("plan.dwg", forEditing, wire.StatusSharingViolation)
		alice.requireStatus(file.tryWriteAtOffset("2", 1), wire.StatusSuccess)
		file.close()
		bob.requireContent("plan.dwg", "w2")
		restart()
		require.Empty(t, alice.server.ListOpens())
	})
}

func TestRestartWithReaderOfColleaguesUnfinishedSave(t *testing.T) {
	runWithRestarts(t, func(_ *testing.T, alice, bob *testClient, restart func()) {
		reader := alice.open("plan.dwg", forReading.asDurable())
		writer := bob.open("plan.dwg", forEditing.asDurable())
		writer.setSize(0)
		writer.write("w")
		alice.open("plan.dwg", forEditing.asDurable()).close()
		reader.requireRead("w")
		restart()
		bob.open("plan.dwg", forReconnecting(writer)).close()
		bob.requireContent("plan.dwg", "w")
	})
}

func TestOtherClientsWaitBrieflyForRestoredHandle(t *testing.T) {
	runWithRestarts(t, func(t *testing.T, alice, bob *testClient, restart func()) {
		file := alice.open("plan.dwg", forOverwriting.asDurable())
		file.write("w")
		restart()
		startTime := time.Now()
		bob.open("plan.dwg", forEditing).requireRead("v1")
		require.Equal(t, reclaimTimeout, time.Since(startTime).Truncate(time.Second), "on the simulated clock")
		alice.requireOpenStatus("plan.dwg", forReconnecting(file), wire.StatusUnexpectedNetworkError)
	})
}

func TestLockOfDisconnectedHandleHoldsUntilReclaimIsOverdue(t *testing.T) {
	runWithRestarts(t, func(_ *testing.T, alice, bob *testClient, restart func()) {
		bob.open("plan.dwg", forEditing) // It keeps alice from write caching.
		alice.requireStatus(alice.open("plan.dwg", forEditing.asDurable()).tryLock(), wire.StatusSuccess)
		restart()
		other := bob.open("plan.dwg", forEditing)
		bob.requireStatus(other.tryLock(), wire.StatusLockNotGranted)
		time.Sleep(reclaimTimeout)
		bob.requireStatus(other.tryLock(), wire.StatusSuccess)
	})
}

func TestReclaimedReaderKeepsItsVersionButNotItsCache(t *testing.T) {
	runWithRestarts(t, func(t *testing.T, alice, bob *testClient, restart func()) {
		file := alice.open("plan.dwg", forReading.asDurable())
		alice.session.End(EndConnectionLost)
		bob.requireContent("plan.dwg", "v1")
		bob.save("plan.dwg", "v2")
		restart()
		alice.open("plan.dwg", forReconnecting(file)).requireRead("v1")
		requireCaching(t, alice.receiveBreak(time.Millisecond), cachingNone)
	})
}

func TestRenameAndPendingDeleteOutliveRestart(t *testing.T) {
	runWithRestarts(t, func(_ *testing.T, alice, bob *testClient, restart func()) {
		file := alice.open("plan.dwg", forEditing.asDurable())
		alice.requireStatus(file.tryRename("final.dwg"), wire.StatusSuccess)
		file.markDeleted()
		restart()
		file = alice.open("final.dwg", forReconnecting(file))
		bob.requireOpenStatus("final.dwg", forReading, wire.StatusDeletePending)
		file.close()
		bob.requireOpenStatus("final.dwg", forReading, wire.StatusObjectNameNotFound)
	})
}

func TestNewOpenOfSameCacheSeesWritesOnlyIfTheyAreReclaimed(t *testing.T) {
	for expected, isReclaimed := range map[string]bool{"v1": false, "w1": true} {
		runWithRestarts(t, func(_ *testing.T, alice, _ *testClient, restart func()) {
			file := alice.open("plan.dwg", forEditing.asDurable())
			file.write("w")
			restart()
			time.Sleep(2 * reclaimTimeout)
			if alice.connect(defaultShare); isReclaimed {
				time.AfterFunc(time.Second, func() { alice.open("plan.dwg", forReconnecting(file)) })
			}
			alice.open("plan.dwg", forReading.withLease(1)).requireRead(expected)
			time.Sleep(2 * time.Second)
		})
	}
}

func TestPersistentHandleEndsSoonIfItsClientReturnsWithoutIt(t *testing.T) {
	runWithRestarts(t, func(t *testing.T, alice, _ *testClient, restart func()) {
		alice.connectAsLinux()
		alice.open("plan.dwg", forEditing.asDurable())
		alice.open("empty.txt", forOverwriting.withLease(2).withContext(contextDurableV2, []byte{4: durableFlagPersistent, 31: 1}))
		restart()
		require.Len(t, alice.server.ListOpens(), 2)
		time.Sleep(abandonTimeout + time.Second)
		require.Len(t, alice.server.ListOpens(), 1)
	})
}

package files

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"sitefs/internal/filesystem/security"
	"sitefs/internal/server/smb/wire"
)

func TestOpenThatAnnouncesSaveGetsNoHandleCaching(t *testing.T) {
	for name, options := range map[string]createOptions{
		"overwrite":              forOverwriting,
		"readable open of Linux": forEditing.asKernel(security.GenericRead | security.GenericWrite),
	} {
		t.Run(name, func(t *testing.T) {
			runTwoSites(t, func(t *testing.T, alice, _, _ *testClient) {
				requireCaching(t, alice.open("plan.dwg", forReading.withLease(1)).caching, cachingAll)
				go func() { alice.acknowledgeBreak(1, alice.receiveBreak(time.Second)) }()
				writer := alice.open("plan.dwg", options.withLease(1))
				requireCaching(t, writer.caching, cachingRead|cachingWrite)
				requireCaching(t, alice.open("plan.dwg", forReading.withLease(1)).caching, cachingRead|cachingWrite)
				writer.close()
				requireCaching(t, alice.open("plan.dwg", forReading.withLease(1)).caching, cachingAll)
			})
		})
	}
}

func TestFirstWriteIsAnsweredAfterHandleCachingHasEnded(t *testing.T) {
	runTwoSites(t, func(t *testing.T, alice, _, _ *testClient) {
		file := alice.open("plan.dwg", forEditing.withLease(1))
		requireCaching(t, file.caching, cachingAll)
		go func() {
			state := alice.receiveBreak(time.Second)
			time.Sleep(ownBreakTimeout / 2)
			alice.acknowledgeBreak(1, state)
		}()
		file.write("v2")
		require.Equal(t, "RW", alice.server.ListOpens()[0].Caching)
		requireCaching(t, alice.open("plan.dwg", forEditing.withLease(1)).caching, cachingRead|cachingWrite)
	})
}

func TestResizeEndsHandleCachingAfterItsReply(t *testing.T) {
	runTwoSites(t, func(t *testing.T, alice, _, _ *testClient) {
		alice.open("plan.dwg", forEditing.withLease(1)).setSize(1)
		require.Empty(t, alice.breaks)
		requireCaching(t, alice.receiveBreak(2*ownBreakDelay), cachingRead|cachingWrite)
	})
}

func TestLinuxAppendIsSavedAndKeepsHandleCaching(t *testing.T) {
	runTwoSites(t, func(t *testing.T, alice, _, remote *testClient) {
		file := alice.open("plan.dwg", forEditing.withLease(1).asKernel(security.GenericWrite))
		alice.requireStatus(file.tryWriteAtOffset("+", 2), wire.StatusSuccess)
		time.Sleep(time.Second)
		require.Empty(t, alice.breaks)
		alice.session.End(EndConnectionLost)
		waitForSynchronization()
		remote.requireContent("plan.dwg", "v1+")
	})
}

func TestLinuxRewriteIsNoLogWhileItsBreakIsUnacknowledged(t *testing.T) {
	runTwoSites(t, func(_ *testing.T, alice, bob, _ *testClient) {
		file := alice.open("plan.dwg", forEditing.withLease(1).asKernel(security.GenericWrite))
		file.setSize(0)
		file.write("first half")
		alice.session.End(EndConnectionLost)
		bob.requireContent("plan.dwg", "v1")
	})
}

func TestNewOpenGetsBreakThatItsDisconnectedLeaseHasMissed(t *testing.T) {
	runTwoSites(t, func(t *testing.T, alice, _, _ *testClient) {
		alice.open("plan.dwg", forReading.withLease(1).withContext(contextDurable, make([]byte, 16)))
		alice.session.End(EndConnectionLost)
		alice.connect(defaultShare)
		alice.open("plan.dwg", forOverwriting.withLease(1))
		requireCaching(t, alice.receiveBreak(time.Millisecond), cachingRead|cachingWrite)
	})
}

func TestReadOfOwnWritesThroughSecondHandleIsNoLoad(t *testing.T) {
	runTwoSites(t, func(t *testing.T, alice, bob, _ *testClient) {
		alice.requireContent("plan.dwg", "v1")
		bob.requireContent("plan.dwg", "v1")
		bob.save("plan.dwg", "v2")
		writer, reader := alice.open("plan.dwg", forOverwriting.withLease(1)), alice.open("plan.dwg", forReading.withLease(1))
		writer.write("v3")
		reader.requireRead("v3")
		reader.close()
		writer.close()
		waitForSynchronization()
		require.Len(t, bob.open("", forDirectory).listNext(4096), 4, "the two dot entries, the file and a conflict copy")
	})
}

func TestOrphanOfRepeatedOverwriteKeepsNoOlderVersion(t *testing.T) {
	runTwoSites(t, func(_ *testing.T, alice, _, remote *testClient) {
		alice.connectAsLinux()
		options := forOverwriting.withLease(1).withContext(contextDurable, make([]byte, 16))
		alice.open("plan.dwg", options) // Its response is lost.
		alice.session.End(EndConnectionLost)
		alice.connectAsLinux()
		repeated := alice.open("plan.dwg", options)
		repeated.write("v2")
		repeated.close()
		time.Sleep(10 * time.Second)
		remote.requireContent("plan.dwg", "v2")
		remote.save("plan.dwg", "v3")
		waitForSynchronization()
		alice.open("plan.dwg", forReading.withLease(1)).requireRead("v3")
	})
}

func TestSaveBreaksLeaseOfOpenForAttributes(t *testing.T) {
	runTwoSites(t, func(t *testing.T, alice, bob, _ *testClient) {
		file := alice.open("plan.dwg", forOverwriting)
		file.write("longer")
		bob.open("plan.dwg", createOptions{access: security.FileReadAttributes, disposition: dispositionOpen, leaseKey: 1})
		file.close()
		requireCaching(t, bob.receiveBreak(time.Millisecond), cachingNone)
	})
}

func TestLinuxCannotReturnToOlderVersionThroughCachedHandle(t *testing.T) {
	runTwoSites(t, func(_ *testing.T, alice, _, remote *testClient) {
		alice.connectAsLinux()
		cached := alice.open("plan.dwg", forEditing.withLease(1))
		remote.save("plan.dwg", "v2")
		waitForSynchronization()
		alice.open("plan.dwg", forReading.withLease(1)).requireRead("v2")
		_, status := cached.tryRead()
		alice.requireStatus(status, wire.StatusFileInvalid)
	})
}

func TestLoadFromClientCacheAfterRenameIsRecorded(t *testing.T) {
	runTwoSites(t, func(t *testing.T, alice, bob, remote *testClient) {
		bob.requireContent("plan.dwg", "v1")
		renamed := alice.open("plan.dwg", forEditing)
		for _, newName := range []string{"draft.dwg", "final.dwg"} {
			alice.requireStatus(renamed.tryRename(newName), wire.StatusSuccess)
			waitForSynchronization()
		}
		renamed.close()
		loaded := bob.open("final.dwg", forReading.withLease(1))
		requireCaching(t, loaded.caching, cachingAll)
		loaded.close()
		remote.requireContent("final.dwg", "v1")
		remote.save("final.dwg", "v2")
		waitForSynchronization()
		bob.save("final.dwg", "v3")
		waitForSynchronization()
		require.Len(t, bob.open("", forDirectory).listNext(4096), 4, "the two dot entries, the file and a conflict copy")
	})
}

func TestStopAnswersCloseButNoWrite(t *testing.T) {
	runTwoSites(t, func(_ *testing.T, alice, bob, _ *testClient) {
		file := alice.open("plan.dwg", forOverwriting)
		file.write("v2")
		go func() {
			alice.server.Quiesce()
			alice.session.End(EndConnectionLost)
		}()
		time.Sleep(quiesceTimeout / 2)
		alice.isWaitRefused = true // A withheld request fails with this status.
		alice.requireStatus(file.tryWrite("v3"), wire.StatusInsufficientResources)
		alice.requireOpenStatus("late.dwg", forEditing, wire.StatusInsufficientResources)
		file.close()
		bob.server.isQuiescing.Store(false)
		bob.requireContent("plan.dwg", "v2")
	})
}

func TestStopWaitsOnlyBrieflyAndOnlyForUnsavedWrites(t *testing.T) {
	for expected, options := range map[time.Duration]createOptions{0: forEditing, quiesceTimeout: forOverwriting} {
		runTwoSites(t, func(t *testing.T, alice, _, _ *testClient) {
			alice.open("plan.dwg", options.withLease(1))
			startTime := time.Now()
			alice.server.Quiesce()
			require.Equal(t, expected, time.Since(startTime), "on the simulated clock")
		})
	}
}

func TestLinuxCachesFileAfterItsOwnRename(t *testing.T) {
	runTwoSites(t, func(t *testing.T, alice, _, _ *testClient) {
		alice.connectAsLinux()
		file := alice.open("draft.txt", forEditing.withLease(1))
		file.write("v1")
		alice.requireStatus(file.tryRename("final.txt"), wire.StatusSuccess)
		file.close()
		require.Equal(t, cachingAll, alice.open("final.txt", forReading.withLease(1)).caching)
	})
}

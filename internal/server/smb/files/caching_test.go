package files

import (
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"sitefs/internal/filesystem/vfs"
	"sitefs/internal/server/smb/wire"
)

// runTwoSites runs test on a simulated clock. alice and bob use one site and remote another. Both
// sites have "v1" in plan.dwg.
func runTwoSites(t *testing.T, test func(t *testing.T, alice, bob, remote *testClient)) {
	synctest.Test(t, func(t *testing.T) {
		servers := startServers(t, 2)
		remote := newTestClient(t, servers[1], "remote")
		remote.save("plan.dwg", "v1")
		waitForSynchronization()
		test(t, newTestClient(t, servers[0], "alice"), newTestClient(t, servers[0], "bob"), remote)
	})
}

func requireCaching(t *testing.T, actual, expected caching) {
	t.Helper()
	if actual != expected {
		t.Fatalf("caching is %q, expected %q", actual, expected)
	}
}

func TestRemoteSaveBreaksLeaseAndNotifies(t *testing.T) {
	runTwoSites(t, func(t *testing.T, alice, bob, remote *testClient) {
		cached := alice.open("plan.dwg", forReading.withLease(1))
		requireCaching(t, cached.caching, cachingAll)
		cached.requireRead("v1")
		changes := bob.open("", forDirectory).watch()
		synctest.Wait()
		remote.save("plan.dwg", "v2")
		requireCaching(t, alice.receiveBreak(30*time.Second), cachingNone)
		if changed := <-changes; !slices.Equal(changed, []string{"plan.dwg"}) {
			t.Fatalf("notification names %q, expected plan.dwg", changed)
		}
		// alice never acknowledges the break.
		bob.isWaitRefused = true
		bob.requireContent("plan.dwg", "v2")
		cached.requireRead("v1")
	})
}

func TestWatcherFollowsRemoteDirectoryRename(t *testing.T) {
	runTwoSites(t, func(t *testing.T, alice, _, remote *testClient) {
		changes := alice.open("old", forDirectory).watch()
		waitForSynchronization()
		remote.requireStatus(remote.open("old", forDirectory).tryRename("new"), wire.StatusSuccess)
		waitForSynchronization()
		remote.save(`new\a`, "text")
		if changed := <-changes; !slices.Equal(changed, []string{"a"}) {
			t.Fatalf("notification names %q, expected a", changed)
		}
	})
}

func TestOldDirectoryPathCannotLeaveShare(t *testing.T) {
	runTwoSites(t, func(t *testing.T, alice, _, remote *testClient) {
		alice.connect(Share{Name: "public", Path: "public"})
		alice.open("project", forDirectory).close()
		alice.save(`project\a`, "text")
		waitForSynchronization()
		remote.requireStatus(remote.open(`public\project`, forDirectory).tryRename("private"), wire.StatusSuccess)
		waitForSynchronization()
		alice.requireOpenStatus(`project\a`, forEditing, wire.StatusObjectPathNotFound)
		alice.requireOpenStatus(`project\b`, forEditing, wire.StatusObjectPathNotFound)
		alice.requireOpenStatus(`project\a:stream`, forEditing, wire.StatusObjectPathNotFound)
	})
}

// TestLeaseDoesNotHideReload has a previewer read the new version before the user reloads it.
func TestLeaseDoesNotHideReload(t *testing.T) {
	runTwoSites(t, func(t *testing.T, alice, _, remote *testClient) {
		alice.requireContent("plan.dwg", "v1")
		root := alice.open("", forDirectory)
		changes := root.watch()
		synctest.Wait()
		remote.save("plan.dwg", "v2")
		<-changes
		preview := alice.open("plan.dwg", forReading.withLease(1))
		preview.requireRead("v2")
		requireCaching(t, preview.caching, cachingAll)
		preview.close()
		waitForSynchronization()
		reloaded := alice.open("plan.dwg", forReading.withLease(1)) // The client reads from its cache.
		requireCaching(t, reloaded.caching, cachingAll)
		reloaded.close()
		alice.save("plan.dwg", "v3")
		if listed := root.listNext(4096); !slices.Equal(listed, []string{".", "..", "plan.dwg"}) {
			t.Fatalf("listing is %q, expected no conflict copy", listed)
		}
	})
}

func TestSecondUserOfOneCacheBreaksLease(t *testing.T) {
	runTwoSites(t, func(t *testing.T, alice, bob, _ *testClient) {
		bob.client.GUID = alice.client.GUID
		bob.connect(defaultShare)
		alice.open("plan.dwg", forReading.withLease(1)).requireRead("v1")
		bob.open("plan.dwg", forReading.withLease(1))
		requireCaching(t, alice.receiveBreak(time.Millisecond), cachingNone)
	})
}

func TestReaderOfUnsavedFileGetsNoLease(t *testing.T) {
	runTwoSites(t, func(t *testing.T, alice, bob, _ *testClient) {
		earlier := alice.open("plan.dwg", forReading.withLease(1))
		writer := alice.open("plan.dwg", forEditing.withLease(1))
		writer.write("v2")
		earlier.requireRead("v2")
		go func() { // Handle caching is broken after the write, and write caching by bob's open.
			alice.acknowledgeBreak(1, alice.receiveBreak(time.Second))
			alice.acknowledgeBreak(1, alice.receiveBreak(time.Minute))
		}()
		time.Sleep(time.Second)
		reader := bob.open("plan.dwg", forReading.withLease(1))
		requireCaching(t, reader.caching, cachingNone)
		writer.close()
		reader.requireRead("v1")
		bob.requireContent("plan.dwg", "v2")
	})
}

func TestUnansweredBreakTimesOut(t *testing.T) {
	runTwoSites(t, func(t *testing.T, alice, bob, remote *testClient) {
		alice.open("plan.dwg", forReading.withLease(1))
		start := time.Now()
		bob.requireContent("plan.dwg", "v1")
		if elapsed := time.Since(start); elapsed != DefaultBreakTimeout {
			t.Fatalf("open took %s on the simulated clock, expected %s", elapsed, DefaultBreakTimeout)
		}
		// The client may still act on the first break, so it must hear of a later change.
		requireCaching(t, alice.receiveBreak(time.Millisecond), cachingRead|cachingHandle)
		remote.save("plan.dwg", "v2")
		requireCaching(t, alice.receiveBreak(30*time.Second), cachingNone)
	})
}

func TestLocalSaveRevokesWhatUnansweredBreakHasLeft(t *testing.T) {
	runTwoSites(t, func(t *testing.T, alice, bob, _ *testClient) {
		alice.open("plan.dwg", forReading.withLease(1))
		bob.requireContent("plan.dwg", "v1")
		requireCaching(t, alice.receiveBreak(time.Millisecond), cachingRead|cachingHandle)
		bob.save("plan.dwg", "v2")
		requireCaching(t, alice.receiveBreak(time.Millisecond), cachingNone)
	})
}

func TestQueuedBreakOfReadCachingFollowsTimeout(t *testing.T) {
	runTwoSites(t, func(t *testing.T, alice, bob, _ *testClient) {
		writer := bob.open("plan.dwg", forEditing)
		file := alice.open("plan.dwg", forEditing.withLease(1))
		file.write("v2")
		requireCaching(t, alice.receiveBreak(time.Millisecond), cachingRead)
		writer.write("v3")
		requireCaching(t, alice.receiveBreak(DefaultBreakTimeout+time.Second), cachingNone)
	})
}

func TestNewReaderKeepsItsVersionBesideReaderOfOwnEarlierSave(t *testing.T) {
	runTwoSites(t, func(_ *testing.T, alice, bob, _ *testClient) {
		overlapping := bob.open("plan.dwg", forEditing)
		overlapping.write("w")
		alice.open("plan.dwg", forReading.withLease(1))
		own := alice.open("plan.dwg", forEditing.withLease(1))
		own.write("v2")
		own.close()
		bob.requireStatus(overlapping.tryWriteAtOffset("3", 1), wire.StatusSuccess)
		reader := alice.open("plan.dwg", forReading.withLease(1))
		reader.requireRead("v2")
		overlapping.close()
		bob.open("plan.dwg", forEditing).write("v4")
		reader.requireRead("v2")
	})
}

func TestOpenAfterFailedReconnectFailsAtMostOnce(t *testing.T) {
	for _, delay := range []time.Duration{0, 2 * maxReopenDelay} {
		runTwoSites(t, func(t *testing.T, alice, bob, _ *testClient) {
			reading := forReading.withLease(1)
			lost := alice.open("plan.dwg", reading)
			alice.session.End(EndConnectionLost)
			alice.connect(defaultShare)
			alice.requireOpenStatus("plan.dwg", reading.withContext(contextReconnect, lost.id.Append(nil)), wire.StatusObjectNameNotFound)
			bob.save("plan.dwg", "v2")
			time.Sleep(delay)
			file := alice.open("plan.dwg", reading)
			if delay > 0 {
				file.requireRead("v2")
				return
			}
			_, status := file.tryRead()
			alice.requireStatus(status, wire.StatusFileInvalid)
			requireCaching(t, alice.receiveBreak(time.Millisecond), cachingNone)
		})
	}
}

func TestLostConnectionKeepsOnlyFlushedData(t *testing.T) {
	runTwoSites(t, func(t *testing.T, alice, bob, _ *testClient) {
		alice.open("plan.dwg", forOverwriting).write("partial")
		flushed := alice.open("flushed", forOverwriting)
		flushed.write("saved")
		flushed.flush()
		flushed.write("torn")
		alice.session.End(EndConnectionLost)
		bob.requireContent("plan.dwg", "v1")
		bob.requireContent("flushed", "saved")
	})
}

func TestDurableHandle(t *testing.T) {
	interruptSave := func(t *testing.T, c *testClient) createOptions {
		file := c.open("plan.dwg", forEditing.withLease(1).withContext(contextDurable, make([]byte, 16)))
		file.write("v2")
		// The server notices the lost connection only after it has sent a break.
		c.receiveBreak(time.Second)
		c.session.End(EndConnectionLost)
		c.connect(defaultShare)
		return forOverwriting.withLease(1).withContext(contextReconnect, file.id.Append(nil))
	}
	t.Run("reconnect", func(t *testing.T) {
		runTwoSites(t, func(t *testing.T, alice, bob, _ *testClient) {
			reconnect := interruptSave(t, alice)
			bob.client.GUID = alice.client.GUID
			bob.connect(defaultShare)
			bob.requireOpenStatus("plan.dwg", reconnect, wire.StatusAccessDenied)
			time.Sleep(defaultDurableTimeout - time.Second)
			alice.open("plan.dwg", reconnect).close()
			bob.requireContent("plan.dwg", "v2")
		})
	})
	t.Run("expiry", func(t *testing.T) {
		runTwoSites(t, func(t *testing.T, alice, _, _ *testClient) {
			reconnect := interruptSave(t, alice)
			time.Sleep(defaultDurableTimeout + time.Second)
			alice.requireOpenStatus("plan.dwg", reconnect, wire.StatusUnexpectedNetworkError)
			alice.requireContent("plan.dwg", "v1")
		})
	})
	t.Run("conflicting open", func(t *testing.T) {
		runTwoSites(t, func(t *testing.T, alice, bob, _ *testClient) {
			reconnect := interruptSave(t, alice)
			bob.open("plan.dwg", forEditing).requireRead("v1")
			alice.requireOpenStatus("plan.dwg", reconnect, wire.StatusUnexpectedNetworkError)
		})
	})
	t.Run("reader", func(t *testing.T) {
		runTwoSites(t, func(t *testing.T, alice, bob, _ *testClient) {
			reconnect := interruptSave(t, alice)
			bob.requireContent("plan.dwg", "v1")
			file := alice.open("plan.dwg", reconnect)
			requireCaching(t, alice.receiveBreak(time.Millisecond), cachingRead)
			file.close()
			bob.requireContent("plan.dwg", "v2")
		})
	})
}

func TestRemoteSaveCancelsPendingDelete(t *testing.T) {
	runTwoSites(t, func(t *testing.T, alice, _, remote *testClient) {
		file := alice.open("plan.dwg", forEditing)
		file.markDeleted()
		remote.save("plan.dwg", "v2")
		time.Sleep(2 * time.Minute)
		file.close()
		alice.requireContent("plan.dwg", "v2")
	})
}

// TestOwnChangesRaiseNoRemoteEvent guards against breaks and notifications for a site's own changes
// when they come back from the store.
func TestOwnChangesRaiseNoRemoteEvent(t *testing.T) {
	runOneSite(t, func(t *testing.T, alice, _ *testClient) {
		defer alice.server.fileSystem.Subscribe(func(event vfs.Event) {
			if event.Origin == nil {
				t.Errorf("event %+v has no origin", event)
			}
		})()
		for _, pause := range []func(){func() {}, waitForSynchronization} {
			directory := alice.open("new", forDirectory)
			pause()
			directory.restrictTo(alice)
			pause()
			alice.requireStatus(directory.tryRename("project"), wire.StatusSuccess)
			pause()
			directory.close()
			alice.save(`project\a.tmp`, "text")
			pause()
			file := alice.open(`project\a.tmp`, forEditing)
			alice.requireStatus(file.tryRename(`project\a`), wire.StatusSuccess)
			pause()
			file.restrictTo(alice)
			pause()
			for _, deleted := range []testFile{file, alice.open("project", forDirectory)} {
				deleted.markDeleted()
				deleted.close()
			}
			waitForSynchronization()
		}
	})
}

func TestRescanBreaksLeasesUnlessItemized(t *testing.T) {
	runTwoSites(t, func(t *testing.T, alice, _, _ *testClient) {
		alice.open("plan.dwg", forReading.withLease(1))
		changes := alice.open("", forDirectory).watch()
		synctest.Wait()
		alice.server.handleEvent(vfs.Event{Kind: vfs.EventRescan, AreOpenFilesItemized: true})
		if changed := <-changes; len(changed) > 0 || len(alice.breaks) > 0 {
			t.Fatalf("received the names %q and %d breaks, expected only a request to list again", changed, len(alice.breaks))
		}
		alice.server.handleEvent(vfs.Event{Kind: vfs.EventRescan})
		requireCaching(t, alice.receiveBreak(time.Second), cachingNone)
	})
}

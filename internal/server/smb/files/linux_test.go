package files

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"sitefs/internal/filesystem/security"
	"sitefs/internal/server/smb/files/fscc"
	"sitefs/internal/server/smb/wire"
)

// connectAsLinux starts a session whose opens with a lease count as those of the Linux kernel client.
func (c *testClient) connectAsLinux() {
	c.offersPOSIX = true
	c.connect(defaultShare)
}

func TestCloseOfOlderDescriptorSaves(t *testing.T) {
	runTwoSites(t, func(t *testing.T, alice, _, remote *testClient) {
		alice.connectAsLinux()
		older := alice.open("plan.dwg", forEditing.withLease(1))
		newer := alice.open("plan.dwg", forOverwriting.withLease(1))
		require.Zero(t, alice.open("plan.dwg", forReading.withLease(1)).caching&cachingHandle)
		newer.write("v2")
		older.close()
		waitForSynchronization()
		remote.requireContent("plan.dwg", "v2")
	})
}

func TestFailureAfterFlushOfTruncatingOpenEmptiesNothing(t *testing.T) {
	for isFlushRepeated, expected := range map[bool]string{false: "v1", true: ""} {
		runTwoSites(t, func(t *testing.T, alice, _, remote *testClient) {
			alice.connectAsLinux()
			file := alice.open("plan.dwg", forOverwriting.withLease(1))
			if file.flush(); isFlushRepeated {
				file.setSize(0)
				file.flush()
			}
			alice.session.End(EndConnectionLost)
			waitForSynchronization()
			remote.requireContent("plan.dwg", expected)
		})
	}
}

func TestSecondOpenCannotSendCachedWritesOfLostHandle(t *testing.T) {
	runWithEachFault(t, func(alice, bob *testClient, applyFault func()) {
		alice.connectAsLinux()
		alice.open("plan.dwg", forEditing.withLease(1)).write("w")
		applyFault()
		second := alice.open("plan.dwg", forEditing.withLease(1))
		alice.requireStatus(second.tryWriteAtOffset("2", 1), wire.StatusUnexpectedNetworkError)
		second.close()
		bob.requireContent("plan.dwg", "v1")
		repeated := alice.open("plan.dwg", forEditing.withLease(1))
		require.Equal(alice.t, cachingRead, repeated.caching)
		repeated.write("w2")
		repeated.close()
		bob.requireContent("plan.dwg", "w2")
	})
}

func TestListingHasSizeOfVersionBehindSharedHandle(t *testing.T) {
	runTwoSites(t, func(t *testing.T, alice, bob, remote *testClient) {
		getListedSize := func(client *testClient) uint64 {
			const classDirectory, sizeOffset = 1, 8 + 40
			root := client.open("", forDirectory)
			defer root.close()
			query := wire.AppendUTF16(encodeQueryDirectory(root.id, classDirectory, 4096), "plan*")
			wire.PutUint16(query, 24, wire.HeaderSize+32)
			wire.PutUint16(query, 26, uint16(len(query)-32))
			return wire.Uint64(root.run(wire.CommandQueryDirectory, query), sizeOffset)
		}
		held := alice.open("plan.dwg", forReading.withLease(1))
		bob.open("plan.dwg", createOptions{access: forReading.access, denied: shareDelete, disposition: dispositionOpen, leaseKey: 1})
		remote.requireContent("plan.dwg", "v1")
		remote.save("plan.dwg", "longer")
		waitForSynchronization()
		require.EqualValues(t, 2, getListedSize(alice))
		require.EqualValues(t, 6, getListedSize(bob))
		held.close()
		require.EqualValues(t, 6, getListedSize(alice))
	})
}

func TestLinuxCachesPreviousVersionUntilSaveEnds(t *testing.T) {
	runTwoSites(t, func(t *testing.T, alice, bob, _ *testClient) {
		alice.connectAsLinux()
		writer := bob.open("plan.dwg", forOverwriting)
		writer.write("longer")
		reader := alice.open("plan.dwg", forReading.withLease(1))
		require.Equal(t, cachingRead, reader.caching)
		reader.requireRead("v1")
		require.Empty(t, alice.breaks)
		writer.close()
		require.Equal(t, cachingNone, alice.receiveBreak(time.Second))
	})
}

// asKernel returns options as the Linux kernel client sends them with any dialect.
func (o createOptions) asKernel(genericAccess uint32) createOptions {
	o.access = genericAccess | security.FileReadAttributes
	return o.withContext(contextDiskID, nil)
}

func TestKernelIsRecognizedWithoutLease(t *testing.T) {
	runTwoSites(t, func(t *testing.T, alice, _, remote *testClient) {
		alice.open("plan.dwg", forOverwriting.asKernel(security.GenericWrite)).flush()
		alice.session.End(EndConnectionLost)
		waitForSynchronization()
		remote.requireContent("plan.dwg", "v1")
	})
}

func TestCloseOfOlderHandleSavesAppendWithoutBreak(t *testing.T) {
	runTwoSites(t, func(t *testing.T, alice, _, remote *testClient) {
		forAppending := forEditing.withLease(1).asKernel(security.GenericWrite)
		older := alice.open("plan.dwg", forAppending)
		require.Equal(t, cachingAll, alice.open("plan.dwg", forAppending).caching)
		newer := alice.open("plan.dwg", forEditing.withLease(1).asKernel(security.GenericRead|security.GenericWrite))
		require.Equal(t, cachingAll, newer.caching)
		alice.requireStatus(newer.tryWriteAtOffset("+", 2), wire.StatusSuccess)
		older.close()
		waitForSynchronization()
		remote.requireContent("plan.dwg", "v1+") // The other handles are still open.
		alice.session.End(EndConnectionLost)
		waitForSynchronization()
		remote.requireContent("plan.dwg", "v1+")
	})
}

func TestDeferredCloseOfOtherClientsDoesNotPublishAppend(t *testing.T) {
	runTwoSites(t, func(t *testing.T, alice, _, remote *testClient) {
		deferred, newer := alice.open("plan.dwg", forEditing.withLease(1)), alice.open("plan.dwg", forEditing.withLease(1))
		alice.requireStatus(newer.tryWriteAtOffset("+", 2), wire.StatusSuccess)
		deferred.close()
		alice.session.End(EndConnectionLost)
		waitForSynchronization()
		remote.requireContent("plan.dwg", "v1")
	})
}

func TestReopenByNameFailsAfterAnotherClientsSave(t *testing.T) {
	for _, isSaved := range []bool{false, true} {
		runWithEachFault(t, func(alice, bob *testClient, applyFault func()) {
			reading := forReading.asKernel(security.GenericRead)
			tryRead := func(file testFile, offset uint64) wire.Status {
				body := newBody(wire.CommandRead, file.id)
				wire.PutUint32(body, 4, 1)
				wire.PutUint64(body, 8, offset)
				_, status := alice.execute(wire.CommandRead, body)
				return status
			}
			expected, content := wire.StatusSuccess, "v1"
			if alice.open("plan.dwg", reading).requireRead("v1"); isSaved {
				expected, content = wire.StatusFileInvalid, "w2"
				bob.save("plan.dwg", content)
			}
			applyFault()
			alice.requireStatus(tryRead(alice.open("plan.dwg", reading), 0), expected)
			alice.open("plan.dwg", reading).requireRead(content)
			alice.requireStatus(tryRead(alice.open("plan.dwg", reading), 1), expected)
			alice.requireStatus(tryRead(alice.open("plan.dwg", reading), 1), wire.StatusSuccess)
		})
	}
}

func TestReconnectFailsAfterOwnAppendToAnotherClientsSave(t *testing.T) {
	runWithEachFault(t, func(alice, bob *testClient, applyFault func()) {
		alice.connectAsLinux()
		reader := alice.open("plan.dwg", forReading.withLease(1))
		go func() { alice.acknowledgeBreak(1, alice.receiveBreak(time.Second)) }()
		bob.save("plan.dwg", "w2")
		appender := alice.open("plan.dwg", forEditing.withLease(1))
		alice.requireStatus(appender.tryWriteAtOffset("+", 2), wire.StatusSuccess)
		appender.close()
		applyFault()
		alice.requireOpenStatus("plan.dwg", forReading.withLease(1).withContext(contextReconnect, reader.id.Append(nil)), wire.StatusFileInvalid)
	})
}

// runTwoMounts is runTwoSites for two users' mounts on one Linux machine.
func runTwoMounts(t *testing.T, test func(t *testing.T, alice, bob *testClient)) {
	runTwoSites(t, func(t *testing.T, alice, bob, _ *testClient) {
		bob.client.GUID, bob.client.Address = alice.client.GUID, alice.client.Address
		alice.connectAsLinux()
		bob.connectAsLinux()
		test(t, alice, bob)
	})
}

func TestRenameWaitsForLateCloseOfAnotherMount(t *testing.T) {
	runTwoMounts(t, func(_ *testing.T, alice, bob *testClient) {
		cached := bob.open("plan.dwg", forReading.withLease(1))
		alice.save("plan.tmp", "v2")
		go func() {
			bob.acknowledgeBreak(1, bob.receiveBreak(time.Second))
			time.Sleep(time.Second)
			cached.close()
		}()
		status := alice.open("plan.tmp", forEditing).tryRename("plan.dwg")
		time.Sleep(lateCloseTimeout)
		alice.requireStatus(status, wire.StatusSuccess)
	})
}

func TestLinuxRenameBesideOpenHandleIsSharingViolation(t *testing.T) {
	for _, openPath := range []string{"plan.dwg", "plan.tmp:notes"} {
		runTwoSites(t, func(_ *testing.T, alice, bob, _ *testClient) {
			alice.save("plan.tmp", "v2")
			bob.open(openPath, forEditing)
			alice.requireStatus(alice.open("plan.tmp", forEditing).tryRename("plan.dwg"), wire.StatusAccessDenied)
			alice.connectAsLinux()
			alice.requireStatus(alice.open("plan.tmp", forEditing.withLease(1)).tryRename("plan.dwg"), wire.StatusSharingViolation)
		})
	}
}

func TestLinuxRenameWaitsForCloseOfTarget(t *testing.T) {
	runTwoSites(t, func(_ *testing.T, alice, _, _ *testClient) {
		alice.connectAsLinux()
		alice.save("plan.tmp", "v2")
		time.AfterFunc(time.Second, alice.open("plan.dwg", forReading).close)
		alice.requireStatus(alice.open("plan.tmp", forEditing.withLease(1)).tryRename("plan.dwg"), wire.StatusSuccess)
	})
}

func TestLinuxRenameOntoOpenReadOnlyFileIsSharingViolation(t *testing.T) {
	runTwoSites(t, func(_ *testing.T, alice, bob, _ *testClient) {
		alice.connectAsLinux()
		alice.save("plan.tmp", "v2")
		bob.setBasic("plan.dwg", basicInformation{attributes: fscc.AttributeReadOnly})
		reader, source := bob.open("plan.dwg", forReading), alice.open("plan.tmp", forEditing.withLease(1))
		alice.requireStatus(source.tryRename("plan.dwg"), wire.StatusSharingViolation)
		reader.close()
		alice.requireStatus(source.tryRename("plan.dwg"), wire.StatusSuccess) // In one step, so that no open can intervene.
		bob.requireContent("plan.dwg", "v2")
	})
}

func TestBreakIsRepeatedAfterRefusedLinuxAcknowledgement(t *testing.T) {
	runTwoSites(t, func(t *testing.T, alice, _, _ *testClient) {
		alice.connectAsLinux()
		alice.open("plan.dwg", forEditing.withLease(1).asKernel(security.GenericWrite)).write("v2")
		first := <-alice.breaks
		_, status := alice.execute(wire.CommandOplockBreak, []byte{0: leaseAcknowledgementSize, 8: 1, 24: byte(cachingAll), 35: 0})
		alice.requireStatus(status, wire.StatusRequestNotAccepted)
		time.Sleep(time.Second)
		require.Len(t, alice.breaks, 1)
		repeated := <-alice.breaks
		require.Equal(t, wire.Uint16(first, 2)+1, wire.Uint16(repeated, 2), "epoch")
		require.Equal(t, first[4:], repeated[4:])
		alice.acknowledgeBreak(1, cachingRead|cachingWrite)
	})
}

func TestLinuxRenameIsNeverAnsweredWithAccessDenied(t *testing.T) {
	runTwoSites(t, func(_ *testing.T, alice, bob, _ *testClient) {
		alice.connectAsLinux()
		bob.open("issued", forDirectory).restrictTo(bob)
		bob.save(`issued\plan.dwg`, "v1")
		alice.requireStatus(alice.open("plan.tmp", forEditing.withLease(1)).tryRename(`issued\plan.dwg`), statusRenameDenied)
		forRenaming := createOptions{access: security.Delete, disposition: dispositionOpen}
		alice.requireOpenStatus(`issued\plan.dwg`, forRenaming.withContext(contextDiskID, nil), statusRenameDenied)
		alice.requireOpenStatus(`issued\plan.dwg`, forRenaming, wire.StatusAccessDenied)
	})
}

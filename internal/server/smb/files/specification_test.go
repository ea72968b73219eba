package files

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"sitefs/internal/filesystem/security"
	"sitefs/internal/server/smb/files/fscc"
	"sitefs/internal/server/smb/wire"
)

// These tests cover rules of MS-SMB2 and MS-FSA that smbtorture does not.

// A client adopts the state of a break only if its epoch is new (MS-SMB2 3.2.5.19.2).
func TestChainedBreakHasNewEpoch(t *testing.T) {
	for name, startBreaks := range map[string]func(file testFile, bob, remote *testClient){
		"publication, then an open": func(file testFile, bob, _ *testClient) {
			file.write("v2")
			time.Sleep(time.Second)
			bob.requireOpenStatus("plan.dwg", forReading, wire.StatusInsufficientResources)
		},
		"an open, then publication": func(file testFile, bob, _ *testClient) {
			bob.requireOpenStatus("plan.dwg", forReading, wire.StatusInsufficientResources)
			file.write("v2")
		},
		"an open, then a remote save": func(_ testFile, bob, remote *testClient) {
			bob.requireOpenStatus("plan.dwg", forReading, wire.StatusInsufficientResources)
			remote.save("plan.dwg", "v2")
			for hasArrived := false; !hasArrived; time.Sleep(100 * time.Millisecond) {
				info, _ := bob.server.fileSystem.Stat(bob.client, "plan.dwg")
				expected, _ := remote.server.fileSystem.Stat(remote.client, "plan.dwg")
				hasArrived = info.WriteTime == expected.WriteTime
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			runTwoSites(t, func(t *testing.T, alice, bob, remote *testClient) {
				bob.isWaitRefused = true
				startBreaks(alice.open("plan.dwg", forEditing.withLease(1)), bob, remote)
				time.Sleep(time.Second)
				first := <-alice.breaks
				alice.acknowledgeBreak(1, caching(wire.Uint32(first, 28)))
				require.Len(t, alice.breaks, 1)
				require.Equal(t, wire.Uint16(first, 2)+1, wire.Uint16(<-alice.breaks, 2))
			})
		})
	}
}

// A rename updates the lease's name (MS-SMB2 3.3.5.21.1).
func TestLeaseKeyFollowsRename(t *testing.T) {
	runTwoSites(t, func(t *testing.T, alice, _, remote *testClient) {
		alice.requireStatus(alice.open("plan.dwg", forEditing.withLease(1)).tryRename("new.dwg"), wire.StatusSuccess)
		waitForSynchronization()
		remote.requireContent("new.dwg", "v1")
		deleted := remote.open("new.dwg", forEditing)
		deleted.markDeleted()
		deleted.close()
		waitForSynchronization()
		alice.requireOpenStatus("new.dwg", forOverwriting.withLease(1), wire.StatusSuccess)
		alice.requireOpenStatus("plan.dwg", forOverwriting.withLease(1), wire.StatusInvalidParameter)
	})
}

// A reconnect carries the lease's name (MS-SMB2 3.3.5.9.12), which another site's rename leaves alone.
func TestReconnectAfterRemoteDirectoryRename(t *testing.T) {
	runTwoSites(t, func(t *testing.T, alice, _, remote *testClient) {
		alice.open("old", forDirectory).close()
		waitForSynchronization()
		file := alice.open(`old\a`, forOverwriting.withLease(1).withContext(contextDurable, make([]byte, 16)))
		file.write("text")
		alice.session.End(EndConnectionLost)
		remote.requireStatus(remote.open("old", forDirectory).tryRename("new"), wire.StatusSuccess)
		waitForSynchronization()
		alice.connect(defaultShare)
		reconnect := forOverwriting.withLease(1).withContext(contextReconnect, file.id.Append(nil))
		alice.requireOpenStatus(`old\b`, reconnect, wire.StatusInvalidParameter)
		file = alice.open(`old\a`, reconnect)
		requireCaching(t, alice.receiveBreak(time.Millisecond), cachingNone)
		file.close()
		waitForSynchronization()
		remote.requireContent(`new\a`, "text")
	})
}

// Windows servers accept any offset with FILE_APPEND_DATA (MS-SMB2 3.3.5.13).
func TestAppendHandleRewritesOnlyIfDescriptorAllows(t *testing.T) {
	runOneSite(t, func(t *testing.T, alice, bob *testClient) {
		forAppending := createOptions{access: security.FileAppendData, disposition: dispositionOpen}
		alice.save("log", "a")
		file := bob.open("log", forAppending)
		file.write("ab")
		file.close()

		owner := alice.open("log", forEditing)
		entry := security.ACE{Mask: security.FileAppendData, SID: bob.token.User}
		descriptor := security.Descriptor{Control: security.ControlDACLPresent, DACL: &security.ACL{Entries: []security.ACE{entry}}}
		owner.run(wire.CommandSetInfo, encodeSetInfo(owner.id, infoSecurity, 0, security.InformationDACL, descriptor.Encode()))
		request := encodeWrite(bob.open("log", forAppending).id, "c")
		_, status := bob.execute(wire.CommandWrite, request)
		require.Equal(t, wire.StatusAccessDenied, status)
		wire.PutUint64(request, 8, offsetEndOfFile)
		_, status = bob.execute(wire.CommandWrite, request)
		require.Equal(t, wire.StatusSuccess, status)
		owner.requireRead("abc")
	})
}

// MS-FSA 2.1.5.15.1 rounds the allocation up before it truncates.
func TestAllocationTruncatesToWholeClusters(t *testing.T) {
	runOneSite(t, func(t *testing.T, alice, _ *testClient) {
		const size = fscc.ClusterSize + 100
		for allocation, expected := range map[uint64]int64{0: 0, 1: fscc.ClusterSize, size - 1: size, 2 * size: size} {
			alice.save("a", strings.Repeat("x", size))
			file := alice.open("a", forEditing)
			file.run(wire.CommandSetInfo, encodeSetInfo(file.id, infoFile, classAllocation, 0, wire.AppendUint64(nil, allocation)))
			file.close()
			info, err := alice.server.fileSystem.Stat(alice.client, "a")
			require.NoError(t, err)
			require.Equal(t, expected, info.Size, "allocation of %d bytes", allocation)
		}
	})
}

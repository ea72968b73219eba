package smb

import (
	"fmt"
	"net"
	"runtime"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"sitefs/internal/filesystem/security"
	"sitefs/internal/filesystem/vfs"
	"sitefs/internal/server/site/sitetest"
	"sitefs/internal/server/smb/smbtest"
	"sitefs/internal/server/smb/wire"
)

func measureLiveBytes() int64 {
	runtime.GC()
	runtime.GC() // Empties the pools.
	var statistics runtime.MemStats
	runtime.ReadMemStats(&statistics)
	return int64(statistics.HeapAlloc + statistics.StackInuse)
}

func newReadOpen(name string) smbtest.Request {
	return smbtest.NewCreate(smbtest.Create{Name: name, Access: security.FileGenericRead, Disposition: smbtest.DispositionOpen})
}

func TestStateEstimatesCoverTheHeap(t *testing.T) {
	const stateBytes, lockCount = 16 << 20, 1000
	for name, addState := range map[string]func(client *smbtest.Client, index int) wire.Status{
		"read handles": func(client *smbtest.Client, _ int) wire.Status { return client.Call(newReadOpen("plan")).Status },
		"unflushed files": func(client *smbtest.Client, index int) wire.Status {
			return client.CallCompound(newOpen(fmt.Sprint(index)), smbtest.NewWrite(smbtest.PreviousFile, 0, make([]byte, 100)).Related())[1].Status
		},
		"searches": func(client *smbtest.Client, _ int) wire.Status {
			return client.CallCompound(newRootOpen(), smbtest.NewQueryDirectory(smbtest.PreviousFile, 1, strings.Repeat("*", 255)).Related())[1].Status
		},
		"locks": func(client *smbtest.Client, index int) wire.Status {
			elements := slices.Repeat([]uint64{0, 0, 0x11}, lockCount)
			lock := smbtest.Request{Command: wire.CommandLock, Body: smbtest.Encode([]uint16{48, lockCount, 0, 0}, smbtest.PreviousFile, elements)}
			return client.CallCompound(newOpen(fmt.Sprint(index)), lock.Related())[1].Status
		},
		"waiting requests": func(client *smbtest.Client, _ int) wire.Status {
			reply := client.Call(newRootOpen())
			if reply.Status == wire.StatusSuccess {
				client.Send(smbtest.NewChangeNotify(reply.FileID()))
				reply = client.Receive()[0]
			}
			return reply.Status
		},
		"sessions and trees": func(client *smbtest.Client, index int) wire.Status {
			if index%20 != 0 {
				return client.ConnectTree(shareName)
			}
			client.SessionID, client.Signer = 0, nil
			return client.LogOn(alice, smbtest.LogonOptions{})
		},
		"pipes": func(client *smbtest.Client, _ int) wire.Status {
			client.ConnectTree(pipeShareName)
			incompletePDU := []byte{0: 5, 8: 0xFF, 9: 0xFF, 60000: 0}
			return client.CallCompound(newOpen("srvsvc"), smbtest.NewWrite(smbtest.PreviousFile, 0, incompletePDU).Related())[1].Status
		},
	} {
		t.Run(name, func(t *testing.T) {
			server := startServerOfVolume(t, Config{MaxStateBytes: stateBytes}, sitetest.StartOnDisk(t).Volume)
			client, other := server.connect(), smbtest.Connect(t, server.address, bob, shareName)
			callSuccessfully(t, other, smbtest.NewClose(callSuccessfully(t, other, newOpen("plan")).FileID()))
			initialBytes, count := measureLiveBytes(), 0
			for ; !addState(client, count).IsError(); count++ {
				require.Less(t, count, stateBytes/treeBytes)
			}
			addedBytes := measureLiveBytes() - initialBytes
			t.Logf("%d steps take %d bytes", count, addedBytes)
			require.Positive(t, server.GetStatistics().QuotaRefusals)
			require.Less(t, addedBytes, int64(stateBytes/2*11/10))
			callSuccessfully(t, other, newOpen("other"))

			require.NoError(t, client.Socket.Close())
			require.NoError(t, other.Socket.Close())
			server.waitUntil(func(statistics Statistics) bool { return statistics.StateBytes == 0 })
		})
	}
}

func TestWatchersOverflowAtTheUserQuota(t *testing.T) {
	server := startServer(t, Config{MaxStateBytes: 1 << 20})
	client, other := server.connect(), smbtest.Connect(t, server.address, bob, shareName)
	root := callSuccessfully(t, client, newRootOpen()).FileID()
	client.Send(smbtest.NewChangeNotify(root))
	client.Cancel(client.Receive()[0])
	require.Equal(t, wire.StatusCancelled, client.ReceiveFinal(1)[0].Status)
	server.waitUntil(func(statistics Statistics) bool { return statistics.StateBytes < 2*waitingRequestBytes })
	for client.Call(newRootOpen()).Status == wire.StatusSuccess || client.Call(smbtest.NewTreeConnect(shareName)).Status == wire.StatusSuccess {
	}
	for index := range 20 {
		callSuccessfully(t, other, smbtest.NewClose(callSuccessfully(t, other, newOpen(fmt.Sprint(index))).FileID()))
	}
	require.Equal(t, wire.StatusNotifyEnumDir, client.Call(smbtest.NewChangeNotify(root)).Status)
}

func TestListingsOfHistoryCountAgainstTheUserQuota(t *testing.T) {
	server := startServer(t, Config{MaxStateBytes: 64 << 10})
	client := server.connect()
	for index := range 60 {
		callSuccessfully(t, client, smbtest.NewClose(callSuccessfully(t, client, newOpen(fmt.Sprint(index))).FileID()))
	}
	require.Eventually(t, func() bool { // History shows the files once they are stored.
		list, closeRequest := smbtest.NewQueryDirectory(smbtest.PreviousFile, 1, "*").Related(), smbtest.NewClose(smbtest.PreviousFile).Related()
		replies := client.CallCompound(newReadOpen(vfs.VersionsDirectoryName), list, closeRequest)
		return replies[0].Status == wire.StatusSuccess && replies[1].Status == wire.StatusInsufficientResources
	}, time.Minute, 10*time.Millisecond)
}

func TestOneUserCannotTakeEveryConnection(t *testing.T) {
	server := startServer(t, Config{MaxConnections: 8})
	for range 4 {
		server.connect()
	}
	require.Equal(t, wire.StatusInsufficientResources, server.negotiate().LogOn(alice, smbtest.LogonOptions{}))
	require.Equal(t, wire.StatusSuccess, server.negotiate().LogOn(bob, smbtest.LogonOptions{}))
}

func TestOneUserCannotTakeEveryHandleOfAFile(t *testing.T) {
	server := startServer(t, Config{})
	client := server.connect()
	for range 4096 {
		callSuccessfully(t, client, newOpen("plan"))
	}
	require.Equal(t, wire.StatusTooManyOpenedFiles, client.Call(newOpen("plan")).Status)
	callSuccessfully(t, smbtest.Connect(t, server.address, bob, shareName), newOpen("plan"))
}

func TestUnresponsiveClientsLoseTheirPayloadBudget(t *testing.T) {
	for name, stall := range map[string]func(client *smbtest.Client, read smbtest.Request){
		"pipelined reads": func(client *smbtest.Client, read smbtest.Request) {
			for range 32 {
				client.Send(read)
			}
		},
		"compound reads": func(client *smbtest.Client, read smbtest.Request) {
			client.Send(slices.Repeat([]smbtest.Request{read}, 32)...)
		},
		"incomplete frame": func(client *smbtest.Client, _ smbtest.Request) { _, _ = client.Socket.Write([]byte{0, 0x10, 0, 0}) },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			server := startServer(t, Config{MaxPayloadBytes: minPayloadBudget})
			responsive := server.connect()
			file := callSuccessfully(t, responsive, newOpen("model")).FileID()
			callSuccessfully(t, responsive, smbtest.NewWrite(file, 0, make([]byte, maxTransferSize)))
			for range 80 {
				client := server.connect()
				require.NoError(t, client.Socket.(*net.TCPConn).SetReadBuffer(creditSize))
				stall(client, smbtest.NewRead(callSuccessfully(t, client, newOpen("model")).FileID(), 0, maxTransferSize))
			}
			require.Len(t, callSuccessfully(t, responsive, smbtest.NewRead(file, 0, maxTransferSize)).ReadData(), maxTransferSize)
			budget := server.payload.largeBuffers
			server.waitUntil(func(statistics Statistics) bool {
				return statistics.EvictedConnections > 0 && budget.TryAcquire(minPayloadBudget/2)
			})
			callSuccessfully(t, responsive, echo)

			require.NoError(t, server.Close())
			require.True(t, budget.TryAcquire(minPayloadBudget/2), "a buffer was not released")
			require.Zero(t, server.payload.detachedBytes.Load())
		})
	}
}

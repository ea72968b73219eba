package smb

import (
	"bytes"
	"context"
	"errors"
	"net"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"sitefs/internal/filesystem/security"
	"sitefs/internal/filesystem/vfs"
	"sitefs/internal/server/smb/files"
	"sitefs/internal/server/smb/smbtest"
	"sitefs/internal/server/smb/wire"
)

// projectName names the second volume and its share.
const projectName = "project"

var twoVolumeShares = []Share{{Name: shareName, Volume: mainVolumeName}, {Name: projectName, Volume: projectName}}

// startTwoVolumes returns a server whose second volume is configured and not attached.
func startTwoVolumes(t *testing.T, config Config) (*testServer, VolumeConfig) {
	server := startServer(t, config)
	require.NoError(t, server.SetShares(twoVolumeShares))
	return server, VolumeConfig{Name: projectName, FileSystem: startFileSystem(t)}
}

func (s *testServer) setAttachTimeout(timeout time.Duration) {
	s.routesMu.Lock()
	defer s.routesMu.Unlock()
	s.updateRoutesLocked(func(table *routingTable) { table.attachDeadline = time.Now().Add(timeout) })
}

// twoTreeClient has one session with a tree in each volume.
type twoTreeClient struct {
	*smbtest.Client
	mainID, projectID uint32
}

func (s *testServer) connectBoth() *twoTreeClient {
	client := &twoTreeClient{Client: s.connect()}
	client.mainID = client.TreeID
	require.Equal(s.t, wire.StatusSuccess, client.ConnectTree(projectName))
	client.projectID = client.TreeID
	return client
}

func (c *twoTreeClient) selectMain() *smbtest.Client {
	c.TreeID = c.mainID
	return c.Client
}

func (c *twoTreeClient) selectProject() *smbtest.Client {
	c.TreeID = c.projectID
	return c.Client
}

func writeFile(client *smbtest.Client, name, content string) wire.FileID {
	file := client.RequireSuccess(newOpen(name)).FileID()
	client.RequireSuccess(smbtest.NewWrite(file, 0, []byte(content)))
	return file
}

func readFile(client *smbtest.Client, name string) string {
	file := client.RequireSuccess(newOpen(name)).FileID()
	content := string(client.RequireSuccess(smbtest.NewRead(file, 0, 100)).ReadData())
	client.RequireSuccess(smbtest.NewClose(file))
	return content
}

func newLeasedOpen(name string, key byte, contexts ...smbtest.CreateContext) smbtest.Request {
	const oplockLease, cachingAll = 0xFF, 7
	return smbtest.NewCreate(smbtest.Create{
		Name: name, Access: security.FileModify, Disposition: smbtest.DispositionOpenIf, OplockLevel: oplockLease,
		Contexts: append(contexts, smbtest.CreateContext{Name: "RqLs", Data: []byte{0: key, 16: cachingAll, 31: 0}}),
	})
}

func TestVolumesHaveOwnFilesHandlesAndSerialNumbers(t *testing.T) {
	server, config := startTwoVolumes(t, Config{})
	project := server.attachVolume(config)
	client := server.connectBoth()
	mainFile, projectFile := writeFile(client.selectMain(), "plan", "main"), writeFile(client.selectProject(), "plan", "project")

	require.Equal(t, wire.StatusFileClosed, client.selectProject().Call(smbtest.NewRead(mainFile, 0, 1)).Status)
	require.Equal(t, "main", readFile(client.selectMain(), "plan"))
	require.Equal(t, "project", readFile(client.selectProject(), "plan"))
	require.Len(t, project.ListOpens(), 1)
	getSerialNumber := func(client *smbtest.Client, file wire.FileID) uint32 {
		return wire.Uint32(client.RequireSuccess(smbtest.NewQueryInfo(file, 2, 1, 0, 200)).Body(), 16)
	}
	require.EqualValues(t, files.DefaultSerialNumber, getSerialNumber(client.selectMain(), mainFile))
	require.NotEqualValues(t, files.DefaultSerialNumber, getSerialNumber(client.selectProject(), projectFile))

	client.RequireSuccess(smbtest.NewEmpty(wire.CommandLogoff))
	require.Empty(t, append(project.ListOpens(), server.ListOpens()...))
	require.Zero(t, server.GetStatistics().StateBytes)
}

func TestCopyBetweenVolumesIsNotSupportedAndLeavesTheTargetSavable(t *testing.T) {
	const requestResumeKey, copyChunk, duplicateExtents = 0x00140078, 0x001480F2, 0x00098344
	server, config := startTwoVolumes(t, Config{})
	server.attachVolume(config)
	client := server.connectBoth()
	source := writeFile(client.selectMain(), "source", "content")
	key := client.RequireSuccess(smbtest.NewIoctl(source, requestResumeKey, nil, 32)).Body()[48:72]
	chunks := smbtest.Encode(key, []uint32{1, 0}, []uint64{0, 0, 7})
	client.RequireSuccess(smbtest.NewIoctl(client.RequireSuccess(newOpen("copy")).FileID(), copyChunk, chunks, 12))

	target := client.selectProject().RequireSuccess(newOpen("copy")).FileID()
	require.Equal(t, wire.StatusNotSupported, client.Call(smbtest.NewIoctl(target, copyChunk, chunks, 12)).Status)
	require.Equal(t, wire.StatusNotSupported, client.Call(smbtest.NewIoctl(target, duplicateExtents, smbtest.Encode(source, []uint64{0, 0, 7}), 0)).Status)
	client.RequireSuccess(smbtest.NewClose(target))
}

func TestLeaseAcknowledgementReachesTheBreakingVolume(t *testing.T) {
	server, config := startTwoVolumes(t, Config{})
	server.attachVolume(config)
	holder := server.connectBoth()
	for key := range byte(8) { // The volumes are searched in a random order.
		name := string('a' + rune(key))
		holder.selectMain().RequireSuccess(newLeasedOpen(name, key+1))
		holder.selectProject().RequireSuccess(newLeasedOpen(name, key+1))
		other := smbtest.Connect(t, server.address, bob, projectName)
		other.Send(newOpen(name))
		notification := holder.Receive()[0].Body()
		acknowledgement := smbtest.Encode(uint16(36), [6]byte{}, notification[8:24], notification[28:32], uint64(0))
		holder.selectMain().RequireSuccess(smbtest.Request{Command: wire.CommandOplockBreak, Body: acknowledgement})
		require.Equal(t, wire.StatusSuccess, other.ReceiveFinal(1)[0].Status)
	}
}

func TestTreeConnectWaitsForVolumeOnlyAfterTheStart(t *testing.T) {
	startTime := time.Now()
	server, config := startTwoVolumes(t, Config{})
	require.Positive(t, server.routes.Load().attachDeadline.Sub(startTime))
	server.setAttachTimeout(time.Hour)
	client := server.connect()
	client.Send(smbtest.NewTreeConnect(projectName))
	require.Equal(t, wire.CommandCreate, client.RequireSuccess(newRootOpen()).Command)
	project := server.attachVolume(config)
	require.Equal(t, wire.StatusSuccess, client.Receive()[0].Status)

	project.Close()
	server.setAttachTimeout(0)
	require.Equal(t, wire.StatusDeviceNotReady, client.ConnectTree(projectName))
	require.Equal(t, wire.StatusBadNetworkName, client.ConnectTree("absent"))
}

func TestDetachDropsOnlyClientsWithHandlesInTheVolume(t *testing.T) {
	server, config := startTwoVolumes(t, Config{})
	project := server.attachVolume(config)
	server.setAttachTimeout(0)
	idle, busy := server.connectBoth(), server.connectBoth()
	idle.selectProject().RequireSuccess(smbtest.NewClose(writeFile(idle.Client, "plan", "project")))
	idleFile := writeFile(idle.selectMain(), "idle", "main")
	durableFile := busy.selectMain().RequireSuccess(newLeasedOpen("durable", 1, smbtest.CreateContext{Name: "DHnQ", Data: make([]byte, 16)})).FileID()
	busy.selectProject().RequireSuccess(newRootOpen())

	project.Close()
	busy.RequireDisconnect()
	require.Empty(t, project.ListOpens())
	require.Equal(t, wire.StatusDeviceNotReady, idle.selectProject().Call(newRootOpen()).Status)
	idle.selectMain().RequireSuccess(smbtest.NewClose(idleFile))
	returned := smbtest.Dial(t, server.address)
	returned.GUID = busy.GUID
	returned.Mount(alice, shareName)
	returned.RequireSuccess(newLeasedOpen("durable", 1, smbtest.CreateContext{Name: "DHnC", Data: smbtest.Encode(durableFile)}))

	server.attachVolume(config)
	require.Equal(t, "project", readFile(idle.selectProject(), "plan"))
}

func TestServerListensOnlyWhileVolumeIsAttached(t *testing.T) {
	server, config := startTwoVolumes(t, Config{})
	project := server.attachVolume(config)
	require.ErrorContains(t, project.Attach(), "already attached")
	client := smbtest.Connect(t, server.address, alice, projectName)
	server.Close()
	client.RequireSuccess(newRootOpen())
	anonymous := server.negotiate()

	project.Suspend()
	anonymous.RequireDisconnect()
	_, err := net.Dial("tcp", server.address)
	require.Error(t, err)
	server.attachVolume(config)
	smbtest.Connect(t, server.address, alice, projectName)
}

func TestSetSharesEndsOnlyTreesOfChangedShares(t *testing.T) {
	server, config := startTwoVolumes(t, Config{})
	server.attachVolume(config)
	idle, busy := server.connectBoth(), server.connectBoth()
	file := writeFile(idle.selectMain(), "plan", "main")
	busy.selectProject().RequireSuccess(newOpen("plan"))

	require.ErrorContains(t, server.SetShares([]Share{{Name: "a/b"}}), "share name")
	require.NoError(t, server.SetShares([]Share{{Name: shareName, Volume: mainVolumeName, Comment: "new"}, {Name: projectName, Volume: projectName, ReadOnly: true}}))
	busy.RequireDisconnect()
	idle.selectMain().RequireSuccess(smbtest.NewClose(file))
	require.Equal(t, wire.StatusNetworkNameDeleted, idle.selectProject().Call(newOpen("new")).Status)
	require.Equal(t, wire.StatusSuccess, idle.ConnectTree(projectName))
	require.Equal(t, wire.StatusAccessDenied, idle.Call(newOpen("new")).Status)

	require.NoError(t, server.SetShares(nil))
	require.Equal(t, wire.StatusBadNetworkName, idle.ConnectTree(shareName))
}

func TestBlockAppliesToItsVolume(t *testing.T) {
	server, config := startTwoVolumes(t, Config{})
	var isBlocked atomic.Bool
	config.IsBlocked = func(*security.Token) bool { return isBlocked.Load() }
	project := server.attachVolume(config)
	user, bystander := server.connectBoth(), server.connect()
	user.selectProject().RequireSuccess(newOpen("plan"))

	isBlocked.Store(true)
	require.Equal(t, 1, project.EndBlockedSessions())
	require.Empty(t, project.ListOpens())
	bystander.RequireSuccess(newRootOpen())
	require.Equal(t, wire.StatusAccessDenied, server.connect().ConnectTree(projectName))
	server.Close()
	require.Equal(t, wire.StatusAccountDisabled, server.negotiate().LogOn(alice, smbtest.LogonOptions{}))
}

func TestReplacedVolumeAnswersNoRequest(t *testing.T) {
	server, config := startTwoVolumes(t, Config{})
	var isReplaced atomic.Bool
	config.WaitUntilCurrent = func(context.Context) error {
		if isReplaced.Load() {
			return errors.New("replaced")
		}
		return nil
	}
	server.attachVolume(config)
	client := server.connectBoth()

	isReplaced.Store(true)
	client.selectMain().RequireSuccess(newRootOpen())
	client.selectProject().Send(newRootOpen())
	client.RequireDisconnect()
	require.Equal(t, wire.StatusDeviceNotReady, server.connect().ConnectTree(projectName))
}

// stalledFileSystem has handles whose reads and writes wait for released.
type stalledFileSystem struct {
	vfs.FileSystem
	released <-chan struct{}
}

type stalledHandle struct{ coldHandle }

func (f stalledFileSystem) Open(ctx context.Context, client vfs.Client, path string, options vfs.OpenOptions) (vfs.Handle, error) {
	handle, err := f.FileSystem.Open(ctx, client, path, options)
	if err == nil && path == coldName {
		handle = &stalledHandle{coldHandle{handle, f.released}}
	}
	return handle, err
}

func (h *stalledHandle) WriteAt(ctx context.Context, data []byte, offset int64) error {
	<-h.released
	return h.Handle.WriteAt(ctx, data, offset)
}

// TestStalledVolumeLeavesConnectionAndMemoryToOthers sends the stalled volume more than the whole payload budget.
func TestStalledVolumeLeavesConnectionAndMemoryToOthers(t *testing.T) {
	const requestCount = minPayloadBudget/maxTransferSize + 8
	data := bytes.Repeat([]byte("x"), maxTransferSize)
	for name, newRequest := range map[string]func(wire.FileID) smbtest.Request{
		"reads":  func(file wire.FileID) smbtest.Request { return smbtest.NewRead(file, 0, maxTransferSize) },
		"writes": func(file wire.FileID) smbtest.Request { return smbtest.NewWrite(file, 0, data) },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			server, config := startTwoVolumes(t, Config{MaxPayloadBytes: minPayloadBudget})
			released := make(chan struct{})
			release := sync.OnceFunc(func() { close(released) })
			defer release()
			config.FileSystem = stalledFileSystem{config.FileSystem, released}
			project := server.attachVolume(config)
			client := server.connectBoth()
			mainFile := writeFile(client.selectMain(), "plan", string(data))
			stalledFile := client.selectProject().RequireSuccess(newOpen(coldName)).FileID()
			for range 4 {
				client.RequireSuccess(echo) // Each reply grants credits.
			}

			for range requestCount {
				client.Send(newRequest(stalledFile))
			}
			readID := client.NextMessageID
			client.selectMain().Send(smbtest.NewRead(mainFile, 0, maxTransferSize))
			remainingCount := requestCount
			reply := client.ReceiveFinal(1)[0]
			for ; reply.MessageID != readID; reply = client.ReceiveFinal(1)[0] {
				require.Equal(t, []any{wire.CommandWrite, wire.StatusInsufficientResources}, []any{reply.Command, reply.Status})
				remainingCount--
			}
			require.Equal(t, data, reply.ReadData())

			release()
			client.ReceiveFinal(remainingCount)
			server.waitUntil(func(Statistics) bool { return server.payload.detachedBytes.Load() == 0 })
			require.False(t, project.budget.isStalled())
			require.True(t, project.budget.reads.TryAcquire(int64(project.budget.limitBytes)))
		})
	}
}

package smb

import (
	"bytes"
	"context"
	"log/slog"
	"net"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"sitefs/internal/filesystem/security"
	"sitefs/internal/filesystem/vfs"
	"sitefs/internal/server/site/sitetest"
	"sitefs/internal/server/smb/auth"
	"sitefs/internal/server/smb/smbtest"
	"sitefs/internal/server/smb/wire"
)

const (
	shareName = "files"
	// coldName is the file whose reads wait for testServer.releaseColdReads.
	coldName = "cold"
)

var (
	alice = smbtest.Credentials{User: "alice", NTHash: auth.HashPassword("alice's password")}
	bob   = smbtest.Credentials{User: "bob", NTHash: auth.HashPassword("bob's password")}
	echo  = smbtest.NewEmpty(wire.CommandEcho)
)

type testServer struct {
	*Server
	t                testing.TB
	address          string
	log              *lockedBuffer
	releaseColdReads func()
}

type lockedBuffer struct {
	mu     sync.Mutex
	buffer bytes.Buffer
}

func (b *lockedBuffer) Write(data []byte) (int, error) {
	b.mu.Lock()
	defer b.mu.Unlock()
	return b.buffer.Write(data)
}

func (b *lockedBuffer) String() string {
	b.mu.Lock()
	defer b.mu.Unlock()
	return b.buffer.String()
}

type coldFileSystem struct {
	vfs.FileSystem
	released <-chan struct{}
}

type coldHandle struct {
	vfs.Handle
	released <-chan struct{}
}

func (f coldFileSystem) Open(ctx context.Context, client vfs.Client, path string, options vfs.OpenOptions) (vfs.Handle, error) {
	handle, err := f.FileSystem.Open(ctx, client, path, options)
	if err == nil && path == coldName {
		handle = &coldHandle{handle, f.released}
	}
	return handle, err
}

func (h *coldHandle) ReadAt(ctx context.Context, buffer []byte, offset int64) (int, error) {
	select {
	case <-h.released:
		return h.Handle.ReadAt(ctx, buffer, offset)
	case <-ctx.Done():
		return 0, ctx.Err()
	}
}

// startServer fills in the file system, the users and the shares of config.
func startServer(t testing.TB, config Config) *testServer {
	return startServerOfVolume(t, config, sitetest.Start(t, 1)[0].Volume)
}

func startServerOfVolume(t testing.TB, config Config, volume *vfs.Volume) *testServer {
	released, log := make(chan struct{}), &lockedBuffer{}
	config.FileSystem = coldFileSystem{volume, released}
	config.ServerGUID, config.Logger = [16]byte{1}, slog.New(slog.NewTextHandler(log, nil))
	config.Users = []auth.User{{Name: alice.User, NTHash: alice.NTHash}, {Name: bob.User, NTHash: bob.NTHash}}
	config.Shares = []Share{{Name: shareName}, {Name: "secret", RequireEncryption: true}}
	server, err := NewServer(config)
	require.NoError(t, err)
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	served := make(chan error, 1)
	go func() { served <- server.Serve(listener) }()
	t.Cleanup(func() {
		require.NoError(t, server.Close())
		require.NoError(t, <-served)
		require.NotContains(t, log.String(), "panicked")
	})
	return &testServer{server, t, listener.Addr().String(), log, sync.OnceFunc(func() { close(released) })}
}

func (s *testServer) connect() *smbtest.Client {
	return smbtest.Connect(s.t, s.address, alice, shareName)
}

func (s *testServer) negotiate() *smbtest.Client {
	client := smbtest.Dial(s.t, s.address)
	client.Negotiate()
	return client
}

func (s *testServer) waitUntil(condition func(Statistics) bool) {
	require.Eventually(s.t, func() bool { return condition(s.GetStatistics()) }, 20*time.Second, time.Millisecond)
}

func newOpen(name string) smbtest.Request {
	return smbtest.NewCreate(smbtest.Create{Name: name, Access: security.FileModify, Disposition: smbtest.DispositionOpenIf})
}

func newRootOpen() smbtest.Request {
	return smbtest.NewCreate(smbtest.Create{Access: security.FileGenericRead, Disposition: smbtest.DispositionOpen})
}

func callSuccessfully(t testing.TB, client *smbtest.Client, request smbtest.Request) smbtest.Reply {
	reply := client.Call(request)
	require.Equal(t, wire.StatusSuccess, reply.Status, request.Command)
	return reply
}

func listStatuses(replies []smbtest.Reply) (statuses []wire.Status) {
	for _, reply := range replies {
		statuses = append(statuses, reply.Status)
	}
	return statuses
}

// Package smb is an SMB 2 and 3 server (MS-SMB2). It owns connections, sessions, trees, credits,
// compounds, signing and encryption, and passes the commands of a disk share to package files.
//
// One goroutine at a time reads a connection, and it executes each request itself. If a request is
// large or slow, a new goroutine takes over the reading and the request continues "detached". So a
// cheap request costs no goroutine switch, and a slow one never blocks its connection.
//
// Lock order: exchange.mu, connection.setupMu, session.mu, connection.writeMu, connection.mu, then Server.mu
// or stallMonitor.mu.
package smb

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"sitefs/internal/server/smb/auth"
	"sitefs/internal/server/smb/files"
	"sitefs/internal/server/smb/quota"
	"sitefs/internal/server/smb/rpc"
)

const acceptRetryDelay = 100 * time.Millisecond

// Server serves the configured shares. It is safe for concurrent use.
type Server struct {
	config                      Config
	authenticator               *auth.Authenticator
	files                       *files.Server
	pipes                       *rpc.Service
	buffers                     bufferPool
	payload                     payloadBudget
	bulkPermits                 *semaphore.Weighted
	stateQuota, connectionQuota quota.Pool
	closed                      chan struct{}
	exchanges                   sync.Pool
	counters                    counters
	isTracing                   atomic.Bool
	goroutines                  sync.WaitGroup
	restoreOnce                 sync.Once
	closeOnce                   sync.Once
	stalls                      stallMonitor
	// blockedThreadCount counts the threads in a system call on a socket.
	blockedThreadCount atomic.Int32

	mu               sync.Mutex
	isClosed         bool
	listeners        []net.Listener
	connections      map[*connection]struct{}
	unauthenticated  map[*connection]struct{}
	sessions         map[uint64]*session
	lastConnectionID uint64
}

// NewServer validates config and returns a Server that is ready for Serve.
func NewServer(config Config) (*Server, error) {
	config.applyDefaults()
	if err := config.validate(); err != nil {
		return nil, fmt.Errorf("configure SMB server: %w", err)
	}
	authenticator, err := auth.NewAuthenticator(auth.Config{
		ServerName: config.ServerName, Users: config.Users, KeytabPath: config.KeytabPath, Domain: config.Domain,
		Administrators: config.Administrators, BackupOperators: config.BackupOperators, MaxFailedLogons: config.MaxFailedLogons,
		AllowsUnsigned: config.AllowUnsigned,
	})
	if err != nil {
		return nil, fmt.Errorf("configure SMB authentication: %w", err)
	}
	server := &Server{
		config:        config,
		authenticator: authenticator,
		files: files.NewServer(files.Config{
			FileSystem: config.FileSystem, Logger: config.Logger, StateDisk: config.StateDisk, BootSalt: config.BootSalt,
			MaxOpensPerSession: config.MaxOpensPerSession, BreakTimeout: config.BreakTimeout, MayLackPeerState: config.MayLackPeerState,
			HasRemoteSharingConflict: config.HasRemoteSharingConflict,
		}),
		bulkPermits:     semaphore.NewWeighted(bulkCapacity),
		payload:         payloadBudget{limitBytes: config.MaxPayloadBytes, largeBuffers: semaphore.NewWeighted(config.MaxPayloadBytes)},
		stateQuota:      quota.Pool{Limit: config.MaxStateBytes, MayHold: config.HasMemoryFor},
		connectionQuota: quota.Pool{Limit: int64(config.MaxConnections) + 1}, // Rounds a half up.
		closed:          make(chan struct{}),
		connections:     map[*connection]struct{}{},
		unauthenticated: map[*connection]struct{}{},
		sessions:        map[uint64]*session{},
	}
	server.pipes = server.newPipeService()
	server.exchanges.New = func() any { return new(exchange) }
	server.isTracing.Store(config.TraceRequests)
	return server, nil
}

// MergeUnflushedWrites is files.Server.MergeUnflushedWrites. It fails after Close.
func (s *Server) MergeUnflushedWrites(content []byte) error {
	return s.files.MergeUnflushedWrites(content)
}

// Serve accepts connections until Close, and then returns nil. It closes listener.
func (s *Server) Serve(listener net.Listener) error {
	defer listener.Close()
	s.restoreOnce.Do(func() { s.files.RestoreOpens(&s.stateQuota) })
	s.mu.Lock()
	if s.listeners = append(s.listeners, listener); len(s.listeners) == 1 {
		go s.watchProgress()
	}
	s.mu.Unlock()
	for !s.hasClosed() {
		socket, err := listener.Accept()
		switch {
		case err == nil:
			s.startConnection(socket)
		case s.hasClosed():
		case errors.Is(err, net.ErrClosed):
			return fmt.Errorf("accept SMB connection: %w", err)
		default: // Such as running out of file descriptors.
			s.config.Logger.Warn("cannot accept SMB connection", "error", err)
			time.Sleep(acceptRetryDelay)
		}
	}
	return nil
}

func (s *Server) hasClosed() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.isClosed
}

func (s *Server) startConnection(socket net.Conn) {
	releaseSocket := func() {}
	if s.config.HoldSocket != nil {
		releaseSocket = s.config.HoldSocket(socket)
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.isClosed || len(s.connections) >= s.config.MaxConnections {
		s.counters.refusedConnections.Add(1)
		socket.Close()
		go releaseSocket() // It can block.
		return
	}
	if len(s.unauthenticated) >= maxUnauthenticatedCount {
		s.closeOldestUnauthenticated()
	}
	s.lastConnectionID++
	c := newConnection(s, s.lastConnectionID, socket)
	context.AfterFunc(c.openContext, releaseSocket)
	s.connections[c], s.unauthenticated[c] = struct{}{}, struct{}{}
	s.goroutines.Go(c.readRequests)
}

// closeOldestUnauthenticated keeps idle connections from shutting out new clients. The caller holds s.mu.
func (s *Server) closeOldestUnauthenticated() {
	var oldest *connection
	for c := range s.unauthenticated {
		if oldest == nil || c.id < oldest.id {
			oldest = c
		}
	}
	delete(s.unauthenticated, oldest)
	s.counters.refusedConnections.Add(1)
	oldest.socket.Close()
}

func (s *Server) findSession(id uint64) *session {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.sessions[id]
}

// Close stops the listeners, waits briefly for writers to close, drops every connection, and returns when all handles are released.
func (s *Server) Close() error { return s.stop(s.files.Close) }

// Suspend is Close before the end of the process. It leaves the handles that the next process can restore open.
func (s *Server) Suspend() error { return s.stop(s.files.Suspend) }

func (s *Server) stop(releaseHandles func()) error {
	s.restoreOnce.Do(func() {}) // A restore in progress ends first, and none starts later.
	s.closeOnce.Do(func() {
		s.mu.Lock()
		s.isClosed = true
		close(s.closed)
		listeners, connections := s.listeners, slices.Collect(maps.Keys(s.connections))
		s.mu.Unlock()
		for _, listener := range listeners {
			listener.Close()
		}
		s.files.Quiesce()
		var lingering sync.WaitGroup
		defer lingering.Wait()
		for _, c := range connections {
			lingering.Go(c.abortWithoutReset)
		}
		s.goroutines.Wait()
		releaseHandles()
	})
	return nil
}

// Package smb is an SMB 2 and 3 server (MS-SMB2). It owns connections, sessions, trees, credits,
// compounds, signing and encryption, and passes the commands of a disk share to package files, of which
// each Volume has one instance.
//
// One goroutine at a time reads a connection, and it executes each request itself. If a request is
// large or slow, a new goroutine takes over the reading and the request continues "detached". So a
// cheap request costs no goroutine switch, and a slow one never blocks its connection.
//
// Lock order: exchange.mu, connection.setupMu, session.mu, connection.writeMu, connection.mu, then Server.mu,
// stallMonitor.mu or volumeBudget.mu. Server.routesMu precedes Server.mu.
package smb

import (
	"fmt"
	"maps"
	"net"
	"slices"
	"sync"
	"sync/atomic"

	"golang.org/x/sync/semaphore"

	"sitefs/internal/server/smb/auth"
	"sitefs/internal/server/smb/quota"
)

// Server serves the shares of its attached volumes. It is safe for concurrent use.
type Server struct {
	config                      Config
	authenticator               *auth.Authenticator
	buffers                     bufferPool
	payload                     payloadBudget
	bulkPermits                 *semaphore.Weighted
	stateQuota, connectionQuota quota.Pool
	exchanges                   sync.Pool
	counters                    counters
	isTracing                   atomic.Bool
	goroutines                  sync.WaitGroup
	stalls                      stallMonitor
	// blockedThreadCount counts the threads in a system call on a socket.
	blockedThreadCount atomic.Int32

	// routesMu serializes the changes of routes and listener.
	routesMu sync.Mutex
	routes   atomic.Pointer[routingTable]
	// quiesceMu is held for reading while a stopping volume waits for CLOSE requests.
	quiesceMu sync.RWMutex

	mu               sync.Mutex
	listener         net.Listener // Nil while no volume is attached.
	connections      map[*connection]struct{}
	unauthenticated  map[*connection]struct{}
	sessions         map[uint64]*session
	lastConnectionID uint64
}

// NewServer validates config and returns a Server that listens once a volume is attached. It needs no closing.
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
		config:          config,
		authenticator:   authenticator,
		bulkPermits:     semaphore.NewWeighted(bulkCapacity),
		payload:         payloadBudget{limitBytes: config.MaxPayloadBytes, largeBuffers: semaphore.NewWeighted(config.MaxPayloadBytes)},
		stateQuota:      quota.Pool{Limit: config.MaxStateBytes, MayHold: config.HasMemoryFor},
		connectionQuota: quota.Pool{Limit: int64(config.MaxConnections) + 1}, // Rounds a half up.
		connections:     map[*connection]struct{}{},
		unauthenticated: map[*connection]struct{}{},
		sessions:        map[uint64]*session{},
	}
	server.routes.Store(&routingTable{volumes: map[string]*Volume{}, replaced: make(chan struct{})})
	server.updateRoutesLocked(func(table *routingTable) { table.shares = slices.Clone(config.Shares) })
	server.exchanges.New = func() any { return new(exchange) }
	server.isTracing.Store(config.TraceRequests)
	return server, nil
}

func (s *Server) findSession(id uint64) *session {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.sessions[id]
}

func (s *Server) listSessions() []*session {
	s.mu.Lock()
	defer s.mu.Unlock()
	return slices.Collect(maps.Values(s.sessions))
}

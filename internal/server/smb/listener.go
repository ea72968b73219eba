package smb

import (
	"context"
	"errors"
	"maps"
	"net"
	"slices"
	"time"
)

const acceptRetryDelay = 100 * time.Millisecond

// startListener opens the listener, whose connections wait for startAccepting. The caller holds s.routesMu.
func (s *Server) startListener() (startAccepting func(), err error) {
	listener, err := s.config.Listen()
	if err != nil {
		return nil, err
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.listener = listener
	return func() { go s.acceptConnections(listener) }, nil
}

// stopListener returns the open connections. No other starts before the next startListener.
func (s *Server) stopListener() []*connection {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.listener.Close()
	s.listener = nil
	return slices.Collect(maps.Keys(s.connections))
}

func (s *Server) acceptConnections(listener net.Listener) {
	closed := make(chan struct{})
	defer close(closed)
	go s.watchProgress(closed)
	for {
		switch socket, err := listener.Accept(); {
		case err == nil:
			s.startConnection(socket)
		case errors.Is(err, net.ErrClosed):
			return
		default: // Such as running out of file descriptors.
			s.config.Logger.Warn("cannot accept SMB connection", "error", err)
			time.Sleep(acceptRetryDelay)
		}
	}
}

func (s *Server) startConnection(socket net.Conn) {
	releaseSocket := func() {}
	if s.config.HoldSocket != nil {
		releaseSocket = s.config.HoldSocket(socket)
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.listener == nil || len(s.connections) >= s.config.MaxConnections {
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

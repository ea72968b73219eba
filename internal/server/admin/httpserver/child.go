package httpserver

import (
	"context"
	"net"
	"net/http"
	"strings"
	"time"

	"sitefs/internal/server/admin/api"
)

// child is a running Server that has a Config.Parent.
type child struct {
	ctx    context.Context
	routes http.Handler
}

// runAsChild answers the parent's requests until ctx ends, and then waits for those in progress.
func (s *Server) runAsChild(ctx context.Context) error {
	parent := s.config.Parent
	parent.child.Store(&child{ctx, s.routes})
	<-ctx.Done()
	parent.childRequests.Lock()
	defer parent.childRequests.Unlock()
	parent.child.Store(nil)
	return nil
}

func (s *Server) routeRequest(writer http.ResponseWriter, request *http.Request) {
	if s.child.Load() == nil || strings.HasPrefix(request.URL.Path, api.PairPath) || !s.tryChild(writer, request) {
		s.routes.ServeHTTP(writer, request)
	}
}

func (s *Server) tryChild(writer http.ResponseWriter, request *http.Request) (isServed bool) {
	s.childRequests.RLock()
	defer s.childRequests.RUnlock()
	running := s.child.Load()
	if running == nil {
		return false
	}
	ctx, cancel := context.WithCancel(request.Context())
	defer cancel()
	connection := ctx.Value(connectionKey{}).(net.Conn)
	defer context.AfterFunc(running.ctx, func() {
		cancel()
		time.AfterFunc(shutdownTimeout, func() { _ = connection.Close() }) // A stalled client must not delay a change of role.
	})()
	running.routes.ServeHTTP(writer, request.WithContext(ctx))
	return true
}

type connectionKey struct{}

func addConnection(ctx context.Context, connection net.Conn) context.Context {
	return context.WithValue(ctx, connectionKey{}, connection)
}

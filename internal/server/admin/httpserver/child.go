package httpserver

import (
	"context"
	"net"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"sitefs/internal/server/admin/api"
)

// child is a running Server that has a Config.Parent.
type child struct {
	ctx    context.Context
	server *Server
}

// childSlot holds at most one child at a time.
type childSlot struct {
	running atomic.Pointer[child]
	// calls is read-locked by each use of the child.
	calls sync.RWMutex
}

// runAsChild answers the parent's requests until ctx ends, and then waits for those in progress.
func (s *Server) runAsChild(ctx context.Context) error {
	slot := &s.config.Parent.child
	if s.config.Parent.hasVolumes() {
		slot = s.config.Parent.volumes[s.config.Volume]
	}
	slot.running.Store(&child{ctx, s})
	<-ctx.Done()
	slot.running.Store(nil)
	slot.calls.Lock()
	defer slot.calls.Unlock()
	return nil
}

func (s *Server) routeRequest(writer http.ResponseWriter, request *http.Request) {
	if strings.HasPrefix(request.URL.Path, api.PairPath) || !s.child.tryChild(writer, request) {
		s.routes.ServeHTTP(writer, request)
	}
}

// callChild reports false if no child is running.
func (slot *childSlot) callChild(call func(*child)) bool {
	if slot.running.Load() == nil { // A child that is stopping holds the lock.
		return false
	}
	slot.calls.RLock()
	defer slot.calls.RUnlock()
	running := slot.running.Load()
	if running != nil {
		call(running)
	}
	return running != nil
}

func (slot *childSlot) tryChild(writer http.ResponseWriter, request *http.Request) (isServed bool) {
	return slot.callChild(func(running *child) {
		ctx, cancel := context.WithCancel(request.Context())
		defer cancel()
		connection := ctx.Value(connectionKey{}).(net.Conn)
		defer context.AfterFunc(running.ctx, func() {
			cancel()
			time.AfterFunc(shutdownTimeout, func() { _ = connection.Close() }) // A stalled client must not delay a change of role.
		})()
		running.server.routeRequest(writer, request.WithContext(ctx))
	})
}

type connectionKey struct{}

func addConnection(ctx context.Context, connection net.Conn) context.Context {
	return context.WithValue(ctx, connectionKey{}, connection)
}

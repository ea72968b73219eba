package files

import (
	"context"
	"time"

	"sitefs/internal/platform"
)

// timer is a pending call of startTimer. A callback may still run after stop, so it checks that its timer is current.
type timer struct{ stop context.CancelFunc }

// startTimer calls callback after timeout, unless the server is closed by then.
func (s *Server) startTimer(timeout time.Duration, callback func()) *timer {
	ctx, stop := s.runtime.WithCancel(s.lifetime)
	s.runtime.Go(func() {
		defer stop()
		if platform.Sleep(ctx, s.runtime, timeout) == nil {
			callback()
		}
	})
	return &timer{stop}
}

// broadcastAt wakes the requests that wait for n at deadline.
func (s *Server) broadcastAt(n *node, deadline time.Time) {
	s.startTimer(deadline.Sub(s.runtime.Now()), func() {
		n.mu.Lock()
		defer n.mu.Unlock()
		n.broadcast()
	})
}

// waitUntil blocks until condition holds, ctx ends or timeout has passed. It calls condition with n.mu held.
func (s *Server) waitUntil(ctx context.Context, n *node, timeout time.Duration, condition func() bool) {
	ctx, cancel := s.runtime.WithTimeout(ctx, timeout)
	defer cancel()
	for ctx.Err() == nil {
		n.mu.Lock()
		isSatisfied, changed := condition(), n.getChangeSignal()
		n.mu.Unlock()
		if isSatisfied {
			return
		}
		_ = changed.Wait(ctx) // The loop checks ctx.
	}
}

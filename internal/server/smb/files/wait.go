package files

import (
	"context"

	"sitefs/internal/platform"
	"sitefs/internal/server/smb/wire"
)

// requestWait is a call of Request.wait in progress.
type requestWait struct {
	tree   *Tree
	cancel context.CancelFunc
}

// wait makes the request asynchronous and blocks until signal is set, the request is canceled or its tree is disconnected.
func (r *Request) wait(signal platform.Event) wire.Status {
	ctx, status := r.Exchange.GoAsync()
	if status != wire.StatusSuccess {
		return status
	}
	s := r.Tree.session
	ctx, cancel := s.server.runtime.WithCancel(ctx)
	defer cancel()
	s.mu.Lock()
	element := s.waits.PushBack(requestWait{r.Tree, cancel})
	if _, isConnected := s.trees[r.Tree]; !isConnected {
		cancel()
	}
	s.mu.Unlock()
	err := signal.Wait(ctx)
	s.mu.Lock()
	defer s.mu.Unlock()
	s.waits.Remove(element)
	switch _, isConnected := s.trees[r.Tree]; {
	case err == nil:
		return wire.StatusSuccess
	case !isConnected:
		return wire.StatusNetworkNameDeleted
	}
	return wire.StatusCancelled
}

// cancelWaits follows the removal of tree from trees, or of all trees if it is nil. The caller holds mu.
func (s *Session) cancelWaits(tree *Tree) {
	for element := s.waits.Front(); element != nil; element = element.Next() {
		if wait := element.Value.(requestWait); tree == nil || wait.tree == tree {
			wait.cancel()
		}
	}
}

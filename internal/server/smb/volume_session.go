package smb

import (
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"sitefs/internal/filesystem/security"
	"sitefs/internal/server/smb/files"
	"sitefs/internal/server/smb/wire"
)

// A session uses a volume from its first TREE_CONNECT there, and a tree reaches its volume through a binding.
//
// Invariant: a client never keeps a handle or a lease that the server has forgotten. When a volume detaches or a share
// changes, an idle tree only loses its binding, and its next request binds it again. A tree with a handle or a request
// costs the client its connection, which is the one way to make every client drop its caches and reclaim its handles.

// treeBinding connects a tree to an attached volume.
type treeBinding struct {
	volume *Volume
	files  *files.Tree
	// requestCount counts the requests that use the binding. It rises only under session.mu.
	requestCount atomic.Int32
}

// waitForVolume returns the attached volume of share.
func (x *exchange) waitForVolume(share Share) (*Volume, wire.Status) {
	c := x.connection
	for {
		routes := c.server.routes.Load()
		volume := routes.volumes[share.Volume]
		switch {
		case !routes.hasShare(share):
			return nil, wire.StatusNetworkNameDeleted
		case volume != nil:
			return volume, wire.StatusSuccess
		case !time.Now().Before(routes.attachDeadline) || c.openContext.Err() != nil:
			return nil, wire.StatusDeviceNotReady
		}
		x.PrepareToBlock()
		select {
		case <-routes.replaced:
		case <-time.After(time.Until(routes.attachDeadline)):
		case <-c.openContext.Done():
		}
	}
}

// bindTree gives t, which is in the session's table, a binding that the caller holds one request count of.
// It keeps x.mu, because the interim reply that would follow a wait has no field for a tree ID.
func (x *exchange) bindTree(t *tree) (binding *treeBinding, maximalAccess uint32, status wire.Status) {
	volume, status := x.waitForVolume(t.share)
	if status != wire.StatusSuccess {
		return nil, 0, status
	}
	if x.connection.server.routes.Load().hasSeveralVolumes {
		x.PrepareToBlock()
	}
	<-volume.restored
	if volume.waitUntilCurrent(x.connection.context) != nil {
		return nil, 0, wire.StatusDeviceNotReady
	}
	status = wire.StatusDeviceNotReady
	volume.callIfOpen(func() { binding, maximalAccess, status = x.session.connectVolume(t, volume) })
	return binding, maximalAccess, status
}

// connectVolume is bindTree within the gate of volume.
func (s *session) connectVolume(t *tree, volume *Volume) (*treeBinding, uint32, wire.Status) {
	state, status := s.addVolumeSession(volume)
	if status != wire.StatusSuccess {
		return nil, 0, status
	}
	connected, maximalAccess, status := state.ConnectTree(files.Share{Name: t.share.Name, Path: t.share.Path, ReadOnly: t.share.ReadOnly, HideUnreadable: t.share.HideUnreadable})
	if status != wire.StatusSuccess {
		return nil, 0, status
	}
	binding, status := s.setBinding(t, &treeBinding{volume: volume, files: connected})
	if binding == nil || binding.files != connected {
		connected.Disconnect()
	}
	return binding, maximalAccess, status
}

// setBinding returns the binding of t, which is that of a concurrent request if there was one.
func (s *session) setBinding(t *tree, binding *treeBinding) (*treeBinding, wire.Status) {
	s.mu.Lock()
	defer s.mu.Unlock()
	// The routes change before unbindTrees runs, so either that sees this binding or this sees the change.
	switch routes := s.server.routes.Load(); {
	case t.isDisconnected || !routes.hasShare(t.share):
		return nil, wire.StatusNetworkNameDeleted
	case routes.volumes[t.share.Volume] != binding.volume:
		return nil, wire.StatusDeviceNotReady
	case t.binding == nil:
		t.binding = binding
	}
	t.binding.requestCount.Add(1)
	return t.binding, wire.StatusSuccess
}

// addVolumeSession returns the session's state in volume, and creates it at the first call.
func (s *session) addVolumeSession(volume *Volume) (*files.Session, wire.Status) {
	isBlocked := func() bool { return volume.config.IsBlocked(s.logon.Load().token) }
	state := s.findVolumeSession(volume)
	switch {
	case isBlocked():
		return nil, wire.StatusAccessDenied
	case state != nil:
		return state, wire.StatusSuccess
	}
	state = volume.files.NewSession(s.identity)
	s.mu.Lock()
	status, existing := wire.StatusSuccess, s.volumes[volume]
	switch {
	case existing != nil: // That of a concurrent request.
	case s.hasEnded:
		status = wire.StatusUserSessionDeleted
	case isBlocked(): // A concurrent EndBlockedSessions may have missed the session.
		status = wire.StatusAccessDenied
	case s.server.routes.Load().volumes[volume.config.Name] != volume:
		status = wire.StatusDeviceNotReady
	case len(s.volumes) > 0 && !s.memory.Add(volumeSessionBytes): // The first is a part of sessionBytes.
		status = wire.StatusInsufficientResources
	default:
		s.volumes[volume] = state
		s.hasSeveralVolumes.Store(len(s.volumes) > 1)
	}
	s.mu.Unlock()
	if existing == nil && status == wire.StatusSuccess {
		return state, status
	}
	state.End(files.EndLogoff)
	return existing, status
}

func (s *session) findVolumeSession(volume *Volume) *files.Session {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.volumes[volume]
}

func (s *session) removeVolumeSession(volume *Volume) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if delete(s.volumes, volume); len(s.volumes) > 0 && !s.hasEnded {
		s.memory.Add(-volumeSessionBytes)
	}
	s.hasSeveralVolumes.Store(len(s.volumes) > 1)
}

func (s *session) listVolumeSessions() map[*Volume]*files.Session {
	s.mu.Lock()
	defer s.mu.Unlock()
	return maps.Clone(s.volumes)
}

// visitVolumes calls visit for the session's state in each open volume, in parallel so that no volume waits for another.
func (s *session) visitVolumes(visit func(*files.Session)) {
	var group sync.WaitGroup
	for volume, state := range s.listVolumeSessions() {
		group.Go(func() { volume.callIfOpen(func() { visit(state) }) })
	}
	group.Wait()
}

// unbindTrees removes the bindings of the bound trees that isSelected accepts. If one of them is in use,
// it removes none and returns the connections that the caller must drop.
func (s *session) unbindTrees(isSelected func(*tree) bool) []*connection {
	s.mu.Lock()
	selected := slices.DeleteFunc(slices.Collect(maps.Values(s.trees)), func(t *tree) bool { return t.binding == nil || !isSelected(t) })
	if slices.ContainsFunc(selected, func(t *tree) bool { return t.binding.requestCount.Load() > 0 || t.binding.files.HasOpens() }) {
		defer s.mu.Unlock()
		return slices.Clone(s.connections)
	}
	var removed []*treeBinding
	for _, t := range selected {
		removed, t.binding = append(removed, t.binding), nil
	}
	s.mu.Unlock()
	for _, binding := range removed {
		binding.files.Disconnect()
	}
	return nil
}

// callVolume is callFiles for a handler that uses volume.
func (x *exchange) callVolume(volume *Volume, handler func(*files.Request) wire.Status) wire.Status {
	if x.fatalError = volume.waitUntilCurrent(x.connection.context); x.fatalError != nil {
		return wire.StatusDeviceNotReady
	}
	if !volume.gate.TryRLock() {
		return wire.StatusDeviceNotReady
	}
	defer volume.gate.RUnlock()
	x.volume = volume
	defer x.rejoinPipeline()
	return x.callFiles(handler)
}

// acknowledgeLeaseBreak goes to the volume that is breaking the lease. The request names no tree (MS-SMB2 2.2.24.2).
func (x *exchange) acknowledgeLeaseBreak() wire.Status {
	status := wire.StatusObjectNameNotFound
	for volume, state := range x.session.listVolumeSessions() {
		if !state.HasAcknowledgedLease(&x.request) {
			continue
		}
		// UNSUCCESSFUL is the answer for a lease without a break. A client may use its key in another volume too.
		if status = x.callVolume(volume, state.AcknowledgeLeaseBreak); status != wire.StatusUnsuccessful {
			break
		}
	}
	return status
}

// recordRefusal fails the save that the request is a part of, in whichever volume has its handle.
func (x *exchange) recordRefusal(owner *session, status wire.Status) {
	x.callFiles(func(request *files.Request) wire.Status {
		for volume, state := range owner.listVolumeSessions() {
			volume.callIfOpen(func() { state.RecordRefusal(request, status) })
		}
		return status
	})
}

// copiesFromOtherVolume reports whether the request is a server-side copy whose source is not in target.
func (x *exchange) copiesFromOtherVolume(target *Volume) bool {
	for volume, state := range x.session.listVolumeSessions() {
		if volume != target && state.HasCopySource(&x.request) {
			return true
		}
	}
	return false
}

// isBlocked reports whether every attached volume blocks the user, who may then not log on.
func (s *Server) isBlocked(token *security.Token) bool {
	volumes := s.routes.Load().volumes
	for _, volume := range volumes {
		if !volume.config.IsBlocked(token) {
			return false
		}
	}
	return len(volumes) > 0
}

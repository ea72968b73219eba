package smb

import (
	"strings"

	"sitefs/internal/filesystem/security"
	"sitefs/internal/server/smb/quota"
	"sitefs/internal/server/smb/wire"
)

// Fields of the TREE_CONNECT response (MS-SMB2 2.2.10).
const (
	shareTypeDisk = 1
	shareTypePipe = 2

	// shareFlagNoCaching disables Offline Files, whose later upload would bypass the base-version records.
	shareFlagNoCaching = 0x0030
	// shareFlagAccessBased keeps a client from answering one user with the cached listing of another.
	shareFlagAccessBased = 0x0800
	shareFlagEncryptData = 0x8000

	shareCapabilityContinuousAvailability = 0x10
)

// tree is a session's connection to a disk share (share is set) or to IPC$ (pipes is set).
type tree struct {
	share Share
	pipes *pipeTable
	// memory includes the pipes.
	memory quota.Reservation
	// binding and isDisconnected are guarded by session.mu.
	binding        *treeBinding
	isDisconnected bool
}

// findTree returns the tree and its binding, either of which may be nil. The caller holds one request count of the binding.
func (s *session) findTree(id uint32) (*tree, *treeBinding) {
	s.mu.Lock()
	defer s.mu.Unlock()
	found := s.trees[id]
	if found == nil || found.binding == nil {
		return found, nil
	}
	found.binding.requestCount.Add(1)
	return found, found.binding
}

// removeTree aborts the handles of a tree, and reports whether it existed.
func (s *session) removeTree(id uint32) bool {
	s.mu.Lock()
	removed := s.trees[id]
	if removed == nil {
		s.mu.Unlock()
		return false
	}
	delete(s.trees, id)
	binding := removed.binding
	removed.binding, removed.isDisconnected = nil, true
	s.mu.Unlock()
	removed.memory.Release()
	if binding != nil {
		binding.volume.callIfOpen(binding.files.Disconnect)
	}
	return true
}

func (s *session) addTree(added *tree) (uint32, wire.Status) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.hasEnded {
		return 0, wire.StatusUserSessionDeleted
	}
	if len(s.trees) >= maxTreesPerSession || s.lastTreeID == ^uint32(0)-1 || !added.memory.Add(treeBytes) {
		return 0, wire.StatusInsufficientResources
	}
	s.lastTreeID++
	s.trees[s.lastTreeID] = added
	return s.lastTreeID, wire.StatusSuccess
}

// parseShareName returns the last component of the request's \\server\share path.
func (x *exchange) parseShareName() (string, bool) {
	body := x.getBody()
	encoded, isInRange := wire.Slice(x.current.message, wire.Uint16(body, 4), wire.Uint16(body, 6))
	path, isText := wire.DecodeUTF16(encoded)
	if remainder, hasServer := strings.CutPrefix(path, `\\`); hasServer {
		_, path, _ = strings.Cut(remainder, `\`)
	}
	return strings.TrimRight(path, "\x00"), isInRange && isText
}

func (x *exchange) connectTree() wire.Status {
	name, ok := x.parseShareName()
	if !ok {
		return wire.StatusInvalidParameter
	}
	isProtected := x.signer != nil || x.cipher != nil
	if x.connection.negotiated.dialect == wire.Dialect311 && !isProtected {
		return wire.StatusAccessDenied
	}
	connected := &tree{memory: quota.Reservation{Account: x.session.memory.Account}}
	shareType, flags, maximalAccess := uint16(shareTypeDisk), uint32(shareFlagNoCaching), uint32(security.FileAllAccess)
	switch share := findShare(x.connection.server.routes.Load().shares, name); {
	case strings.EqualFold(name, pipeShareName):
		shareType, connected.pipes = shareTypePipe, newPipeTable(&connected.memory)
	case share == nil:
		return wire.StatusBadNetworkName
	case share.RequireEncryption && x.session.cipher == nil:
		return wire.StatusAccessDenied
	default:
		if connected.share = *share; share.RequireEncryption {
			flags |= shareFlagEncryptData
		}
		if share.HideUnreadable {
			flags |= shareFlagAccessBased
		}
	}
	treeID, status := x.session.addTree(connected)
	if status != wire.StatusSuccess {
		return status
	}
	if connected.pipes == nil {
		var binding *treeBinding
		if binding, maximalAccess, status = x.bindTree(connected); status != wire.StatusSuccess {
			x.session.removeTree(treeID)
			return status
		}
		binding.requestCount.Add(-1)
	}
	x.treeID = treeID
	x.chain.treeID = x.treeID
	reply := wire.AppendUint32(wire.AppendUint16(wire.AppendUint16(x.request.Reply, 16), shareType), flags)
	var capabilities uint32
	if connected.pipes == nil && x.connection.negotiated.capabilities&capabilityPersistentHandles != 0 {
		capabilities = shareCapabilityContinuousAvailability
	}
	x.request.Reply = wire.AppendUint32(wire.AppendUint32(reply, capabilities), maximalAccess)
	return wire.StatusSuccess
}

func (x *exchange) disconnectTree() wire.Status {
	x.PrepareToBlock()
	if !x.session.removeTree(x.treeID) {
		return wire.StatusNetworkNameDeleted
	}
	return x.replyEmpty()
}

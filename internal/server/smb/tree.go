package smb

import (
	"strings"

	"sitefs/internal/filesystem/security"
	"sitefs/internal/server/smb/files"
	"sitefs/internal/server/smb/quota"
	"sitefs/internal/server/smb/wire"
)

// Fields of the TREE_CONNECT response (MS-SMB2 2.2.10).
const (
	shareTypeDisk = 1
	shareTypePipe = 2

	// shareFlagNoCaching disables Offline Files, whose later upload would bypass the base-version records.
	shareFlagNoCaching   = 0x0030
	shareFlagEncryptData = 0x8000

	shareCapabilityContinuousAvailability = 0x10
)

// tree is a session's connection to a disk share (files is set) or to IPC$ (pipes is set).
type tree struct {
	files              *files.Tree
	pipes              *pipeTable
	requiresEncryption bool
	// memory includes the pipes.
	memory quota.Reservation
}

func (t *tree) disconnect() {
	t.memory.Release()
	if t.files != nil {
		t.files.Disconnect()
	}
}

func (s *session) findTree(id uint32) *tree {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.trees[id]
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
	var status wire.Status
	switch share := x.connection.server.config.findShare(name); {
	case strings.EqualFold(name, pipeShareName):
		shareType, connected.pipes = shareTypePipe, newPipeTable(&connected.memory)
	case share == nil:
		return wire.StatusBadNetworkName
	case share.RequireEncryption && x.session.cipher == nil:
		return wire.StatusAccessDenied
	default:
		connected.files, maximalAccess, status = x.session.files.ConnectTree(files.Share{Name: share.Name, Path: share.Path, ReadOnly: share.ReadOnly})
		if status != wire.StatusSuccess {
			return status
		}
		if connected.requiresEncryption = share.RequireEncryption; connected.requiresEncryption {
			flags |= shareFlagEncryptData
		}
	}
	if x.treeID, status = x.session.addTree(connected); status != wire.StatusSuccess {
		connected.disconnect()
		return status
	}
	x.chain.treeID = x.treeID
	reply := wire.AppendUint32(wire.AppendUint16(wire.AppendUint16(x.request.Reply, 16), shareType), flags)
	var capabilities uint32
	if connected.files != nil && x.connection.negotiated.capabilities&capabilityPersistentHandles != 0 {
		capabilities = shareCapabilityContinuousAvailability
	}
	x.request.Reply = wire.AppendUint32(wire.AppendUint32(reply, capabilities), maximalAccess)
	return wire.StatusSuccess
}

func (x *exchange) disconnectTree() wire.Status {
	x.session.mu.Lock()
	removed := x.session.trees[x.treeID]
	delete(x.session.trees, x.treeID)
	x.session.mu.Unlock()
	if removed == nil {
		return wire.StatusNetworkNameDeleted
	}
	x.PrepareToBlock()
	removed.disconnect()
	return x.replyEmpty()
}

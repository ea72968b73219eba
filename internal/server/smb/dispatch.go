package smb

import (
	"sitefs/internal/server/smb/files"
	"sitefs/internal/server/smb/smbcrypto"
	"sitefs/internal/server/smb/wire"
)

// structureSizes holds the StructureSize of each request. An odd size counts one byte of the variable part.
var structureSizes = [wire.CommandCount]uint16{
	wire.CommandNegotiate: 36, wire.CommandSessionSetup: 25, wire.CommandLogoff: 4, wire.CommandTreeConnect: 9,
	wire.CommandTreeDisconnect: 4, wire.CommandCreate: 57, wire.CommandClose: 24, wire.CommandFlush: 24,
	wire.CommandRead: 49, wire.CommandWrite: 49, wire.CommandLock: 48, wire.CommandIoctl: 57, wire.CommandCancel: 4,
	wire.CommandEcho: 4, wire.CommandQueryDirectory: 33, wire.CommandChangeNotify: 32, wire.CommandQueryInfo: 41,
	wire.CommandSetInfo: 33, wire.CommandOplockBreak: 24,
}

const leaseAcknowledgementSize = 36

func (x *exchange) getBody() []byte { return x.current.message[wire.HeaderSize:] }

// dispatch checks the current member (MS-SMB2 3.3.5.2) and runs its handler.
func (x *exchange) dispatch() wire.Status {
	c, header := x.connection, &x.current.header
	isOrphan := header.Flags&wire.FlagRelated != 0 && x.chain.sessionID == 0
	status := x.verifySession()
	x.waitForPredecessor()
	if isOrphan {
		return wire.StatusInvalidParameter
	}
	if status != wire.StatusSuccess {
		x.chain.sessionID = 0
		x.recordUnverifiedRequest(status)
		return status
	}
	x.chain.sessionID, x.chain.treeID = x.sessionID, x.treeID
	if header.Command >= wire.CommandCount {
		c.server.counters.countUnknown("command " + header.Command.String())
		return wire.StatusInvalidParameter
	}
	c.server.counters.requests[header.Command].Add(1)
	if !hasValidStructure(header.Command, x.getBody()) {
		return wire.StatusInvalidParameter
	}
	switch header.Command {
	case wire.CommandNegotiate:
		return x.negotiate()
	case wire.CommandSessionSetup:
		return x.setUpSession()
	case wire.CommandEcho:
		return x.replyEmpty()
	case wire.CommandCancel:
		c.cancelRequest(header)
		return wire.StatusSuccess
	case wire.CommandLogoff:
		x.PrepareToBlock()
		x.session.end(files.EndLogoff)
		return x.replyEmpty()
	}
	return x.dispatchInSession()
}

func hasValidStructure(command wire.Command, body []byte) bool {
	if len(body) < 2 {
		return false
	}
	size := wire.Uint16(body, 0)
	isExpected := size == structureSizes[command] || command == wire.CommandOplockBreak && size == leaseAcknowledgementSize
	return isExpected && len(body) >= int(size&^1)
}

// verifySession finds the member's session and checks its signature or encryption. It leaves
// x.session nil for a command that needs none.
func (x *exchange) verifySession() wire.Status {
	header := &x.current.header
	isSigned := header.Flags&wire.FlagSigned != 0
	channel, exists := x.connection.findChannel(x.sessionID)
	switch {
	case header.Command == wire.CommandNegotiate && isSigned:
		return wire.StatusInvalidParameter
	case !exists:
		switch header.Command {
		case wire.CommandNegotiate, wire.CommandSessionSetup, wire.CommandEcho, wire.CommandCancel:
			return wire.StatusSuccess
		}
		return wire.StatusUserSessionDeleted
	case x.cipher != nil:
		if x.sessionID != x.encryptedSessionID {
			return wire.StatusAccessDenied
		}
	case isSigned:
		if !x.verifySignature(channel.signer) {
			x.connection.server.counters.protocolErrors.Add(1)
			return wire.StatusAccessDenied
		}
	case channel.session.requiresSigning && header.Command != wire.CommandEcho && header.Command != wire.CommandCancel:
		return wire.StatusAccessDenied
	}
	x.session = channel.session
	return wire.StatusSuccess
}

// verifySignature makes signer sign the reply only if the request is authentic. Signing for anyone
// who asks would let them choose GMAC nonces.
func (x *exchange) verifySignature(signer *smbcrypto.Signer) bool {
	if !signer.Verify(x.current.message) {
		return false
	}
	x.signer = signer
	return true
}

func (x *exchange) dispatchInSession() wire.Status {
	c, command, body := x.connection, x.current.header.Command, x.getBody()
	logon := x.session.logon.Load()
	x.request.Context, x.request.Exchange, x.request.Token = c.context, x, logon.token
	x.request.Command, x.request.Message = command, x.current.message
	x.request.IsRelated, x.request.FileID = x.chain.hasFileID, x.chain.fileID
	if logon.hasExpired() && !isAllowedAfterExpiry(command, body) {
		return x.refuseRequest(wire.StatusNetworkSessionExpired)
	}
	switch {
	case command == wire.CommandTreeConnect:
		return x.connectTree()
	case command == wire.CommandOplockBreak && wire.Uint16(body, 0) == leaseAcknowledgementSize:
		return x.callFiles(x.session.files.AcknowledgeLeaseBreak)
	}
	tree := x.session.findTree(x.treeID)
	switch {
	case tree == nil:
		return wire.StatusNetworkNameDeleted
	case tree.requiresEncryption && x.cipher == nil:
		return wire.StatusAccessDenied
	case command == wire.CommandTreeDisconnect:
		return x.disconnectTree()
	case command != wire.CommandCreate && x.chain.createStatus != wire.StatusSuccess:
		return x.chain.createStatus
	}
	requestSize, replySize := measurePayload(command, body)
	if max(requestSize, replySize) > uint64(c.getCreditCharge(&x.current.header))*creditSize {
		return x.refuseRequest(wire.StatusInvalidParameter)
	}
	if !x.reserveLargeReply(command, int(min(replySize, maxPayloadSize))) {
		return wire.StatusInsufficientResources
	}
	status := x.dispatchOnTree(tree)
	x.chain.fileID, x.chain.hasFileID = x.request.FileID, x.request.FileID != wire.FileID{}
	return status
}

// refuseRequest returns status, and fails the save that the request is a part of.
func (x *exchange) refuseRequest(status wire.Status) wire.Status {
	if !isModifying(x.request.Command) {
		return status
	}
	return x.callFiles(func(request *files.Request) wire.Status {
		x.session.files.RecordRefusal(request, status)
		return status
	})
}

// recordUnverifiedRequest fails the save of a request whose signature was refused with status.
func (x *exchange) recordUnverifiedRequest(status wire.Status) {
	command := x.current.header.Command
	channel, exists := x.connection.findChannel(x.sessionID)
	if status != wire.StatusAccessDenied || !exists || !isModifying(command) || !hasValidStructure(command, x.getBody()) {
		return
	}
	x.request.Exchange, x.request.Command, x.request.Message = x, command, x.current.message
	x.request.IsRelated, x.request.FileID = x.chain.hasFileID, x.chain.fileID
	x.callFiles(func(request *files.Request) wire.Status {
		channel.session.files.RecordRefusal(request, wire.StatusUnexpectedNetworkError)
		return status
	})
}

// isAllowedAfterExpiry lets an expired session release what it holds (MS-SMB2 3.3.5.2.9).
func isAllowedAfterExpiry(command wire.Command, body []byte) bool {
	const firstLockFlagsOffset, flagUnlock = 40, 0x4
	return command == wire.CommandClose || command == wire.CommandLock && wire.Uint32(body, firstLockFlagsOffset)&flagUnlock != 0
}

func (x *exchange) reserveLargeReply(command wire.Command, replySize int) bool {
	const fixedPartSize = 16
	switch command {
	case wire.CommandRead:
		return x.reserveReply(fixedPartSize + min(replySize, maxTransferSize))
	case wire.CommandQueryDirectory:
		return x.reserveReply(fixedPartSize + min(replySize, files.MaxListingSize))
	}
	return true
}

func (x *exchange) dispatchOnTree(tree *tree) wire.Status {
	header := &x.current.header
	if header.Command == wire.CommandIoctl {
		if status, isHandled := x.executeConnectionIoctl(); isHandled {
			return status
		}
	}
	if tree.pipes != nil {
		return x.executePipeCommand(tree.pipes)
	}
	if x.session.isMultichannel.Load() && isModifying(header.Command) {
		sequence := uint16(header.Status)
		if !x.session.sequencer.begin(sequence, header.Flags&wire.FlagReplay != 0) {
			return wire.StatusFileNotAvailable
		}
		defer x.session.sequencer.finish(sequence)
	}
	x.request.Tree = tree.files
	return x.callFiles(x.connection.server.files.Execute)
}

// callFiles runs a handler of package files without x.mu, so that an interim reply can be sent meanwhile.
func (x *exchange) callFiles(handler func(*files.Request) wire.Status) (status wire.Status) {
	x.mu.Unlock()
	defer func() {
		x.mu.Lock()
		const oplockLevelOffset = 2
		isGrant := x.request.Command == wire.CommandCreate || x.request.Command == wire.CommandOplockBreak
		if isGrant && status == wire.StatusSuccess && len(x.request.Reply) > oplockLevelOffset &&
			(x.request.Command == wire.CommandOplockBreak || x.request.Reply[oplockLevelOffset] != 0) {
			x.isGranting = true
			x.HoldBreaks()
		}
	}()
	return handler(&x.request)
}

package smb

import (
	"net"

	"sitefs/internal/server/smb/smbcrypto"
	"sitefs/internal/server/smb/wire"
)

// errorBody is the SMB2 ERROR response without error data.
const errorBody = "\x09\x00\x00\x00\x00\x00\x00\x00\x00"

// emptyBody is the response of the commands that return nothing.
const emptyBody = "\x04\x00\x00\x00"

const (
	// minReplyCapacity holds the body of most replies.
	minReplyCapacity = 768
	// replyTrailerSize is the space after a body for padding and the encryption tag.
	replyTrailerSize = 8 + smbcrypto.TransformSlack
)

// pendingReply is an encoded reply in exchange.output. It is signed when it is sent, because the
// signature covers NextCommand.
type pendingReply struct {
	offset    int
	signer    *smbcrypto.Signer
	onEncoded func(message []byte)
}

// reserveReply points x.request.Reply at the output buffer, so that a body of up to bodySize bytes is
// written in place. A compound whose replies outgrow one frame is answered in several. It reports false,
// and sets fatalError, if the connection closed during the wait for a buffer.
func (x *exchange) reserveReply(bodySize int) bool {
	size := wire.HeaderSize + max(bodySize, minReplyCapacity) + replyTrailerSize
	if len(x.output)+size > maxFrameSize {
		x.flushReplies()
	}
	usedSize := framePrefixSize
	if len(x.replies) > 0 {
		usedSize = len(x.output)
	}
	if usedSize+size > cap(x.output) {
		buffer := x.acquireBuffer(usedSize + size)
		if buffer == nil {
			x.fatalError = net.ErrClosed
			return false
		}
		copy(*buffer, x.output[:min(usedSize, len(x.output))])
		x.connection.server.buffers.put(x.outputBuffer)
		x.outputBuffer, x.output = buffer, *buffer
	}
	x.output = x.output[:usedSize]
	bodyOffset := usedSize + wire.HeaderSize
	x.request.Reply = x.output[bodyOffset : bodyOffset : cap(x.output)-replyTrailerSize]
	return true
}

// buildReplyHeader grants credits, unless the interim reply already did.
func (x *exchange) buildReplyHeader(status wire.Status) wire.Header {
	c, request := x.connection, &x.current.header
	header := wire.Header{
		CreditCharge: request.CreditCharge, Status: status, Command: request.Command,
		Flags:     wire.FlagResponse | request.Flags&(wire.FlagRelated|wire.FlagPriority),
		MessageID: request.MessageID, ProcessID: request.ProcessID, TreeID: x.treeID, SessionID: x.sessionID,
	}
	if x.isAsync {
		header.Flags, header.AsyncID = header.Flags|wire.FlagAsync, request.MessageID
		return header
	}
	requested := uint16(1)
	if c.isAuthenticated.Load() {
		requested = max(request.Credits, c.getCreditCharge(request))
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	header.Credits = c.credits.grant(requested)
	return header
}

// appendReply completes the current member's reply, whose body is x.request.Reply.
func (x *exchange) appendReply(status wire.Status) {
	body := x.request.Reply
	if len(body) == 0 {
		body = append(body, errorBody...)
	}
	if &body[0] != &x.output[:cap(x.output)][len(x.output)+wire.HeaderSize] { // The handler outgrew the buffer.
		if !x.reserveReply(len(body)) {
			return
		}
		body = append(x.request.Reply, body...)
	}
	header, offset := x.buildReplyHeader(status), len(x.output)
	if len(x.replies) == 0 && x.current != &x.members[0] {
		header.Flags &^= wire.FlagRelated // The compound's reply was split before this member.
	}
	x.output = x.output[:offset+wire.HeaderSize+len(body)]
	header.Encode(x.output[offset:])
	if status.IsError() && x.signer == nil && x.cipher == nil {
		// No key is known to be shared. Clients report such a status only if the reply echoes the signature.
		x.output[offset+wire.OffsetFlags] |= byte(x.current.header.Flags & wire.FlagSigned)
		copy(x.output[offset+wire.OffsetSignature:], x.current.message[wire.OffsetSignature:wire.HeaderSize])
	}
	if len(x.members) > 1 {
		x.output = wire.AppendPadding(x.output, 8)
	}
	x.replies = append(x.replies, pendingReply{offset, x.signer, x.onEncoded})
}

// flushReplies sends the finished replies as one frame. It may run while a handler writes the next
// body: the encryption tag overwrites only the space for that reply's header.
func (x *exchange) flushReplies() {
	if len(x.replies) == 0 {
		return
	}
	for index, reply := range x.replies {
		message := x.output[reply.offset:]
		if index+1 < len(x.replies) {
			message = message[:x.replies[index+1].offset-reply.offset]
			wire.PutUint32(message, wire.OffsetNextCommand, uint32(len(message)))
		}
		if reply.signer != nil && x.cipher == nil {
			reply.signer.Sign(message)
		}
		if reply.onEncoded != nil {
			reply.onEncoded(message)
		}
	}
	x.connection.send(x.output[x.replies[0].offset-framePrefixSize:], x.cipher, x.bulk)
	clear(x.replies)
	x.replies = x.replies[:0]
	x.releaseBreaks()
}

// replyEmpty completes a command that returns nothing.
func (x *exchange) replyEmpty() wire.Status {
	x.request.Reply = append(x.request.Reply, emptyBody...)
	return wire.StatusSuccess
}

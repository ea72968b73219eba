package rpc

import (
	"fmt"
	"slices"

	"sitefs/internal/filesystem/security"
	"sitefs/internal/server/smb/wire"
)

// Connection-oriented PDU types, flags and fault codes (C706 12.6, MS-RPCE 2.2.2).
const (
	pduRequest              = 0
	pduResponse             = 2
	pduFault                = 3
	pduBind                 = 11
	pduBindAck              = 12
	pduBindNak              = 13
	pduAlterContext         = 14
	pduAlterContextResponse = 15
	pduCancel               = 18
	pduOrphaned             = 19

	flagFirstFragment = 0x01
	flagLastFragment  = 0x02
	flagDidNotExecute = 0x20
	flagObjectUUID    = 0x80

	faultBadStubData      = 0x000006F7
	faultOperationRange   = 0x1C010002
	faultUnknownInterface = 0x1C010003

	littleEndianASCII = 0x10
)

const (
	headerSize        = 16
	requestHeaderSize = 24
	minFragmentSize   = 1024
	maxFragmentSize   = 4280
	// maxRequestSize bounds a reassembled request, and the unread replies beyond which a write fails.
	maxRequestSize = 128 << 10
	maxContexts    = 32

	syntaxSize = 20
	// Transfer syntaxes in wire byte order: NDR 2.0, and the prefix of bind-time feature negotiation.
	syntaxNDR           = "\x04\x5d\x88\x8a\xeb\x1c\xc9\x11\x9f\xe8\x08\x00\x2b\x10\x48\x60\x02\x00\x00\x00"
	syntaxFeaturePrefix = "\x2c\x1c\xb7\x6c\x12\x98\x40\x45"
)

// Pipe is one open message-mode pipe. It is not safe for concurrent use.
type Pipe struct {
	service      *Service
	name         string
	token        *security.Token
	fragmentSize int
	contexts     map[uint16]*endpoint // By presentation context ID.
	isBroken     bool
	partialPDU   []byte
	stub         []byte
	replies      [][]byte
	unreadSize   int
}

// Write consumes bytes from the client and queues the replies. After malformed or oversized input it
// reports false, for good.
func (p *Pipe) Write(data []byte) bool {
	if p.isBroken = p.isBroken || len(data) > maxRequestSize; p.isBroken {
		return false
	}
	p.partialPDU = append(p.partialPDU, data...)
	for len(p.partialPDU) >= headerSize && len(p.partialPDU) >= int(wire.Uint16(p.partialPDU, 8)) {
		size := int(wire.Uint16(p.partialPDU, 8))
		if p.isBroken = size < headerSize || p.unreadSize > maxRequestSize || !p.handlePDU(p.partialPDU[:size]); p.isBroken {
			return false
		}
		p.partialPDU = p.partialPDU[size:]
	}
	p.partialPDU = slices.Concat(p.partialPDU) // Frees the consumed bytes.
	return true
}

// GetBufferedBytes returns the memory of the incomplete request and the unread replies.
func (p *Pipe) GetBufferedBytes() int {
	const replyOverheadBytes = 64
	return cap(p.partialPDU) + cap(p.stub) + p.unreadSize + len(p.replies)*replyOverheadBytes
}

// Disconnect discards the buffers and makes later writes fail.
func (p *Pipe) Disconnect() { *p = Pipe{isBroken: true} }

// Read returns up to limit bytes of the next reply fragment, and whether that fragment has more.
func (p *Pipe) Read(limit int) (data []byte, hasMore bool) {
	if len(p.replies) == 0 {
		return nil, false
	}
	data = p.replies[0]
	if hasMore = len(data) > limit; hasMore {
		data, p.replies[0] = data[:limit], data[limit:]
	} else {
		p.replies = p.replies[1:]
	}
	p.unreadSize -= len(data)
	return data, hasMore
}

func (p *Pipe) handlePDU(pdu []byte) bool {
	if pdu[0] != 5 || pdu[4] != littleEndianASCII {
		return false
	}
	hasAuthentication := wire.Uint16(pdu, 10) != 0
	switch pdu[2] {
	case pduBind:
		if hasAuthentication { // The SMB session already authenticates and signs.
			const reasonAuthenticationType = 8
			p.queueReply(pdu, pduBindNak, flagFirstFragment|flagLastFragment, []byte{reasonAuthenticationType, 0, 1, 5, 0, 0, 0, 0})
			return true
		}
		return p.bind(pdu, pduBindAck, `\PIPE\`+p.name+"\x00")
	case pduAlterContext:
		return p.bind(pdu, pduAlterContextResponse, "")
	case pduRequest:
		return !hasAuthentication && p.handleRequest(pdu)
	}
	return pdu[2] == pduCancel || pdu[2] == pduOrphaned
}

func (p *Pipe) queueReply(request []byte, pduType, flags byte, body []byte) {
	reply := wire.AppendUint32([]byte{5, 0, pduType, flags, littleEndianASCII, 0, 0, 0}, uint32(headerSize+len(body)))
	reply = slices.Concat(reply, request[12:headerSize], body) // With the request's call ID.
	p.replies, p.unreadSize = append(p.replies, reply), p.unreadSize+len(reply)
}

func (p *Pipe) bind(pdu []byte, replyType byte, secondaryAddress string) bool {
	const contextsOffset, contextHeaderSize, associationGroup = 28, 4 + syntaxSize, 1
	if len(pdu) < contextsOffset {
		return false
	}
	if replyType == pduBindAck {
		p.fragmentSize = min(max(int(wire.Uint16(pdu, 18)), minFragmentSize), maxFragmentSize)
	}
	body := wire.AppendUint32(wire.AppendUint16(wire.AppendUint16(nil, uint16(p.fragmentSize)), maxFragmentSize), associationGroup)
	body = append(wire.AppendUint16(body, uint16(len(secondaryAddress))), secondaryAddress...)
	body = wire.AppendUint32(wire.AppendPadding(body, 4), uint32(pdu[24]))
	contexts := pdu[contextsOffset:]
	for range pdu[24] {
		if len(contexts) < contextHeaderSize || len(contexts) < contextHeaderSize+syntaxSize*int(contexts[2]) {
			return false
		}
		size := contextHeaderSize + syntaxSize*int(contexts[2])
		body = p.appendContextResult(body, wire.Uint16(contexts, 0), string(contexts[4:20]), contexts[contextHeaderSize:size])
		contexts = contexts[size:]
	}
	p.queueReply(pdu, replyType, flagFirstFragment|flagLastFragment, body)
	return true
}

func (p *Pipe) appendContextResult(body []byte, contextID uint16, interfaceUUID string, syntaxes []byte) []byte {
	const resultRejected, resultNegotiated = 2, 3
	const reasonInterface, reasonSyntax = 1, 2
	result, reason := uint16(resultRejected), uint16(reasonSyntax)
	endpointIndex := slices.IndexFunc(endpoints, func(candidate *endpoint) bool { return candidate.name == p.name && candidate.uuid == interfaceUUID })
	for syntax := range slices.Chunk(syntaxes, syntaxSize) {
		switch {
		case string(syntax[:len(syntaxFeaturePrefix)]) == syntaxFeaturePrefix:
			result, reason = resultNegotiated, 0 // No optional feature.
		case endpointIndex < 0:
			reason = reasonInterface
		case string(syntax) == syntaxNDR && len(p.contexts) < maxContexts:
			p.contexts[contextID] = endpoints[endpointIndex]
			return append(wire.AppendUint32(body, 0), syntaxNDR...)
		}
	}
	return wire.AppendZeros(wire.AppendUint16(wire.AppendUint16(body, result), reason), syntaxSize)
}

func (p *Pipe) handleRequest(pdu []byte) bool {
	stubOffset := requestHeaderSize
	if pdu[3]&flagObjectUUID != 0 {
		stubOffset += 16
	}
	if pdu[3]&flagFirstFragment != 0 {
		p.stub = nil
	}
	if len(pdu) < stubOffset || len(p.stub)+len(pdu) > maxRequestSize {
		return false
	}
	if p.stub = append(p.stub, pdu[stubOffset:]...); pdu[3]&flagLastFragment == 0 {
		return true
	}
	contextID := wire.Uint16(pdu, 20)
	encodeHeader := func(size int) []byte {
		return wire.AppendUint32(wire.AppendUint32(nil, uint32(size)), uint32(contextID))
	}
	output, fault := p.callOperation(contextID, wire.Uint16(pdu, 22))
	if fault != 0 {
		p.queueReply(pdu, pduFault, flagFirstFragment|flagLastFragment|flagDidNotExecute, wire.AppendUint64(encodeHeader(0), uint64(fault)))
		return true
	}
	for flags := byte(flagFirstFragment); len(output) > 0; flags = 0 {
		size := min(len(output), (p.fragmentSize-requestHeaderSize)&^7)
		if size == len(output) {
			flags |= flagLastFragment
		}
		p.queueReply(pdu, pduResponse, flags, append(encodeHeader(len(output)), output[:size]...))
		output = output[size:]
	}
	return true
}

func (p *Pipe) callOperation(contextID, number uint16) (stub []byte, fault uint32) {
	input, output := &decoder{data: p.stub}, &encoder{}
	p.stub = nil
	if p.contexts[contextID] == nil {
		return nil, faultUnknownInterface
	}
	execute, exists := p.contexts[contextID].operations[number]
	if !exists {
		p.service.config.CountUnknown(fmt.Sprintf("%s operation %d", p.name, number))
		return nil, faultOperationRange
	}
	if execute(p, input, output); input.hasFailed {
		return nil, faultBadStubData
	}
	return output.data, 0
}

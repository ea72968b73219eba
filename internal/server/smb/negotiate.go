package smb

import (
	"bytes"
	"crypto/rand"
	"fmt"
	"slices"
	"time"

	"sitefs/internal/server/smb/files"
	"sitefs/internal/server/smb/smbcrypto"
	"sitefs/internal/server/smb/wire"
)

// Security modes, capabilities and negotiate context types (MS-SMB2 2.2.3).
const (
	signingEnabled  = 0x1
	signingRequired = 0x2

	capabilityLeasing           = 0x02
	capabilityLargeMTU          = 0x04
	capabilityMultichannel      = 0x08
	capabilityPersistentHandles = 0x10
	capabilityEncryption        = 0x40

	contextPreauthIntegrity = 1
	contextEncryption       = 2
	contextSigning          = 8
	contextPOSIX            = 0x100

	hashSHA512 = 1
)

// negotiation is the outcome of NEGOTIATE. It is immutable once the reply is sent.
type negotiation struct {
	dialect            wire.Dialect
	securityMode       uint16
	capabilities       uint32
	cipher             smbcrypto.CipherID
	signing            smbcrypto.SigningAlgorithm
	preauthHash        smbcrypto.PreauthHash
	clientGUID         [16]byte
	clientSecurityMode uint16
	clientCapabilities uint32
	offersPOSIX        bool
}

// getPayloadLimits returns MaxTransactSize, and the value of MaxReadSize and MaxWriteSize.
func (n *negotiation) getPayloadLimits() (transactSize, transferSize uint32) {
	if n.dialect == wire.Dialect202 {
		return creditSize, creditSize
	}
	return maxPayloadSize, maxTransferSize
}

// selectPreferred returns the first of preferences that is among the count 16-bit values of offered.
func selectPreferred[T ~uint16](offered []byte, count uint16, preferences ...T) (selected T, found bool) {
	for _, preference := range preferences {
		for index := range min(int(count), len(offered)/2) {
			if T(wire.Uint16(offered, 2*index)) == preference {
				return preference, true
			}
		}
	}
	return 0, false
}

func selectDialect(offered []byte, count uint16) (wire.Dialect, bool) {
	return selectPreferred(offered, count, wire.Dialect311, wire.Dialect302, wire.Dialect300, wire.Dialect210, wire.Dialect202)
}

// negotiateFromSMB1 answers the SMB1 NEGOTIATE with which a client may open (MS-SMB2 3.3.5.3).
func (c *connection) negotiateFromSMB1(message []byte) error {
	const commandOffset, commandNegotiate, dialectsOffset = 4, 0x72, 35
	c.mu.Lock()
	isFirst := c.credits.consume(0, 1)
	credits := c.credits.grant(1)
	c.mu.Unlock()
	if !isFirst || len(message) < dialectsOffset || message[commandOffset] != commandNegotiate {
		return fmt.Errorf("%w: SMB1 message other than a first NEGOTIATE", errProtocol)
	}
	result := &negotiation{securityMode: c.server.selectSecurityMode()}
	switch dialects := message[dialectsOffset:]; {
	case bytes.Contains(dialects, []byte("\x02SMB 2.???\x00")):
		result.dialect, result.capabilities = wire.DialectWildcard, capabilityLeasing|capabilityLargeMTU
	case bytes.Contains(dialects, []byte("\x02SMB 2.002\x00")):
		result.dialect, c.negotiated = wire.Dialect202, result
	default:
		return fmt.Errorf("%w: the client offers only SMB1", errProtocol)
	}
	header := wire.Header{Command: wire.CommandNegotiate, Credits: credits, Flags: wire.FlagResponse}
	c.send(encodeFrame(header, c.server.appendNegotiateResponse(nil, result, nil)), nil, bulkPermit{})
	return nil
}

func (x *exchange) negotiate() wire.Status {
	const dialectsOffset = 36
	c, body := x.connection, x.getBody()
	dialectCount := wire.Uint16(body, 2)
	if dialectCount == 0 || len(body) < dialectsOffset+2*int(dialectCount) {
		return wire.StatusInvalidParameter
	}
	dialect, isSupported := selectDialect(body[dialectsOffset:], dialectCount)
	if !isSupported {
		return wire.StatusNotSupported
	}
	result := &negotiation{
		dialect: dialect, clientSecurityMode: wire.Uint16(body, 4), clientCapabilities: wire.Uint32(body, 8), clientGUID: [16]byte(body[12:]),
		securityMode: c.server.selectSecurityMode(),
	}
	if dialect >= wire.Dialect210 {
		result.capabilities = capabilityLeasing | capabilityLargeMTU
	}
	if dialect >= wire.Dialect300 {
		result.signing = smbcrypto.SigningCMAC
	}
	var contexts [][]byte
	if dialect == wire.Dialect311 {
		var status wire.Status
		if contexts, status = x.negotiateContexts(result); status != wire.StatusSuccess {
			return status
		}
		result.preauthHash.Update(x.current.message)
		x.onEncoded = result.preauthHash.Update
	} else if dialect >= wire.Dialect300 && result.clientCapabilities&capabilityEncryption != 0 {
		result.capabilities |= capabilityEncryption
		result.cipher = smbcrypto.CipherAES128CCM
	}
	if result.signing != smbcrypto.SigningGMAC && dialect >= wire.Dialect300 { // See verifyBinding.
		result.capabilities |= result.clientCapabilities & capabilityMultichannel
	}
	if (files.Identity{OffersPOSIX: result.offersPOSIX}).GetsPersistentHandles() {
		result.capabilities |= result.clientCapabilities & capabilityPersistentHandles
	}
	c.negotiated = result
	x.request.Reply = c.server.appendNegotiateResponse(x.request.Reply, result, contexts)
	return wire.StatusSuccess
}

// negotiateContexts selects the SMB 3.1.1 algorithms and returns the encoded response contexts.
func (x *exchange) negotiateContexts(result *negotiation) (contexts [][]byte, status wire.Status) {
	const contextHeaderSize = 8
	message, body := x.current.message, x.getBody()
	offset := wire.Uint32(body, 28)
	var seen []uint16
	for range wire.Uint16(body, 32) {
		header, hasHeader := wire.Slice(message, offset, contextHeaderSize)
		if !hasHeader {
			return nil, wire.StatusInvalidParameter
		}
		contextType := wire.Uint16(header, 0)
		data, hasData := wire.Slice(message, offset+contextHeaderSize, uint32(wire.Uint16(header, 2)))
		if !hasData || slices.Contains(seen, contextType) {
			return nil, wire.StatusInvalidParameter
		}
		offset = uint32(wire.Align(int(offset)+contextHeaderSize+len(data), 8))
		result.offersPOSIX = result.offersPOSIX || contextType == contextPOSIX
		if contextType != contextPreauthIntegrity && contextType != contextEncryption && contextType != contextSigning {
			if contextType > contextSigning {
				x.connection.server.counters.countUnknown(fmt.Sprintf("negotiate context 0x%04X", contextType))
			}
			continue
		}
		response, status := result.selectAlgorithm(contextType, data)
		if status != wire.StatusSuccess {
			return nil, status
		}
		seen = append(seen, contextType)
		encoded := wire.AppendUint32(wire.AppendUint16(wire.AppendUint16(nil, contextType), uint16(len(response))), 0)
		contexts = append(contexts, append(encoded, response...))
	}
	if !slices.Contains(seen, contextPreauthIntegrity) {
		return nil, wire.StatusInvalidParameter
	}
	return contexts, wire.StatusSuccess
}

// selectAlgorithm applies one negotiate context and returns the data of its response.
func (n *negotiation) selectAlgorithm(contextType uint16, data []byte) ([]byte, wire.Status) {
	if len(data) < 4 || wire.Uint16(data, 0) == 0 {
		return nil, wire.StatusInvalidParameter
	}
	count, response := wire.Uint16(data, 0), wire.AppendUint16(nil, 1)
	switch contextType {
	case contextEncryption:
		n.cipher, _ = selectPreferred(data[2:], count,
			smbcrypto.CipherAES128GCM, smbcrypto.CipherAES256GCM, smbcrypto.CipherAES128CCM, smbcrypto.CipherAES256CCM)
		return wire.AppendUint16(response, uint16(n.cipher)), wire.StatusSuccess
	case contextSigning:
		// Fastest first, at both ends (journal/smb-signing.md).
		if selected, found := selectPreferred(data[2:], count, smbcrypto.SigningGMAC, smbcrypto.SigningHMAC, smbcrypto.SigningCMAC); found {
			n.signing = selected
		}
		return wire.AppendUint16(response, uint16(n.signing)), wire.StatusSuccess
	}
	if _, found := selectPreferred[uint16](data[4:], count, hashSHA512); !found {
		return nil, wire.StatusSMBNoPreauthIntegrityHashOverlap
	}
	salt := make([]byte, 32)
	rand.Read(salt)
	return append(wire.AppendUint16(wire.AppendUint16(response, uint16(len(salt))), hashSHA512), salt...), wire.StatusSuccess
}

// selectSecurityMode requires signing while a logon could be a replay, which has no key to sign with.
func (s *Server) selectSecurityMode() uint16 {
	if s.config.AllowUnsigned && !s.authenticator.MayAcceptReplay() {
		return signingEnabled
	}
	return signingEnabled | signingRequired
}

// appendNegotiateResponse appends the response body to the empty slice body.
func (s *Server) appendNegotiateResponse(body []byte, result *negotiation, contexts [][]byte) []byte {
	const fixedPartSize = 64
	hint := s.authenticator.BuildNegotiateHint()
	body = wire.AppendZeros(body, fixedPartSize)
	wire.PutUint16(body, 0, fixedPartSize+1)
	wire.PutUint16(body, 2, result.securityMode)
	wire.PutUint16(body, 4, uint16(result.dialect))
	wire.PutUint16(body, 6, uint16(len(contexts)))
	copy(body[8:], s.config.ServerGUID[:])
	wire.PutUint32(body, 24, result.capabilities)
	transactSize, transferSize := result.getPayloadLimits()
	wire.PutUint32(body, 28, transactSize)
	wire.PutUint32(body, 32, transferSize)
	wire.PutUint32(body, 36, transferSize)
	wire.PutUint64(body, 40, uint64(wire.FileTime(time.Now())))
	wire.PutUint16(body, 56, wire.HeaderSize+fixedPartSize)
	wire.PutUint16(body, 58, uint16(len(hint)))
	body = append(body, hint...)
	for index, context := range contexts {
		if body = wire.AppendPadding(body, 8); index == 0 {
			wire.PutUint32(body, 60, uint32(wire.HeaderSize+len(body)))
		}
		body = append(body, context...)
	}
	return body
}

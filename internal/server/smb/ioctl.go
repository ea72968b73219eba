package smb

import (
	"fmt"
	"net/netip"

	"sitefs/internal/server/smb/wire"
)

// Control codes that do not concern a file.
const (
	fsctlDFSGetReferrals           = 0x00060194
	fsctlDFSGetReferralsEx         = 0x000601B0
	fsctlPipeWait                  = 0x00110018
	fsctlPipeTransceive            = 0x0011C017
	fsctlValidateNegotiateInfo     = 0x00140204
	fsctlQueryNetworkInterfaceInfo = 0x001401FC

	ioctlFlagIsFSCTL = 1
)

// ioctlRequest holds the fields of an IOCTL request.
type ioctlRequest struct {
	code          uint32
	fileID        wire.FileID
	input         []byte
	maxOutputSize int
}

func (x *exchange) parseIoctl() (ioctlRequest, wire.Status) {
	body := x.getBody()
	input, ok := wire.Slice(x.current.message, wire.Uint32(body, 24), wire.Uint32(body, 28))
	request := ioctlRequest{wire.Uint32(body, 4), wire.ParseFileID(body, 8), input, int(min(wire.Uint32(body, 44), maxPayloadSize))}
	switch {
	case wire.Uint32(body, 48) != ioctlFlagIsFSCTL:
		return request, wire.StatusNotSupported
	case !ok:
		return request, wire.StatusInvalidParameter
	}
	return request, wire.StatusSuccess
}

func (x *exchange) replyIoctl(request ioctlRequest, output []byte) wire.Status {
	if len(output) > request.maxOutputSize {
		return wire.StatusBufferTooSmall
	}
	x.request.Reply = wire.AppendIoctlResponse(x.request.Reply, request.code, request.fileID, output)
	return wire.StatusSuccess
}

// executeConnectionIoctl executes the control codes that are the same on every tree.
func (x *exchange) executeConnectionIoctl() (status wire.Status, isHandled bool) {
	request, status := x.parseIoctl()
	switch request.code {
	case fsctlDFSGetReferrals, fsctlDFSGetReferralsEx, fsctlValidateNegotiateInfo, fsctlQueryNetworkInterfaceInfo:
	default:
		return 0, false
	}
	switch {
	case status != wire.StatusSuccess:
		return status, true
	case !request.fileID.IsPlaceholder():
		return wire.StatusInvalidParameter, true
	case request.code == fsctlValidateNegotiateInfo:
		return x.validateNegotiation(request), true
	case request.code == fsctlQueryNetworkInterfaceInfo:
		return x.describeInterface(request), true
	}
	return wire.StatusFSDriverRequired, true
}

// validateNegotiation ends the connection if NEGOTIATE was tampered with (MS-SMB2 3.3.5.15.12).
func (x *exchange) validateNegotiation(request ioctlRequest) wire.Status {
	const dialectsOffset, outputSize = 24, 24
	c, input := x.connection, request.input
	if len(input) < dialectsOffset {
		return wire.StatusInvalidParameter
	}
	negotiated := c.negotiated
	dialect, _ := selectDialect(input[dialectsOffset:], wire.Uint16(input, 22))
	// A 2.0.2 client may have negotiated with SMB1, which carries none of the other values.
	isUnchanged := dialect == wire.Dialect202 || wire.Uint32(input, 0) == negotiated.clientCapabilities &&
		[16]byte(input[4:]) == negotiated.clientGUID && wire.Uint16(input, 20) == negotiated.clientSecurityMode
	if dialect != negotiated.dialect || dialect == wire.Dialect311 || !isUnchanged || request.maxOutputSize < outputSize {
		x.fatalError = fmt.Errorf("%w: VALIDATE_NEGOTIATE_INFO does not match the negotiation of dialect %s", errProtocol, negotiated.dialect)
		return wire.StatusAccessDenied
	}
	output := append(wire.AppendUint32(nil, negotiated.capabilities), c.server.config.ServerGUID[:]...)
	return x.replyIoctl(request, wire.AppendUint16(wire.AppendUint16(output, c.negotiated.securityMode), uint16(dialect)))
}

// describeInterface lists only the address that the client connected to, since the listener may not
// cover the machine's other addresses (MS-SMB2 2.2.32.5).
func (x *exchange) describeInterface(request ioctlRequest) wire.Status {
	const entrySize, addressOffset, familyIPv4, familyIPv6, linkSpeed = 152, 24, 0x02, 0x17, 1_000_000_000
	local, err := netip.ParseAddrPort(x.connection.localAddress)
	if err != nil || x.connection.negotiated.capabilities&capabilityMultichannel == 0 {
		return wire.StatusNotSupported
	}
	output := make([]byte, entrySize)
	wire.PutUint32(output, 4, 1) // Interface index.
	wire.PutUint64(output, 16, linkSpeed)
	if address := local.Addr().Unmap(); address.Is4() {
		output[addressOffset] = familyIPv4
		copy(output[addressOffset+4:], address.AsSlice())
	} else {
		output[addressOffset] = familyIPv6
		copy(output[addressOffset+8:], address.AsSlice())
	}
	return x.replyIoctl(request, output)
}

package remote

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"net"
	"slices"
	"time"

	"github.com/cloudsoda/go-smb2"

	"sitefs/internal/server/smb/smbcrypto"
	"sitefs/internal/server/smb/wire"
)

// Types of negotiate context (MS-SMB2 2.2.3.1).
const (
	contextPreauthentication = 1
	contextEncryption        = 2
	contextSigning           = 8
)

const signingRequired = 2

var offeredDialects = []wire.Dialect{wire.Dialect210, wire.Dialect300, wire.Dialect302, wire.Dialect311}

// Endpoint is a share with the account that uses it.
type Endpoint struct {
	// Address is host:port.
	Address, Share         string
	Domain, User, Password string
	// ClientGUID makes several connections one device. If it is zero, each gets a random one, without which Samba would
	// serve them all by one process.
	ClientGUID [16]byte
	// RequestsLeases makes File.Read fail with ErrLeaseBroken once another client needs the file.
	RequestsLeases bool
}

// negotiation is the result of NEGOTIATE.
type negotiation struct {
	material smbcrypto.KeyMaterial
	signing  smbcrypto.SigningAlgorithm
	cipher   smbcrypto.CipherID
}

// Connect logs on with NTLMv2. Every message is signed, or encrypted if the server requires that.
func Connect(ctx context.Context, endpoint Endpoint) (*Share, error) {
	s, err := dial(ctx, endpoint.Address)
	if err != nil {
		return nil, err
	}
	if endpoint.ClientGUID == [16]byte{} {
		rand.Read(endpoint.ClientGUID[:])
	}
	s.requestsLeases = endpoint.RequestsLeases
	negotiated, err := s.negotiate(endpoint.ClientGUID)
	if err == nil {
		err = s.logOn(endpoint, negotiated)
	}
	if err == nil {
		err = s.connectTree(endpoint, negotiated)
	}
	if err != nil {
		s.Close()
		return nil, fmt.Errorf("connect to share %q of %s as %q: %w", endpoint.Share, endpoint.Address, endpoint.User, err)
	}
	return s, nil
}

func (s *Share) negotiate(clientGUID [16]byte) (*negotiation, error) {
	const largeMTU, encryption, sha512, contextOffset = 0x04, 0x40, 1, wire.HeaderSize + 48
	salt := make([]byte, 32)
	rand.Read(salt)
	replies, err := s.call(newRequest(wire.CommandNegotiate, 36, []uint16{uint16(len(offeredDialects)), signingRequired, 0}, uint32(largeMTU|encryption),
		clientGUID, uint32(contextOffset), []uint16{3, 0}, offeredDialects, uint32(0),
		[]uint16{contextPreauthentication, 38, 0, 0, 1, 32, sha512}, salt, uint16(0),
		[]uint16{contextEncryption, 6, 0, 0, 2, uint16(smbcrypto.CipherAES128GCM), uint16(smbcrypto.CipherAES128CCM), 0},
		[]uint16{contextSigning, 6, 0, 0, 2, uint16(smbcrypto.SigningGMAC), uint16(smbcrypto.SigningCMAC)}))
	if err != nil {
		return nil, err
	}
	message := replies[0].message
	body, err := replies[0].getBody(64)
	if err != nil {
		return nil, fmt.Errorf("negotiate SMB 2.1 or later: %w", err)
	}
	result := &negotiation{material: smbcrypto.KeyMaterial{Dialect: wire.Dialect(wire.Uint16(body, 4))}}
	if !slices.Contains(offeredDialects, result.material.Dialect) {
		return nil, replies[0].newFormatError()
	}
	result.material.PreauthHash.Update(s.sendBuffer[framePrefixSize:])
	result.material.PreauthHash.Update(message)
	s.clockOffset = time.Until(wire.TimeFromFileTime(int64(wire.Uint64(body, 40))))
	if s.maxTransferBytes = creditBytes; wire.Uint32(body, 24)&largeMTU != 0 {
		s.maxTransferBytes = int(max(creditBytes, min(maxTransferBytes, wire.Uint32(body, 28), wire.Uint32(body, 32), wire.Uint32(body, 36))))
	}
	if result.material.Dialect >= wire.Dialect300 {
		result.signing, result.cipher = smbcrypto.SigningCMAC, smbcrypto.CipherAES128CCM
	}
	if result.material.Dialect != wire.Dialect311 {
		return result, nil
	}
	offset := wire.Uint32(body, 60)
	for range wire.Uint16(body, 6) {
		// The contexts that matter have a header of 8 bytes, a count of 1, and the selected algorithm.
		selection, isValid := wire.Slice(message, offset, 12)
		if !isValid {
			return nil, replies[0].newFormatError()
		}
		switch wire.Uint16(selection, 0) {
		case contextEncryption:
			result.cipher = smbcrypto.CipherID(wire.Uint16(selection, 10))
		case contextSigning:
			result.signing = smbcrypto.SigningAlgorithm(wire.Uint16(selection, 10))
		}
		offset += uint32(wire.Align(8+int(wire.Uint16(selection, 2)), 8))
	}
	return result, nil
}

func (s *Share) logOn(endpoint Endpoint, negotiated *negotiation) error {
	const guestOrAnonymous, encryptData = 0x03, 0x04
	material := &negotiated.material
	exchangeToken := func(token []byte, err error) (reply, error) {
		if err != nil {
			return reply{}, err
		}
		replies, err := s.call(newRequest(wire.CommandSessionSetup, 25, []uint8{0, signingRequired}, uint64(0),
			[]uint16{wire.HeaderSize + 24, uint16(len(token))}).withData(token))
		if err != nil {
			return reply{}, err
		}
		material.PreauthHash.Update(s.sendBuffer[framePrefixSize:])
		return replies[0], nil
	}
	initiator := &smb2.NTLMInitiator{Domain: endpoint.Domain, User: endpoint.User, Password: endpoint.Password}
	challenge, err := exchangeToken(initiator.InitSecContext())
	if err != nil {
		return err
	}
	if challenge.Status == wire.StatusMoreProcessingRequired {
		challenge.Status = wire.StatusSuccess
	}
	body, err := challenge.getBody(8)
	if err != nil {
		return err
	}
	material.PreauthHash.Update(challenge.message)
	s.sessionID = challenge.SessionID
	token, _ := wire.Slice(challenge.message, wire.Uint16(body, 4), wire.Uint16(body, 6)) // The initiator refuses an empty one.
	result, err := exchangeToken(initiator.AcceptSecContext(token))
	if err != nil {
		return err
	}
	if body, err = result.getBody(8); err != nil {
		return err
	}
	flags := wire.Uint16(body, 2)
	if flags&guestOrAnonymous != 0 {
		return errors.New("the server does not know the account, and offers guest access")
	}
	material.SessionKey = initiator.SessionKey()
	if s.signer = smbcrypto.NewSigner(negotiated.signing, material); flags&encryptData != 0 {
		return s.startEncryption(negotiated)
	}
	return nil
}

func (s *Share) connectTree(endpoint Endpoint, negotiated *negotiation) error {
	const accessBasedEnumeration, encryptData = 0x0800, 0x8000
	host, _, _ := net.SplitHostPort(endpoint.Address) // dial has accepted the address.
	path := wire.AppendUTF16(nil, `\\`+host+`\`+endpoint.Share)
	replies, err := s.call(newRequest(wire.CommandTreeConnect, 9, []uint16{0, wire.HeaderSize + 8, uint16(len(path))}).withData(path))
	if err != nil {
		return err
	}
	body, err := replies[0].getBody(16)
	if err != nil {
		return err
	}
	s.FiltersListings = wire.Uint32(body, 4)&accessBasedEnumeration != 0
	if s.treeID = replies[0].TreeID; wire.Uint32(body, 4)&encryptData != 0 && s.cipher == nil {
		return s.startEncryption(negotiated)
	}
	return nil
}

func (s *Share) startEncryption(negotiated *negotiation) error {
	if negotiated.cipher != smbcrypto.CipherAES128GCM && negotiated.cipher != smbcrypto.CipherAES128CCM {
		return errors.New("the server requires encryption, but offers neither AES-128-GCM nor AES-128-CCM")
	}
	s.cipher = smbcrypto.NewClientCipher(negotiated.cipher, &negotiated.material, s.sessionID)
	return nil
}

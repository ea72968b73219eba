package auth

import (
	"bytes"
	"crypto/hmac"
	"crypto/md5"
	"crypto/rand"
	"crypto/rc4"
	"fmt"
	"slices"
	"strings"

	"sitefs/internal/server/smb/wire"
)

const ntlmSignature = "NTLMSSP\x00"

// NTLM message types and negotiate flags (MS-NLMP 2.2).
const (
	ntlmNegotiate    = 1
	ntlmChallenge    = 2
	ntlmAuthenticate = 3

	ntlmUnicode          = 0x00000001
	ntlmRequestTarget    = 0x00000004
	ntlmSign             = 0x00000010
	ntlmSeal             = 0x00000020
	ntlmNTLM             = 0x00000200
	ntlmAlwaysSign       = 0x00008000
	ntlmTargetIsServer   = 0x00020000
	ntlmExtendedSecurity = 0x00080000
	ntlmTargetInfo       = 0x00800000
	ntlmVersion          = 0x02000000
	ntlm128              = 0x20000000
	ntlmKeyExchange      = 0x40000000
	ntlm56               = 0x80000000
)

// AV_PAIR identifiers (MS-NLMP 2.2.2.1).
const (
	pairEnd             = 0
	pairNetBIOSComputer = 1
	pairNetBIOSDomain   = 2
	pairDNSComputer     = 3
	pairDNSDomain       = 4
	pairFlags           = 6
	pairTimestamp       = 7

	pairFlagMIC = 0x2
)

const (
	challengeHeaderSize = 56
	serverNonceOffset   = 24
	micOffset           = 72
	micEnd              = micOffset + md5.Size
	// responsePairsOffset is where the AV pairs start in an NTLMv2 response: after the proof and the
	// fixed part of the client challenge.
	responsePairsOffset = 44
	maxNegotiateSize    = 1024
	maxNameSize         = 1024
)

// ntlmContext is the acceptor of NTLMv2 (MS-NLMP 3.2.5).
type ntlmContext struct {
	authenticator        *Authenticator
	address              string
	negotiate, challenge []byte
	flags                uint32
	sessionKey           []byte
	hasMIC               bool
}

// authenticateMessage holds the fields of AUTHENTICATE_MESSAGE.
type authenticateMessage struct {
	response, encryptedKey []byte
	user, domain           string
	workstation            string
	flags                  uint32
	hasMIC                 bool
}

func (c *ntlmContext) accept(input []byte) ([]byte, *Result, error) {
	if len(input) >= 16 && bytes.HasPrefix(input, []byte(ntlmSignature)) {
		switch messageType := wire.Uint32(input, 8); {
		case messageType == ntlmNegotiate && c.challenge == nil && len(input) <= maxNegotiateSize:
			c.negotiate = bytes.Clone(input)
			c.challenge = c.buildChallenge(wire.Uint32(input, 12))
			return c.challenge, nil, nil
		case messageType == ntlmAuthenticate && c.challenge != nil:
			result, err := c.authenticate(input)
			return nil, result, err
		}
	}
	return nil, nil, fmt.Errorf("%w: unexpected NTLM message", ErrMalformed)
}

func (c *ntlmContext) buildChallenge(clientFlags uint32) []byte {
	c.flags = ntlmUnicode | ntlmRequestTarget | ntlmNTLM | ntlmTargetIsServer | ntlmTargetInfo | ntlmVersion |
		clientFlags&(ntlmSign|ntlmSeal|ntlmAlwaysSign|ntlmExtendedSecurity|ntlm128|ntlmKeyExchange|ntlm56)
	dnsName := strings.ToLower(c.authenticator.serverName)
	_, dnsDomain, _ := strings.Cut(dnsName, ".")
	netBIOSName := wire.AppendUTF16(nil, DeriveNetBIOSName(dnsName))

	pairs := appendPair(nil, pairNetBIOSDomain, netBIOSName)
	pairs = appendPair(pairs, pairNetBIOSComputer, netBIOSName)
	pairs = appendPair(pairs, pairDNSDomain, wire.AppendUTF16(nil, dnsDomain))
	pairs = appendPair(pairs, pairDNSComputer, wire.AppendUTF16(nil, dnsName))
	pairs = appendPair(pairs, pairTimestamp, wire.AppendUint64(nil, uint64(wire.FileTime(c.authenticator.now()))))
	pairs = appendPair(pairs, pairEnd, nil)

	message := wire.AppendUint32([]byte(ntlmSignature), ntlmChallenge)
	message = appendFieldHeader(message, len(netBIOSName), challengeHeaderSize)
	message = wire.AppendUint32(message, c.flags)
	message = wire.AppendZeros(message, 16)
	rand.Read(message[serverNonceOffset : serverNonceOffset+8])
	message = appendFieldHeader(message, len(pairs), challengeHeaderSize+len(netBIOSName))
	message = append(message, 10, 0, 0, 0, 0, 0, 0, 15) // Version 10.0, NTLM revision 15.
	return slices.Concat(message, netBIOSName, pairs)
}

// DeriveNetBIOSName returns the first label of hostName in upper case, cut to 15 characters.
func DeriveNetBIOSName(hostName string) string {
	label, _, _ := strings.Cut(hostName, ".")
	return fmt.Sprintf("%.15s", strings.ToUpper(label))
}

func appendPair(pairs []byte, id uint16, value []byte) []byte {
	return append(wire.AppendUint16(wire.AppendUint16(pairs, id), uint16(len(value))), value...)
}

func appendFieldHeader(message []byte, length, offset int) []byte {
	return wire.AppendUint32(wire.AppendUint16(wire.AppendUint16(message, uint16(length)), uint16(length)), uint32(offset))
}

func parseAuthenticate(input []byte) (message authenticateMessage, ok bool) {
	if len(input) < 64 {
		return message, false
	}
	var fields [6][]byte // LM response, NT response, domain, user, workstation, session key.
	for index := range fields {
		offset := 12 + 8*index
		if fields[index], ok = wire.Slice(input, wire.Uint32(input, offset+4), uint32(wire.Uint16(input, offset))); !ok {
			return message, false
		}
	}
	message = authenticateMessage{response: fields[1], encryptedKey: fields[5], flags: wire.Uint32(input, 60)}
	domain, isDomainValid := wire.DecodeUTF16(fields[2])
	user, isUserValid := wire.DecodeUTF16(fields[3])
	if !isDomainValid || !isUserValid || len(user)+len(domain) > maxNameSize {
		return message, false
	}
	message.user, message.domain = user, domain
	if workstation, isValid := wire.DecodeUTF16(fields[4]); isValid && len(workstation) <= maxNameSize {
		message.workstation = strings.ToLower(workstation)
	}
	if len(message.response) < responsePairsOffset {
		return message, true // Anonymous or NTLMv1.
	}
	for pairs := message.response[responsePairsOffset:]; len(pairs) >= 4; {
		id, end := wire.Uint16(pairs, 0), 4+int(wire.Uint16(pairs, 2))
		if id == pairEnd {
			return message, !message.hasMIC || len(input) >= micEnd
		}
		if end > len(pairs) {
			break
		}
		if id == pairFlags && end == 8 {
			message.hasMIC = wire.Uint32(pairs, 4)&pairFlagMIC != 0
		}
		pairs = pairs[end:]
	}
	return message, false
}

func (c *ntlmContext) authenticate(input []byte) (*Result, error) {
	message, ok := parseAuthenticate(input)
	switch {
	case !ok:
		return nil, fmt.Errorf("%w: invalid NTLM AUTHENTICATE message", ErrMalformed)
	case message.user == "" && len(message.response) == 0:
		return nil, ErrAnonymous
	case len(message.response) < responsePairsOffset:
		return nil, fmt.Errorf("%w: user %q sent an NTLMv1 response, expected NTLMv2", ErrLogonFailed, message.user)
	}
	c.flags &= message.flags
	name, _, _ := strings.Cut(strings.ToLower(message.user), "@")
	user, exists := c.authenticator.accounts.users[name]
	err := c.authenticator.throttle.attemptLogon(c.authenticator.now(), c.address, name, func() error {
		// The proof is computed for an unknown user too, so that timing does not reveal which names exist.
		if c.sessionKey = c.deriveSessionKey(user.ntHash, message); c.sessionKey == nil || !exists {
			return fmt.Errorf("%w: unknown user or wrong password", ErrLogonFailed)
		}
		return nil
	})
	if err != nil {
		return nil, fmt.Errorf("user %q: %w", message.user, err)
	}
	if c.hasMIC = message.hasMIC; c.hasMIC {
		expected := computeHMAC(c.sessionKey, c.negotiate, c.challenge, input[:micOffset], make([]byte, md5.Size), input[micEnd:])
		if !hmac.Equal(expected, input[micOffset:micEnd]) {
			return nil, fmt.Errorf("%w: NTLM MIC of user %q does not match", ErrLogonFailed, message.user)
		}
	}
	return &Result{Token: user.token, SessionKey: c.sessionKey, Mechanism: "ntlm", Workstation: message.workstation}, nil
}

// deriveSessionKey returns the exported session key, or nil if the response does not prove ntHash.
func (c *ntlmContext) deriveSessionKey(ntHash [16]byte, message authenticateMessage) []byte {
	proof, clientChallenge := message.response[:md5.Size], message.response[md5.Size:]
	// MS-NLMP 3.2.5.1.2: a client may have hashed the empty domain instead of the one it sent.
	for _, domain := range []string{message.domain, ""} {
		responseKey := computeHMAC(ntHash[:], wire.AppendUTF16(nil, strings.ToUpper(message.user)+domain))
		if !hmac.Equal(proof, computeHMAC(responseKey, c.challenge[serverNonceOffset:serverNonceOffset+8], clientChallenge)) {
			continue
		}
		key := computeHMAC(responseKey, proof)
		if c.flags&ntlmKeyExchange != 0 && len(message.encryptedKey) == len(key) {
			return applyRC4(key, message.encryptedKey)
		}
		return key
	}
	return nil
}

func (c *ntlmContext) requiresMIC() bool { return c.hasMIC && c.flags&ntlmSign != 0 }

func (c *ntlmContext) computeMIC(message []byte) ([]byte, error) {
	return c.computeSignature("server-to-client", message), nil
}

func (c *ntlmContext) verifyMIC(message, mic []byte) bool {
	return hmac.Equal(mic, c.computeSignature("client-to-server", message))
}

// computeSignature signs the first message of a direction with extended session security (MS-NLMP 3.4.4.2).
func (c *ntlmContext) computeSignature(direction string, message []byte) []byte {
	deriveKey := func(key []byte, purpose string) []byte {
		digest := md5.Sum(slices.Concat(key, []byte("session key to "+direction+" "+purpose+" key magic constant\x00")))
		return digest[:]
	}
	sequenceNumber := make([]byte, 4)
	checksum := computeHMAC(deriveKey(c.sessionKey, "signing"), sequenceNumber, message)[:8]
	if c.flags&ntlmKeyExchange != 0 {
		keySize := 5
		if c.flags&ntlm128 != 0 {
			keySize = 16
		} else if c.flags&ntlm56 != 0 {
			keySize = 7
		}
		checksum = applyRC4(deriveKey(c.sessionKey[:keySize], "sealing"), checksum)
	}
	return slices.Concat([]byte{1, 0, 0, 0}, checksum, sequenceNumber)
}

func computeHMAC(key []byte, parts ...[]byte) []byte {
	digest := hmac.New(md5.New, key)
	for _, part := range parts {
		digest.Write(part)
	}
	return digest.Sum(nil)
}

func applyRC4(key, input []byte) []byte {
	stream, err := rc4.NewCipher(key) //nolint:staticcheck // NTLM defines key exchange with RC4.
	if err != nil {
		panic(err) // Every key is an MD5 digest.
	}
	output := make([]byte, len(input))
	stream.XORKeyStream(output, input)
	return output
}

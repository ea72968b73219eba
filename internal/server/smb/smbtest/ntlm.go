package smbtest

import (
	"crypto/hmac"
	"crypto/md5"
	"slices"
	"strings"

	"sitefs/internal/server/smb/wire"
)

const ntlmFlags = "\x15\x82\x88\x20" // Unicode, target, sign, NTLM, extended session security, 128 bits.

// NTLMNegotiate is the first NTLM message of the test client.
const NTLMNegotiate = "NTLMSSP\x00\x01\x00\x00\x00" + ntlmFlags + "\x00\x00\x00\x00\x00\x00\x00\x00\x00\x00\x00\x00\x00\x00\x00\x00"

// Credentials identify an NTLM user.
type Credentials struct {
	Domain, User string
	NTHash       [16]byte
}

func computeHMAC(key []byte, parts ...[]byte) []byte {
	digest := hmac.New(md5.New, key)
	digest.Write(slices.Concat(parts...))
	return digest.Sum(nil)
}

// BuildNTLMAuthenticate answers challenge with an NTLMv2 response and a MIC.
func BuildNTLMAuthenticate(credentials Credentials, challenge []byte) (message, sessionKey []byte) {
	const micOffset, payloadOffset, micFlagPair = 72, 88, "\x06\x00\x04\x00\x02\x00\x00\x00"
	targetInfo := challenge[wire.Uint32(challenge, 44):][:wire.Uint16(challenge, 40)]
	blob := slices.Concat([]byte{1, 1}, make([]byte, 26), []byte(micFlagPair), targetInfo, make([]byte, 4))
	responseKey := computeHMAC(credentials.NTHash[:], wire.AppendUTF16(nil, strings.ToUpper(credentials.User)+credentials.Domain))
	proof := computeHMAC(responseKey, challenge[24:32], blob)
	sessionKey = computeHMAC(responseKey, proof)

	message = append([]byte("NTLMSSP\x00\x03\x00\x00\x00"), make([]byte, payloadOffset-12)...)
	copy(message[60:], ntlmFlags)
	fields := [][]byte{make([]byte, 24), append(proof, blob...), wire.AppendUTF16(nil, credentials.Domain), wire.AppendUTF16(nil, credentials.User), nil, nil}
	for index, field := range fields {
		wire.PutUint32(message, 12+8*index, uint32(len(field))<<16|uint32(len(field)))
		wire.PutUint32(message, 16+8*index, uint32(len(message)))
		message = append(message, field...)
	}
	copy(message[micOffset:], computeHMAC(sessionKey, []byte(NTLMNegotiate), challenge, message))
	return message, sessionKey
}

// ComputeNTLMSignature returns the first signature of a direction, "client-to-server" or "server-to-client".
func ComputeNTLMSignature(sessionKey []byte, direction string, message []byte) []byte {
	key := md5.Sum(slices.Concat(sessionKey, []byte("session key to "+direction+" signing key magic constant\x00")))
	return slices.Concat([]byte{1, 0, 0, 0}, computeHMAC(key[:], make([]byte, 4), message)[:8], make([]byte, 4))
}

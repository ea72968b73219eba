package smbcrypto

import (
	"crypto/cipher"
	"sync/atomic"

	"sitefs/internal/server/smb/wire"
)

// CipherID is an identifier of SMB2_ENCRYPTION_CAPABILITIES.
type CipherID uint16

// Ciphers.
const (
	CipherNone CipherID = iota
	CipherAES128CCM
	CipherAES128GCM
	CipherAES256CCM
	CipherAES256GCM
)

// String returns the cipher's name.
func (id CipherID) String() string {
	return [...]string{"none", "AES-128-CCM", "AES-128-GCM", "AES-256-CCM", "AES-256-GCM"}[id]
}

// Layout of the SMB2 TRANSFORM_HEADER.
const (
	TransformHeaderSize = 52
	// TransformSlack is the capacity that a frame needs beyond its length to be processed in place.
	TransformSlack = tagSize

	transformTagOffset     = 4
	transformNonceOffset   = 20
	transformSizeOffset    = 36
	transformFlagsOffset   = 42
	transformSessionOffset = 44
)

// Cipher encrypts a session's replies and decrypts its requests. It is safe for concurrent use.
type Cipher struct {
	sessionID         uint64
	outbound, inbound cipher.AEAD
	lastNonce         atomic.Uint64
}

// NewCipher derives the encryption keys. id is not CipherNone.
func NewCipher(id CipherID, material *KeyMaterial, sessionID uint64) *Cipher {
	key, size := material.truncateKey(), 16
	if id == CipherAES256CCM || id == CipherAES256GCM {
		key, size = material.SessionKey, 32
	}
	newAEAD := newGCM
	if id == CipherAES128CCM || id == CipherAES256CCM {
		newAEAD = newCCM
	}
	c := &Cipher{sessionID: sessionID}
	if material.Dialect == wire.Dialect311 {
		c.outbound = newAEAD(deriveKey(key, "SMBS2CCipherKey", material.PreauthHash[:], size))
		c.inbound = newAEAD(deriveKey(key, "SMBC2SCipherKey", material.PreauthHash[:], size))
	} else {
		c.outbound = newAEAD(deriveKey(key, "SMB2AESCCM", []byte("ServerOut\x00"), size))
		c.inbound = newAEAD(deriveKey(key, "SMB2AESCCM", []byte("ServerIn \x00"), size))
	}
	return c
}

// ParseTransformHeader returns the session of an encrypted frame, or false if the header is invalid.
func ParseTransformHeader(frame []byte) (sessionID uint64, ok bool) {
	if len(frame) <= TransformHeaderSize || wire.Uint16(frame, transformFlagsOffset) != 1 ||
		wire.Uint32(frame, transformSizeOffset) != uint32(len(frame)-TransformHeaderSize) {
		return 0, false
	}
	return wire.Uint64(frame, transformSessionOffset), true
}

// Encrypt encrypts frame[TransformHeaderSize:] in place and writes the transform header before it. It
// overwrites TransformSlack bytes beyond the frame's length.
func (c *Cipher) Encrypt(frame []byte) {
	header, payload := frame[:TransformHeaderSize], frame[TransformHeaderSize:]
	_ = payload[:len(payload)+TransformSlack] // Without the slack, Seal would leave the plaintext in place.
	clear(header)
	wire.PutUint32(header, 0, wire.ProtocolTransform)
	wire.PutUint64(header, transformNonceOffset, c.lastNonce.Add(1))
	wire.PutUint32(header, transformSizeOffset, uint32(len(payload)))
	wire.PutUint16(header, transformFlagsOffset, 1)
	wire.PutUint64(header, transformSessionOffset, c.sessionID)
	associatedData := header[transformNonceOffset:]
	sealed := c.outbound.Seal(payload[:0], associatedData[:c.outbound.NonceSize()], payload, associatedData)
	copy(header[transformTagOffset:], sealed[len(payload):])
}

// Decrypt authenticates and decrypts a frame that ParseTransformHeader accepted, and returns its payload.
func (c *Cipher) Decrypt(frame []byte) ([]byte, bool) {
	sealed := append(frame[TransformHeaderSize:], frame[transformTagOffset:transformNonceOffset]...)
	associatedData := frame[transformNonceOffset:TransformHeaderSize]
	payload, err := c.inbound.Open(sealed[:0], associatedData[:c.inbound.NonceSize()], sealed, associatedData)
	return payload, err == nil
}

package smbcrypto

import (
	"crypto/cipher"
	"crypto/hmac"
	"crypto/sha256"
	"crypto/subtle"
	"hash"
	"sync"

	"sitefs/internal/server/smb/wire"
)

// SigningAlgorithm is an identifier of SMB2_SIGNING_CAPABILITIES.
type SigningAlgorithm uint16

// Signing algorithms.
const (
	SigningHMAC SigningAlgorithm = 0
	SigningCMAC SigningAlgorithm = 1
	SigningGMAC SigningAlgorithm = 2
)

// String returns the algorithm's name.
func (a SigningAlgorithm) String() string {
	return [...]string{"HMAC-SHA256", "AES-128-CMAC", "AES-128-GMAC"}[a]
}

const tagSize = 16

// Signer signs and verifies the messages of one channel. It is safe for concurrent use.
type Signer struct {
	computeTag func(message []byte) [tagSize]byte
}

// NewSigner derives the signing key.
func NewSigner(algorithm SigningAlgorithm, material *KeyMaterial) *Signer {
	key := material.truncateKey()
	if material.Dialect == wire.Dialect311 {
		key = deriveKey(key, "SMBSigningKey", material.PreauthHash[:], 16)
	} else if material.Dialect >= wire.Dialect300 {
		key = deriveKey(key, "SMB2AESCMAC", []byte("SmbSign\x00"), 16)
	}
	switch algorithm {
	case SigningGMAC:
		aead := newGCM(key)
		return &Signer{func(message []byte) [tagSize]byte { return computeGMAC(aead, message) }}
	case SigningCMAC:
		return &Signer{newCMAC(key).computeTag}
	}
	digests := &sync.Pool{New: func() any { return hmac.New(sha256.New, key) }}
	return &Signer{func(message []byte) [tagSize]byte {
		digest := digests.Get().(hash.Hash)
		defer digests.Put(digest)
		digest.Reset()
		digest.Write(message)
		return [tagSize]byte(digest.Sum(nil))
	}}
}

func computeGMAC(aead cipher.AEAD, message []byte) [tagSize]byte {
	scratch := make([]byte, 12+tagSize)
	nonce := scratch[:12]
	copy(nonce, message[wire.OffsetMessageID:wire.OffsetMessageID+8])
	nonce[8] = message[wire.OffsetFlags] & wire.FlagResponse
	if wire.Command(wire.Uint16(message, wire.OffsetCommand)) == wire.CommandCancel {
		nonce[8] |= 2
	}
	return [tagSize]byte(aead.Seal(scratch[12:12], nonce, nil, message))
}

// Sign sets the signed flag and the signature of message, which starts with an SMB2 header.
func (s *Signer) Sign(message []byte) {
	message[wire.OffsetFlags] |= wire.FlagSigned
	signature := (*[tagSize]byte)(message[wire.OffsetSignature:])
	clear(signature[:])
	*signature = s.computeTag(message)
}

// Verify reports whether the signature of message is valid. It changes message while it runs.
func (s *Signer) Verify(message []byte) bool {
	signature := (*[tagSize]byte)(message[wire.OffsetSignature:])
	received := *signature
	clear(signature[:])
	expected := s.computeTag(message)
	*signature = received
	return subtle.ConstantTimeCompare(received[:], expected[:]) == 1
}

// Package smbcrypto derives SMB session keys, and signs and encrypts messages (MS-SMB2 3.1.4).
package smbcrypto

import (
	"crypto/aes"
	"crypto/cipher"
	"crypto/hmac"
	"crypto/sha256"
	"crypto/sha512"
	"encoding/binary"

	"sitefs/internal/server/smb/wire"
)

// PreauthHash is the SMB 3.1.1 preauthentication integrity hash.
type PreauthHash [sha512.Size]byte

// Update chains message into the hash.
func (h *PreauthHash) Update(message []byte) {
	digest := sha512.New()
	digest.Write(h[:])
	digest.Write(message)
	digest.Sum(h[:0])
}

// KeyMaterial is the input of key derivation.
type KeyMaterial struct {
	Dialect wire.Dialect
	// SessionKey is the full key of the GSS-API context.
	SessionKey  []byte
	PreauthHash PreauthHash
}

// truncateKey returns the first 16 bytes of the session key, padded with zeros.
func (m *KeyMaterial) truncateKey() []byte {
	key := make([]byte, 16)
	copy(key, m.SessionKey)
	return key
}

// deriveKey is the SP 800-108 counter-mode KDF with HMAC-SHA256, for sizes of at most 32 bytes.
func deriveKey(key []byte, label string, context []byte, size int) []byte {
	input := append([]byte{0, 0, 0, 1}, label+"\x00\x00"...) // The label's terminator, then the separator.
	digest := hmac.New(sha256.New, key)
	digest.Write(binary.BigEndian.AppendUint32(append(input, context...), uint32(8*size)))
	return digest.Sum(nil)[:size]
}

// newAES panics on an invalid key size: every key comes from deriveKey.
func newAES(key []byte) cipher.Block {
	block, err := aes.NewCipher(key)
	if err != nil {
		panic(err)
	}
	return block
}

func newGCM(key []byte) cipher.AEAD {
	aead, err := cipher.NewGCM(newAES(key))
	if err != nil {
		panic(err)
	}
	return aead
}

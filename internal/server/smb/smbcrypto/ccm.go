package smbcrypto

import (
	"crypto/cipher"
	"crypto/subtle"
	"encoding/binary"
	"errors"
	"slices"
)

const ccmNonceSize = 11

var errAuthentication = errors.New("message authentication failed")

// ccm is AES-CCM (RFC 3610) with SMB's parameters: an 11-byte nonce, a 16-byte tag and between 1 and
// 65,279 bytes of associated data.
type ccm struct{ chain *cbcMAC }

func newCCM(key []byte) cipher.AEAD { return ccm{newCBCMAC(key)} }

func (ccm) NonceSize() int { return ccmNonceSize }
func (ccm) Overhead() int  { return tagSize }

// formatBlock builds the first MAC block or a counter block. The low flag bits give the 4-byte length field.
func formatBlock(flags byte, nonce []byte, value int) (formatted block) {
	formatted[0] = flags | 3
	copy(formatted[1:], nonce)
	binary.BigEndian.PutUint32(formatted[12:], uint32(value))
	return formatted
}

func (c ccm) computeTag(nonce, plaintext, associatedData []byte) block {
	const hasAssociatedData, tagSizeBits = 0x40, (tagSize - 2) / 2 << 3
	var state block
	first := formatBlock(hasAssociatedData|tagSizeBits, nonce, len(plaintext))
	c.chain.updatePadded(&state, append(binary.BigEndian.AppendUint16(first[:], uint16(len(associatedData))), associatedData...))
	c.chain.updatePadded(&state, plaintext)
	c.applyKeyStream(state[:], state[:], nonce, 0)
	return state
}

func (c ccm) applyKeyStream(destination, source, nonce []byte, firstCounter int) {
	counter := formatBlock(0, nonce, firstCounter)
	cipher.NewCTR(c.chain.cipher, counter[:]).XORKeyStream(destination, source)
}

func (c ccm) Seal(destination, nonce, plaintext, associatedData []byte) []byte {
	tag := c.computeTag(nonce, plaintext, associatedData)
	output := slices.Grow(destination, len(plaintext)+tagSize)[:len(destination)+len(plaintext)]
	c.applyKeyStream(output[len(destination):], plaintext, nonce, 1)
	return append(output, tag[:]...)
}

func (c ccm) Open(destination, nonce, ciphertext, associatedData []byte) ([]byte, error) {
	size := len(ciphertext) - tagSize
	if size < 0 {
		return nil, errAuthentication
	}
	output := slices.Grow(destination, size)[:len(destination)+size]
	plaintext := output[len(destination):]
	c.applyKeyStream(plaintext, ciphertext[:size], nonce, 1)
	if tag := c.computeTag(nonce, plaintext, associatedData); subtle.ConstantTimeCompare(tag[:], ciphertext[size:]) != 1 {
		clear(plaintext)
		return nil, errAuthentication
	}
	return output, nil
}

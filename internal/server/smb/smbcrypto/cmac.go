package smbcrypto

import (
	"crypto/aes"
	"crypto/cipher"
	"crypto/subtle"
	"encoding/binary"
)

type block = [aes.BlockSize]byte

// cbcMAC is the chaining step that CMAC and CCM share. The standard library exports neither, and
// chaining through cipher.Block is a third slower than AES-NI allows (journal/smb-signing.md).
type cbcMAC struct {
	cipher cipher.Block
	// roundKeys is nil without hardware support.
	roundKeys []uint32
}

func newCBCMAC(key []byte) *cbcMAC { return &cbcMAC{cipher: newAES(key), roundKeys: expandKey(key)} }

// updatePortable is update without assembly.
func (m *cbcMAC) updatePortable(state *block, data []byte) {
	chained := *state // A copy, so that state does not escape to the heap.
	for ; len(data) > 0; data = data[aes.BlockSize:] {
		subtle.XORBytes(chained[:], chained[:], data[:aes.BlockSize])
		m.cipher.Encrypt(chained[:], chained[:])
	}
	*state = chained
}

// updatePadded chains data followed by zeros up to the next block boundary.
func (m *cbcMAC) updatePadded(state *block, data []byte) {
	wholeSize := len(data) &^ (aes.BlockSize - 1)
	m.update(state, data[:wholeSize])
	if wholeSize < len(data) {
		var last block
		copy(last[:], data[wholeSize:])
		m.update(state, last[:])
	}
}

// cmac is AES-CMAC (RFC 4493).
type cmac struct {
	chain                        *cbcMAC
	completeSubkey, paddedSubkey block
}

func newCMAC(key []byte) *cmac {
	c := &cmac{chain: newCBCMAC(key)}
	var encryptedZero block
	c.chain.cipher.Encrypt(encryptedZero[:], encryptedZero[:])
	c.completeSubkey = doubleBlock(encryptedZero)
	c.paddedSubkey = doubleBlock(c.completeSubkey)
	return c
}

// doubleBlock multiplies by x in GF(2^128).
func doubleBlock(value block) (doubled block) {
	high, low := binary.BigEndian.Uint64(value[:8]), binary.BigEndian.Uint64(value[8:])
	binary.BigEndian.PutUint64(doubled[:8], high<<1|low>>63)
	binary.BigEndian.PutUint64(doubled[8:], low<<1^0x87*(high>>63))
	return doubled
}

func (c *cmac) computeTag(message []byte) block {
	var state, last block
	prefixSize := max(len(message)-1, 0) &^ (aes.BlockSize - 1)
	c.chain.update(&state, message[:prefixSize])
	subkey := &c.completeSubkey
	if size := copy(last[:], message[prefixSize:]); size < aes.BlockSize {
		last[size], subkey = 0x80, &c.paddedSubkey
	}
	subtle.XORBytes(last[:], last[:], subkey[:])
	c.chain.update(&state, last[:])
	return state
}

//go:build !purego

package smbcrypto

import (
	"encoding/binary"
	"math/bits"
	"slices"

	"golang.org/x/sys/cpu"
)

// maxAssemblySize bounds one call of chainBlocks, which the scheduler cannot preempt.
const maxAssemblySize = 64 << 10

// substituteWord applies the AES S-box to each byte of word.
func substituteWord(word uint32) uint32

// chainBlocks runs CBC-MAC over data, which holds at least one block. roundKeys has 44 or 60 words.
//
//go:noescape
func chainBlocks(roundKeys []uint32, state *block, data []byte)

// expandKey returns the AES key schedule (FIPS 197 5.2) of a 16- or 32-byte key, or nil without AES-NI.
func expandKey(key []byte) []uint32 {
	if !cpu.X86.HasAES {
		return nil
	}
	keyWordCount := len(key) / 4
	words := make([]uint32, 4*(keyWordCount+7))
	for index := range keyWordCount {
		words[index] = binary.LittleEndian.Uint32(key[4*index:])
	}
	roundConstant := uint32(1)
	for index := keyWordCount; index < len(words); index++ {
		word := words[index-1]
		switch index % keyWordCount {
		case 0:
			word = substituteWord(bits.RotateLeft32(word, -8)) ^ roundConstant
			roundConstant = roundConstant<<1 ^ roundConstant>>7*0x11B
		case 4:
			word = substituteWord(word)
		}
		words[index] = words[index-keyWordCount] ^ word
	}
	return words
}

// update chains data, whose length is a multiple of the block size, into state.
func (m *cbcMAC) update(state *block, data []byte) {
	if m.roundKeys == nil {
		m.updatePortable(state, data)
		return
	}
	for part := range slices.Chunk(data, maxAssemblySize) {
		m.updatePart(state, part)
	}
}

// updatePart is not inlined, so that its prologue is a preemption point.
//
//go:noinline
func (m *cbcMAC) updatePart(state *block, data []byte) { chainBlocks(m.roundKeys, state, data) }

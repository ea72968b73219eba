package unpack

import (
	"encoding/binary"
	"errors"
	"iter"
	"slices"
)

// A Blender file is a dump of its process's memory. Two saves of one process share addresses and windows, whichever
// version it had loaded in between, and that would look like a save of the older version.

const (
	// blenderSignature is that of a little-endian file with 64-bit pointers.
	blenderSignature   = "BLENDER-v"
	blenderHeaderBytes = 12
	// A block's header has its code, size, address, structure index and structure count.
	blockHeaderBytes = 24
)

// sessionBlockCodes start the blocks of the user interface, the preview, and the file's own path. DATA blocks belong to
// the block before them.
var sessionBlockCodes = []string{"WM\x00\x00", "WS\x00\x00", "SR\x00\x00", "SN\x00\x00", "GLOB", "TEST", "REND"}

// listBlocks yields the code and the bytes of each block, with its header.
func listBlocks(content []byte) iter.Seq2[string, []byte] {
	return func(yield func(string, []byte) bool) {
		for rest := content[min(blenderHeaderBytes, len(content)):]; len(rest) >= blockHeaderBytes; {
			block := rest[:min(blockHeaderBytes+int64(binary.LittleEndian.Uint32(rest[4:])), int64(len(rest)))]
			if rest = rest[len(block):]; !yield(string(block[:4]), block) {
				return
			}
		}
	}
}

// removeBlenderRuntimeState returns the blocks that hold the scene, with the state of the process cleared. It reuses content.
func removeBlenderRuntimeState(content []byte) ([]byte, error) {
	var layouts []structureLayout
	for code, block := range listBlocks(content) {
		if code == "DNA1" {
			layouts = parseCatalog(block[blockHeaderBytes:])
			break
		}
	}
	if layouts == nil {
		return nil, errors.New("the Blender file has no valid catalog of structures")
	}
	kept, isOfSession := content[:0], false
	for code, block := range listBlocks(content) {
		if code != "DATA" {
			isOfSession = slices.Contains(sessionBlockCodes, code)
		}
		if isOfSession {
			continue
		}
		clear(block[8:16])
		clearAddresses(block[blockHeaderBytes:])
		if index := int64(binary.LittleEndian.Uint32(block[16:])); index > 0 && index < int64(len(layouts)) { // 0 is for untyped data.
			layouts[index].clearRuntimeFields(block[blockHeaderBytes:])
		}
		// Nothing is left of a list's nodes, and equal blocks would hide where a change begins.
		if slices.ContainsFunc(block[blockHeaderBytes:], func(value byte) bool { return value != 0 }) {
			kept = append(kept, block...)
		}
	}
	return kept, nil
}

// clearAddresses clears the words that have the value of a heap address on Linux or Windows. Not all of those are typed as pointers.
func clearAddresses(body []byte) {
	for ; len(body) >= 8; body = body[8:] {
		if word := binary.LittleEndian.Uint64(body); word >= 1<<40 && word < 1<<47 && word%4 == 0 {
			clear(body[:8])
		}
	}
}

//go:build !amd64 || purego

package smbcrypto

func expandKey([]byte) []uint32 { return nil }

// update chains data, whose length is a multiple of the block size, into state.
func (m *cbcMAC) update(state *block, data []byte) { m.updatePortable(state, data) }

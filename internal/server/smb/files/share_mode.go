package files

import "sitefs/internal/filesystem/security"

// Bits of a share mode.
const (
	shareRead   = 1
	shareWrite  = 2
	shareDelete = 4
	shareAll    = shareRead | shareWrite | shareDelete
)

// Groups of access rights.
const (
	readDataAccess  = security.FileReadData | security.FileExecute
	writeDataAccess = security.FileWriteData | security.FileAppendData
)

// shareCounts summarizes the share modes of a stream's opens, so that a check takes constant time. Both
// arrays are indexed by the position of a share mode bit.
type shareCounts struct{ users, deniers [3]int32 }

// getRequiredSharing returns the share mode that other opens need to coexist with access.
func getRequiredSharing(access uint32) uint32 {
	var required uint32
	for index, rights := range [...]uint32{readDataAccess, writeDataAccess, security.Delete} {
		if access&rights != 0 {
			required |= 1 << index
		}
	}
	return required
}

// add counts an open delta times. An open without read, write or delete access does not take part.
func (c *shareCounts) add(access, shareAccess uint32, delta int32) {
	required := getRequiredSharing(access)
	if required == 0 {
		return
	}
	for index := range c.users {
		c.users[index] += delta * int32(required>>index&1)
		c.deniers[index] += delta * int32(^shareAccess>>index&1)
	}
}

func (c *shareCounts) hasConflict(access, shareAccess uint32) bool {
	required := getRequiredSharing(access)
	if required == 0 {
		return false
	}
	for index := range c.users {
		if required>>index&1 != 0 && c.deniers[index] > 0 || shareAccess>>index&1 == 0 && c.users[index] > 0 {
			return true
		}
	}
	return false
}

// findSharingConflict returns a stream whose opens forbid an open of target, or nil. Deleting a file
// deletes its named streams, so they must share deletion too. The caller holds mu.
func (n *node) findSharingConflict(target *stream, access, shareAccess uint32) *stream {
	if target.sharing.hasConflict(access, shareAccess) {
		return target
	}
	if target == &n.unnamed {
		for _, named := range n.namedStreams {
			if named.sharing.hasConflict(access&security.Delete, shareAll) {
				return named
			}
		}
	}
	return nil
}

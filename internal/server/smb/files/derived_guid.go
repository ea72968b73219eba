package files

import (
	"crypto/sha256"

	"sitefs/internal/filesystem/vfs"
)

// addressHashBytes is the length of the prefix of a derived GUID that depends only on the address.
const addressHashBytes = 11

// DeriveClientGUID returns the GUID of the device with index among those at address that send none, as in SMB 2.0.2, and
// claim the name workstation, which may be empty.
func DeriveClientGUID(address, workstation string, index byte) [16]byte {
	hash := sha256.Sum256([]byte(address))
	guid := [16]byte(hash[:])
	if workstation != "" {
		hash = sha256.Sum256([]byte(workstation))
		copy(guid[addressHashBytes:], hash[:])
	}
	guid[15] ^= index
	return guid
}

// getStableGUID returns the GUID of client without the workstation and the index of DeriveClientGUID, which can change at a
// reconnect.
func getStableGUID(client vfs.Client) [16]byte {
	if first := DeriveClientGUID(client.Address, "", 0); [addressHashBytes]byte(first[:]) == [addressHashBytes]byte(client.GUID[:]) {
		return first
	}
	return client.GUID
}

// HasOpens reports whether the session has a handle.
func (s *Session) HasOpens() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return len(s.opens) > 0 || s.createCount > 0
}

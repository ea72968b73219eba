package remote

import (
	"crypto/rand"
	"errors"

	"sitefs/internal/server/smb/wire"
)

// A server fails an exclusive open of a file that is being read, unless the reader has a lease with handle caching. Then it sends
// a break, and waits. Closing the file ends that wait, so no break is acknowledged (MS-SMB2 3.2.5.19.2).

// ErrLeaseBroken means that another client has written to the file, or waits for it to be closed.
var ErrLeaseBroken = errors.New("another client needs the file")

const oplockLevelLease = 0xFF

type leaseKey [16]byte

// newLeaseKey returns the zero key if s requests no leases.
func (s *Share) newLeaseKey() (key leaseKey) {
	if s.requestsLeases {
		rand.Read(key[:])
	}
	return key
}

// encodeRequest returns SMB2_CREATE_REQUEST_LEASE, or nil for the zero key.
func (k leaseKey) encodeRequest() []byte {
	const readCaching, handleCaching = 1, 2
	if k == (leaseKey{}) {
		return nil
	}
	return appendFields(nil, k, uint32(readCaching|handleCaching), [12]byte{})
}

// recordLeaseBreak ignores any message other than a lease break notification.
func (s *Share) recordLeaseBreak(received reply) {
	const keyOffset = wire.HeaderSize + 8
	if key, isValid := wire.Slice(received.message, keyOffset, uint32(len(leaseKey{}))); isValid && received.Command == wire.CommandOplockBreak {
		s.brokenLeaseKey = leaseKey(key)
	}
}

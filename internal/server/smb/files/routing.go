package files

import "sitefs/internal/server/smb/wire"

// A connection layer with several volumes has one Server for each. These methods tell it which one a request concerns.
// None of them blocks.

// HasOpens reports whether a handle belongs to the tree.
func (t *Tree) HasOpens() bool {
	s := t.session
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, o := range s.opens {
		if o.tree == t {
			return true
		}
	}
	return false
}

// HasAcknowledgedLease reports whether the lease that request acknowledges exists. request must have the
// structure size of a lease acknowledgement.
func (s *Session) HasAcknowledgedLease(request *Request) bool {
	return s.server.leases.get(leaseKey{s.identity.Client.GUID, [16]byte(request.getBody()[8:]), true}) != nil
}

// HasCopySource reports whether the IOCTL request is a server-side copy from a handle of the session.
func (s *Session) HasCopySource(request *Request) bool {
	body := request.getBody()
	input, _ := wire.Slice(request.Message, wire.Uint32(body, 24), wire.Uint32(body, 28))
	if len(input) < copyHeaderSize {
		return false
	}
	var id wire.FileID
	switch wire.Uint32(body, 4) {
	case controlDuplicateExtents:
		id = wire.ParseFileID(input, 0)
	case controlCopyChunk, controlCopyChunkWrite:
		if source := s.server.copySources.get(resumeKey(input)); source != nil {
			id = source.id
		}
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	o := s.opens[id.Volatile]
	return o != nil && o.id == id
}

package pair

import (
	"errors"

	"sitefs/internal/replication/pair/pairpb"
)

// An unstored save survives if each of its blocks is intact at one member. A member reads damaged blocks from its peer.
// If a primary has to drop a save without that, the peer uploads its whole copy before a session replaces it.

// hasUndrainedCopy reports whether the copy of member may have saves that the bucket lacks.
func hasUndrainedCopy(member *pairpb.Announcement) bool {
	return len(member.GetCopy().GetHistory()) > 0 && !member.Copy.IsDrained
}

// requestPeerFile returns errLinkClosed if the peer cannot be asked. size is at most chunkBytes.
func (m *Member) requestPeerFile(name string, offset, size int64) ([]byte, error) {
	m.mu.Lock()
	l, isSupported := m.outbound, m.peer.announcement.GetServesFileReads()
	m.mu.Unlock()
	if l == nil || !isSupported {
		return nil, errLinkClosed
	}
	sent := l.sendRequest(getPriority(name), &pairpb.Header{Kind: pairpb.Header_KIND_READ_FILE, Name: name, Offset: offset, Size: size})
	if err := sent.wait(bulkTimeout); err != nil {
		return nil, err
	}
	return sent.response, nil
}

// readPeerFile is cache.Config.ReadPeerFile for a recovery. An unreachable peer has no readable bytes.
func (m *Member) readPeerFile(name string, offset, size int64) ([]byte, error) {
	data, _ := m.requestPeerFile(name, offset, size)
	return data, nil
}

// readPeerFileOrRequireRecovery is cache.Config.ReadPeerFile for a term.
func (m *Member) readPeerFileOrRequireRecovery(name string, offset, size int64) ([]byte, error) {
	data, err := m.requestPeerFile(name, offset, size)
	if !errors.Is(err, errLinkClosed) {
		return data, err
	}
	if err := m.requirePeerRecovery(); err != nil {
		return nil, err
	}
	return m.readPeerFile(name, offset, size) // A session may have begun meanwhile.
}

// requirePeerRecovery must precede the retirement of a damaged save that the peer may have.
func (m *Member) requirePeerRecovery() error {
	if m.getState().RequiresPeerRecovery {
		return nil
	}
	m.logger.Warn("the journal is damaged, so the peer will upload its own copy before it becomes the standby")
	return m.changeState(func(state *pairpb.MemberState) { state.RequiresPeerRecovery = true })
}

func (r *receiver) answerFileRead(header *pairpb.Header) error {
	if !isReplicatedFile(header.Name) || header.Offset < 0 || header.Size < 0 || header.Size > chunkBytes {
		return newUnexpectedError(header)
	}
	active, _ := getSlots(r.member.getState())
	data, count := make([]byte, header.Size), 0
	if file, err := r.member.config.Disk.Open(active.getPath(header.Name)); err == nil {
		count, _ = file.ReadAt(data, header.Offset) // The sender verifies the bytes.
		_ = file.Close()
	}
	r.link.sendResponse(header.RequestId, data[:count])
	return nil
}

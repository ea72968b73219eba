package smb

import (
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"sitefs/internal/filesystem/security"
	"sitefs/internal/server/smb/files"
	"sitefs/internal/server/smb/quota"
	"sitefs/internal/server/smb/smbcrypto"
	"sitefs/internal/server/smb/wire"
)

// session is an authenticated user on one or more connections.
type session struct {
	server *Server
	id     uint64
	user   security.SID
	// address is the client's host, and deviceGUID the result of selectDeviceGUID.
	address    string
	deviceGUID [16]byte
	// workstation is auth.Result.Workstation.
	workstation string
	// origin is the negotiation of the connection that created the session.
	origin *negotiation
	// signer is the first channel's, and also authenticates the binding of further channels.
	signer          *smbcrypto.Signer
	cipher          *smbcrypto.Cipher // Nil if the client cannot encrypt.
	requiresSigning bool
	files           *files.Session
	memory          quota.Reservation

	logon                        atomic.Pointer[logon]
	hasEncrypted, isMultichannel atomic.Bool
	sequencer                    channelSequencer

	mu          sync.Mutex
	hasEnded    bool
	connections []*connection
	trees       map[uint32]*tree
	lastTreeID  uint32
}

// logon is the result of a session's latest authentication.
type logon struct {
	token     *security.Token
	expiresAt time.Time // Zero means never.
}

func (l *logon) hasExpired() bool { return !l.expiresAt.IsZero() && time.Now().After(l.expiresAt) }

// addConnection makes c a channel of the session.
func (s *session) addConnection(c *connection, signer *smbcrypto.Signer) wire.Status {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.hasEnded {
		return wire.StatusUserSessionDeleted
	}
	if len(s.connections) >= maxChannelsPerSession || !c.addChannel(channel{s, signer}) {
		return wire.StatusInsufficientResources
	}
	s.connections = append(s.connections, c)
	return wire.StatusSuccess
}

// removeConnection ends the session if c was its last channel.
func (s *session) removeConnection(c *connection) {
	s.mu.Lock()
	hasCarriedBreaks := slices.Index(s.connections, c) == 0
	s.connections = slices.DeleteFunc(s.connections, func(other *connection) bool { return other == c })
	isLast := len(s.connections) == 0 && !s.hasEnded
	s.hasEnded = s.hasEnded || isLast
	s.mu.Unlock()
	if isLast {
		s.end(files.EndConnectionLost)
	} else if hasCarriedBreaks {
		s.files.ResendBreaks()
	}
}

// end removes the session from every connection and releases its opens. It may be called repeatedly.
func (s *session) end(reason files.EndReason) {
	s.mu.Lock()
	for _, c := range s.connections {
		c.removeChannel(s.id)
	}
	for _, connected := range s.trees {
		connected.memory.Release()
	}
	s.memory.Release()
	s.hasEnded, s.connections, s.trees = true, nil, nil
	s.mu.Unlock()
	s.files.End(reason)
	s.server.mu.Lock()
	defer s.server.mu.Unlock()
	delete(s.server.sessions, s.id)
}

// SendBreak implements files.Connection on the session's first live channel.
func (s *session) SendBreak(sessionID uint64, body []byte) {
	var cipher *smbcrypto.Cipher
	if sessionID != 0 && s.hasEncrypted.Load() {
		cipher = s.cipher
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, c := range s.connections {
		if c.queueBreak(sessionID, body, cipher) {
			return
		}
	}
}

func isModifying(command wire.Command) bool {
	return command == wire.CommandWrite || command == wire.CommandSetInfo || command == wire.CommandIoctl
}

// channelSequencer keeps a change that was sent on a failed channel from overwriting later changes
// (MS-SMB2 3.3.5.2.10). A client raises the channel sequence when a channel fails, and replays.
type channelSequencer struct {
	mu          sync.Mutex
	hasSequence bool
	sequence    uint16
	// currentCount and previousCount are the running changes with this sequence and with earlier ones.
	currentCount, previousCount int
}

// begin reports whether the change may run. If so, the caller calls finish afterwards.
func (s *channelSequencer) begin(sequence uint16, isReplay bool) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	if !s.hasSequence || int16(sequence-s.sequence) > 0 {
		s.hasSequence, s.sequence = true, sequence
		s.currentCount, s.previousCount = 0, s.previousCount+s.currentCount
	}
	if sequence != s.sequence || isReplay && s.previousCount > 0 {
		return false
	}
	s.currentCount++
	return true
}

func (s *channelSequencer) finish(sequence uint16) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if sequence == s.sequence {
		s.currentCount--
	} else {
		s.previousCount--
	}
}

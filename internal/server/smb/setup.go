package smb

import (
	"crypto/rand"
	"errors"
	"fmt"

	"sitefs/internal/filesystem/vfs"
	"sitefs/internal/server/smb/auth"
	"sitefs/internal/server/smb/files"
	"sitefs/internal/server/smb/smbcrypto"
	"sitefs/internal/server/smb/wire"
)

const (
	setupFlagBinding = 0x1
	// statusRequestOutOfSequence is how Windows refuses to bind a GMAC session.
	statusRequestOutOfSequence wire.Status = 0xC000042A
)

var errOtherUser = errors.New("the session belongs to another user")

// sessionSetup is an authentication in progress: of a new session, of an existing one again, or of a
// new channel.
type sessionSetup struct {
	exchange    *auth.Exchange
	preauthHash smbcrypto.PreauthHash
	// binding is the session that gains a channel.
	binding *session
	isNew   bool
}

// setUpSession executes SESSION_SETUP (MS-SMB2 3.3.5.5).
func (x *exchange) setUpSession() wire.Status {
	c, body := x.connection, x.getBody()
	token, ok := wire.Slice(x.current.message, wire.Uint16(body, 12), wire.Uint16(body, 14))
	if !ok {
		return wire.StatusInvalidParameter
	}
	c.setupMu.Lock()
	defer c.setupMu.Unlock()
	setup, status := x.takeSetup(body[2]&setupFlagBinding != 0)
	if status != wire.StatusSuccess {
		return status
	}
	setup.preauthHash.Update(x.current.message)
	output, result, err := setup.exchange.Accept(token)
	switch {
	case err != nil:
		return x.refuseLogon(err)
	case result == nil:
		c.setups[x.sessionID], status = setup, wire.StatusMoreProcessingRequired
		x.onEncoded = func(message []byte) {
			c.setupMu.Lock()
			defer c.setupMu.Unlock()
			setup.preauthHash.Update(message)
		}
	case c.server.config.IsBlocked(result.Token):
		return x.refuseLogon(fmt.Errorf("%w: %q", errBlocked, result.Token.Name))
	case setup.isNew:
		status = x.createSession(setup, result)
	case setup.binding != nil:
		status = x.bindSession(setup, result)
	default:
		status = x.renewSession(result)
	}
	if status == wire.StatusSuccess || status == wire.StatusMoreProcessingRequired {
		const fixedPartSize = 8
		reply := wire.AppendUint16(wire.AppendUint16(x.request.Reply, fixedPartSize+1), 0)
		reply = wire.AppendUint16(wire.AppendUint16(reply, wire.HeaderSize+fixedPartSize), uint16(len(output)))
		x.request.Reply = append(reply, output...)
	}
	return status
}

// takeSetup removes and returns the authentication that the request continues, or starts one.
func (x *exchange) takeSetup(isBinding bool) (*sessionSetup, wire.Status) {
	c := x.connection
	setup := c.setups[x.sessionID]
	delete(c.setups, x.sessionID)
	var binding *session
	if isBinding {
		binding = c.server.findSession(x.sessionID)
		if status := x.verifyBinding(binding); status != wire.StatusSuccess {
			return nil, status
		}
	}
	switch {
	case setup != nil && setup.binding == binding && (setup.isNew || isBinding || x.session != nil):
		return setup, wire.StatusSuccess
	case x.sessionID != 0 && !isBinding && x.session == nil:
		return nil, wire.StatusUserSessionDeleted
	case len(c.setups) >= maxSetupsPerConnection:
		return nil, wire.StatusInsufficientResources
	}
	setup = &sessionSetup{
		exchange: c.server.authenticator.NewExchange(c.address), preauthHash: c.negotiated.preauthHash,
		binding: binding, isNew: x.sessionID == 0,
	}
	if setup.isNew {
		x.sessionID = generateSessionID()
	}
	return setup, wire.StatusSuccess
}

// generateSessionID returns a random ID, so that a client's PreviousSessionId from before a restart
// matches no session. It is neither 0 nor all ones.
func generateSessionID() uint64 {
	var random [8]byte
	rand.Read(random[:])
	return wire.Uint64(random[:], 0)>>1 | 1
}

// verifyBinding checks a request to add this connection to the session target.
func (x *exchange) verifyBinding(target *session) wire.Status {
	if target == nil {
		return wire.StatusUserSessionDeleted
	}
	own, origin := x.connection.negotiated, target.origin
	if origin.signing == smbcrypto.SigningGMAC {
		// The GMAC nonce is the message ID, which starts again on each connection. A reply signed here with
		// the session's key would repeat a nonce, and reveal the authentication key.
		return statusRequestOutOfSequence
	}
	switch isVerified := x.session != nil || x.verifySignature(target.signer); {
	case own.signing == smbcrypto.SigningGMAC:
		return wire.StatusNotSupported
	case own.dialect < wire.Dialect300 || x.session != nil:
		return wire.StatusRequestNotAccepted
	case own.dialect != origin.dialect || own.cipher != origin.cipher || x.current.header.Flags&wire.FlagSigned == 0:
		return wire.StatusInvalidParameter
	case !isVerified:
		return wire.StatusAccessDenied
	case own.clientGUID != origin.clientGUID:
		return wire.StatusUserSessionDeleted
	case target.logon.Load().hasExpired():
		return wire.StatusNetworkSessionExpired
	}
	return wire.StatusSuccess
}

// refuseLogon ends the session, if this was its re-authentication.
func (x *exchange) refuseLogon(err error) wire.Status {
	x.connection.server.counters.failedLogons.Add(1)
	if x.session != nil {
		x.session.end(files.EndConnectionLost)
	}
	if errors.Is(err, auth.ErrLockedOut) {
		return wire.StatusAccountLockedOut
	}
	x.connection.logger.Warn("SMB logon failed", "error", err)
	switch {
	case errors.Is(err, errBlocked):
		return wire.StatusAccountDisabled
	case errors.Is(err, auth.ErrMalformed):
		return wire.StatusInvalidParameter
	case errors.Is(err, errOtherUser), errors.Is(err, auth.ErrAnonymous) && x.session != nil:
		return wire.StatusAccessDenied
	}
	return wire.StatusLogonFailure
}

func (x *exchange) deriveKeyMaterial(setup *sessionSetup, result *auth.Result) *smbcrypto.KeyMaterial {
	return &smbcrypto.KeyMaterial{Dialect: x.connection.negotiated.dialect, SessionKey: result.SessionKey, PreauthHash: setup.preauthHash}
}

func (x *exchange) createSession(setup *sessionSetup, result *auth.Result) wire.Status {
	c, body := x.connection, x.getBody()
	negotiated, material := c.negotiated, x.deriveKeyMaterial(setup, result)
	created := &session{
		server: c.server, id: x.sessionID, user: result.Token.User, origin: negotiated,
		signer:          smbcrypto.NewSigner(negotiated.signing, material),
		requiresSigning: (negotiated.securityMode|negotiated.clientSecurityMode|uint16(body[3]))&signingRequired != 0,
		trees:           map[uint32]*tree{},
	}
	if negotiated.cipher != smbcrypto.CipherNone {
		created.cipher = smbcrypto.NewCipher(negotiated.cipher, material, created.id)
	}
	created.logon.Store(&logon{result.Token, result.ExpiresAt})
	if previous := c.server.findSession(wire.Uint64(body, 16)); previous != nil && previous.user == created.user {
		previous.end(files.EndConnectionLost)
	}
	created.memory.Account = c.server.stateQuota.GetAccount(created.user)
	if !created.memory.Add(sessionBytes + result.Token.CountMembers()*tokenMemberBytes) {
		return wire.StatusInsufficientResources
	}
	transactSize, transferSize := negotiated.getPayloadLimits()
	created.address, created.workstation, created.deviceGUID = c.address, result.Workstation, c.selectDeviceGUID(created.user, result.Workstation)
	created.files = c.server.files.NewSession(files.Identity{
		Connection: created, SessionID: created.id, PreviousSessionID: wire.Uint64(body, 16), Dialect: negotiated.dialect, Memory: created.memory.Account,
		OffersPOSIX:     negotiated.offersPOSIX,
		Client:          vfs.Client{GUID: created.deviceGUID, User: result.Token.Name, Address: c.address},
		MaxTransactSize: transactSize, MaxReadSize: transferSize, MaxWriteSize: transferSize,
	})
	if status := created.addConnection(c, created.signer); status != wire.StatusSuccess {
		created.end(files.EndLogoff)
		return status
	}
	if c.server.config.IsBlocked(result.Token) { // A concurrent EndBlockedSessions may have missed the session.
		created.end(files.EndLogoff)
		return wire.StatusAccountDisabled
	}
	x.signer = created.signer
	c.logger.Debug("SMB logon", "user", result.Token.Name, "mechanism", result.Mechanism,
		"dialect", negotiated.dialect, "signing", negotiated.signing, "cipher", negotiated.cipher)
	return wire.StatusSuccess
}

func (x *exchange) bindSession(setup *sessionSetup, result *auth.Result) wire.Status {
	if result.Token.User != setup.binding.user {
		return x.refuseLogon(errOtherUser)
	}
	signer := smbcrypto.NewSigner(x.connection.negotiated.signing, x.deriveKeyMaterial(setup, result))
	status := setup.binding.addConnection(x.connection, signer)
	if status == wire.StatusSuccess {
		setup.binding.isMultichannel.Store(true)
		x.signer = signer
	}
	return status
}

// renewSession replaces the token and keeps the keys and opens. A session never changes its user, who
// would inherit those opens.
func (x *exchange) renewSession(result *auth.Result) wire.Status {
	if result.Token.User != x.session.user {
		return x.refuseLogon(errOtherUser)
	}
	x.session.logon.Store(&logon{result.Token, result.ExpiresAt})
	return wire.StatusSuccess
}

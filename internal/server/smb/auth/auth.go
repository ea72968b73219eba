// Package auth authenticates SMB sessions: NTLMv2 for local users and Kerberos for domain users, inside
// SPNEGO or bare. It never uses the network, so logons do not depend on a domain controller.
package auth

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"time"

	"sitefs/internal/filesystem/security"
)

// Errors of Exchange.Accept.
var (
	ErrMalformed   = errors.New("malformed authentication token")
	ErrLogonFailed = errors.New("logon failed")
	ErrAnonymous   = errors.New("anonymous logon is not allowed")
	ErrLockedOut   = errors.New("too many failed logons")
)

// Config configures an Authenticator.
type Config struct {
	// ServerName is the host name that NTLM challenges announce.
	ServerName string
	Users      []User
	// KeytabPath enables Kerberos. The file is read again when it changes.
	KeytabPath string
	// Domain holds the Name, SID and ForestName of the keytab's domain. Each is optional.
	Domain security.Domain
	// Administrators and BackupOperators list local user names, local group names and SIDs.
	Administrators, BackupOperators []string
	// MaxFailedLogons limits wrong passwords per minute for one user name from one address. An
	// address is allowed ten times as many over all names. Zero selects 10.
	MaxFailedLogons int
	// AllowsUnsigned says that a session is usable without its key, so that a replayed logon would give access.
	AllowsUnsigned bool
	// Now returns the current time. Nil selects time.Now.
	Now func() time.Time
}

// Authenticator verifies logons. It is safe for concurrent use.
type Authenticator struct {
	serverName string
	now        func() time.Time
	accounts   *accounts
	kerberos   *kerberosService // Nil without a keytab.
	throttle   *logonThrottle
}

// Result is a completed authentication.
type Result struct {
	Token *security.Token
	// SessionKey is the full key of the security context.
	SessionKey []byte
	// ExpiresAt is when the session must authenticate again. Zero means never.
	ExpiresAt time.Time
	// Mechanism is "ntlm" or "kerberos".
	Mechanism string
	// Workstation is the computer name that an NTLM client claims, in lower case, or empty.
	Workstation string
}

// mechanism is the acceptor of one GSS-API security context.
type mechanism interface {
	// accept consumes a token. The result is nil while more tokens are needed.
	accept(input []byte) (output []byte, result *Result, err error)
	// requiresMIC reports whether the client declared that it protects the SPNEGO mechanism list.
	requiresMIC() bool
	computeMIC(message []byte) ([]byte, error)
	verifyMIC(message, mic []byte) bool
}

// NewAuthenticator validates config and reads the keytab.
func NewAuthenticator(config Config) (*Authenticator, error) {
	accounts, err := newAccounts(config)
	if err != nil {
		return nil, err
	}
	authenticator := &Authenticator{
		serverName: config.ServerName,
		now:        config.Now,
		accounts:   accounts,
		throttle:   &logonThrottle{limit: cmp.Or(config.MaxFailedLogons, 10)},
	}
	if authenticator.now == nil {
		authenticator.now = time.Now
	}
	if config.KeytabPath != "" {
		authenticator.kerberos = &kerberosService{keytabPath: config.KeytabPath, configuredDomain: config.Domain}
		if config.AllowsUnsigned {
			authenticator.kerberos.minAuthenticatorTime = authenticator.now()
		}
		if _, err := authenticator.kerberos.loadKeys(); err != nil {
			return nil, err
		}
	}
	return authenticator, nil
}

// MayAcceptReplay reports whether an authenticator that an earlier process accepted from a client with a fast
// clock may still be valid. It is false without Config.AllowsUnsigned.
func (a *Authenticator) MayAcceptReplay() bool {
	return a.kerberos != nil && a.now().Before(a.kerberos.minAuthenticatorTime.Add(2*maxClockSkew))
}

// ListAccounts returns the local users and groups.
func (a *Authenticator) ListAccounts() []security.Account { return a.accounts.list }

// Exchange is one authentication in progress. It is not safe for concurrent use.
type Exchange struct {
	authenticator *Authenticator
	address       string
	acceptToken   func(input []byte) ([]byte, *Result, error)
}

// NewExchange starts an authentication of the client at the host address.
func (a *Authenticator) NewExchange(address string) *Exchange {
	return &Exchange{authenticator: a, address: address}
}

// Accept consumes the client's token and returns the token to send back. The result is nil while more
// tokens are needed. After a result or an error the Exchange must be discarded.
func (e *Exchange) Accept(input []byte) (output []byte, result *Result, err error) {
	if e.acceptToken == nil {
		oid, _, isGSSToken := parseInitialToken(input)
		switch {
		case bytes.HasPrefix(input, []byte(ntlmSignature)):
			e.acceptToken = e.newMechanism(oidNTLM).accept
		case !isGSSToken:
			return nil, nil, fmt.Errorf("%w: expected SPNEGO, Kerberos or NTLMSSP", ErrMalformed)
		case oid.Equal(oidSPNEGO):
			e.acceptToken = (&spnegoContext{exchange: e}).accept
		default:
			selected := e.newMechanism(oid)
			if selected == nil {
				return nil, nil, fmt.Errorf("%w: mechanism %s is not enabled", ErrLogonFailed, oid)
			}
			e.acceptToken = selected.accept
		}
	}
	return e.acceptToken(input)
}

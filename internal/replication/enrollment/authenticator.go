package enrollment

import (
	"context"
	"crypto/ed25519"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"sitefs/internal/platform"
	"sitefs/internal/platform/bandwidth"
	"sitefs/internal/replication/transport"
	"sitefs/internal/storage/objectstore"
)

const (
	// PollInterval is the time between a process's reads of what can still change. It bounds the delay of a revocation.
	PollInterval = 2 * time.Second
	// listingHedgeDelay keeps one slow listing from delaying a revocation.
	listingHedgeDelay = time.Second
)

var (
	// ErrNoKey means that the volume requires a key, and that the process has none.
	ErrNoKey = errors.New("this process has no key")
	// ErrNotEnrolled and ErrRevoked say why a key is not admitted.
	ErrNotEnrolled = errors.New("the key is not enrolled in this volume")
	ErrRevoked     = errors.New("the key was revoked by `sitefs retire`")

	errSecretRefused  = errors.New("the shared secret admits nobody from format version 6 on")
	errNoAuthority    = errors.New("the volume has no administrator's key")
	errServerAdmitted = errors.New("the server's key is enrolled")
)

// Authenticator is a transport.Authenticator that uses the shared secret until the volume requires keys.
type Authenticator struct {
	secret *transport.Secret // nil if none is configured.
	// hasTrust is closed by the first SetTrust.
	hasTrust    chan struct{}
	signalTrust func()

	mu          sync.Mutex
	key         *Key
	trust       Trust
	revocations Revocations
}

// NewAuthenticator returns the Authenticator of a process. key may be nil, and secret empty.
// A client with a secret or without an administrator's signature does not connect before SetTrust.
func NewAuthenticator(key *Key, secret string) (a *Authenticator, err error) {
	a = &Authenticator{key: key, hasTrust: make(chan struct{}), revocations: Revocations{}}
	a.signalTrust = sync.OnceFunc(func() { close(a.hasTrust) })
	if secret != "" {
		a.secret, err = transport.NewSecret(secret)
	} else if key != nil && key.Authority != nil {
		a.signalTrust()
	}
	return a, err
}

// GetKey returns the key of the process, or nil.
func (a *Authenticator) GetKey() *Key {
	a.mu.Lock()
	defer a.mu.Unlock()
	return a.key
}

// SetKey gives the process a key.
func (a *Authenticator) SetKey(key *Key) {
	a.mu.Lock()
	defer a.mu.Unlock()
	a.key = key
}

// GetTrust returns what is known of the volume. The authority of the process's own key outranks that of the bucket.
func (a *Authenticator) GetTrust() Trust {
	a.mu.Lock()
	defer a.mu.Unlock()
	trust := a.trust
	if a.key != nil && a.key.Authority != nil {
		trust.Authority = a.key.Authority
	}
	return trust
}

// SetTrust adds the parts of trust that were absent so far. So a bucket that is rolled back admits nobody new.
func (a *Authenticator) SetTrust(trust Trust) {
	a.mu.Lock()
	defer a.mu.Unlock()
	if a.trust.Authority == nil {
		a.trust.Authority = trust.Authority
	}
	if !a.trust.AreKeysRequired {
		a.trust.AreKeysRequired, a.trust.upgradedKeys = trust.AreKeysRequired, trust.upgradedKeys
	}
	a.signalTrust()
}

// Refresh reads the revocations, and the trust until that is complete. It retries until ctx ends.
func (a *Authenticator) Refresh(ctx context.Context, store objectstore.Store) error {
	reads := platform.NewGroup(platform.System{})
	if known := a.GetTrust(); !known.AreKeysRequired || known.Authority == nil {
		reads.Go(func() error {
			trust, err := ReadTrust(ctx, store)
			if err == nil {
				a.SetTrust(trust)
			}
			return err
		})
	}
	revocations, err := objectstore.Hedge(ctx, platform.System{}, listingHedgeDelay, func(ctx context.Context) (Revocations, error) {
		return ListRevocations(ctx, store)
	})
	a.mu.Lock()
	a.revocations.addAll(revocations)
	a.mu.Unlock()
	return errors.Join(err, reads.Wait())
}

func (a *Authenticator) usesSecret() bool { return a.secret != nil && !a.GetTrust().AreKeysRequired }

// CheckOwnKey returns why the others would not admit this process, as of the last Refresh.
func (a *Authenticator) CheckOwnKey() error {
	if a.usesSecret() {
		return nil
	}
	key := a.GetKey()
	if key == nil {
		return ErrNoKey
	}
	a.mu.Lock()
	authority := a.trust.Authority
	a.mu.Unlock()
	if authority == nil {
		authority = key.Authority
	}
	_, err := a.identifyHolder(key.certificate, authority)
	return err
}

// SelectProtocol implements transport.Authenticator.
func (a *Authenticator) SelectProtocol(ctx context.Context) (string, error) {
	select {
	case <-a.hasTrust:
	case <-ctx.Done():
		return "", fmt.Errorf("read %s in the bucket: %w", trustPrefix, ctx.Err())
	}
	if a.usesSecret() {
		return transport.SecretProtocol, nil
	}
	return transport.KeyProtocol, nil
}

// GetCertificate implements transport.Authenticator.
func (a *Authenticator) GetCertificate(protocol string) (tls.Certificate, error) {
	switch key := a.GetKey(); {
	case protocol == transport.KeyProtocol && key != nil:
		return key.getTLSCertificate(), nil
	case protocol == transport.KeyProtocol:
		return tls.Certificate{}, ErrNoKey
	case a.usesSecret():
		return a.secret.GetCertificate(protocol)
	}
	return tls.Certificate{}, errSecretRefused
}

// IdentifyPeer implements transport.Authenticator.
func (a *Authenticator) IdentifyPeer(protocol string, certificate *x509.Certificate) (transport.Peer, error) {
	switch {
	case protocol == transport.KeyProtocol:
		holder, err := a.identifyHolder(certificate, a.GetTrust().Authority)
		if err != nil {
			return transport.Peer{}, fmt.Errorf("certificate %q: %w", certificate.Subject, err)
		}
		return transport.Peer{Site: holder.Site, IsServer: holder.Site == ""}, nil
	case a.usesSecret():
		return a.secret.IdentifyPeer(protocol, certificate)
	}
	return transport.Peer{}, errSecretRefused
}

func (a *Authenticator) identifyHolder(certificate *x509.Certificate, authority ed25519.PublicKey) (holder Holder, err error) {
	if isSignedBy(certificate, authority) {
		holder, err = parseHolder(certificate)
	} else {
		// Whatever such a certificate states, its holder is the listed site, and never a sequencer.
		keys := a.GetTrust().upgradedKeys
		index := slices.IndexFunc(keys, func(key upgradedKey) bool { return key.Site != "" && key.PublicKey.Equal(certificate.PublicKey) })
		if index < 0 {
			return Holder{}, ErrNotEnrolled
		}
		holder = keys[index].Holder
	}
	a.mu.Lock()
	defer a.mu.Unlock()
	if err == nil && a.revocations.isRevoked(holder) {
		err = ErrRevoked
	}
	return holder, err
}

// CheckServerKey returns nil if the sequencer or relay at address has a key that this process will admit once keys are required.
func (a *Authenticator) CheckServerKey(ctx context.Context, address string) error {
	if a.GetTrust().Authority == nil {
		return errNoAuthority
	}
	client, err := transport.NewClient(address, serverProbe{a}, bandwidth.Limits{})
	if err != nil {
		return err
	}
	if _, err = client.Connect(ctx); errors.Is(err, errServerAdmitted) {
		return nil
	}
	return err
}

// serverProbe ends each handshake once it has the server's certificate.
type serverProbe struct{ *Authenticator }

func (serverProbe) SelectProtocol(context.Context) (string, error) { return transport.KeyProtocol, nil }

func (p serverProbe) IdentifyPeer(protocol string, certificate *x509.Certificate) (transport.Peer, error) {
	peer, err := p.Authenticator.IdentifyPeer(protocol, certificate)
	if err == nil && peer.IsServer {
		err = errServerAdmitted
	}
	return peer, err
}

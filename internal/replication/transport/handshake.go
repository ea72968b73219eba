package transport

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"slices"
	"time"
)

// The ALPN names of the two kinds of authentication. Both have the same frames.
const (
	SecretProtocol = "sitefs/2"
	KeyProtocol    = "sitefs/3"
)

// peerCheckInterval is how often the peer of an open session is identified again.
const peerCheckInterval = 500 * time.Millisecond

// ErrRefused means that this process has not admitted a peer.
var ErrRefused = errors.New("the peer is not admitted")

// Peer is the authenticated other end of a session.
type Peer struct {
	// Site is the only site for which a peer that is not a server may act.
	Site     string
	IsServer bool
}

// Authenticator has the credentials of one process, and decides whom it admits. Its answers may change, and a
// session ends once its peer is no longer admitted. It is safe for concurrent use.
type Authenticator interface {
	// SelectProtocol returns the protocol that a client offers.
	SelectProtocol(ctx context.Context) (string, error)
	// GetCertificate returns the certificate of this process, or an error if it does not use protocol.
	GetCertificate(protocol string) (tls.Certificate, error)
	// IdentifyPeer returns the holder of certificate, or an error if that is not admitted.
	IdentifyPeer(protocol string, certificate *x509.Certificate) (Peer, error)
}

// newTLSConfig returns a configuration for either side. Host names and dates play no part, so clocks do not matter.
func newTLSConfig(protocol string, certificate tls.Certificate, verify func(tls.ConnectionState) error) *tls.Config {
	return &tls.Config{
		NextProtos:   []string{protocol},
		MinVersion:   tls.VersionTLS13,
		Certificates: []tls.Certificate{certificate},
		ClientAuth:   tls.RequireAnyClientCert,
		// VerifyConnection replaces chain verification. TLS still checks possession of the key.
		InsecureSkipVerify:          true,
		SessionTicketsDisabled:      true,
		DynamicRecordSizingDisabled: true,
		VerifyConnection:            verify,
	}
}

func newClientTLSConfig(ctx context.Context, authenticator Authenticator, host string) (*tls.Config, error) {
	protocol, err := authenticator.SelectProtocol(ctx)
	if err != nil {
		return nil, err
	}
	certificate, err := authenticator.GetCertificate(protocol)
	if err != nil {
		return nil, err
	}
	config := newTLSConfig(protocol, certificate, func(state tls.ConnectionState) error { return verifyServer(authenticator, state) })
	config.ServerName = host
	return config, nil
}

func newServerTLSConfig(authenticator Authenticator) *tls.Config {
	return &tls.Config{GetConfigForClient: func(hello *tls.ClientHelloInfo) (*tls.Config, error) {
		protocol := SecretProtocol
		if slices.Contains(hello.SupportedProtos, KeyProtocol) {
			protocol = KeyProtocol
		}
		certificate, err := authenticator.GetCertificate(protocol)
		if err != nil {
			return nil, fmt.Errorf("%w: %w", ErrRefused, err)
		}
		return newTLSConfig(protocol, certificate, func(state tls.ConnectionState) error {
			_, err := identifyPeer(authenticator, state)
			return err
		}), nil
	}}
}

func identifyPeer(authenticator Authenticator, state tls.ConnectionState) (Peer, error) {
	if state.NegotiatedProtocol == "" || len(state.PeerCertificates) == 0 {
		return Peer{}, fmt.Errorf("%w: it has sent no protocol name or no certificate", ErrRefused)
	}
	peer, err := authenticator.IdentifyPeer(state.NegotiatedProtocol, state.PeerCertificates[0])
	if err != nil {
		return Peer{}, fmt.Errorf("%w: %w", ErrRefused, err)
	}
	return peer, nil
}

func verifyServer(authenticator Authenticator, state tls.ConnectionState) error {
	peer, err := identifyPeer(authenticator, state)
	if err == nil && !peer.IsServer {
		err = fmt.Errorf("%w: it has the key of site %q, expected that of a sequencer", ErrRefused, peer.Site)
	}
	return err
}

func performHandshake(ctx context.Context, conn *tls.Conn) (time.Duration, error) {
	startTime := time.Now()
	if err := conn.HandshakeContext(ctx); err != nil {
		return 0, fmt.Errorf("TLS handshake: %w", err)
	}
	return time.Since(startTime), nil
}

// watchPeer returns once s has ended. It ends s if ctx ends, or if authenticator no longer admits the peer.
func (s *Session) watchPeer(ctx context.Context, authenticator Authenticator) {
	for ticks := time.Tick(peerCheckInterval); ; {
		select {
		case <-s.ctx.Done():
			return
		case <-ctx.Done():
			s.closeWithError(ctx.Err())
			return
		case <-ticks:
			if _, err := identifyPeer(authenticator, s.handshake); err != nil {
				s.closeWithError(err)
			}
		}
	}
}

// Peer returns the client of a stream that a server has accepted.
func (t *Stream) Peer() Peer { return t.session.peer }

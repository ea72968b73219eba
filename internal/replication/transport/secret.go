package transport

import (
	"context"
	"crypto/ed25519"
	"crypto/pbkdf2"
	"crypto/rand"
	"crypto/sha256"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
)

const (
	// MinSecretBytes is the minimum length of the shared secret.
	MinSecretBytes = 16
	keySalt        = "sitefs feed transport 1"
	// keyIterations slows the guessing of a weak secret from the public key, which any peer can see.
	keyIterations = 100_000
)

// ErrWrongSecret means that the peer has a different secret.
var ErrWrongSecret = errors.New("the peer's feed secret differs from this process's")

// Secret is an Authenticator for the holders of one shared secret, which it cannot tell apart.
type Secret struct {
	publicKey   ed25519.PublicKey
	certificate tls.Certificate
}

// NewSecret derives the key pair of both ends from secret.
func NewSecret(secret string) (*Secret, error) {
	if len(secret) < MinSecretBytes {
		return nil, fmt.Errorf("feed secret has %d bytes, expected at least %d; generate one with `openssl rand -hex 32`", len(secret), MinSecretBytes)
	}
	seed, err := pbkdf2.Key(sha256.New, secret, []byte(keySalt), keyIterations, ed25519.SeedSize)
	if err != nil {
		return nil, fmt.Errorf("derive the feed key: %w", err)
	}
	privateKey := ed25519.NewKeyFromSeed(seed)
	publicKey, template := privateKey.Public().(ed25519.PublicKey), &x509.Certificate{}
	certificate, err := x509.CreateCertificate(rand.Reader, template, template, publicKey, privateKey)
	if err != nil {
		return nil, fmt.Errorf("create the feed certificate: %w", err)
	}
	return &Secret{publicKey, tls.Certificate{Certificate: [][]byte{certificate}, PrivateKey: privateKey}}, nil
}

// SelectProtocol implements Authenticator.
func (s *Secret) SelectProtocol(context.Context) (string, error) { return SecretProtocol, nil }

// GetCertificate implements Authenticator.
func (s *Secret) GetCertificate(protocol string) (tls.Certificate, error) {
	if protocol != SecretProtocol {
		return tls.Certificate{}, fmt.Errorf("protocol is %q, expected %q", protocol, SecretProtocol)
	}
	return s.certificate, nil
}

// IdentifyPeer implements Authenticator. Each holder of the secret may act as a server.
func (s *Secret) IdentifyPeer(_ string, certificate *x509.Certificate) (Peer, error) {
	if !s.publicKey.Equal(certificate.PublicKey) {
		return Peer{}, ErrWrongSecret
	}
	return Peer{IsServer: true}, nil
}

// NewPeerTLSConfig returns a configuration for either side of another protocol between the holders of secret.
// purpose keeps its key apart from that of the feed, even if the secrets are equal.
func NewPeerTLSConfig(purpose, secret, protocol string) (*tls.Config, error) {
	authenticator, err := NewSecret(purpose + "\x00" + secret)
	if err != nil {
		return nil, err
	}
	return newTLSConfig(protocol, authenticator.certificate, func(state tls.ConnectionState) error { return verifyServer(authenticator, state) }), nil
}

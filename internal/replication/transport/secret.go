package transport

import (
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

// ErrOlderRelease means that the peer does not speak this version of the protocol.
var ErrOlderRelease = errors.New("the peer runs an older release, which does not speak " + protocolName)

// newTLSConfig returns a configuration for either side that accepts only a peer holding the private
// key derived from secret. Certificate names and dates play no part, so clocks do not matter.
func newTLSConfig(secret string) (*tls.Config, error) {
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
	return &tls.Config{
		NextProtos:   []string{protocolName},
		MinVersion:   tls.VersionTLS13,
		Certificates: []tls.Certificate{{Certificate: [][]byte{certificate}, PrivateKey: privateKey}},
		ClientAuth:   tls.RequireAnyClientCert,
		// VerifyConnection replaces chain verification. TLS still checks possession of the key.
		InsecureSkipVerify:          true,
		SessionTicketsDisabled:      true,
		DynamicRecordSizingDisabled: true,
		VerifyConnection: func(state tls.ConnectionState) error {
			if len(state.PeerCertificates) == 0 || !publicKey.Equal(state.PeerCertificates[0].PublicKey) {
				return ErrWrongSecret
			}
			return nil
		},
	}, nil
}

// NewPeerTLSConfig returns a configuration for either side of another protocol between the holders of secret.
// purpose keeps its key apart from that of the feed, even if the secrets are equal.
func NewPeerTLSConfig(purpose, secret, protocol string) (*tls.Config, error) {
	config, err := newTLSConfig(purpose + "\x00" + secret)
	if err == nil {
		config.NextProtos = []string{protocol}
	}
	return config, err
}

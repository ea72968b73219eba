// Package enrollment gives each gateway its own key, and decides which keys a sequencer, relay or gateway admits.
//
// A volume has one administrator's key, whose public half is its authority. That key signs an X.509 certificate for
// each gateway and for the sequencers. The bucket holds the revocations, and the keys with which the gateways of
// an earlier format have enrolled themselves. docs/keys.md has the rules, and docs/format.md the objects.
package enrollment

import (
	"crypto/ed25519"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/pem"
	"errors"
	"fmt"
	"net/url"
	"slices"
	"time"
)

// The types of PEM blocks.
const (
	privateKeyBlock  = "PRIVATE KEY"
	certificateBlock = "CERTIFICATE"
	publicKeyBlock   = "PUBLIC KEY"
)

// A certificate has its role as the organizational unit, and a URI for each revocation that it supersedes.
const (
	gatewayRole      = "gateway"
	sequencerRole    = "sequencer"
	supersededScheme = "sitefs-supersedes"
)

// noExpiry is the time by which RFC 5280 marks a certificate without an expiration date.
var noExpiry = time.Date(9999, 12, 31, 23, 59, 59, 0, time.UTC)

// Holder is the party that a key is enrolled for.
type Holder struct {
	// Site is empty in the key of sequencers and relays.
	Site string `json:"site"`
	// SupersededRevocations has the IDs of the site's revocations that preceded the enrollment. Any other revokes the key.
	SupersededRevocations []string `json:"superseded_revocations,omitempty"`
}

// Describe returns the holder as part of a sentence.
func (h Holder) Describe() string {
	if h.Site == "" {
		return "the sequencers"
	}
	return fmt.Sprintf("site %q", h.Site)
}

// Administrator is the key that enrolls others.
type Administrator struct{ privateKey ed25519.PrivateKey }

// NewAdministrator returns the key of a secret seed.
func NewAdministrator(seed [ed25519.SeedSize]byte) Administrator {
	return Administrator{ed25519.NewKeyFromSeed(seed[:])}
}

// GenerateAdministrator returns a random key.
func GenerateAdministrator() Administrator { return Administrator{generatePrivateKey()} }

// DecodeAdministrator reverses Encode.
func DecodeAdministrator(data []byte) (Administrator, error) {
	if findBlock(data, certificateBlock) != nil {
		return Administrator{}, errors.New("it is the key of a gateway or sequencer, expected the administrator's")
	}
	privateKey, err := decodeBlock[ed25519.PrivateKey](data, privateKeyBlock, x509.ParsePKCS8PrivateKey)
	return Administrator{privateKey}, err
}

// Encode returns the private key as PEM.
func (a Administrator) Encode() []byte { return encodePrivateKey(a.privateKey) }

// Authority returns the public key that verifies the enrollments of a.
func (a Administrator) Authority() ed25519.PublicKey {
	return a.privateKey.Public().(ed25519.PublicKey)
}

// Enroll returns a new key for holder.
func (a Administrator) Enroll(holder Holder) (*Key, error) {
	key, err := createKey(holder, generatePrivateKey(), a.privateKey)
	if err != nil {
		return nil, err
	}
	key.Authority = a.Authority()
	return key, nil
}

// Key is the credential of one gateway, or of sequencers and relays.
type Key struct {
	Holder
	// Authority has signed the certificate. It is nil if the key has signed that itself.
	Authority   ed25519.PublicKey
	privateKey  ed25519.PrivateKey
	certificate *x509.Certificate
}

// GenerateUpgradeKey returns a key with which a gateway can enroll itself before format version 6.
func GenerateUpgradeKey(holder Holder) (*Key, error) {
	privateKey := generatePrivateKey()
	return createKey(holder, privateKey, privateKey)
}

func generatePrivateKey() ed25519.PrivateKey {
	_, privateKey, _ := ed25519.GenerateKey(nil) // The default source of randomness does not fail.
	return privateKey
}

func createKey(holder Holder, privateKey, signer ed25519.PrivateKey) (*Key, error) {
	role := gatewayRole
	if holder.Site == "" {
		role = sequencerRole
	}
	template := &x509.Certificate{Subject: pkix.Name{CommonName: holder.Site, OrganizationalUnit: []string{role}}, NotBefore: time.Now(), NotAfter: noExpiry}
	for _, id := range holder.SupersededRevocations {
		template.URIs = append(template.URIs, &url.URL{Scheme: supersededScheme, Opaque: id})
	}
	issuer := &x509.Certificate{Subject: pkix.Name{CommonName: "sitefs"}}
	encoded, err := x509.CreateCertificate(rand.Reader, template, issuer, privateKey.Public(), signer)
	if err != nil {
		return nil, fmt.Errorf("create the certificate of %s: %w", holder.Describe(), err)
	}
	certificate, err := x509.ParseCertificate(encoded)
	return &Key{Holder: holder, privateKey: privateKey, certificate: certificate}, err
}

// DecodeKey reverses Encode.
func DecodeKey(data []byte) (_ *Key, err error) {
	key := &Key{}
	if key.privateKey, err = decodeBlock[ed25519.PrivateKey](data, privateKeyBlock, x509.ParsePKCS8PrivateKey); err != nil {
		return nil, err
	}
	if key.certificate, err = decodeBlock[*x509.Certificate](data, certificateBlock, func(encoded []byte) (any, error) { return x509.ParseCertificate(encoded) }); err != nil {
		return nil, err
	}
	signer := key.getPublicKey()
	if findBlock(data, publicKeyBlock) != nil {
		if key.Authority, err = decodeAuthority(data); err != nil {
			return nil, err
		}
		signer = key.Authority
	}
	if !key.getPublicKey().Equal(key.certificate.PublicKey) || !isSignedBy(key.certificate, signer) {
		return nil, errors.New("its private key, certificate and authority do not belong together")
	}
	key.Holder, err = parseHolder(key.certificate)
	return key, err
}

// Encode returns the private key, the certificate and the authority as PEM.
func (k *Key) Encode() []byte {
	data := slices.Concat(encodePrivateKey(k.privateKey), pem.EncodeToMemory(&pem.Block{Type: certificateBlock, Bytes: k.certificate.Raw}))
	if k.Authority != nil {
		data = append(data, encodeAuthority(k.Authority)...)
	}
	return data
}

func (k *Key) getPublicKey() ed25519.PublicKey { return k.privateKey.Public().(ed25519.PublicKey) }

func (k *Key) getTLSCertificate() tls.Certificate {
	return tls.Certificate{Certificate: [][]byte{k.certificate.Raw}, PrivateKey: k.privateKey, Leaf: k.certificate}
}

func isSignedBy(certificate *x509.Certificate, signer ed25519.PublicKey) bool {
	return signer != nil && ed25519.Verify(signer, certificate.RawTBSCertificate, certificate.Signature)
}

func parseHolder(certificate *x509.Certificate) (Holder, error) {
	holder, expectedRole := Holder{Site: certificate.Subject.CommonName}, gatewayRole
	if holder.Site == "" {
		expectedRole = sequencerRole
	}
	if roles := certificate.Subject.OrganizationalUnit; !slices.Equal(roles, []string{expectedRole}) {
		return Holder{}, fmt.Errorf("the certificate has the roles %q, expected %q", roles, expectedRole)
	}
	for _, uri := range certificate.URIs {
		if uri.Scheme == supersededScheme {
			holder.SupersededRevocations = append(holder.SupersededRevocations, uri.Opaque)
		}
	}
	return holder, nil
}

func encodePrivateKey(privateKey ed25519.PrivateKey) []byte {
	encoded, _ := x509.MarshalPKCS8PrivateKey(privateKey) // It supports the type.
	return pem.EncodeToMemory(&pem.Block{Type: privateKeyBlock, Bytes: encoded})
}

func encodeAuthority(authority ed25519.PublicKey) []byte {
	encoded, _ := x509.MarshalPKIXPublicKey(authority) // It supports the type.
	return pem.EncodeToMemory(&pem.Block{Type: publicKeyBlock, Bytes: encoded})
}

func decodeAuthority(data []byte) (ed25519.PublicKey, error) {
	return decodeBlock[ed25519.PublicKey](data, publicKeyBlock, x509.ParsePKIXPublicKey)
}

func findBlock(data []byte, blockType string) *pem.Block {
	block, rest := pem.Decode(data)
	for block != nil && block.Type != blockType {
		block, rest = pem.Decode(rest)
	}
	return block
}

func decodeBlock[T any](data []byte, blockType string, parse func([]byte) (any, error)) (value T, err error) {
	block := findBlock(data, blockType)
	if block == nil {
		return value, fmt.Errorf("it has no PEM block %q", blockType)
	}
	parsed, err := parse(block.Bytes)
	if err != nil {
		return value, fmt.Errorf("PEM block %q: %w", blockType, err)
	}
	value, hasType := parsed.(T)
	if !hasType {
		return value, fmt.Errorf("PEM block %q holds %T, expected %T", blockType, parsed, value)
	}
	return value, nil
}

package cluster

import (
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/x509"
	"encoding/pem"
	"errors"
	"net"
	"net/netip"
	"os"
	"path/filepath"
	"time"
)

// Files in a cluster's directory, if its store speaks TLS.
const certificateFileName, keyFileName = "store-certificate.pem", "store-key.pem"

// writeStoreCertificate writes a self-signed certificate for every address at which a node reaches another.
func (c *Cluster) writeStoreCertificate() error {
	template := &x509.Certificate{NotAfter: time.Now().AddDate(1, 0, 0), IPAddresses: []net.IP{net.IPv4(127, 0, 0, 1)}}
	for _, route := range c.routes {
		template.IPAddresses = append(template.IPAddresses, netip.MustParseAddrPort(route.route.Address()).Addr().AsSlice())
	}
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	if err != nil {
		return err
	}
	certificate, certificateErr := x509.CreateCertificate(rand.Reader, template, template, key.Public(), key)
	encodedKey, keyErr := x509.MarshalPKCS8PrivateKey(key)
	writeFile := func(name, blockType string, data []byte) error {
		return os.WriteFile(filepath.Join(c.options.Directory, name), pem.EncodeToMemory(&pem.Block{Type: blockType, Bytes: data}), 0o600)
	}
	return errors.Join(certificateErr, keyErr, writeFile(certificateFileName, "CERTIFICATE", certificate), writeFile(keyFileName, "PRIVATE KEY", encodedKey))
}

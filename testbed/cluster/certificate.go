package cluster

import (
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/sha256"
	"crypto/x509"
	"encoding/pem"
	"errors"
	"math/big"
	"net"
	"net/netip"
	"os"
	"path/filepath"
	"time"

	"sitefs/testbed/link"
)

// Files in a cluster's directory, if its store speaks TLS.
const certificateFileName, keyFileName = "store-certificate.pem", "store-key.pem"

// writeStoreCertificate writes a self-signed certificate for every address at which a node reaches another.
// It depends on the store's secret, and not on the time or on random numbers, so that every host writes the same.
func (c *Cluster) writeStoreCertificate() error {
	template := &x509.Certificate{SerialNumber: big.NewInt(1), NotAfter: time.Date(2200, 1, 1, 0, 0, 0, 0, time.UTC), IPAddresses: []net.IP{net.IPv4(127, 0, 0, 1)}}
	for _, address := range c.listStoreAliases() {
		template.IPAddresses = append(template.IPAddresses, address.AsSlice())
	}
	seed := sha256.Sum256([]byte(deriveSecret(c.state.StoreSecretKey, "certificate")))
	key, err := ecdsa.ParseRawPrivateKey(elliptic.P256(), seed[:])
	if err != nil {
		return err
	}
	certificate, certificateErr := x509.CreateCertificate(nil, template, template, key.Public(), key)
	encodedKey, keyErr := x509.MarshalPKCS8PrivateKey(key)
	writeFile := func(name, blockType string, data []byte) error {
		return os.WriteFile(filepath.Join(c.options.Directory, name), pem.EncodeToMemory(&pem.Block{Type: blockType, Bytes: data}), 0o600)
	}
	return errors.Join(certificateErr, keyErr, writeFile(certificateFileName, "CERTIFICATE", certificate), writeFile(keyFileName, "PRIVATE KEY", encodedKey))
}

// listStoreAliases returns the addresses at which nodes may reach the store. A host does not know those of the others' links.
func (c *Cluster) listStoreAliases() (addresses []netip.Addr) {
	if !c.hasHosts() {
		for _, route := range c.routes {
			addresses = append(addresses, netip.MustParseAddrPort(route.route.Address()).Addr())
		}
		return addresses
	}
	for _, host := range listHosts(c.options.Hosts, roleStore) {
		addresses = append(addresses, host.Address)
	}
	// Each member of a pair has a route to every central node, and those to the store come first.
	routeCount := len(c.stores) + len(c.sequencers) + len(c.relays)
	for linkIndex := range maxSitesPerHost {
		for storeIndex := range c.stores {
			addresses = append(addresses, link.GetPacketAlias(linkIndex, storeIndex), link.GetPacketAlias(linkIndex, routeCount+storeIndex))
		}
	}
	return addresses
}

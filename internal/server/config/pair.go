package config

import (
	"net"
	"net/netip"
)

// Pair makes the gateway one of the two members that serve its site.
type Pair struct {
	Member          string `toml:"member"`
	Listen          string `toml:"listen"`
	Peer            string `toml:"peer"`
	Secret          string `toml:"secret"`
	FloatingAddress string `toml:"floating_address,omitempty"`
}

// DefaultPairPort is the port of the link between the members.
const DefaultPairPort = "7446"

var defaultPair = Pair{Listen: ":" + DefaultPairPort}

// IsEnabled reports whether any key of the table is set, so that an incomplete one is an error.
func (p Pair) IsEnabled() bool { return p != defaultPair && p != Pair{} }

func (c *Config) validatePair(v *validator) {
	p := c.Pair
	if !p.IsEnabled() {
		return
	}
	v.require(sitePattern.MatchString(p.Member), "pair.member", p.Member, `a name that the other member does not have, such as "a" or the host name`)
	v.requireAddress("pair.listen", p.Listen)
	peerHost, _, err := net.SplitHostPort(p.Peer)
	v.requireAddress("pair.peer", p.Peer)
	v.require(err != nil || peerHost != "" && p.Peer != p.Listen, "pair.peer", p.Peer, "the other member's host and port")
	v.requireSecret("pair.secret", p.Secret)
	if p.FloatingAddress != "" {
		address, _ := netip.ParseAddr(p.FloatingAddress)
		isValid := address.Is4() && address.IsGlobalUnicast() && p.FloatingAddress != peerHost
		v.require(isValid, "pair.floating_address", p.FloatingAddress, `an unused IPv4 address of the members' subnet, without a prefix length, such as "192.0.2.10"`)
		smbHost, _, _ := net.SplitHostPort(c.SMB.Listen)
		v.require(smbHost == "" || net.ParseIP(smbHost).IsUnspecified(), "smb.listen", c.SMB.Listen, `only a port, such as ":445", since pair.floating_address is set`)
	}
}

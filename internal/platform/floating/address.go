// Package floating holds an IPv4 address that moves between the machines of one subnet.
package floating

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"slices"
	"sync"
	"time"

	"sitefs/internal/platform"

	"github.com/vishvananda/netlink"
	"golang.org/x/sys/unix"
)

const (
	// lifetimeSeconds is how long the kernel keeps the address of a process that was killed or paused.
	lifetimeSeconds = 3
	renewalInterval = 500 * time.Millisecond
	// maxResetCount allows for lost packets.
	maxResetCount = 6
)

// FindInterface returns the interface that has another address in a subnet that contains address.
func FindInterface(address netip.Addr) (netlink.Link, error) {
	assigned, err := netlink.AddrList(nil, unix.AF_INET)
	if err != nil {
		return nil, fmt.Errorf("list the addresses of the network interfaces: %w", err)
	}
	ip := net.IP(address.AsSlice())
	var subnets []netlink.Addr
	for _, other := range assigned {
		prefixBits, addressBits := other.Mask.Size()
		switch {
		case prefixBits == addressBits || !other.Contains(ip):
		case other.IP.Equal(ip):
			return nil, fmt.Errorf("floating address %s is this machine's own address, expected an unused one", address)
		default:
			subnets = append(subnets, other)
		}
	}
	if len(subnets) == 0 {
		return nil, fmt.Errorf("floating address %s is in the subnet of no network interface", address)
	}
	return netlink.LinkByIndex(subnets[0].LinkIndex)
}

// Address is safe for concurrent calls of Hold, and is assigned until the last has returned.
type Address struct {
	ip netip.Addr

	mu          sync.Mutex
	holderCount int
	// link is nil until the address has been assigned.
	link netlink.Link
	// connections is the result of listConnections at listTime.
	connections []byte
	listTime    time.Time
}

// NewAddress does not assign ip yet.
func NewAddress(ip netip.Addr) *Address { return &Address{ip: ip} }

// Config holds the dependencies of Hold.
type Config struct {
	// Disk must reach the next holder of the address.
	Disk platform.Disk
	// WaitUntilCurrent precedes each renewal, so that a process that resumes from a pause does not take
	// the address from its successor.
	WaitUntilCurrent func(context.Context) error
	// IsIsolated, if not nil, suspends all but the first announcements, so that a machine whose network returns does
	// not take the clients of its successor.
	IsIsolated func() bool
	// OnResult receives the result of each renewal. Failures are retried, since the network may be configured later.
	OnResult func(error)
}

// Hold assigns and announces the address until ctx ends or WaitUntilCurrent fails, and then removes it.
// It needs CAP_NET_ADMIN and CAP_NET_RAW.
func (a *Address) Hold(ctx context.Context, config Config) {
	a.mu.Lock()
	a.holderCount++
	a.mu.Unlock()
	defer a.release()
	table := connectionTable{disk: config.Disk}
	previousConnections, resetCount := table.readPredecessor(), 0
	for ctx.Err() == nil && config.WaitUntilCurrent(ctx) == nil {
		link, err := a.assign()
		if err == nil && (resetCount < maxResetCount || config.IsIsolated == nil || !config.IsIsolated()) {
			err = announceAddress(link.Attrs(), a.ip)
		}
		if err == nil && resetCount < maxResetCount {
			resetCount++
			err = resetConnections(a.ip, previousConnections)
		}
		config.OnResult(err)
		_ = table.recordConnections(a.getConnections()) // The journal reports a full or failing disk.
		_ = platform.Sleep(ctx, platform.System{}, renewalInterval)
	}
}

// getAssignment returns a host address, which is never the source of this machine's own connections.
func (a *Address) getAssignment() *netlink.Addr {
	return &netlink.Addr{IPNet: netlink.NewIPNet(a.ip.AsSlice()), Broadcast: net.IPv4zero, ValidLft: lifetimeSeconds, PreferedLft: lifetimeSeconds}
}

func (a *Address) assign() (netlink.Link, error) {
	link, err := FindInterface(a.ip)
	if err == nil {
		err = netlink.AddrReplace(link, a.getAssignment())
	}
	a.mu.Lock()
	defer a.mu.Unlock()
	if err == nil {
		a.link = link
	}
	return link, err
}

func (a *Address) release() {
	a.mu.Lock()
	defer a.mu.Unlock()
	if a.holderCount--; a.holderCount == 0 && a.link != nil {
		_ = netlink.AddrDel(a.link, a.getAssignment()) // Otherwise it expires.
		a.link = nil
	}
}

// getConnections lists the machine's sockets once for all calls of Hold in one renewalInterval.
func (a *Address) getConnections() []byte {
	a.mu.Lock()
	defer a.mu.Unlock()
	if time.Since(a.listTime) >= renewalInterval {
		a.connections, a.listTime = listConnections(a.ip), time.Now()
	}
	return a.connections
}

// announceAddress broadcasts an ARP announcement (RFC 5227), which updates the neighbors' caches.
func announceAddress(link *netlink.LinkAttrs, address netip.Addr) error {
	descriptor, err := unix.Socket(unix.AF_PACKET, unix.SOCK_DGRAM|unix.SOCK_CLOEXEC|unix.SOCK_NONBLOCK, 0)
	if err != nil {
		return fmt.Errorf("open a packet socket, which needs CAP_NET_RAW: %w", err)
	}
	// Ethernet, IPv4, their address sizes, and the operation "request".
	header := []byte{0, 1, 8, 0, 6, 4, 0, 1}
	packet := slices.Concat(header, link.HardwareAddr, address.AsSlice(), make([]byte, 6), address.AsSlice())
	broadcast := &unix.SockaddrLinklayer{
		Protocol: binary.NativeEndian.Uint16(binary.BigEndian.AppendUint16(nil, unix.ETH_P_ARP)),
		Ifindex:  link.Index, Halen: 6, Addr: [8]byte{0xff, 0xff, 0xff, 0xff, 0xff, 0xff},
	}
	return errors.Join(unix.Sendto(descriptor, packet, 0, broadcast), unix.Close(descriptor))
}

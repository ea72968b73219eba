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

// Config holds the dependencies of Hold.
type Config struct {
	Address netip.Addr
	// Disk must reach the next holder of Address.
	Disk platform.Disk
	// WaitUntilCurrent precedes each renewal, so that a process that resumes from a pause does not take
	// Address from its successor.
	WaitUntilCurrent func(context.Context) error
	// IsIsolated, if not nil, suspends all but the first announcements, so that a machine whose network returns does
	// not take the clients of its successor.
	IsIsolated func() bool
	// OnResult receives the result of each renewal. Failures are retried, since the network may be configured later.
	OnResult func(error)
}

// Hold assigns and announces the address until ctx ends or WaitUntilCurrent fails, and then removes it.
// It needs CAP_NET_ADMIN and CAP_NET_RAW.
func Hold(ctx context.Context, config Config) {
	address := config.Address
	// As a host address, it is never the source of this machine's own connections.
	assignment := &netlink.Addr{IPNet: netlink.NewIPNet(address.AsSlice()), Broadcast: net.IPv4zero, ValidLft: lifetimeSeconds, PreferedLft: lifetimeSeconds}
	table := connectionTable{disk: config.Disk, address: address}
	previousConnections, resetCount := table.readPredecessor(), 0
	var holder netlink.Link
	for ctx.Err() == nil && config.WaitUntilCurrent(ctx) == nil {
		link, err := FindInterface(address)
		if err == nil {
			err = netlink.AddrReplace(link, assignment)
		}
		if err == nil {
			holder = link
		}
		if err == nil && (resetCount < maxResetCount || config.IsIsolated == nil || !config.IsIsolated()) {
			err = announceAddress(link.Attrs(), address)
		}
		if err == nil && resetCount < maxResetCount {
			resetCount++
			err = resetConnections(address, previousConnections)
		}
		config.OnResult(err)
		_ = table.recordConnections() // The journal reports a full or failing disk.
		_ = platform.Sleep(ctx, platform.System{}, renewalInterval)
	}
	if holder != nil {
		_ = netlink.AddrDel(holder, assignment) // Otherwise it expires.
	}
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

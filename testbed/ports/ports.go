// Package ports reserves loopback ports for the servers of tests.
package ports

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"net/netip"
	"syscall"
)

// Ports come from below the ephemeral range, so that no outgoing connection
// takes the port of a node while that node is down. Some machines start that range at 16384.
const minPort, maxPort = 10000, 16000

// Allocator reserves loopback ports, both TCP and UDP, for child processes. For each it holds a UDP
// port of the range below, which tells other allocators on the machine that the port is taken. The
// zero value is ready; it is not safe for concurrent use.
type Allocator struct {
	reservations []net.PacketConn
}

// ReserveAddress returns preferredAddress if that is free, and otherwise another free address.
func (a *Allocator) ReserveAddress(preferredAddress string) (string, error) {
	if preferredAddress != "" && a.tryReserve(preferredAddress) == nil {
		return preferredAddress, nil
	}
	var err error
	for range 1000 {
		address := fmt.Sprintf("127.0.0.1:%d", minPort+rand.IntN(maxPort-minPort))
		if err = a.tryReserve(address); err == nil {
			return address, nil
		}
	}
	return "", fmt.Errorf("find a free loopback port from %d to %d: %w", minPort, maxPort, err)
}

func (a *Allocator) tryReserve(address string) error {
	parsed, err := netip.ParseAddrPort(address)
	if err != nil {
		return err
	}
	reservation, err := net.ListenPacket("udp", netip.AddrPortFrom(parsed.Addr(), parsed.Port()-(maxPort-minPort)).String())
	if err != nil {
		return err
	}
	// A child that is forked meanwhile would keep the port bound until its exec.
	syscall.ForkLock.RLock()
	defer syscall.ForkLock.RUnlock()
	socket, err := net.ListenPacket("udp", address)
	if err != nil {
		return errors.Join(err, reservation.Close())
	}
	defer socket.Close()
	listener, err := net.Listen("tcp", address)
	if err != nil {
		return errors.Join(err, reservation.Close())
	}
	a.reservations = append(a.reservations, reservation)
	return listener.Close()
}

// Close releases all reservations.
func (a *Allocator) Close() {
	for _, reservation := range a.reservations {
		reservation.Close()
	}
	a.reservations = nil
}

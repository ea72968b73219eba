package link

import (
	"encoding/binary"
	"fmt"
	"net/netip"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// Each route takes two addresses of the link's /24.
	maxPacketRoutes = 127
	// maxKeepAliveBytes is the largest packet that does not count as traffic of its flow.
	maxKeepAliveBytes = 80
)

var loopbackAddress = [4]byte{127, 0, 0, 1}

// PacketLink is a link that carries the kernel's own TCP and UDP packets through a TUN device.
//
// Both ends of a route are on 127.0.0.1. Route i gives its target the alias .(2i+1) and its clients
// the alias .(2i+2), and a packet to either alias arrives at 127.0.0.1 from the other.
type PacketLink struct {
	config           Config
	device           device
	prefix           [4]byte
	uplink, downlink *Pipe
	isUDPBlocked     atomic.Bool

	mu     sync.Mutex
	routes []*packetRoute
	flows  map[flowKey]*flowState
}

type packetRoute struct {
	address       netip.AddrPort
	isInbound     bool
	isPartitioned atomic.Bool
	limit         atomic.Pointer[pathLimit]
}

func (r *packetRoute) Address() string                   { return r.address.String() }
func (r *packetRoute) SetPartitioned(isPartitioned bool) { r.isPartitioned.Store(isPartitioned) }

type flowKey struct {
	protocol               byte
	clientPort, targetPort uint16
}

type flowState struct {
	trafficTime time.Time
	isDropped   bool
}

// NewPacketLink returns a link with no routes. It needs Linux and CAP_NET_ADMIN.
func NewPacketLink(config Config) (_ *PacketLink, err error) {
	if err := config.validate(); err != nil {
		return nil, err
	}
	l := &PacketLink{config: config, flows: map[flowKey]*flowState{}}
	if l.device, l.prefix, err = openTunnel(config); err != nil {
		return nil, fmt.Errorf("create a packet link, which needs Linux and root or `unshare --map-root-user --net`: %w", err)
	}
	if l.uplink, err = NewPipe(config.GetUplink(), l.device.newWriter()); err != nil {
		return nil, err
	}
	if l.downlink, err = NewPipe(config, l.device.newWriter()); err != nil {
		return nil, err
	}
	go l.device.readPackets(l.forwardPacket)
	return l, nil
}

// AddPath implements Carrier. The path carries every port of 127.0.0.1.
func (l *PacketLink) AddPath(targetAddress string, isInbound bool) (Path, error) {
	target, err := netip.ParseAddrPort(targetAddress)
	if err != nil || target.Addr() != netip.AddrFrom4(loopbackAddress) {
		return nil, fmt.Errorf("the target of a packet link is %q, expected 127.0.0.1:PORT", targetAddress)
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	if len(l.routes) == maxPacketRoutes {
		return nil, fmt.Errorf("a packet link has at most %d routes", maxPacketRoutes)
	}
	route := &packetRoute{address: netip.AddrPortFrom(getAlias(l.prefix, len(l.routes)), target.Port()), isInbound: isInbound}
	l.routes = append(l.routes, route)
	return route, nil
}

// GetPacketAlias returns the address of a route's target, on a machine's packet link with the zero-based linkIndex.
func GetPacketAlias(linkIndex, routeIndex int) netip.Addr {
	return getAlias(getPrefix(linkIndex), routeIndex)
}

func getPrefix(linkIndex int) [4]byte {
	return [4]byte{198, byte(18 + linkIndex>>8), byte(linkIndex), 0}
}

func getAlias(prefix [4]byte, routeIndex int) netip.Addr {
	prefix[3] = byte(2*routeIndex + 1)
	return netip.AddrFrom4(prefix)
}

func (l *PacketLink) forwardPacket(packet []byte) {
	route, isToTarget := l.selectRoute(packet)
	if route == nil {
		return
	}
	reflectPacket(packet)
	pipe := l.uplink
	if isToTarget == route.isInbound {
		pipe = l.downlink
	}
	switch limit := route.limit.Load(); {
	case limit == nil:
		pipe.Send(packet)
	case isToTarget:
		limit.toTarget.sendTo(pipe, packet)
	default:
		limit.toClient.sendTo(pipe, packet)
	}
}

// selectRoute returns the route and the direction of packet, or nil if it is dropped.
func (l *PacketLink) selectRoute(packet []byte) (route *packetRoute, isToTarget bool) {
	const versionAndLength, fragmentMask = 0x45, 0x3fff
	if len(packet) < ipHeaderBytes+8 || packet[0] != versionAndLength || binary.BigEndian.Uint16(packet[6:])&fragmentMask != 0 {
		return nil, false
	}
	key := flowKey{packet[9], binary.BigEndian.Uint16(packet[ipHeaderBytes:]), binary.BigEndian.Uint16(packet[ipHeaderBytes+2:])}
	if isCarried := key.protocol == protocolTCP || key.protocol == protocolUDP && !l.isUDPBlocked.Load(); !isCarried {
		return nil, false
	}
	routeIndex := int((packet[19] - 1) / 2)
	isToTarget = packet[19]%2 == 1
	if !isToTarget {
		key.clientPort, key.targetPort = key.targetPort, key.clientPort
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	flow := l.flows[key]
	if flow == nil {
		flow = &flowState{}
		l.flows[key] = flow
	}
	if len(packet) > maxKeepAliveBytes {
		flow.trafficTime = time.Now()
	}
	if routeIndex >= len(l.routes) || l.routes[routeIndex].isPartitioned.Load() || flow.isDropped {
		return nil, false
	}
	return l.routes[routeIndex], isToTarget
}

// reflectPacket rewrites a packet to an alias as one from the opposite alias to 127.0.0.1.
func reflectPacket(packet []byte) {
	addresses := packet[12:ipHeaderBytes]
	copy(addresses, addresses[4:])
	addresses[3] = (addresses[3] - 1) ^ 1 + 1
	copy(addresses[4:], loopbackAddress[:])
}

// DropFlows silently drops, from now on, the packets of every existing flow that has been idle for
// minIdleTime, as a firewall that lost their state does.
func (l *PacketLink) DropFlows(minIdleTime time.Duration) {
	l.mu.Lock()
	defer l.mu.Unlock()
	for _, flow := range l.flows {
		flow.isDropped = flow.isDropped || time.Since(flow.trafficTime) >= minIdleTime
	}
}

// SetUDPBlocked starts or stops dropping all UDP packets.
func (l *PacketLink) SetUDPBlocked(isBlocked bool) { l.isUDPBlocked.Store(isBlocked) }

// ScaleRate sets the rate of both directions to factor times the configured one.
func (l *PacketLink) ScaleRate(factor float64) {
	l.uplink.SetRate(int64(factor * float64(l.config.GetUplink().BitsPerSecond)))
	l.downlink.SetRate(int64(factor * float64(l.config.BitsPerSecond)))
}

// Counters returns the IP bytes that were offered to the link, lost ones included.
func (l *PacketLink) Counters() Counters {
	return Counters{SentBytes: l.uplink.offeredBytes.Load(), ReceivedBytes: l.downlink.offeredBytes.Load()}
}

// Close removes the device and its route.
func (l *PacketLink) Close() {
	l.uplink.Close()
	l.downlink.Close()
	l.device.Close()
}

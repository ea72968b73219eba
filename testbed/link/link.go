// Package link emulates an office's WAN link. A PacketLink carries real packets and needs
// privileges. A Link is a set of TCP proxies and needs none.
//
// All connections of one Link share a rate cap in each direction. They are
// served by per-flow queueing with small buffers, so a short request does not
// wait behind a bulk transfer. A new connection pays one round trip. Packet
// loss, jitter and TCP slow start are not modelled.
package link

import (
	"cmp"
	"fmt"
	"sync"
	"time"
)

// Config describes a link. The zero value forwards without delay or rate cap.
type Config struct {
	RoundTrip time.Duration
	// BitsPerSecond caps each direction. Zero means unlimited.
	BitsPerSecond int64

	// HasPackets selects a PacketLink. The other fields apply only to one.
	HasPackets bool
	// UplinkBitsPerSecond, if set, replaces BitsPerSecond for what the site sends.
	UplinkBitsPerSecond int64
	// LossRate is the fraction of packets lost in each direction, singly or in bursts.
	LossRate     float64
	HasBurstLoss bool
	// Jitter is the most that is added to a round trip.
	Jitter time.Duration
	// MaxQueueDelay is the length of the bottleneck's queue.
	MaxQueueDelay time.Duration
	// HasPolicer replaces that queue with a token bucket of the same size, which drops packets and never delays them.
	HasPolicer bool
	// CongestionControl is that of the TCP sockets that select none. Default: cubic.
	CongestionControl string
	// MaxWindowBytes limits the TCP receive window. Default: that of Debian's stock settings.
	MaxWindowBytes int
}

func (c Config) validate() error {
	if c.RoundTrip < 0 || c.BitsPerSecond < 0 {
		return fmt.Errorf("link has round trip %s and rate %d bit/s, expected neither to be negative", c.RoundTrip, c.BitsPerSecond)
	}
	if c.MaxQueueDelay < 0 {
		return fmt.Errorf("link has a queue of %s, expected at least 0s", c.MaxQueueDelay)
	}
	if isFraction := c.LossRate >= 0 && c.LossRate <= 1; !isFraction {
		return fmt.Errorf("link has a loss of %v%%, expected 0 to 100", 100*c.LossRate)
	}
	return nil
}

// GetUplink returns the configuration of the direction in which the site sends.
func (c Config) GetUplink() Config {
	c.BitsPerSecond = cmp.Or(c.UplinkBitsPerSecond, c.BitsPerSecond)
	return c
}

// ComputeTransmitTime returns how long byteCount bytes occupy the link.
func (c Config) ComputeTransmitTime(byteCount int64) time.Duration {
	if c.BitsPerSecond == 0 {
		return 0
	}
	return time.Duration(float64(byteCount) * 8 / float64(c.BitsPerSecond) * float64(time.Second))
}

// Counters are the payload bytes that a link has delivered.
type Counters struct {
	// SentBytes left the site.
	SentBytes int64 `json:"sent_bytes"`
	// ReceivedBytes entered the site.
	ReceivedBytes int64 `json:"received_bytes"`
}

// Link is one emulated link. Its methods are safe for concurrent use.
type Link struct {
	uplink, downlink *shaper

	mu     sync.Mutex
	routes []*Route
}

// New returns a link with no routes.
func New(config Config) (*Link, error) {
	if err := config.validate(); err != nil {
		return nil, err
	}
	uplink, err := newShaper(config)
	if err != nil {
		return nil, err
	}
	downlink, err := newShaper(config)
	if err != nil {
		uplink.close()
		return nil, err
	}
	return &Link{uplink: uplink, downlink: downlink}, nil
}

// AddRoute listens on listenAddress and forwards each connection out of the site to targetAddress.
func (l *Link) AddRoute(listenAddress, targetAddress string) (*Route, error) {
	return l.addRoute(l.uplink, l.downlink, listenAddress, targetAddress)
}

// AddInboundRoute is AddRoute for connections into the site: targetAddress is on the site's side of the link.
func (l *Link) AddInboundRoute(listenAddress, targetAddress string) (*Route, error) {
	return l.addRoute(l.downlink, l.uplink, listenAddress, targetAddress)
}

// AddPath implements Carrier.
func (l *Link) AddPath(targetAddress string, isInbound bool) (Path, error) {
	if isInbound {
		return l.AddInboundRoute("127.0.0.1:0", targetAddress)
	}
	return l.AddRoute("127.0.0.1:0", targetAddress)
}

func (l *Link) addRoute(toTarget, toClient *shaper, listenAddress, targetAddress string) (*Route, error) {
	route, err := newRoute(toTarget, toClient, listenAddress, targetAddress)
	if err != nil {
		return nil, err
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	l.routes = append(l.routes, route)
	return route, nil
}

// SetPartitioned partitions or heals every route of the link.
func (l *Link) SetPartitioned(partitioned bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	for _, route := range l.routes {
		route.SetPartitioned(partitioned)
	}
}

// SetRate replaces Config.BitsPerSecond.
func (l *Link) SetRate(bitsPerSecond int64) {
	for _, direction := range []*shaper{l.uplink, l.downlink} {
		direction.mu.Lock()
		direction.config.BitsPerSecond = bitsPerSecond
		direction.mu.Unlock()
	}
}

// Counters returns the totals since New.
func (l *Link) Counters() Counters {
	return Counters{SentBytes: l.uplink.deliveredBytes.Load(), ReceivedBytes: l.downlink.deliveredBytes.Load()}
}

// Close closes all listeners and connections.
func (l *Link) Close() {
	l.mu.Lock()
	defer l.mu.Unlock()
	for _, route := range l.routes {
		route.close()
	}
	l.uplink.close()
	l.downlink.close()
}

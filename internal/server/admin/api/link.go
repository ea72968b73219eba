package api

import (
	"fmt"
	"strings"

	"sitefs/internal/replication/transport"
	"sitefs/internal/server/admin/display"
)

// The values of Link.Transport.
const (
	TransportUDP    = "udp"
	TransportTCP    = "tcp"
	TransportBucket = "bucket"
)

// Link describes how a site's content travels.
type Link struct {
	Transport string `json:"transport"`
	// Relay and RoundTripSeconds are absent for TransportBucket.
	Relay            string  `json:"relay,omitempty"`
	RoundTripSeconds float64 `json:"round_trip_seconds,omitempty"`
	// LossRate, from 0 to 1, and UploadCapacityBytesPerSecond are measured only for TransportUDP.
	LossRate                     *float64 `json:"loss_rate,omitempty"`
	UploadCapacityBytesPerSecond int64    `json:"upload_capacity_bytes_per_second,omitempty"`
}

// NewLink describes the session with relay, or the use of the bucket if relay is empty.
func NewLink(relay string, statistics transport.Statistics) Link {
	link := Link{Transport: TransportTCP, Relay: relay, RoundTripSeconds: statistics.RoundTrip.Seconds()}
	if relay == "" {
		link.Transport = TransportBucket
	} else if statistics.UsesUDP {
		link.Transport = TransportUDP
		link.LossRate = &statistics.LossRate
		link.UploadCapacityBytesPerSecond = int64(statistics.BytesPerSecond)
	}
	return link
}

// Describe returns the link as text.
func (l Link) Describe() string {
	if l.Relay == "" {
		return "directly to the bucket"
	}
	text := fmt.Sprintf("%s to %s, round trip %.1f ms", strings.ToUpper(l.Transport), l.Relay, 1000*l.RoundTripSeconds)
	if l.LossRate != nil {
		text += fmt.Sprintf(", loss %.2f%%, upload capacity %s", 100**l.LossRate, display.FormatRate(l.UploadCapacityBytesPerSecond))
	}
	return text
}

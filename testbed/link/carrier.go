package link

import (
	"encoding/json"
	"net/http"
)

// Carrier is a Link or a PacketLink.
type Carrier interface {
	// AddPath makes targetAddress reachable over the link. With isInbound, it is on the site's side.
	AddPath(targetAddress string, isInbound bool) (Path, error)
	Counters() Counters
	Close()
}

// Path leads to one target over a Carrier.
type Path interface {
	// Address is where clients connect.
	Address() string
	// SetPartitioned starts or ends a silent partition.
	SetPartitioned(isPartitioned bool)
}

// NewCarrier returns the kind of link that config selects.
func NewCarrier(config Config) (Carrier, error) {
	if config.HasPackets {
		return NewPacketLink(config)
	}
	return New(config)
}

// NewCountersHandler returns a handler that serves the Counters of carrier as JSON.
func NewCountersHandler(carrier Carrier) http.HandlerFunc {
	return func(response http.ResponseWriter, _ *http.Request) {
		response.Header().Set("Content-Type", "application/json")
		_ = json.NewEncoder(response).Encode(carrier.Counters())
	}
}

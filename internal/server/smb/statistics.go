package smb

import (
	"maps"
	"sync"
	"sync/atomic"

	"sitefs/internal/server/smb/files"
	"sitefs/internal/server/smb/wire"
)

// maxUnknownKeyCount bounds the keys that clients can add to Statistics.UnknownRequests.
const maxUnknownKeyCount = 256

// Statistics holds the server's gauges and its counters since start.
type Statistics struct {
	ConnectionCount, SessionCount int
	// Requests counts by command name.
	Requests                 map[string]uint64
	ReceivedBytes, SentBytes uint64
	FailedLogons             uint64
	RefusedConnections       uint64
	// EvictedConnections counts the unresponsive connections that were closed to free memory.
	EvictedConnections uint64
	// StateBytes is the used part of Config.MaxStateBytes.
	StateBytes int64
	// QuotaRefusals counts the requests beyond a user's share of that memory or of the connections.
	QuotaRefusals int64
	// ProtocolErrors counts malformed messages and wrong signatures.
	ProtocolErrors uint64
	// UnknownRequests counts what clients asked for and the server lacks, by keys such as
	// "fsctl 0x00090000" or `pipe "spoolss"`. The number of keys is bounded.
	UnknownRequests map[string]uint64
}

// OpenInfo describes an open file for an administrator.
type OpenInfo = files.OpenInfo

type counters struct {
	requests                                         [wire.CommandCount]atomic.Uint64
	receivedBytes, sentBytes                         atomic.Uint64
	failedLogons, refusedConnections, protocolErrors atomic.Uint64
	evictedConnections                               atomic.Uint64

	mu      sync.Mutex
	unknown map[string]uint64
}

func (c *counters) countUnknown(key string) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.unknown == nil {
		c.unknown = map[string]uint64{}
	}
	if c.unknown[key] == 0 && len(c.unknown) >= maxUnknownKeyCount {
		key = "other"
	}
	c.unknown[key]++
}

// GetStatistics returns the current gauges and counters.
func (s *Server) GetStatistics() Statistics {
	stateBytes, stateRefusals := s.stateQuota.GetUsage()
	_, connectionRefusals := s.connectionQuota.GetUsage()
	statistics := Statistics{
		StateBytes:         stateBytes,
		QuotaRefusals:      stateRefusals + connectionRefusals,
		EvictedConnections: s.counters.evictedConnections.Load(),
		Requests:           map[string]uint64{},
		ReceivedBytes:      s.counters.receivedBytes.Load(),
		SentBytes:          s.counters.sentBytes.Load(),
		FailedLogons:       s.counters.failedLogons.Load(),
		RefusedConnections: s.counters.refusedConnections.Load(),
		ProtocolErrors:     s.counters.protocolErrors.Load(),
		UnknownRequests:    map[string]uint64{},
	}
	for command := range wire.CommandCount {
		statistics.Requests[command.String()] = s.counters.requests[command].Load()
	}
	maps.Copy(statistics.UnknownRequests, s.files.GetUnknownCounts())
	s.counters.mu.Lock()
	for key, count := range s.counters.unknown {
		statistics.UnknownRequests[key] += count
	}
	s.counters.mu.Unlock()
	s.mu.Lock()
	defer s.mu.Unlock()
	statistics.ConnectionCount, statistics.SessionCount = len(s.connections), len(s.sessions)
	return statistics
}

// ListOpens returns all open files, ordered by ID.
func (s *Server) ListOpens() []OpenInfo { return s.files.ListOpens() }

// CloseOpen closes the open with the given OpenInfo.ID by force, and reports whether it existed.
func (s *Server) CloseOpen(id uint64) bool { return s.files.CloseOpen(id) }

// SetTracing switches the request trace on or off.
func (s *Server) SetTracing(isEnabled bool) { s.isTracing.Store(isEnabled) }

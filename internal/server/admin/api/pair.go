package api

import (
	"cmp"
	"fmt"
	"strings"
)

// PairPath is the prefix of the endpoints that a member of a pair answers in every role.
const PairPath = "/api/v1/pair"

// The endpoints of pairs. EnablePair makes a single gateway apply the [pair] table of its configuration file.
const (
	GetPairStatus Endpoint[Empty, PairStatus]       = "GET " + PairPath
	TakeOver      Endpoint[TakeoverRequest, Result] = "POST " + PairPath + "/takeover"
	EnablePair    Endpoint[Empty, Result]           = "POST " + PairPath + "/enable"
)

// PairCheck is the Check that fails while a pair is unprotected. A single gateway does not have it.
const PairCheck = "pair"

// Values of Site.Protection.
const (
	ProtectionSingle      = "single"
	ProtectionProtected   = "protected"
	ProtectionUnprotected = "unprotected"
)

// TakeoverRequest makes the answering member serve.
type TakeoverRequest struct {
	// Force lets it serve although the other member may be serving, or may hold later saves.
	Force bool `json:"force"`
}

// PairStatus describes a pair as one member knows it.
type PairStatus struct {
	Member string `json:"member"`
	// Role is primary, standby, waiting, candidate or recovering.
	Role string `json:"role"`
	// IsServing means that this member's share is open.
	IsServing bool `json:"is_serving"`
	// Peer is empty until the other member has been heard, and PeerRole while it is unreachable.
	Peer        string `json:"peer"`
	PeerRole    string `json:"peer_role"`
	PeerAddress string `json:"peer_address"`
	// IsProtected means that both disks have every acknowledged save. Otherwise Reason says why not.
	IsProtected bool   `json:"is_protected"`
	Reason      string `json:"reason,omitempty"`
	// NeedsForce means that no member is known to serve, and this one will not without TakeoverRequest.Force.
	NeedsForce bool   `json:"needs_force"`
	LagBytes   int64  `json:"lag_bytes"`
	Epoch      uint64 `json:"epoch"`
	// TakeoverCount and SentBytes count from the start of the process.
	TakeoverCount int64 `json:"takeover_count"`
	SentBytes     int64 `json:"sent_bytes"`
	// FloatingAddressError is set while a serving member cannot hold pair.floating_address.
	FloatingAddressError string `json:"floating_address_error,omitempty"`
}

// Describe returns the protection and the roles in one sentence, without its period.
func (p PairStatus) Describe() string {
	roles := fmt.Sprintf("this member (%s) is %s, and the other (%s) is %s", p.Member, p.Role, cmp.Or(p.Peer, p.PeerAddress), cmp.Or(p.PeerRole, "unreachable"))
	if p.FloatingAddressError != "" {
		roles += "; clients may not reach the floating address: " + p.FloatingAddressError
	}
	if p.NeedsForce {
		roles += "; if the other member is down, run `sitefs pair takeover --force`"
	}
	if p.IsProtected {
		return "protected: " + roles
	}
	return fmt.Sprintf("unprotected: %s; %s", strings.TrimSuffix(p.Reason, "."), roles)
}

// GetCheck returns the PairCheck.
func (p PairStatus) GetCheck() Check {
	return Check{Name: PairCheck, IsHealthy: p.IsProtected && p.FloatingAddressError == "", Detail: p.Describe()}
}

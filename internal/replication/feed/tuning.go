package feed

import (
	"cmp"
	"time"
)

// Tuning holds the switches and limits of clients and sequencers. A zero field selects the default.
// journal/save-to-open.md has the measured gain of each fast path.
type Tuning struct {
	// DisableDelegation makes the gateway put its entry objects itself.
	DisableDelegation bool `toml:"disable_delegation"`
	// DisablePush stops the gateway from asking for the entry objects of the files it uses.
	DisablePush bool `toml:"disable_push"`
	// DisableDirectoryPush stops it from asking for the other files in the directories it saves in.
	DisableDirectoryPush bool `toml:"disable_directory_push"`
	// DisableEarlyIntent stops the gateway from sending an intent ahead of its entry object.
	DisableEarlyIntent bool `toml:"disable_early_intent"`
	// DisableEarlyCommit makes the gateway send an entry object only once it knows that its packs are stored.
	DisableEarlyCommit bool `toml:"disable_early_commit"`
	// DisableEarlyOutcomes makes the gateway show another site's save only once the feed has its outcome.
	DisableEarlyOutcomes bool `toml:"disable_early_outcomes"`
	// DisableDeltas makes the gateway send small files whole.
	DisableDeltas bool `toml:"disable_deltas"`
	// DisableChains makes a put wait for the outcome of the put that it depends on.
	DisableChains bool `toml:"disable_chains"`
	// DisableCopies makes the gateway upload the manifest and inline content of a renamed file again.
	DisableCopies bool `toml:"disable_copies"`
	// DisablePipelining makes a sequencer wait for each feed put before it starts the next, even
	// if the store takes more than 1.5 append intervals (50 ms by default) or has a latency tail.
	DisablePipelining bool `toml:"disable_pipelining"`
	// DisableHedging stops the duplication of slow store requests.
	DisableHedging bool `toml:"disable_hedging"`
	// DisableFloorLease reads the floor after every feed request. That costs one store request on
	// the latency path, and removes the assumption that clocks advance while a process is paused.
	DisableFloorLease bool `toml:"disable_floor_lease"`
	// AppendsPerSecond limits a sequencer's mean rate of feed puts under load. A batch of one
	// submission counts a third, and a pipelined one four thirds. With a latency tail, each counts two thirds.
	// Default 30.
	AppendsPerSecond int `toml:"appends_per_second"`

	// HeartbeatInterval is the time between a gateway's heartbeats. A sequencer that is silent or
	// blocked for five intervals is abandoned. Default 100 ms.
	HeartbeatInterval time.Duration `toml:"-"`
	// ResolveDelay is how long an intent is open before gateways read its entry. Default 5 s.
	ResolveDelay time.Duration `toml:"-"`
	// FenceDelay is how long an intent is open before gateways fence it. Default 1 minute.
	FenceDelay time.Duration `toml:"-"`
	// FloorLease is how long one read of the floor stays valid. Default 1 minute. Trimming waits
	// for ten leases between raising the floor and deleting, so all processes must agree on it.
	FloorLease time.Duration `toml:"-"`
	// SegmentBatchCount is the number of batches in a segment. Default 512.
	SegmentBatchCount uint64 `toml:"-"`
	// MaxBatchBytes is the size at which a batch is closed. Default 512 KiB.
	MaxBatchBytes int `toml:"-"`
}

func (t Tuning) withDefaults() Tuning {
	t.AppendsPerSecond = cmp.Or(max(t.AppendsPerSecond, 0), 30)
	t.HeartbeatInterval = cmp.Or(t.HeartbeatInterval, 100*time.Millisecond)
	t.ResolveDelay = cmp.Or(t.ResolveDelay, 5*time.Second)
	t.FenceDelay = cmp.Or(t.FenceDelay, time.Minute)
	t.FloorLease = cmp.Or(t.FloorLease, time.Minute)
	t.SegmentBatchCount = cmp.Or(t.SegmentBatchCount, 512)
	t.MaxBatchBytes = cmp.Or(t.MaxBatchBytes, 512<<10)
	return t
}

// getFailoverTimeout returns how long a sequencer may be silent or blocked before it is abandoned.
func (t Tuning) getFailoverTimeout() time.Duration { return 5 * t.HeartbeatInterval }

// getSessionTimeout returns how long a session may be silent before its connections are closed.
func (t Tuning) getSessionTimeout() time.Duration { return 20 * t.getFailoverTimeout() }

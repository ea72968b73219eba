package relay

import (
	"context"
	"math/rand/v2"
	"slices"
	"time"

	"sitefs/internal/platform"
)

// A site cannot tell an overloaded relay from its own saturated link or a slow store, except by trying another relay.
// So a site whose transfers are late makes a trial after a random delay, and stays only if that has helped. The delay
// keeps a relay's sites from leaving together, and grows with each trial that fails. See journal/overloaded-relays.md.

const (
	// lateTransferAge is the age from which a transfer is late.
	lateTransferAge = 2 * time.Second
	// samplePeriod is the time over which throughput is measured. A trial lasts two, of which the first is ramp-up.
	samplePeriod = 2 * time.Second
	// A trial succeeds if no transfer is late, or the throughput has grown by minTrialGain.
	minTrialGain = 1.5
	// A trial starts after 1 to maxSampleCount late samples in a row. maxSampleCount has these bounds.
	minTrialSampleCount, maxTrialSampleCount = 4, 150
	trialBackoffFactor                       = 4
	// The backoff ends after backoffLifetime without a late transfer, or once the throughput has halved.
	backoffLifetime = time.Minute
)

// relaySelection is what balanceRelays observes and changes.
type relaySelection interface {
	// hasLateTransfer reports whether a transfer on the selected relay is late now.
	hasLateTransfer() bool
	// getTransferredBytes counts both directions of all relays. It may decrease when a session ends.
	getTransferredBytes() int64
	// selectOtherRelay selects a random other relay, if one is usable.
	selectOtherRelay() (undo func())
}

// sample describes one samplePeriod.
type sample struct {
	transferredBytes float64
	// isLate is set if transfers were late at both ends of the period, so demand did not limit transferredBytes.
	isLate bool
}

func takeSample(ctx context.Context, selection relaySelection) sample {
	wasLate, startBytes := selection.hasLateTransfer(), selection.getTransferredBytes()
	if platform.Sleep(ctx, platform.System{}, samplePeriod) != nil {
		return sample{}
	}
	return sample{float64(max(selection.getTransferredBytes()-startBytes, 0)), wasLate && selection.hasLateTransfer()}
}

// balanceRelays moves the site off an overloaded relay, until ctx ends.
func balanceRelays(ctx context.Context, selection relaySelection, random *rand.Rand) {
	maxSampleCount, remainingCount := minTrialSampleCount, 1+random.IntN(minTrialSampleCount)
	// unimprovedBytes is the throughput that the last trial failed to raise, or 0.
	var unimprovedBytes float64
	setBackoff := func(sampleCount int, transferredBytes float64) {
		maxSampleCount, unimprovedBytes = min(sampleCount, maxTrialSampleCount), transferredBytes
		remainingCount = 1 + random.IntN(maxSampleCount)
	}
	for lateTime := time.Now(); ctx.Err() == nil; {
		baseline := takeSample(ctx, selection)
		if !baseline.isLate {
			if time.Since(lateTime) > backoffLifetime {
				setBackoff(minTrialSampleCount, 0)
			}
			continue
		}
		if lateTime = time.Now(); baseline.transferredBytes < unimprovedBytes/2 {
			setBackoff(minTrialSampleCount, 0)
		}
		if remainingCount--; remainingCount > 0 {
			continue
		}
		undo := selection.selectOtherRelay()
		takeSample(ctx, selection)
		if trial := takeSample(ctx, selection); !trial.isLate || trial.transferredBytes > minTrialGain*baseline.transferredBytes {
			setBackoff(minTrialSampleCount, 0)
		} else {
			undo()
			setBackoff(trialBackoffFactor*maxSampleCount, baseline.transferredBytes)
		}
	}
}

// observeTransfer is called at each poll of a transfer on r that began at startTime, while preferred was
// Client.preferred. It reports whether the site has moved to another relay since.
func (c *Client) observeTransfer(r, preferred *route, startTime time.Time) (hasMoved bool) {
	if now := time.Now(); now.Sub(startTime) > lateTransferAge {
		r.lateTime.Store(&now)
	}
	current := c.preferred.Load()
	return current != preferred && current != r
}

func (c *Client) hasLateTransfer() bool {
	r, _ := c.selectRoute(nil)
	if r == nil {
		return false
	}
	lateTime := r.lateTime.Load()
	return lateTime != nil && time.Since(*lateTime) < samplePeriod/2
}

func (c *Client) getTransferredBytes() (byteCount int64) {
	for _, r := range c.getRelays() {
		if session := r.Session(); session != nil {
			byteCount += session.Statistics().TransferredBytes
		}
	}
	return byteCount
}

func (c *Client) selectOtherRelay() (undo func()) {
	previous, _ := c.selectRoute(nil)
	candidates := slices.DeleteFunc(slices.Clone(c.getRelays()), func(r *route) bool { return r == previous || r.getUsableSession() == nil })
	if len(candidates) == 0 || !slices.Contains(c.getRelays(), previous) {
		return func() {}
	}
	selected := candidates[rand.IntN(len(candidates))]
	c.config.Logger.Info("transfers are late; trying another relay", "relay", previous.Address(), "next_relay", selected.Address())
	c.preferred.Store(selected)
	return func() {
		c.config.Logger.Info("the other relay is no faster; returning", "relay", selected.Address(), "next_relay", previous.Address())
		c.preferred.Store(previous)
	}
}

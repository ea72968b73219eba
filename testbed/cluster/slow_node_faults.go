package cluster

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strconv"
	"sync"
	"time"

	"sitefs/internal/platform"
	"sitefs/testbed/link"
)

// These actions slow one node. SlowLink and PausePeriodically accept a value after "=".
const (
	// SlowLink limits each direction to 50 Mbit/s, or to the value in Mbit/s. For a relay or sequencer that covers its
	// traffic with all sites together, and for a member of a pair its traffic with the other member.
	SlowLink    Action = "slow-link"
	RestoreLink Action = "restore-link"
	// PausePeriodically pauses a process for 80% of the time until Resume, for 400 ms or the value at a time.
	PausePeriodically Action = "pause-periodically"
)

func (c *Cluster) slowLink(n *node, value string) error {
	megabits, err := strconv.ParseFloat(cmp.Or(value, "50"), 64)
	if isInRange := megabits >= 0.01 && megabits <= 100_000; err != nil || !isInRange {
		return fmt.Errorf("the value of %s is %q, expected 0.01 to 100000 Mbit/s", SlowLink, value)
	}
	return n.slowLink.replace(func() (stop func(), err error) {
		bitsPerSecond := int64(megabits * 1e6)
		for _, p := range c.pairs {
			if slices.Contains(p.members, n) {
				p.link.SetRate(bitsPerSecond)
				return func() { p.link.SetRate(0) }, nil
			}
		}
		if isServer := slices.Contains(c.relays, n) || slices.Contains(c.sequencers, n); !isServer || !c.profile.HasPacketLinks || c.hasHosts() {
			return nil, fmt.Errorf("%s needs a member of a pair, or a relay or sequencer of the wan profile on one machine, and %s is neither", SlowLink, n.name)
		}
		var paths []link.Path
		for _, route := range c.routes {
			if route.target == n && route.source.siteLink != nil {
				paths = append(paths, route.route)
			}
		}
		return link.LimitPaths(paths, link.Config{BitsPerSecond: bitsPerSecond, MaxQueueDelay: 50 * time.Millisecond})
	})
}

// pausePeriodically lasts until the fault or the node's current process ends.
func (n *node) pausePeriodically(value string) error {
	pauseDuration, err := time.ParseDuration(cmp.Or(value, "400ms"))
	if err != nil || pauseDuration < 4*time.Millisecond {
		return fmt.Errorf("the value of %s is %q, expected a duration of at least 4ms", PausePeriodically, value)
	}
	return n.periodicPause.replace(func() (stop func(), err error) {
		if err := n.setPaused(true); err != nil {
			return nil, err
		}
		process, durations := n.process.Load(), map[bool]time.Duration{true: pauseDuration, false: pauseDuration / 4}
		ctx, cancel := context.WithCancel(context.Background())
		var task sync.WaitGroup
		task.Go(func() {
			for isPaused := true; platform.Sleep(ctx, platform.System{}, durations[isPaused]) == nil; {
				if isPaused = !isPaused; n.process.Load() != process || n.setPaused(isPaused) != nil {
					return
				}
			}
		})
		return func() {
			cancel()
			task.Wait()
		}, nil
	})
}

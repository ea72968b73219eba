package doctor

import (
	"context"
	"slices"
	"sync"
	"time"

	"sitefs/internal/admin/api"
	"sitefs/internal/config"
	"sitefs/internal/platform"
	"sitefs/internal/platform/bandwidth"
	"sitefs/internal/transport"
)

// probeRoundTrips is how many round trips a new session needs to measure a link of 1 Gbit/s.
const probeRoundTrips = 9

// listLinkChecks returns a check for each sequencer and relay.
func listLinkChecks(feed config.Feed, limits bandwidth.Limits) (checks []check) {
	var measuring sync.Mutex
	for index, address := range slices.Concat(feed.Sequencers, feed.Relays) {
		name := "sequencer"
		if index >= len(feed.Sequencers) {
			name = "relay"
		}
		checks = append(checks, check{name, func(ctx context.Context) Finding {
			var session *transport.Session
			client, err := transport.NewClient(address, feed.Secret, limits)
			if err == nil {
				defer client.Close()
				session, err = client.Connect(ctx)
			}
			if err != nil {
				return newProblem(SeverityError, "start or upgrade it, open its port, and give it the same secret as feed.secret", "%v", err)
			}
			if !measuring.TryLock() { // All of them are beside the bucket, so one measures the link.
				waitForRoundTrips(ctx, session, 3)
				return describeLink(address, session.Statistics(), false)
			}
			waitForRoundTrips(ctx, session, probeRoundTrips)
			return describeLink(address, session.Statistics(), true)
		}})
	}
	return checks
}

func waitForRoundTrips(ctx context.Context, session *transport.Session, count int) {
	const probeDuration = 70 * time.Millisecond
	for count > 0 {
		roundTrip := session.Statistics().RoundTrip
		if platform.Sleep(ctx, platform.System{}, roundTrip+probeDuration) != nil {
			return
		}
		if roundTrip > 0 {
			count--
		}
	}
}

func describeLink(address string, statistics transport.Statistics, isMeasured bool) Finding {
	link := api.NewLink(address, statistics)
	if !isMeasured {
		link.LossRate = nil
	}
	if !statistics.UsesUDP {
		return newProblem(SeverityWarning, "allow UDP to that address and port, without a proxy", "%s; without UDP, saves are slower under packet loss", link.Describe())
	}
	return newPass("%s", link.Describe())
}

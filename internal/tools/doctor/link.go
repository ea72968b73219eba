package doctor

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"sitefs/internal/platform"
	"sitefs/internal/replication/enrollment"
	"sitefs/internal/replication/feed"
	"sitefs/internal/replication/relay"
	"sitefs/internal/replication/transport"
	"sitefs/internal/server/admin/api"
	"sitefs/internal/server/config"
)

// probeRoundTrips is how many round trips a new session needs to measure a link of 1 Gbit/s.
const probeRoundTrips = 9

// listLinkChecks returns a check for each sequencer and relay.
func (c bucketChecker) listLinkChecks(configuration *config.Config) (checks []check) {
	settings := configuration.Feed
	var measuring sync.Mutex
	for index, address := range slices.Concat(settings.Sequencers, settings.Relays) {
		name := "sequencer"
		if index >= len(settings.Sequencers) {
			name = "relay"
		}
		checks = append(checks, check{name, func(ctx context.Context) Finding {
			authenticator, err := c.openAuthenticator(ctx, configuration)
			if err != nil {
				return newProblem(SeverityError, fmt.Sprintf("install the output of `sitefs enroll --site %q` as %s", configuration.Site, configuration.GetKeyPath()),
					"%s admits only enrolled gateways: %v", address, err)
			}
			var session *transport.Session
			client, err := c.newRelayClient(ctx, address, authenticator)
			if err == nil {
				defer client.Close()
				session, err = client.ConnectPreferred(ctx)
			}
			if errors.Is(err, relay.ErrOtherBucket) {
				return newProblem(SeverityError, "give it this gateway's [store] settings and restart it, or remove it from [feed]", "%v", err)
			}
			if err != nil {
				return newProblem(SeverityError, "start or upgrade it, open its port, and give it the key of `sitefs enroll --sequencer` or, below format version 6, the same secret as feed.secret", "%v", err)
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

// openAuthenticator fails if the gateway's key is unusable or, as far as the bucket shows, not admitted.
func (c bucketChecker) openAuthenticator(ctx context.Context, configuration *config.Config) (*enrollment.Authenticator, error) {
	ctx, cancel := context.WithTimeout(ctx, checkTimeout/3)
	defer cancel()
	authenticator, err := configuration.OpenAuthenticator(ctx, c.store)
	switch {
	case authenticator == nil:
		return nil, err
	case err != nil: // Other checks report the store. The link is tried with the key, if that has an administrator's signature.
		key := authenticator.GetKey()
		authenticator.SetTrust(enrollment.Trust{AreKeysRequired: key != nil && key.Authority != nil})
		return authenticator, nil
	}
	return authenticator, authenticator.CheckOwnKey()
}

// newRelayClient returns a client of address. Without a readable volume, which checkVolume reports, it checks only the link.
func (c bucketChecker) newRelayClient(ctx context.Context, address string, authenticator transport.Authenticator) (*relay.Client, error) {
	ctx, cancel := context.WithTimeout(ctx, checkTimeout/3)
	defer cancel()
	clientConfig := relay.ClientConfig{Relays: []string{address}, Authenticator: authenticator, Limits: c.bucket.Limits()}
	if volume, err := feed.ReadVolume(ctx, platform.System{}, c.store); err == nil {
		clientConfig.VolumeID, clientConfig.Bucket, clientConfig.Prefix = volume.ID, c.bucket, c.settings.Prefix
	}
	return relay.NewClient(clientConfig)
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

package gateway

import (
	"context"
	"crypto/x509"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"time"

	"github.com/google/renameio/v2"
	"golang.org/x/time/rate"

	"sitefs/internal/platform"
	"sitefs/internal/replication/enrollment"
	"sitefs/internal/replication/transport"
	"sitefs/internal/server/config"
	"sitefs/internal/storage/objectstore"
)

// maxDeniedDuration outlasts the renewal of expired credentials.
const maxDeniedDuration = 15 * time.Second

// authorizedAuthenticator gives up the sequencers and relays while the store refuses the gateway's own credentials, so
// that withdrawing those cuts an office off. Only a revocation binds a gateway whose program was changed.
type authorizedAuthenticator struct {
	transport.Authenticator
	bucket *objectstore.DenialTimer
}

func (a authorizedAuthenticator) IdentifyPeer(protocol string, certificate *x509.Certificate) (transport.Peer, error) {
	if a.bucket.IsDeniedFor(maxDeniedDuration) {
		return transport.Peer{}, fmt.Errorf("the store has refused this gateway's credentials for %s", maxDeniedDuration)
	}
	return a.Authenticator.IdentifyPeer(protocol, certificate)
}

// openAuthenticator needs no store. Damage to the state directory's key must not keep the gateway from serving.
func (g *gateway) openAuthenticator() (err error) {
	c := g.configuration
	key, err := c.LoadGatewayKey()
	if errors.Is(err, config.ErrInvalidUpgradeKey) {
		g.logger.Error("the gateway's key is unusable", "error", err)
	} else if err != nil {
		return err
	}
	g.authenticator, err = enrollment.NewAuthenticator(key, c.Feed.GetSecret())
	return err
}

// followEnrollment enrolls the gateway if it still can do that itself, and returns once the volume's trust is complete.
func (g *gateway) followEnrollment(ctx context.Context) error {
	warnings, hasRequested := rate.Sometimes{Interval: time.Minute}, false
	for ; ctx.Err() == nil; _ = platform.Sleep(ctx, platform.System{}, enrollment.PollInterval) {
		err := g.authenticator.Refresh(ctx, g.store)
		trust := g.authenticator.GetTrust()
		if err == nil && !trust.AreKeysRequired && !hasRequested {
			err = g.requestEnrollment(ctx)
			hasRequested = err == nil
		}
		if err == nil && !g.configuration.Feed.HasServers() {
			break
		}
		isComplete := err == nil && trust.AreKeysRequired && trust.Authority != nil
		if err == nil {
			g.hasReadKeys.Store(true)
			err = g.checkOwnKey()
		}
		if err != nil && ctx.Err() == nil {
			warnings.Do(func() { g.logger.Warn("cannot confirm the gateway's enrollment", "error", err) })
		}
		if isComplete {
			break
		}
	}
	return nil
}

func (g *gateway) requestEnrollment(ctx context.Context) error {
	c, key := g.configuration, g.authenticator.GetKey()
	if key == nil {
		revocations, err := enrollment.ListRevocations(ctx, g.store)
		if err != nil {
			return err
		}
		if key, err = enrollment.GenerateUpgradeKey(revocations.NewHolder(c.Site)); err != nil {
			return err
		}
		if err := renameio.WriteFile(c.GetUpgradeKeyPath(), key.Encode(), 0o600); err != nil {
			return err
		}
		directory, err := platform.OpenDirectory(c.StateDirectory)
		if err != nil {
			return err
		}
		if err := directory.SyncDirectory("."); err != nil {
			return err
		}
		g.authenticator.SetKey(key)
	}
	return enrollment.RequestEnrollment(ctx, g.store, key, enrollment.Request{Member: c.Pair.Member, HasServers: c.Feed.HasServers()})
}

// checkOwnKey returns why the sequencers and relays do not admit this gateway, as far as it knows.
func (g *gateway) checkOwnKey() error {
	if !g.hasReadKeys.Load() {
		return nil
	}
	if err := g.authenticator.CheckOwnKey(); err != nil {
		return fmt.Errorf("%w: install the output of `sitefs enroll --site %q` as %s, and restart the gateway", err, g.configuration.Site, g.configuration.GetKeyPath())
	}
	return nil
}

// requireKeys is site.Config.PrepareFormat. It withdraws the shared secret once that locks no gateway or server out.
func (g *gateway) requireKeys(ctx context.Context, sites []string) (awaited []string, err error) {
	if err := g.authenticator.Refresh(ctx, g.store); err != nil {
		return nil, err
	}
	if !g.authenticator.GetTrust().AreKeysRequired {
		if awaited, err := g.admitRequests(ctx, sites); err != nil || len(awaited) > 0 {
			return awaited, err
		}
	}
	return nil, platform.Sleep(ctx, platform.System{}, enrollment.PollInterval+time.Second) // The servers learn it before the format rises.
}

// admitRequests enrolls the gateways of sites, or describes what that must wait for.
func (g *gateway) admitRequests(ctx context.Context, sites []string) (awaited []string, err error) {
	requests, err := enrollment.ListRequests(ctx, g.store, sites)
	if err != nil {
		return nil, err
	}
	if awaited = requests.ListMissing(sites); len(awaited) > 0 {
		return awaited, nil
	}
	settings := g.configuration.Feed
	if index := slices.IndexFunc(requests, func(request enrollment.Request) bool { return request.HasServers }); index >= 0 && !settings.HasServers() {
		return []string{fmt.Sprintf("site %q has not confirmed the keys of its sequencers and relays", requests[index].Site)}, nil
	}
	for _, address := range slices.Concat(settings.Sequencers, settings.Relays) {
		if err := g.authenticator.CheckServerKey(ctx, address); err != nil {
			awaited = append(awaited, fmt.Sprintf("the sequencer or relay at %s needs this release and the key of `sitefs enroll --sequencer` (%v)", address, err))
		}
	}
	if len(awaited) > 0 {
		return awaited, nil
	}
	return nil, requests.Admit(ctx, g.store)
}

// openServerAuthenticator returns the authenticator of a sequencer or relay, and the task that keeps it current.
func openServerAuthenticator(ctx context.Context, c *config.Config, store objectstore.Store, logger *slog.Logger) (*enrollment.Authenticator, func(context.Context) error, error) {
	key, err := c.LoadSequencerKey()
	if err != nil {
		return nil, nil, err
	}
	authenticator, err := enrollment.NewAuthenticator(key, c.Sequencer.Secret)
	if err != nil {
		return nil, nil, err
	}
	checkOwnKey := func() error {
		if err := authenticator.CheckOwnKey(); err != nil {
			return fmt.Errorf("%w: %w: install the output of `sitefs enroll --sequencer` as %s", config.ErrInvalid, err, c.GetSequencerKeyPath())
		}
		return nil
	}
	if err := authenticator.Refresh(ctx, store); err != nil {
		return nil, nil, err
	}
	return authenticator, func(ctx context.Context) error {
		warnings := rate.Sometimes{Interval: time.Minute}
		for platform.Sleep(ctx, platform.System{}, enrollment.PollInterval) == nil {
			if err := authenticator.Refresh(ctx, store); err != nil && ctx.Err() == nil {
				warnings.Do(func() { logger.Error("cannot read the revocations of keys", "error", err) })
			} else if err := checkOwnKey(); err != nil {
				return err
			}
		}
		return nil
	}, checkOwnKey()
}

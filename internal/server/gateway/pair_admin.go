package gateway

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"time"

	"sitefs/internal/platform"
	"sitefs/internal/replication/pair"
	"sitefs/internal/server/admin"
	"sitefs/internal/server/admin/api"
	"sitefs/internal/server/config"
)

const servingPollInterval = 20 * time.Millisecond

// addPairRoutes makes the listener of several volumes answer for the gateway as a whole.
func (g *gateway) addPairRoutes() {
	if server, site := g.volumeSet.Server(), g.configuration.Site; g.pair != nil {
		admin.AddPairRoutes(server, site, g.pair, g.logger)
	} else {
		admin.AddSingleGatewayRoutes(server, site, g.enablePair, nil)
	}
}

// GetStatus is that of admin.PairMember, for all volumes.
func (p *pairMember) GetStatus() api.PairStatus {
	status := p.convertStatus(p.group.GetStatus(), slices.ContainsFunc(p.volumes, (*volumeMember).isServing))
	if p.gateway.hasSeveralVolumes() {
		for _, volume := range p.volumes {
			status.Volumes = append(status.Volumes, api.VolumePairStatus{Name: volume.name, PairStatus: volume.GetStatus()})
		}
	}
	return status
}

// GetStatus is that of admin.PairMember. Other offices see it, so it names no other volume of this gateway.
func (m *volumeMember) GetStatus() api.PairStatus {
	if !m.pair.gateway.hasSeveralVolumes() {
		return m.pair.GetStatus()
	}
	return m.pair.convertStatus(m.pair.group.GetVolumeStatus(m.name), m.isServing())
}

func (p *pairMember) convertStatus(s pair.Status, isServing bool) api.PairStatus {
	status := api.PairStatus{
		Member: s.Member, Role: string(s.Role), IsServing: isServing, Peer: s.Peer, PeerRole: string(s.PeerRole), PeerAddress: p.gateway.configuration.Pair.Peer,
		IsProtected: s.IsProtected, Reason: s.Reason, NeedsForce: s.NeedsForce, LagBytes: s.LagBytes, Epoch: s.Epoch, TakeoverCount: s.TakeoverCount, SentBytes: s.SentBytes,
	}
	if message := p.floatingAddressError.Load(); message != nil && status.IsServing {
		status.FloatingAddressError = *message
	}
	return status
}

// TakeOver is that of admin.PairMember. Volumes move only together.
func (m *volumeMember) TakeOver(ctx context.Context, isForced bool) error {
	return m.pair.TakeOver(ctx, isForced)
}

// TakeOver is that of admin.PairMember.
func (p *pairMember) TakeOver(ctx context.Context, isForced bool) error {
	isPending := func(m *volumeMember) bool { return !m.isServing() && !m.isShareClosed() }
	for {
		switch err := p.group.TakeOver(ctx, isForced); {
		case errors.Is(err, pair.ErrNeedsForce):
			return api.Errorf(http.StatusConflict, "%v; make sure that it is down, then use --force", err)
		case errors.Is(err, pair.ErrNotCurrent):
			return api.Errorf(http.StatusConflict, "%v", err)
		case err != nil || !slices.ContainsFunc(p.volumes, isPending):
			return err
		}
		if err := platform.Sleep(ctx, platform.System{}, servingPollInterval); err != nil {
			return err
		}
	}
}

func (p *pairMember) setFloatingAddressError(err error) {
	if err == nil {
		p.floatingAddressError.Store(nil)
	} else if p.floatingAddressError.Swap(new(err.Error())) == nil {
		p.gateway.logger.Error("cannot hold pair.floating_address", "address", p.gateway.configuration.Pair.FloatingAddress, "error", err)
	}
}

// pairAddition is the cause with which a single gateway stops in order to restart as a member.
type pairAddition struct{ pair config.Pair }

func (*pairAddition) Error() string { return "the gateway restarts as a member of a pair" }

func (g *gateway) enablePair() error {
	edited, err := config.Load(g.configuration.Path)
	if err != nil {
		return err
	}
	if !edited.Pair.IsEnabled() {
		return fmt.Errorf("%s, which the gateway uses, has no [pair] table", edited.Path)
	}
	next := *g.configuration
	next.Pair = edited.Pair
	if err := next.ValidateGateway(); err != nil {
		return err
	}
	g.stop(&pairAddition{edited.Pair})
	return nil
}

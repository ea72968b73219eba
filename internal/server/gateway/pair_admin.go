package gateway

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net/http"
	"net/netip"
	"sync/atomic"
	"time"

	"sitefs/internal/platform"
	"sitefs/internal/platform/floating"
	"sitefs/internal/replication/pair"
	"sitefs/internal/server/admin/api"
	"sitefs/internal/server/admin/httpserver"
	"sitefs/internal/server/config"
)

const servingPollInterval = 20 * time.Millisecond

// pairMember is the admin.PairMember of a gateway. It outlives each term as primary.
type pairMember struct {
	member *pair.Member
	config config.Pair
	logger *slog.Logger
	server *httpserver.Server
	// fileServer is that of the last term.
	fileServer           atomic.Pointer[fileServer]
	floatingAddressError atomic.Pointer[string]
}

func (p *pairMember) isServing() bool {
	server := p.fileServer.Load()
	return server != nil && server.IsServing()
}

func (p *pairMember) GetStatus() api.PairStatus {
	s := p.member.GetStatus()
	status := api.PairStatus{
		Member: s.Member, Role: string(s.Role), IsServing: p.isServing(), Peer: s.Peer, PeerRole: string(s.PeerRole), PeerAddress: p.config.Peer,
		IsProtected: s.IsProtected, Reason: s.Reason, NeedsForce: s.NeedsForce, LagBytes: s.LagBytes, Epoch: s.Epoch, TakeoverCount: s.TakeoverCount, SentBytes: s.SentBytes,
	}
	if message := p.floatingAddressError.Load(); message != nil && status.IsServing {
		status.FloatingAddressError = *message
	}
	return status
}

func (p *pairMember) TakeOver(ctx context.Context, isForced bool) error {
	for {
		switch err := p.member.TakeOver(ctx, isForced); {
		case errors.Is(err, pair.ErrNeedsForce):
			return api.Errorf(http.StatusConflict, "%v; make sure that it is down, then use --force", err)
		case errors.Is(err, pair.ErrNotCurrent):
			return api.Errorf(http.StatusConflict, "%v", err)
		case err != nil || p.isServing():
			return err
		}
		if err := platform.Sleep(ctx, platform.System{}, servingPollInterval); err != nil {
			return err
		}
	}
}

// followFileServer holds the floating address, if there is one, from when server is ready until ctx ends.
func (p *pairMember) followFileServer(ctx context.Context, server *fileServer, term pair.Term) {
	p.fileServer.Store(server)
	if p.config.FloatingAddress == "" {
		return
	}
	select {
	case <-server.ready:
	case <-ctx.Done():
	}
	floating.Hold(ctx, floating.Config{
		Address: netip.MustParseAddr(p.config.FloatingAddress), Disk: server.config.StateDisk,
		WaitUntilCurrent: term.WaitUntilCurrent, IsIsolated: term.IsIsolated, OnResult: p.setFloatingAddressError,
	})
}

func (p *pairMember) setFloatingAddressError(err error) {
	if err == nil {
		p.floatingAddressError.Store(nil)
	} else if p.floatingAddressError.Swap(new(err.Error())) == nil {
		p.logger.Error("cannot hold pair.floating_address", "address", p.config.FloatingAddress, "error", err)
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

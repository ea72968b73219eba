// Package gateway wires the configuration to the running gateway and sequencer processes.
//
// A gateway has what the process has once. It has one supervisor for each configured volume, which starts a
// volume again after its failure. A volume has one term, or as a member of a pair one each time that it is the
// primary, in which its site is open and its shares are served.
package gateway

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"

	"sitefs/internal/platform"
	"sitefs/internal/server/admin"
	"sitefs/internal/server/config"
	"sitefs/internal/server/portal"
	"sitefs/internal/server/smb"
)

// gateway is what the volumes of one process have in common.
type gateway struct {
	configuration *config.Config
	release       string
	holdSocket    func(net.Conn) func() // That of smb.Config.
	logger        *slog.Logger
	memory        memoryMonitor
	budgets       *budgets
	smb           *smb.Server
	portal        portal.Server
	settings      appliedSettings
	pair          *pairMember      // nil for a single gateway.
	volumeSet     *admin.VolumeSet // nil for a gateway with one volume.
	// supervisors has one element for each volume, in the order of the file.
	supervisors []*supervisor
	stop        context.CancelCauseFunc
}

// Run serves the volumes until ctx ends. The failure of a volume ends it only if that is its only one.
// holdSocket is that of smb.Config, and may be nil.
func Run(ctx context.Context, configuration *config.Config, release string, holdSocket func(net.Conn) func(), logger *slog.Logger) error {
	for {
		runContext, stop := context.WithCancelCause(ctx)
		g := &gateway{configuration: configuration, release: release, holdSocket: holdSocket, logger: logger.With("site", configuration.Site), stop: stop}
		err := g.run(runContext)
		stop(err)
		addition, isAdded := errors.AsType[*pairAddition](context.Cause(runContext))
		if !isAdded || ctx.Err() != nil {
			return err
		}
		g.logger.Info(addition.Error(), "peer", addition.pair.Peer)
		configuration.Pair = addition.pair
	}
}

func (g *gateway) run(ctx context.Context) error {
	c := g.configuration
	if err := c.ValidateGateway(); err != nil {
		return err
	}
	views := c.ListVolumes()
	var err error
	if g.smb, err = smb.NewServer(g.getServerConfig()); err != nil {
		return err
	}
	g.settings.openVolumes = map[string]*volume{}
	if err := g.applySettings(c); err != nil {
		return fmt.Errorf("%w: %w", config.ErrInvalid, err)
	}
	g.budgets = newBudgets(c, len(views))
	defer g.budgets.close()
	limitMemory(g.budgets.memoryBytes)
	for index, view := range views {
		s := &supervisor{gateway: g, configuration: view, logger: g.logger, cacheShare: g.budgets.cacheShares[index]}
		if len(views) > 1 {
			s.logger = g.logger.With("volume", view.VolumeName)
		}
		g.supervisors = append(g.supervisors, s)
	}
	if err := g.checkRemovedVolumes(); err != nil {
		return err
	}
	if c.Pair.IsEnabled() {
		leavePair, err := g.joinPair()
		if err != nil {
			return err
		}
		defer leavePair()
	}
	// RunTasks drops the errors that follow the end of ctx, and a volume's failure to close must be reported.
	volumeErrs := make([]error, len(views))
	tasks := []func(context.Context) error{func(ctx context.Context) error { return g.memory.run(ctx, g.budgets.memoryBytes, g.logger) }}
	if g.hasSeveralVolumes() {
		if g.volumeSet, err = g.listenForVolumes(); err != nil {
			return err
		}
		g.addPairRoutes()
		tasks = append(tasks, g.volumeSet.Run)
	}
	for index, s := range g.supervisors {
		tasks = append(tasks, func(ctx context.Context) error {
			volumeErrs[index] = s.run(ctx)
			return volumeErrs[index]
		})
	}
	if err := platform.RunTasks(ctx, platform.System{}, tasks...); err != nil {
		return err
	}
	return errors.Join(volumeErrs...)
}

func (g *gateway) hasSeveralVolumes() bool { return len(g.supervisors) > 1 }

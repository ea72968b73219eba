package gateway

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"net"
	"os"
	"path/filepath"

	"sitefs/internal/server/config"
	"sitefs/internal/storage/kv"
)

// damagedSuffix marks a store that was replaced by an empty one, until that is reported.
const damagedSuffix = ".damaged"

// storeDamage is the error of a damaged key-value store in the state directory.
type storeDamage struct {
	name  string
	cause error
}

func (d *storeDamage) Error() string {
	return fmt.Sprintf("%s in state_directory: %v", d.name, d.cause)
}

// Run serves the volume until ctx ends or a component fails. If a key-value store turns out to be
// damaged, it restarts with an empty one. The journal has the unstored saves, and the bucket the rest.
// holdSocket is that of smb.Config, and may be nil.
func Run(ctx context.Context, configuration *config.Config, release string, holdSocket func(net.Conn) func(), logger *slog.Logger) error {
	isRebuilt := map[string]bool{}
	for damagedName := ""; ; {
		runContext, stop := context.WithCancelCause(ctx)
		g := &gateway{configuration: configuration, release: release, holdSocket: holdSocket, logger: logger.With("site", configuration.Site), stop: stop, damagedStoreName: damagedName}
		err := g.runUntilAbandoned(ctx, runContext)
		stop(err)
		if addition, isAdded := errors.AsType[*pairAddition](context.Cause(runContext)); isAdded && ctx.Err() == nil {
			g.logger.Info(addition.Error(), "peer", addition.pair.Peer)
			configuration.Pair = addition.pair
			damagedName = ""
			continue
		}
		damage, isDamaged := errors.AsType[*storeDamage](context.Cause(runContext))
		if !isDamaged || ctx.Err() != nil {
			return err
		}
		if damagedName = damage.name; isRebuilt[damagedName] {
			return fmt.Errorf("damaged again after a rebuild, so check the disk: %w", damage)
		}
		isRebuilt[damagedName] = true
		g.logger.Error("restarting to rebuild a damaged store", "error", damage)
	}
}

func (g *gateway) openKeyValueStore(name string, memoryBytes int64) (kv.Store, error) {
	path := filepath.Join(g.configuration.StateDirectory, name)
	opened, err := kv.OpenPebble(path, kv.Options{CacheBytes: memoryBytes, Logger: g.logger, SpaceGuard: g.spaceGuard, OnDamage: func(err error) { g.stop(&storeDamage{name, err}) }})
	if errors.Is(err, kv.ErrDamaged) {
		return nil, &storeDamage{name, err}
	} else if err != nil {
		return nil, err
	}
	g.closers = append(g.closers, opened)
	if _, err := os.Stat(path + damagedSuffix); err == nil {
		g.rebuiltNames = append(g.rebuiltNames, name)
	}
	return opened, nil
}

// reportRebuiltFiles makes the reports durable before it removes the evidence.
func (g *gateway) reportRebuiltFiles(ctx context.Context) error {
	for _, name := range g.rebuiltNames {
		if err := g.site.ReportDamagedState(ctx, name, "the gateway has rebuilt it, and kept its unstored saves"); err != nil {
			return err
		}
		if err := os.RemoveAll(filepath.Join(g.configuration.StateDirectory, name+damagedSuffix)); err != nil {
			return err
		}
	}
	g.rebuiltNames = nil
	return nil
}

// renameStore appends suffix to the name of a store. A partly deleted store could open with rows missing.
func renameStore(stateDirectory *os.File, name, suffix string) error {
	path := filepath.Join(stateDirectory.Name(), name)
	if err := os.RemoveAll(path + suffix); err != nil {
		return err
	}
	if err := os.Rename(path, path+suffix); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return stateDirectory.Sync()
}

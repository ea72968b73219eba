package index

import (
	"context"
	"errors"
	"sync/atomic"

	"sitefs/internal/filesystem/namespace"
	"sitefs/internal/storage/kv"
)

// An index that an earlier release wrote has no directory times. Estimating them reads every entry, so that
// happens while the gateway serves, into rows of their own that the feed never writes.

type timesUpgrade struct {
	isNeeded   bool
	isComplete atomic.Bool
	times      kv.Cache[uint64, namespace.DirectoryTimes]
}

// openTimesUpgrade finds out whether the index predates directory times.
func (x *Index) openTimesUpgrade(position uint64) error {
	marker, err := x.config.KV.Get([]byte{directoryTimesPrefix})
	if marker != nil || err != nil || !x.config.DerivesDirectoryTimes {
		return err
	}
	if position == 0 {
		return x.writeTimesMarker(directoryTimesPrefix)
	}
	marker, err = x.config.KV.Get([]byte{upgradeTimesPrefix})
	x.upgrade.isNeeded = marker == nil
	x.upgrade.isComplete.Store(marker != nil)
	x.upgrade.times.MaxBytes = 8 << 20
	return err
}

func (x *Index) writeTimesMarker(prefix byte) error {
	var writes kv.Batch
	writes.Set([]byte{prefix}, []byte{directoryTimesFormat})
	return x.config.KV.Write(&writes)
}

// UpgradeDirectoryTimes estimates the times of the changes that an earlier release applied, if there are any.
// GetDirectoryTimes lacks them until it returns.
func (x *Index) UpgradeDirectoryTimes(ctx context.Context) error {
	if !x.upgrade.isNeeded {
		return nil
	}
	x.config.Logger.Info("deriving directory times from the index")
	err := x.visitPublished(func(v *view) error {
		return x.estimateDirectoryTimes(ctx, estimationPass{reader: v.snapshot, slot: v.slot, prefix: upgradeTimesPrefix, concurrency: 1})
	})
	if err != nil {
		return err
	}
	x.upgrade.isComplete.Store(true)
	return errors.Join(x.writeTimesMarker(upgradeTimesPrefix), x.config.KV.Sync())
}

func (x *Index) getUpgradeTimes(id uint64) (namespace.DirectoryTimes, error) {
	if times, isCached := x.upgrade.times.Get(id); isCached {
		return times, nil
	}
	// The rows may be newer than the published snapshot.
	row, err := readPublished(x, func(*view) ([]byte, error) { return x.config.KV.Get(formatDirectoryTimesKey(upgradeTimesPrefix, id)) })
	times := namespace.DecodeDirectoryTimes(row)
	if err == nil {
		x.upgrade.times.Set(id, times, len(row))
	}
	return times, err
}

package simulation

import (
	"context"
	"time"

	"sitefs/internal/filesystem/namespace"
	"sitefs/internal/platform"
	"sitefs/internal/replication/feed"
	"sitefs/internal/replication/feed/feedpb"
	"sitefs/internal/storage/objectstore"
	"sitefs/internal/storage/record"
)

// createVolume creates a volume in the newest format. A few seeds start in that of the previous release, and
// their gateways raise the format after upgradeTime.
func (s *simulation) createVolume() error {
	if s.drawChance(0.1) {
		s.upgradeTime = s.drawDuration(time.Second, 40*time.Second)
	}
	process, isCreated := s.scheduler.NewProcess(0), false
	process.Go(func() {
		if err := s.writeVolume(context.Background(), process, objectstore.WithPrefix(s.bucket, storePrefix)); err != nil {
			s.scheduler.Fail(err)
		}
		isCreated = true
	})
	return s.scheduler.Run(func() bool { return isCreated })
}

func (s *simulation) writeVolume(ctx context.Context, runtime platform.Runtime, store objectstore.Store) error {
	if !s.startsInPreviousFormat() {
		_, err := feed.OpenVolume(ctx, runtime, store)
		return err
	}
	volume := record.Encode(&feedpb.Volume{FormatVersion: namespace.FormatVersion5, Id: 1})
	if _, err := store.Put(ctx, "volume", volume, objectstore.Condition{}); err != nil {
		return err
	}
	_, _, err := feed.NewLog(runtime, store, nil, feed.Tuning{}).Append(ctx, feed.Cursor{}, namespace.NewRaiseRecord(namespace.FormatVersion5))
	return err
}

func (s *simulation) startsInPreviousFormat() bool { return s.upgradeTime > 0 }

// delaysUpgrade reports whether a listing must fail because it would show that every gateway is upgraded.
func (m *machine) delaysUpgrade(options objectstore.ListOptions) bool {
	return m.scheduler.Now() < m.upgradeTime && options.Prefix == record.AcknowledgementPrefix &&
		m.hasGateway(func(g *gatewayMachine) bool { return g.machine == m || m.uplink != nil })
}

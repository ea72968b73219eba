package simulation

import (
	"context"
	"time"

	"sitefs/internal/feed"
	"sitefs/internal/feed/feedpb"
	"sitefs/internal/namespace"
	"sitefs/internal/objectstore"
	"sitefs/internal/record"
)

// createVolume creates a volume in the newest format. A few seeds start in format 1, and
// their gateways raise the format after upgradeTime.
func (s *simulation) createVolume() error {
	if s.drawChance(0.1) {
		s.upgradeTime = s.drawDuration(time.Second, 40*time.Second)
		volume := record.Encode(&feedpb.Volume{FormatVersion: namespace.FormatVersion1, Id: 1})
		_, err := s.bucket.Put(context.Background(), storePrefix+"volume", volume, objectstore.Condition{})
		return err
	}
	process, isCreated := s.scheduler.NewProcess(0), false
	process.Go(func() {
		if _, err := feed.OpenVolume(context.Background(), process, objectstore.WithPrefix(s.bucket, storePrefix)); err != nil {
			s.scheduler.Fail(err)
		}
		isCreated = true
	})
	return s.scheduler.Run(func() bool { return isCreated })
}

func (s *simulation) startsInFormat1() bool { return s.upgradeTime > 0 }

// delaysUpgrade reports whether a listing must fail because it would show that every gateway is upgraded.
func (m *machine) delaysUpgrade(options objectstore.ListOptions) bool {
	return m.scheduler.Now() < m.upgradeTime && options.Prefix == record.AcknowledgementPrefix &&
		m.hasGateway(func(g *gatewayMachine) bool { return g.machine == m || m.uplink != nil })
}

package simulation

import (
	"context"
	"time"

	"sitefs/internal/platform"
	"sitefs/internal/replication/feed"
	"sitefs/internal/replication/feed/feedpb"
	"sitefs/internal/storage/objectstore"
	"sitefs/internal/storage/record"
)

// withdrawalRate is the fraction of the pushes that a relay withdraws, so that the gateway pulls the pack.
const withdrawalRate = 0.2

// relays stands in for the relays, as one process sees them. They confirm and push a pack at any time after
// it is stored.
type relays struct{ process *process }

func (r relays) GetRoute() *feedpb.Route { return &feedpb.Route{Address: r.process.machine.name} }

func (r relays) ReceivePushes(ctx context.Context, handler feed.PushHandler) error {
	m := r.process.machine
	m.receivePush = func(pack *feedpb.Pack, body []byte) {
		if r.process.isDead || m.isPartitioned {
			return
		}
		if m.slowLink != nil || m.drawChance(withdrawalRate) {
			if pack.IsFileUsed {
				m.result.PulledPackCount++
				handler.Pull(pack)
			}
			return
		}
		r.process.Go(func() {
			defer handler.Expect(pack)()
			if platform.Sleep(ctx, r.process, m.drawDelay()) != nil || m.isPartitioned {
				return
			}
			if err := handler.Accept(body, pack.Chunks); err != nil {
				m.fail("%s refused a pushed pack: %v", m.name, err)
			}
		})
	}
	defer func() {
		if !r.process.isDead {
			m.receivePush = nil
		}
	}()
	return r.process.NewEvent().Wait(ctx)
}

func (r relays) PushPack(ctx context.Context, pack *feedpb.Pack, _, destination *feedpb.Route) error {
	body, err := r.readPack(ctx, pack.Chunks[0].PackId)
	for _, g := range r.process.machine.gateways {
		if err == nil && g.name == destination.Address && g.receivePush != nil {
			g.receivePush(pack, body)
		}
	}
	return err
}

// PushEntry leaves the push to the sequencer's own connection.
func (relays) PushEntry(context.Context, *feedpb.Delivery, *feedpb.Route) error {
	return errUnavailable
}

func (r relays) WaitForPack(ctx context.Context, packID []byte, _ *feedpb.Route) error {
	_, err := r.readPack(ctx, packID)
	return err
}

func (r relays) readPack(ctx context.Context, packID []byte) ([]byte, error) {
	const maxAttempts = 4
	m := r.process.machine
	for range maxAttempts {
		if err := platform.Sleep(ctx, r.process, m.drawDuration(0, 30*time.Millisecond)); err != nil {
			return nil, err
		}
		if object, err := m.bucket.Get(ctx, storePrefix+record.FormatPackKey(packID), objectstore.GetOptions{}); err == nil {
			return object.Body, platform.Sleep(ctx, r.process, m.drawDelay())
		}
	}
	return nil, errTimeout
}

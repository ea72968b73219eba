package simulation

import (
	"context"

	"sitefs/internal/replication/feed"
	"sitefs/internal/storage/objectstore"
)

type sequencerMachine struct {
	*machine
	sequencer *feed.Sequencer
}

func (m *sequencerMachine) start() {
	started := m.startProcess()
	sequencer := feed.NewSequencer(feed.SequencerConfig{
		Runtime: started, Store: objectstore.WithPrefix(storeClient{started}, storePrefix), Relays: relays{started}, Logger: started.logger, Tuning: m.tuning,
	})
	m.sequencer = sequencer
	started.Go(func() {
		if err := sequencer.Run(started.ctx); !started.isDead {
			m.fail("%s stopped: %v", m.name, err)
		}
	})
}

func (m *sequencerMachine) serve(ctx context.Context, sequencer *feed.Sequencer, conn feed.Conn) {
	if err := sequencer.Serve(ctx, conn); err != nil {
		m.trace("connection ended: %v", err)
	}
}

package simulation

import (
	"context"
	"fmt"
	"log/slog"
	"time"

	"sitefs/internal/replication/feed/feedpb"
	"sitefs/testbed/simulation/scheduler"
)

// machine is a gateway's or sequencer's host. It outlives the processes that run on it.
type machine struct {
	*simulation
	name        string
	clockOffset time.Duration
	// linkDelay is the one-way delay to the store and the sequencers.
	linkDelay time.Duration
	// partitionedAt is meaningful while isPartitioned is set.
	isPartitioned bool
	partitionedAt time.Duration
	// isFaulted is set from the injection of a fault until its repair.
	isFaulted bool
	// repairedAt is when the machine last recovered from a fault.
	repairedAt time.Duration
	process    *process
	// uplink is the link to the store that the members of a pair share.
	uplink *machine
	// receivePush is nil until a gateway has subscribed.
	receivePush func(pack *feedpb.Pack, body []byte)
	// slowLink, if not nil, delays the packs that a gateway fetches, and takes no pushes.
	slowLink *slowLink
}

// process is one life of a gateway or sequencer. After its death its tasks unwind on their own
// copies of the disks, and nothing they send arrives.
type process struct {
	*scheduler.Process
	machine *machine
	ctx     context.Context
	cancel  context.CancelFunc
	logger  *slog.Logger
	isDead  bool
	// hasDiedSilently is set if the death left the connections open, as a power loss does.
	hasDiedSilently bool
	connections     []*connection
	// deniedName is the file that a share mode or a byte-range lock keeps clients from reading.
	deniedName string
	// createCounts counts the starts and ends of the creations of each folded file name, so it is odd
	// while such a file is incomplete.
	createCounts map[string]int
	// stop ends runContext, which asks a member of a pair to exit in order.
	runContext context.Context
	stop       context.CancelFunc
	// term is set for the process of an office with a pair.
	term *term
	// fileServer is set while the process accepts SMB clients.
	fileServer *fileServer
	// isReplaced is set once the other member has opened the site, which disconnects this term's writers.
	isReplaced bool
}

func (m *machine) startProcess() *process {
	started := &process{Process: m.scheduler.NewProcess(m.clockOffset), machine: m, logger: m.logger.With("machine", m.name)}
	started.ctx, started.cancel = started.WithCancel(context.Background())
	started.runContext, started.stop = started.WithCancel(started.ctx)
	m.process = started
	return started
}

// kill ends the process. With resetConnections its peers learn of that, as after a crash but not
// after a power loss.
func (p *process) kill(resetConnections bool) {
	if resetConnections {
		for _, connection := range p.connections {
			_ = connection.Close()
		}
	}
	p.isDead, p.hasDiedSilently = true, p.hasDiedSilently || !resetConnections
	p.SetPaused(false)
	p.cancel()
}

// isHealthySince reports whether the machine has had no fault since start.
func (m *machine) isHealthySince(start time.Duration) bool {
	return !m.isFaulted && m.repairedAt <= start
}

// isCutOff reports whether the machine cannot reach the store and the sequencers.
func (m *machine) isCutOff() bool {
	return m.isPartitioned || m.uplink != nil && m.uplink.isPartitioned
}

func (m *machine) drawDelay() time.Duration {
	return m.linkDelay + m.drawDuration(0, m.linkDelay/4+time.Millisecond)
}

func (m *machine) trace(format string, arguments ...any) {
	if m.options.Trace != nil {
		m.logger.Info(fmt.Sprintf(format, arguments...), "machine", m.name)
	}
}

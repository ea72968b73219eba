package simulation

import (
	"time"

	"sitefs/internal/storage/kv"
)

const (
	diskCapacityBytes = 1 << 40
	// readerNumber is above the numbers of the workload's clients.
	readerNumber = 200
)

// fault disturbs a machine and returns the function that repairs it.
type fault[M any] struct {
	name   string
	inject func(M) (repair func())
}

var gatewayFaults = []fault[*gatewayMachine]{
	{"partition", func(g *gatewayMachine) func() { return g.partition() }},
	{"partition", func(g *gatewayMachine) func() { return g.partition() }},
	{"pause", func(g *gatewayMachine) func() { return g.pause() }},
	{"crash", func(g *gatewayMachine) func() { return g.scheduleCrash(false) }},
	{"power loss", func(g *gatewayMachine) func() { return g.scheduleCrash(true) }},
	{"restart while partitioned", (*gatewayMachine).restartWhilePartitioned},
	{"crash after a read", (*gatewayMachine).crashAfterRead},
	{"failing sync", (*gatewayMachine).failSync},
	{"full disk", (*gatewayMachine).fillDisk},
	{"lost index", (*gatewayMachine).loseIndex},
	{"old or empty disk", (*gatewayMachine).replaceDisk},
}

var sequencerFaults = []fault[*sequencerMachine]{
	{"partition", func(m *sequencerMachine) func() { return m.partition() }},
	{"pause", func(m *sequencerMachine) func() { return m.pause() }},
	{"crash", func(m *sequencerMachine) func() {
		m.process.kill(m.drawChance(0.5))
		return m.start
	}},
}

// injectFaults injects a seed's own subset of the faults, until the first phase ends.
func (s *simulation) injectFaults() {
	var enabledFaults []fault[*gatewayMachine]
	for _, candidate := range gatewayFaults {
		if s.drawChance(0.4) {
			enabledFaults = append(enabledFaults, candidate)
		}
	}
	meanInterval := drawElement(s, 2*time.Second, 8*time.Second)
	enabledMemberFaults := s.drawMemberFaults()
	for s.isWorking && len(enabledFaults) > 0 {
		if g := drawElement(s, s.gateways...); len(s.sequencers) > 0 && s.drawChance(0.25) {
			sequencer := drawElement(s, s.sequencers...)
			injectFault(sequencer.machine, sequencer, drawElement(s, sequencerFaults...))
		} else if g.pair != nil {
			g.pair.injectFault(enabledMemberFaults)
		} else if s.drawChance(0.2) {
			g.backUp()
		} else {
			injectFault(g.machine, g, drawElement(s, enabledFaults...))
		}
		s.scheduler.Sleep(s.drawDuration(0, 2*meanInterval))
	}
}

func injectFault[M any](m *machine, target M, injected fault[M]) {
	if m.isFaulted {
		return
	}
	m.trace("fault: %s", injected.name)
	m.isFaulted = true
	m.result.FaultCount++
	repair := injected.inject(target)
	m.scheduler.After(m.drawDuration(0, drawElement(m.simulation, time.Second, 10*time.Second, 10*time.Second, 70*time.Second)), func() {
		if m.isStopped {
			return
		}
		m.trace("repair: %s", injected.name)
		repair()
		m.isFaulted, m.repairedAt = false, m.scheduler.Now()
	})
}

func (m *machine) partition() func() {
	m.isPartitioned, m.partitionedAt = true, m.scheduler.Now()
	return func() { m.isPartitioned = false }
}

func (m *machine) pause() func() {
	paused := m.process
	paused.SetPaused(true)
	return func() { paused.SetPaused(false) }
}

// scheduleCrash kills the gateway at one of its next disk operations, or else at the repair.
func (g *gatewayMachine) scheduleCrash(isPowerLoss bool) func() {
	g.operationsUntilCrash = g.random.IntN(30)
	g.crash = func() {
		g.trace("killed")
		g.crash = nil
		g.kill(isPowerLoss)
	}
	return func() {
		if g.crash != nil {
			g.crash()
		}
		g.start()
	}
}

func (g *gatewayMachine) restartWhilePartitioned() func() {
	repair, killed := g.partition(), g.process
	isRepaired := false
	g.scheduler.After(g.drawDuration(0, 5*time.Second), func() {
		haveFaultsEnded := isRepaired && !g.isWorking // A later partition belongs to a probe.
		if g.isPartitioned && !killed.isDead && !haveFaultsEnded {
			g.trace("restarted")
			g.kill(g.drawChance(0.5))
			g.start()
		}
	})
	return func() {
		isRepaired = true
		repair()
	}
}

// crashAfterRead kills the gateway soon after its next read of a fixed name, restarts it in an outage,
// and has a user who never saves read the name again.
func (g *gatewayMachine) crashAfterRead() func() {
	isRepaired := false
	g.afterRead = func(name string) {
		g.afterRead = nil
		g.scheduler.NewProcess(0).Go(func() {
			g.scheduler.Sleep(g.drawDuration(0, drawElement(g.simulation, time.Millisecond, time.Second)))
			if isRepaired || g.isStopped {
				return
			}
			g.trace("restarted in an outage")
			g.partition()
			g.kill(g.drawChance(0.5))
			g.start()
			g.waitUntil(10*time.Second, func() bool { return g.site != nil })
			if !isRepaired {
				_, _ = g.newClient(readerNumber).load(name) // load checks the result.
			}
		})
	}
	return func() { g.afterRead, g.isPartitioned, isRepaired = nil, false, true }
}

// failSync fails the next sync, and later cuts the power, which reveals data that it lost.
func (g *gatewayMachine) failSync() func() {
	g.isSyncFailing = true
	return func() {
		clear(g.isCached)
		g.isSyncFailing = false
		g.kill(true)
		g.start()
	}
}

func (g *gatewayMachine) fillDisk() func() {
	g.disks.files.SetCapacity(g.disks.files.UsedBytes() + g.random.Int64N(2000))
	g.isDiskFull = true
	clear(g.isCached)
	return func() {
		g.disks.files.SetCapacity(diskCapacityBytes)
		g.isDiskFull = false
		g.diskFreedAt = g.scheduler.Now()
		clear(g.isCached)
	}
}

func (g *gatewayMachine) loseIndex() func() {
	g.kill(g.drawChance(0.5))
	g.disks.index = kv.NewMemory()
	return g.start
}

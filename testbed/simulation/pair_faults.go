package simulation

import (
	"errors"
	"slices"
	"time"

	"sitefs/internal/replication/pair"
)

const (
	// takeoverBound is how soon an office accepts saves again after one fault.
	takeoverBound = 5 * time.Second
	// slowDiskBound is how soon saves no longer wait for a member's slow disk, apart from the syncs that measure it.
	slowDiskBound   = 10 * time.Second
	minStoreSilence = 1500 * time.Millisecond
)

var memberFaults = []fault[*memberMachine]{
	{"partition", (*memberMachine).partition},
	{"pause", (*memberMachine).pause},
	{"crash", func(m *memberMachine) func() { return m.scheduleCrash(false) }},
	{"power loss", func(m *memberMachine) func() { return m.scheduleCrash(true) }},
	{"failing sync", (*memberMachine).failSync},
	{"stalled disk", (*memberMachine).stallDisk},
	{"slow disk", (*memberMachine).slowDisk},
	{"full disk", (*memberMachine).fillDisk},
	{"lost index", (*memberMachine).loseIndex},
	{"old or empty disk", (*memberMachine).replaceMemberDisk},
	{"old or empty disk", (*memberMachine).replaceMemberDisk},
	{"orderly restart", (*memberMachine).restartInOrder},
	{"handover", func(m *memberMachine) func() { return m.requestTakeover(false) }},
	{"forced takeover", func(m *memberMachine) func() { return m.requestTakeover(true) }},
	{"split", func(m *memberMachine) func() { return partitionLink(m.pair.network) }},
	{"outage", func(m *memberMachine) func() { return partitionLink(m.pair.uplink) }},
	{"outage", func(m *memberMachine) func() { return partitionLink(m.pair.uplink) }},
	{"refused puts", func(m *memberMachine) func() {
		injectFault(m.pair.uplink, m.pair, fault[*officePair]{"refused puts", (*officePair).refusePuts})
		return func() {}
	}},
	{"isolation", func(m *memberMachine) func() {
		partitionLink(m.pair.network)
		return m.partition()
	}},
	{"power loss of the office", func(m *memberMachine) func() {
		injectFault(m.peer.machine, m.peer, fault[*memberMachine]{"power loss", (*memberMachine).cutPower})
		return m.cutPower()
	}},
}

// drawMemberFaults returns a seed's own subset of memberFaults.
func (s *simulation) drawMemberFaults() []fault[*memberMachine] {
	if !s.options.HasPairs {
		return nil
	}
	enabled := slices.DeleteFunc(slices.Clone(memberFaults), func(fault[*memberMachine]) bool { return s.drawChance(0.6) })
	return append(enabled, drawElement(s, memberFaults...))
}

func (p *officePair) injectFault(enabled []fault[*memberMachine]) {
	m := drawElement(p.simulation, p.members[:]...)
	if p.drawChance(0.15) {
		m.backUp()
		return
	}
	wasHealthy := !p.office.isFaulted && p.office.site != nil && p.office.findUnprotectedPair() == nil
	start, injected := p.scheduler.Now(), drawElement(p.simulation, enabled...)
	injectFault(m.machine, m, injected)
	p.updateOfficeFaults()
	if isDown := m.process.isDead || m.process.IsPaused() || m.process.runContext.Err() != nil; wasHealthy && isDown && p.requestFaultRate == 0 {
		p.scheduler.After(takeoverBound, func() { p.checkTakeover(m, start) })
	}
}

// checkTakeover checks that the peer of failed, which has been down since start, serves alone.
func (p *officePair) checkTakeover(failed *memberMachine, start time.Duration) {
	isOnlyFault := failed.repairedAt <= start && failed.peer.isHealthySince(start) && p.network.isHealthySince(start) && p.uplink.isHealthySince(start)
	if isOnlyFault && !p.isStopped && failed.peer.term == nil {
		p.fail("%s does not serve %v after %s failed", failed.peer.name, takeoverBound, failed.name)
	}
}

// partitionLink starts a fault of link, which has its own repair.
func partitionLink(link *machine) (repair func()) {
	injectFault(link, link, fault[*machine]{"partition", (*machine).partition})
	return func() {}
}

func (p *officePair) refusePuts() func() {
	p.refusesPuts = true
	return func() { p.refusesPuts = false }
}

func (m *memberMachine) cutPower() func() {
	m.kill(true)
	return m.start
}

func (m *memberMachine) stallDisk() func() {
	m.isDiskStalled = true
	return func() { m.isDiskStalled = false }
}

func (m *memberMachine) slowDisk() func() {
	m.syncDelay = drawElement(m.simulation, 200*time.Millisecond, 2*time.Second)
	return func() { m.syncDelay = 0 }
}

func (m *memberMachine) replaceMemberDisk() func() {
	m.restoreDisks()
	m.observeDiskLoss()
	return m.start
}

// restartInOrder stops the process as a service manager does. It is restarted a second after its exit.
func (m *memberMachine) restartInOrder() func() {
	m.process.stop()
	return func() {}
}

// requestTakeover gives the administrator's command, and forces it only if the member says that it needs that.
func (m *memberMachine) requestTakeover(isForced bool) func() {
	member, owner := m.member, m.process
	ctx, cancel := owner.WithCancel(owner.ctx)
	if member != nil {
		owner.Go(func() {
			err := member.TakeOver(ctx, false)
			if errors.Is(err, pair.ErrNeedsForce) && isForced {
				m.pair.maySplit = true
				err = member.TakeOver(ctx, true)
			}
			m.trace("takeover command: %v", err)
		})
	}
	return cancel
}

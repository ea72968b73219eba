package simulation

import (
	"slices"
	"time"
)

// silentClientTimeout is how long the connection layer keeps the connection of a silent client.
const silentClientTimeout = 150 * time.Second

// maxSMBFaultCount lets programs finish although they wait for every repair.
const maxSMBFaultCount = 20

var deviceFaults = []fault[*device]{
	{"reset", func(d *device) func() {
		d.cutConnection(d.drawDelay())
		return func() {}
	}},
	{"lost network", func(d *device) func() {
		d.cutConnection(d.drawDuration(0, drawElement(d.simulation, time.Second, silentClientTimeout)))
		return d.partition()
	}},
	{"crash of the device", func(d *device) func() {
		d.cutConnection(d.drawDuration(0, 10*time.Second))
		d.process.kill(false)
		return d.boot
	}},
}

// No fault loses a disk or splits a pair, so nothing excuses the loss of a closed save.
var fileServerFaults = []fault[*gatewayMachine]{
	{"partition", func(g *gatewayMachine) func() { return g.partition() }},
	{"pause", func(g *gatewayMachine) func() { return g.pause() }},
	{"crash", func(g *gatewayMachine) func() { return g.scheduleEarlyCrash(false) }},
	{"power loss", func(g *gatewayMachine) func() { return g.scheduleEarlyCrash(true) }},
	{"immediate crash", func(g *gatewayMachine) func() {
		g.kill(false)
		return g.start
	}},
	{"immediate power loss", func(g *gatewayMachine) func() {
		g.kill(true)
		return g.start
	}},
	{"orderly restart", func(g *gatewayMachine) func() {
		g.process.stop()
		return func() {}
	}},
}

// drawSMBFaults returns a seed's own subset of the faults, each of which strikes a device or its office.
func (s *simulation) drawSMBFaults() (enabled []func(*device)) {
	for _, injected := range deviceFaults {
		enabled = append(enabled, func(d *device) { injectFault(d.machine, d, injected) })
	}
	for _, injected := range fileServerFaults {
		enabled = append(enabled, func(d *device) { d.office.injectFileServerFault(injected) })
	}
	return slices.DeleteFunc(enabled, func(func(*device)) bool { return s.drawChance(0.65) })
}

// injectFileServerFault gives a pair one fault at a time, mostly at its primary.
func (g *gatewayMachine) injectFileServerFault(injected fault[*gatewayMachine]) {
	if g.pair == nil {
		injectFault(g.machine, g, injected)
	} else if !g.isFaulted && g.isProtectedPair() {
		primary := g.pair.lastServer
		m := drawElement(g.simulation, primary, primary, primary.peer)
		injectFault(m.machine, m.gatewayMachine, injected)
		g.pair.updateOfficeFaults()
	}
}

// injectSMBFaults runs until the first phase ends. Most faults wait for a device's next messages, since it is mostly idle.
func (s *simulation) injectSMBFaults(devices []*device) {
	enabled, meanInterval := s.drawSMBFaults(), drawElement(s, time.Second, 3*time.Second, 10*time.Second)
	for range maxSMBFaultCount {
		if s.scheduler.Sleep(s.drawDuration(0, 2*meanInterval)); !s.isWorking || len(enabled) == 0 {
			return
		}
		d, inject := drawElement(s, devices...), drawElement(s, enabled...)
		if s.drawChance(0.3) {
			inject(d)
			continue
		}
		d.messagesUntilInterrupt, d.interrupt = s.random.IntN(30), func() {
			if s.isWorking {
				inject(d)
			}
		}
	}
}

package simulation

import (
	"errors"
	"fmt"
	"time"

	"sitefs/internal/server/site"
)

// Two rules only shorten the time for which a pending save hides another site's version, so the random
// workload never depends on them. A probe builds the situation in which freshnessBound does, after the
// faults have ended, and leaves the verdict to checkFreshness.

const (
	// backlogFileCount puts over slowLinkDelay take longer than freshnessBound.
	backlogFileCount = 36
	slowLinkDelay    = 500 * time.Millisecond
)

// runProbe runs a probe in a few seeds, between the first two gateways.
func (s *simulation) runProbe() error {
	if s.options.Seed%7 == 0 {
		return s.runRuleProbe(probeReclaim)
	}
	if s.options.HasPairs { // The other probes restart gateways.
		return s.runPairProbe()
	}
	var probe func(loser, winner *client) error
	switch draw := s.random.IntN(128); {
	case draw == 0 && !s.gateways[0].hasSmallCache:
		probe = probeBacklog
	case draw == 1 || draw == 2:
		probe = probeLostPut
	case draw >= 3 && draw < 3+len(ruleProbes):
		return s.runRuleProbe(ruleProbes[draw-3])
	case draw >= 120 && s.handoffRetention > 0 && len(s.collectors) > 0:
		return s.runRuleProbe(probeMarkedVersion)
	default:
		return nil
	}
	loser := s.gateways[0]
	if err := probe(loser.newClient(readerNumber+1), s.gateways[1].newClient(readerNumber+2)); err != nil {
		return fmt.Errorf("probe: %w", err)
	}
	if err := loser.restartWith(nil); err != nil {
		return err
	}
	return s.waitForConvergence()
}

// restartWith restarts the gateway with a configuration that adjust, which may be nil, has changed.
func (g *gatewayMachine) restartWith(adjust func(*site.Config)) error {
	g.adjustConfig = adjust
	g.start()
	g.reconnect()
	if !g.waitUntil(freshnessBound, func() bool { return g.site != nil }) {
		return fmt.Errorf("%s is not ready %v after a restart", g.name, freshnessBound)
	}
	return nil
}

// reconnect ends a partition that a probe has made.
func (m *machine) reconnect() {
	m.isPartitioned, m.isFaulted, m.repairedAt = false, false, m.scheduler.Now()
}

// loadForProbe loads a shared name and returns the function that saves an edit of it.
func (c *client) loadForProbe() (saveEdit func() error) {
	loaded, err := c.load(sharedNames[0])
	return func() error {
		return errors.Join(err, c.write(func(s *session) error {
			return save{s, sharedNames[0], c.newContent(loaded), loaded == nil}.writeInPlace()
		}))
	}
}

// probeBacklog has winner save a name whose pending save at loser is at the end of a long upload queue.
func probeBacklog(loser, winner *client) error {
	saveEdit, copied := loser.loadForProbe(), loser.newContent(nil)
	loser.isFaulted = true
	loser.partition()
	err := loser.write(func(s *session) (err error) {
		for number := 0; number < backlogFileCount && err == nil; number++ {
			err = s.writeFile(fmt.Sprintf("copy%d", number), copied)
		}
		return err
	})
	if err := errors.Join(err, saveEdit()); err != nil {
		return err
	}
	loser.scheduler.Sleep(6 * time.Second) // Recent saves overtake a backlog.
	defer func(linkDelay time.Duration) { loser.linkDelay = linkDelay }(loser.linkDelay)
	loser.linkDelay = slowLinkDelay
	err = errors.Join(loser.restartWith(func(config *site.Config) { config.Uploader.BacklogBytes = 1 }), winner.loadForProbe()())
	loser.scheduler.Sleep(freshnessBound + 5*time.Second)
	return err
}

// probeLostPut cuts off every gateway but loser between winner's put and its outcome. loser does not
// resolve intents, so only its own refused put can tell it of that version.
func probeLostPut(loser, winner *client) error {
	if err := loser.restartWith(func(config *site.Config) { config.Feed.Tuning.ResolveDelay = time.Hour }); err != nil {
		return err
	}
	loser.isResolverDisabled = true
	defer func() { loser.isResolverDisabled = false }()
	s, saveEdit := loser.simulation, loser.loadForProbe()
	s.afterPut = func() {
		s.afterPut = nil
		for _, g := range s.gateways[1:] {
			g.isFaulted = true
			g.partition()
		}
	}
	if err := winner.loadForProbe()(); err != nil {
		return err
	}
	if !s.waitUntil(freshnessBound, func() bool { return s.afterPut == nil }) {
		return fmt.Errorf("the save at %s was not stored within %v", winner.name, freshnessBound)
	}
	err := saveEdit()
	s.scheduler.Sleep(freshnessBound + time.Second)
	for _, g := range s.gateways[1:] {
		g.reconnect()
	}
	return err
}

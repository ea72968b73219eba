package simulation

import (
	"errors"
	"fmt"
	"strings"
	"time"
)

// Each of these needs several faults in one order, which the random faults seldom give. Most leave the
// verdict to the checks of reads and of the final state.
var pairProbes = []func(user, remote *client) error{
	probeForcedTakeover, probePausedPrimary, probeIsolatedPrimary, probeStaleStandby, probeOfficePowerLoss, probeResetLink, probeStaleEditor, probeSlowDisk,
}

func (s *simulation) runPairProbe() error {
	if !s.drawChance(0.2) {
		return nil
	}
	return s.runRuleProbe(drawElement(s, pairProbes...))
}

// beginFault injects a probe's fault into part, and returns the function that repairs it.
func (p *officePair) beginFault(part *machine, inject func() (repair func())) func() {
	part.isFaulted = true
	repair := inject()
	p.updateOfficeFaults()
	return func() {
		repair()
		part.reconnect()
	}
}

// saveProbedFile returns the acknowledged content.
func (c *client) saveProbedFile() (*content, error) {
	opened, err := c.open(probedName)
	if err == nil {
		err = c.saveEditInStyle(opened, save.writeInPlace)
	}
	return opened.loaded, err
}

// checkNoOlderContent accepts a gateway that does not answer.
func (c *client) checkNoOlderContent(expected *content) error {
	if loaded, err := c.load(probedName); err == nil && loaded != expected {
		return fmt.Errorf("P4: %q went back from %v to %v at %s", probedName, expected, loaded, c.name)
	}
	return nil
}

// probePausedPrimary sends a read to a primary as it resumes, after its successor has acknowledged a save.
func probePausedPrimary(user, _ *client) error {
	p, primary := user.pair, user.pair.lastServer
	resume := p.beginFault(primary.machine, primary.pause)
	p.waitUntil(takeoverBound, func() bool { return primary.peer.term != nil })
	saved, err := user.saveProbedFile()
	p.connectClients(primary.term)
	resume()
	return errors.Join(err, user.checkNoOlderContent(saved))
}

// probeIsolatedPrimary has both members serve, and each acknowledge an edit of one version.
func probeIsolatedPrimary(user, _ *client) (err error) {
	p, primary := user.pair, user.pair.lastServer
	defer p.beginFault(p.network, p.network.partition)()
	defer p.beginFault(primary.machine, primary.partition)()
	p.scheduler.Sleep(takeoverBound)
	for index, m := range p.members {
		if m.term == nil {
			return fmt.Errorf("P5: %s does not serve %v after the isolation of %s", m.name, takeoverBound, primary.name)
		}
		p.connectClients(m.term)
		_, saveErr := user.newClient(readerNumber + 5 + index).saveProbedFile()
		err = errors.Join(err, saveErr)
	}
	return err
}

// probeStaleStandby kills a primary at its first acknowledgement after a split.
func probeStaleStandby(user, _ *client) error {
	p, primary := user.pair, user.pair.lastServer
	defer p.beginFault(p.network, p.network.partition)()
	saved, err := user.saveProbedFile()
	if err != nil || p.lastServer != primary {
		return nil // The standby's put came first.
	}
	defer p.beginFault(primary.machine, primary.cutPower)()
	p.waitUntil(4*takeoverBound, func() bool { return user.site != nil })
	return user.checkNoOlderContent(saved)
}

// probeResetLink ends a session while the primary still has its lease, and kills the primary before it may
// count the store as unreachable.
func probeResetLink(user, _ *client) error {
	p, primary := user.pair, user.pair.lastServer
	defer p.beginFault(primary.machine, primary.partition)()
	for _, connection := range primary.process.connections {
		_ = connection.Close()
	}
	p.scheduler.After(time.Second, func() { primary.kill(true) })
	defer primary.start()
	saved, err := user.saveProbedFile()
	if p.scheduler.Sleep(takeoverBound); err != nil {
		return nil // The save was not acknowledged.
	}
	return user.checkNoOlderContent(saved)
}

// probeStaleEditor has a user load a file before a takeover, and save it after a colleague has. The store is
// unreachable, so only the standby's own disk can have the record of the load.
func probeStaleEditor(user, _ *client) error {
	p, primary := user.pair, user.pair.lastServer
	defer p.beginFault(p.uplink, p.uplink.partition)()
	editor := user.newClient(readerNumber + 5)
	return saveStaleEdit(editor, user, func(*openDocument) (*client, error) {
		p.scheduler.Sleep(takeoverBound) // The record leaves the journal.
		defer p.beginFault(primary.machine, primary.restartInOrder)()
		if !p.waitUntil(takeoverBound, func() bool { return primary.peer.term != nil }) {
			return editor, fmt.Errorf("%s does not serve %v after a handover in an outage", primary.peer.name, takeoverBound)
		}
		return editor, nil
	})
}

// probeSlowDisk slows the disk of one member, which must leave the saves to the other. That one then loses power just
// after a save, which the slow member lacks.
func probeSlowDisk(user, _ *client) error {
	p := user.pair
	slow := drawElement(p.simulation, p.members[:]...)
	p.scheduler.Sleep(takeoverBound) // Both members have measured their disks.
	defer p.beginFault(slow.machine, slow.slowDisk)()
	isExcluded := func() bool {
		return slow.peer.term != nil && strings.Contains(slow.peer.member.GetStatus().Reason, "much slower")
	}
	if timeout := slowDiskBound + 2*slow.syncDelay; !p.waitUntil(timeout, isExcluded) {
		return fmt.Errorf("saves wait for the slow disk of %s after %v", slow.name, timeout)
	}
	if p.waitUntil(slowDiskBound, func() bool { return !isExcluded() }) {
		return fmt.Errorf("%s has rejoined with its slow disk", slow.name)
	}
	saved, err := user.saveProbedFile()
	defer p.beginFault(slow.peer.machine, slow.peer.cutPower)()
	p.waitUntil(4*takeoverBound, func() bool { return user.site != nil })
	return errors.Join(err, user.checkNoOlderContent(saved))
}

// probeOfficePowerLoss cuts the power just after a save in an outage. The primary returns without its disk.
func probeOfficePowerLoss(user, _ *client) error {
	p, primary := user.pair, user.pair.lastServer
	defer p.beginFault(p.uplink, p.uplink.partition)()
	_, err := user.saveProbedFile()
	primary.backup = nil
	defer p.beginFault(primary.peer.machine, primary.peer.cutPower)()
	defer p.beginFault(primary.machine, primary.replaceMemberDisk)()
	return err
}

// probeForcedTakeover destroys a primary during an outage. Its standby must wait for the command, and then
// serve both a stored file that only the primary had read, and an unstored save.
func probeForcedTakeover(user, remote *client) error {
	const unstoredName = probeDirectory + "/unstored.dwg"
	p := user.pair
	if err := errors.Join(remote.editWhileOpen(probedName), p.waitForConvergence()); err != nil {
		return err
	}
	stored, err := user.load(probedName)
	p.scheduler.Sleep(time.Second)
	defer p.beginFault(p.uplink, p.uplink.partition)()
	unstored := user.newContent(nil)
	if err := errors.Join(err, user.write(func(s *session) error { return s.writeFile(unstoredName, unstored) })); err != nil {
		return err
	}
	primary := p.lastServer
	primary.backup = nil
	defer p.beginFault(primary.machine, primary.replaceMemberDisk)()
	if p.waitUntil(p.drawDuration(takeoverBound, 3*takeoverBound), func() bool { return user.site != nil }) {
		return fmt.Errorf("%s took over without the store or a command", primary.peer.name)
	}
	defer primary.peer.requestTakeover(true)()
	p.waitUntil(takeoverBound, func() bool { return user.site != nil })
	for index, name := range []string{probedName, unstoredName} {
		expected := []*content{stored, unstored}[index]
		if loaded, err := user.load(name); loaded != expected {
			return errors.Join(err, fmt.Errorf("P4, P5: %q has %v after a forced takeover, expected %v", name, loaded, expected))
		}
	}
	return nil
}

package simulation

import (
	"errors"
	"fmt"
	"strings"
	"time"

	"sitefs/internal/filesystem/namespace"
	"sitefs/internal/storage/record"
)

// commitStep is one of the store writes of a save.
type commitStep int

const (
	stepIntent commitStep = iota
	stepEntry
	stepOutcome
)

// runCommitProbe runs probeInterruptedCommit in a quarter of the seeds with sequencers. The first gateway reads, because
// it is the one that has a pair.
func (s *simulation) runCommitProbe() error {
	reader, writer := s.gateways[0].newClient(readerNumber+3), s.gateways[1].newClient(readerNumber+4)
	if s.options.Seed%4 != 1 || len(s.sequencers) == 0 || reader.hasSmallCache || writer.hasSmallCache || writer.pair != nil {
		return nil
	}
	if err := probeInterruptedCommit(writer, reader); err != nil {
		return fmt.Errorf("probe: %w", err)
	}
	return s.waitForConvergence()
}

// probeInterruptedCommit loses the sequencers and the saving gateway at one step of a commit, while another office reads
// the file. That office then restarts in an outage, or saves an edit of what it has read. checkFreshness decides
// whether a stored version appears in time.
func probeInterruptedCommit(writer, reader *client) error {
	const name = "interrupted/plan.dwg"
	s := writer.simulation
	err := writer.write(func(s *session) error { return errors.Join(s.makeDirectory("interrupted"), s.createDocument(name)) })
	err = errors.Join(err, s.waitForConvergence())
	edited, writerErr := writer.open(name)
	_, readerErr := reader.open(name)
	if err := errors.Join(err, writerErr, readerErr); err != nil {
		return err
	}
	s.scheduler.Sleep(time.Second) // The sequencer learns that the reader uses the file.

	hasReachedStep := s.loseSequencerPuts(drawElement(s, stepIntent, stepEntry, stepOutcome, stepOutcome, stepOutcome), name)
	if err := writer.saveEditInStyle(edited, drawElement(s, save.writeInPlace, save.renameOver, save.renameAside, save.keepBackup)); err != nil {
		return err
	}
	s.waitUntil(2*time.Second, func() bool { return *hasReachedStep })
	writer.isFaulted = true
	writer.partition()
	defer writer.reconnect()
	s.scheduler.Sleep(s.drawDuration(0, 4*reader.linkDelay))
	for _, sequencer := range s.sequencers {
		sequencer.isFaulted = true
		defer sequencer.reconnect()
		defer drawElement(s, sequencerFaults...).inject(sequencer)()
	}
	defer func() { s.isSequencerPutLost = nil }()

	opened, err := reader.open(name)
	if err == nil {
		if s.drawChance(0.6) {
			err = reader.checkShownAfterRestart(name)
		} else {
			err = reader.saveEdit(opened)
		}
	} else {
		err = nil // The content was lost with the sequencer, and a request for it has failed.
	}
	s.scheduler.Sleep(freshnessBound + time.Second)
	return err
}

// loseSequencerPuts drops the sequencers' puts from step of the next save of name on. The result is set once it has dropped one.
func (s *simulation) loseSequencerPuts(step commitStep, name string) (hasReachedStep *bool) {
	hasReachedStep = new(bool)
	hasPutEntry := false
	s.isSequencerPutLost = func(key string, body []byte) bool {
		header, _, _ := record.DecodeEntryHeader(body)
		isEntry := strings.HasPrefix(key, storePrefix+record.EntryPrefix) && header.GetPath() == name
		*hasReachedStep = *hasReachedStep || step == stepIntent || step == stepEntry && isEntry || hasPutEntry && !isEntry
		hasPutEntry = hasPutEntry || isEntry
		return *hasReachedStep
	}
	return hasReachedStep
}

// checkShownAfterRestart cuts the office off, and restarts its gateway or has the standby take over. name must not go back.
func (c *client) checkShownAfterRestart(name string) error {
	if c.site == nil {
		return nil
	}
	before := lookUpPath(c.site, name).Version
	if p := c.pair; p != nil {
		defer p.beginFault(p.uplink, p.uplink.partition)()
		primary := p.lastServer
		defer p.beginFault(primary.machine, primary.restartInOrder)()
		p.waitUntil(takeoverBound, func() bool { return primary.peer.term != nil })
	} else {
		c.isFaulted = true
		c.partition()
		defer c.reconnect()
		c.kill(c.drawChance(0.5))
		c.start()
	}
	if !c.waitUntil(freshnessBound, func() bool { return c.site != nil }) {
		return nil // It waits for the store.
	}
	if after := lookUpPath(c.site, name).Version; after.GetSaveId() != before.GetSaveId() && namespace.IsLater(before, after) {
		return fmt.Errorf("P3: %q went back from %v to %v in a restart of %s", name, c.model.getVersionContent(before), c.model.getVersionContent(after), c.name)
	}
	return nil
}

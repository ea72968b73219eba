package simulation

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"sitefs/internal/filesystem/namespace"
	"sitefs/internal/platform"
	"sitefs/internal/storage/record"
)

// One client does bulk work at the writer's gateway, and a passive gateway is checked at each feed batch. The seed selects a put of the
// writer or a sequencer, of any object, before which all of those are lost for good, crash, pause or are cut off.

// hangDuration is how long the puts of one key hang. Nothing else in that seed may wait for them.
const hangDuration = 50 * time.Second

type bulkFault int

const (
	faultNone bulkFault = iota
	faultLoss
	faultPowerLoss
	faultPause
	faultPartition
	faultHangingKey
)

func (s *simulation) newBulkModel() *bulkModel {
	b := &bulkModel{
		simulation: s, contents: map[int64]*bulkContent{}, state: bulkState{}, batches: map[uint64]*storedBatch{}, shownIndexes: map[string]int{},
		maxBatchNames: drawElement(s, 6, 10, 0, 0), sheetLimit: 4 + s.random.IntN(14),
		fault:        drawElement(s, faultNone, faultLoss, faultLoss, faultLoss, faultLoss, faultPowerLoss, faultPowerLoss, faultPause, faultPartition, faultHangingKey),
		hasColleague: s.drawChance(0.5), hasFences: s.drawChance(0.3),
	}
	s.bulk, s.tuning = b, s.drawTuning()
	for number := range drawElement(s, 0, 2, 2) {
		sequencer := &sequencerMachine{machine: s.newMachine(fmt.Sprintf("sequencer%d", number+1), time.Millisecond)}
		s.sequencers = append(s.sequencers, sequencer)
		sequencer.start()
	}
	b.writer, b.colleague, b.observer = s.addGateway("writer", "site1"), s.addGateway("colleague", "site2"), s.addGateway("observer", "site3")
	return b
}

func (b *bulkModel) run() error {
	user := b.writer.newClient(1)
	if err := b.setUp(user); err != nil {
		return fmt.Errorf("set up: %w", err)
	}
	operations := bulkOperations
	if b.fault == faultHangingKey {
		operations, b.hasColleague = []func(*bulkClient) error{(*bulkClient).copyFiles, (*bulkClient).replaceByNewName}, false
	}
	b.requestFaultRate = drawElement(b.simulation, 0, 0, 0.01, 0.1)
	b.isFreshnessChecked = b.requestFaultRate <= maxFreshnessFaultRate
	isBacklog := b.drawChance(0.5)
	if isBacklog {
		b.writer.partition()
	} else {
		b.putsUntilFault = 1 + b.random.IntN(drawElement(b.simulation, 8, 60))
	}
	others := platform.NewGroup(b.scheduler.NewProcess(0))
	others.Go(b.runColleague)
	others.Go(b.runFences)
	for count, err := 1+b.random.IntN(4), error(nil); count > 0 && err == nil; count-- {
		if err = b.work(user, drawElement(b.simulation, operations...)); err != nil {
			b.writer.trace("the bulk work has failed: %v", err)
			b.isOrderChecked = b.isOrderChecked && errors.Is(err, errGatewayDown)
			b.hasUnfinishedSave = true
		}
	}
	if isBacklog {
		b.scheduler.Sleep(drawElement(b.simulation, 0, 2*time.Second, 15*time.Second))
		b.putsUntilFault = 1 + b.random.IntN(drawElement(b.simulation, 8, 40))
		b.writer.reconnect()
	}
	b.scheduler.Sleep(8 * time.Second)
	b.isWorking, b.putsUntilFault = false, 0
	_ = others.Wait()
	b.scheduler.Sleep(freshnessBound)
	b.waitUntil(time.Hour, func() bool { return !b.isFaultActive })
	if b.requestFaultRate > 0 { // Late requests arrive.
		b.requestFaultRate = 0
		b.scheduler.Sleep(maxRequestDelay)
	}
	return b.checkEnd()
}

func (b *bulkModel) setUp(user *client) error {
	b.waitUntil(time.Minute, func() bool { return !b.hasGateway(func(g *gatewayMachine) bool { return g.site == nil }) })
	err := b.work(user, func(c *bulkClient) error {
		err := errors.Join(c.makeDirectory(bulkDirectory), c.makeDirectory(archiveDirectory))
		for number := 0; number < b.sheetLimit && err == nil; number++ {
			_, err = c.save(formatSheetName(number), true)
		}
		return err
	})
	if err := errors.Join(err, b.waitForConvergence()); err != nil {
		return err
	}
	b.states, b.isOrderChecked, b.writerSaves = b.states[len(b.states)-1:], true, nil
	clear(b.shownIndexes)
	b.checkObserver()
	return nil
}

func (b *bulkModel) runColleague() error {
	user := b.colleague.newClient(2)
	for count := 1 + b.random.IntN(4); b.hasColleague && b.isWorking && count > 0; count-- {
		b.scheduler.Sleep(b.drawDuration(0, drawElement(b.simulation, 100*time.Millisecond, time.Second)))
		b.isOrderChecked = false
		if err := b.work(user, drawElement(b.simulation, colleagueOperations...)); err != nil {
			b.colleague.trace("the colleague has failed: %v", err)
		}
	}
	return nil
}

// runFences fences sheets from the colleague's gateway, as it would after an abandoned intent.
func (b *bulkModel) runFences() error {
	for count := 1 + b.random.IntN(6); b.hasFences && b.isWorking && count > 0; count-- {
		b.scheduler.Sleep(b.drawDuration(0, 500*time.Millisecond))
		_ = b.colleague.call(b.colleague.newClient(3), func(s *session) error {
			name := strings.TrimPrefix(formatSheetName(b.random.IntN(b.sheetLimit+1)), bulkDirectory+"/")
			directoryID := s.resolveDirectory(bulkDirectory)
			entry, err := s.site.Index.GetEntry(namespace.NewKey(directoryID, name))
			ctx, cancel := s.process.WithTimeout(s.ctx, 5*time.Second)
			defer cancel()
			return errors.Join(err, s.site.Feed.SupersedeEntry(ctx, directoryID, name, entry))
		})
	}
	return nil
}

// interceptPut runs before each put, and reports whether it is lost.
func (b *bulkModel) interceptPut(sender *machine, key string) (isLost bool) {
	isCounted := sender != b.colleague.machine && sender != b.observer.machine
	if b.fault == faultHangingKey {
		isCounted = isCounted && strings.HasPrefix(key, storePrefix+record.EntryPrefix) && b.findMemberContent(key) != nil && b.findMemberContent(key).fileID == 0
	}
	if isCounted && b.putsUntilFault > 0 {
		if b.putsUntilFault--; b.putsUntilFault == 0 || b.fault == faultHangingKey && b.drawChance(0.3) {
			b.putsUntilFault = 0
			b.injectFault(key)
			if b.fault == faultPause {
				_ = platform.Sleep(context.Background(), sender.process, time.Nanosecond)
			}
		}
	}
	return key == b.hangingKey
}

// injectFault disturbs the writer and the sequencers before the put of key.
func (b *bulkModel) injectFault(key string) {
	machines := []*machine{b.writer.machine}
	for _, sequencer := range b.sequencers {
		machines = append(machines, sequencer.machine)
	}
	b.writer.trace("fault %d before the put of %q", b.fault, key)
	b.result.FaultCount++
	var repairs []func()
	duration := b.drawDuration(0, drawElement(b.simulation, time.Second, 25*time.Second, 90*time.Second))
	switch b.fault {
	case faultLoss, faultPowerLoss:
		b.writer.kill(true)
		for _, sequencer := range b.sequencers {
			sequencer.process.kill(b.drawChance(0.5))
			repairs = append(repairs, sequencer.start)
		}
		if repairs = append(repairs, b.writer.start); b.fault == faultLoss {
			b.gateways, b.isWriterLost, repairs = slices.Clone(b.gateways[1:]), true, nil
		}
	case faultPause:
		b.hasUnfinishedSave = true // A save can outlast the time for which its gap is hidden.
		for _, m := range machines {
			repairs = append(repairs, m.pause())
		}
	case faultPartition:
		for _, m := range machines {
			repairs = append(repairs, m.partition())
		}
	case faultHangingKey:
		b.hangingKey, duration, repairs = key, hangDuration, []func(){func() { b.hangingKey = "" }}
		b.findMemberContent(key).mayBeLate = true
	case faultNone:
	}
	b.isFaultActive = true
	b.scheduler.After(duration, func() {
		for _, repair := range repairs {
			if !b.isStopped {
				repair()
			}
		}
		b.isFaultActive = false
	})
}

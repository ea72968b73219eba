package simulation

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"time"

	"sitefs/internal/filesystem/vfs"
	"sitefs/internal/server/site"
)

// A client writes a file through a reclaimable handle while its gateway fails. It either goes on with every answered
// write, or gets an error and leaves a cut-off save.

const (
	reclaimedName = probeDirectory + "/reclaimed.dwg"
	// logSyncBound is how soon an answered write is synced.
	logSyncBound        = time.Second
	reclaimedWriteCount = 8
)

// reclaimFault interrupts the save.
type reclaimFault struct {
	name string
	// hasProof says that the client must be able to go on, and keepsDisk that a cut-off save must have the synced writes.
	hasProof, keepsDisk bool
	inject              func(*gatewayMachine) (repair func())
}

var reclaimFaults = []reclaimFault{
	{"kill", true, true, func(g *gatewayMachine) func() { return g.scheduleEarlyCrash(false) }},
	{"power loss", false, true, func(g *gatewayMachine) func() { return g.scheduleEarlyCrash(true) }},
	{"copy of the disk in the same boot", false, false, func(g *gatewayMachine) func() {
		g.backUp()
		g.backup.files = g.disks.files.Clone()
		g.backup.files.MarkAsCopy()
		return func() { g.restartFrom(g.backup) }
	}},
}

var pairReclaimFaults = []reclaimFault{
	{"kill", true, true, injectAtPrimary(func(m *memberMachine) func() { return m.scheduleEarlyCrash(false) })},
	{"power loss", true, true, injectAtPrimary(func(m *memberMachine) func() { return m.scheduleEarlyCrash(true) })},
	{"power loss after a reply", true, true, injectAtPrimary((*memberMachine).cutPower)},
	{"orderly restart", true, true, injectAtPrimary((*memberMachine).restartInOrder)},
	{"power loss of the office", false, true, func(g *gatewayMachine) func() {
		p := g.pair
		return joinRepairs(p.beginFault(p.members[0].machine, p.members[0].cutPower), p.beginFault(p.members[1].machine, p.members[1].cutPower))
	}},
	{"the client leaves an isolated primary", false, false, func(g *gatewayMachine) func() {
		p, primary := g.pair, g.pair.lastServer
		repair := joinRepairs(p.beginFault(p.network, p.network.partition), p.beginFault(primary.machine, primary.partition))
		p.scheduler.Sleep(takeoverBound)
		p.connectClients(primary.term)
		return func() {
			p.connectClients(primary.peer.term)
			repair()
		}
	}},
}

// scheduleEarlyCrash is scheduleCrash within the next few writes.
func (g *gatewayMachine) scheduleEarlyCrash(isPowerLoss bool) func() {
	repair := g.scheduleCrash(isPowerLoss)
	g.operationsUntilCrash %= reclaimedWriteCount
	return repair
}

func injectAtPrimary(inject func(*memberMachine) func()) func(*gatewayMachine) func() {
	return func(g *gatewayMachine) func() {
		primary := g.pair.lastServer
		return g.pair.beginFault(primary.machine, func() func() { return inject(primary) })
	}
}

func joinRepairs(first, second func()) func() {
	return func() {
		first()
		second()
	}
}

// resumableSave is a new file whose handle is open at site.
type resumableSave struct {
	client *client
	saved  *content
	site   *site.Site
	handle vfs.ReclaimableHandle
	// answeredSize bytes are written, and syncedSize of those for logSyncBound.
	answeredSize, syncedSize int
}

func probeReclaim(user, _ *client) error {
	faults := reclaimFaults
	if user.pair != nil {
		faults = pairReclaimFaults
	}
	injected, r := drawElement(user.simulation, faults...), &resumableSave{client: user, saved: user.newContent(nil)}
	if err := errors.Join(user.call(user, r.create), r.writeParts(user.random.IntN(3))); err != nil {
		return err
	}
	user.scheduler.Sleep(logSyncBound)
	r.syncedSize = r.answeredSize
	if err := r.writeParts(user.random.IntN(3)); err != nil {
		return err
	}
	user.trace("fault: %s", injected.name)
	user.isFaulted = true
	repair := injected.inject(user.gatewayMachine)
	_ = r.writeParts(3) // The client repeats a write that was not answered.
	repair()
	if user.pair == nil {
		user.reconnect()
	}
	err := errGatewayDown
	user.waitUntil(freshnessBound, func() bool {
		err = r.writeParts(reclaimedWriteCount)
		return !errors.Is(err, errGatewayDown)
	})
	switch {
	case err == nil:
		err = r.send(func(s *session) error {
			err := r.handle.Close(s.ctx)
			s.acknowledge(r.saved, err)
			return err
		})
	case errors.Is(err, vfs.ErrHandleLost) && !injected.hasProof:
		err = user.call(user, func(s *session) error { return r.checkCutOffSave(s, injected.keepsDisk) })
	}
	if err != nil {
		return fmt.Errorf("reclaim after %q: %w", injected.name, err)
	}
	return nil
}

func (r *resumableSave) create(s *session) error {
	opened, err := s.site.Volume.Open(s.ctx, s.identity, reclaimedName, vfs.OpenOptions{Create: true})
	if err != nil {
		return err
	}
	r.site, r.handle = s.site, opened.(vfs.ReclaimableHandle)
	return errors.Join(opened.OpenData(s.ctx, vfs.DataOptions{Write: true}), r.handle.StoreRecord(s.ctx, []byte(reclaimedName)))
}

// send runs request on the handle, which it first reclaims if the client has reached another process.
func (r *resumableSave) send(request func(*session) error) error {
	return r.client.call(r.client, func(s *session) error {
		if s.site != r.site {
			if err := r.reclaim(s); err != nil {
				return err
			}
		}
		if t := s.process.term; t != nil {
			return t.runRequest(func() error { return request(s) })
		}
		return request(s)
	})
}

func (r *resumableSave) reclaim(s *session) error {
	handles, _ := s.site.Volume.TakeRecoveredHandles()
	if len(handles) == 0 {
		return vfs.ErrHandleLost
	} else if handles[0].Err != nil {
		handles[0].DiscardRecord()
		return handles[0].Err
	}
	r.site, r.handle = s.site, handles[0].Handle
	data := make([]byte, r.answeredSize)
	count, err := r.handle.ReadAt(s.ctx, data, 0)
	if err == nil && !bytes.Equal(data[:count], r.saved.data[:r.answeredSize]) {
		s.fail("a reclaimed handle at %s has %d of %d answered bytes, or other bytes", s.name, count, r.answeredSize)
	}
	return err
}

func (r *resumableSave) writeParts(count int) error {
	for ; count > 0 && r.answeredSize < len(r.saved.data); count-- {
		end := min(r.answeredSize+len(r.saved.data)/reclaimedWriteCount, len(r.saved.data))
		if len(r.saved.data)-end < reclaimedWriteCount {
			end = len(r.saved.data)
		}
		start := r.answeredSize
		if err := r.send(func(s *session) error { return r.handle.WriteAt(s.ctx, r.saved.data[start:end], int64(start)) }); err != nil {
			return err
		}
		r.answeredSize = end
	}
	return r.send(func(*session) error { return nil })
}

func (r *resumableSave) checkCutOffSave(s *session, isExpected bool) error {
	if s.exists(reclaimedName) {
		return errors.New("writes that nobody has reclaimed are the current version")
	}
	saves, err := s.site.Volume.ListCutOffSaves()
	hasSyncedWrites := func(save vfs.CutOffSave) bool { return save.Path == reclaimedName && save.Size >= int64(r.syncedSize) }
	if err == nil && isExpected && r.syncedSize > 0 && !slices.ContainsFunc(saves, hasSyncedWrites) {
		return fmt.Errorf("no cut-off save has the %d bytes that were written %v before the fault", r.syncedSize, logSyncBound)
	}
	return err
}

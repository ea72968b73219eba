package simulation

import (
	"errors"
	"math"
	"time"

	"sitefs/internal/filesystem/vfs"
)

// maxHiddenIdleTime is how long flushed data stays hidden while its writer does not write.
const maxHiddenIdleTime = 20 * time.Second

var errSharingViolation = errors.New("another client denies readers")

// hiddenUpdate is a series of flushes under a share mode or a byte-range lock that keeps the writer's own
// office from reading. No other office may see any of them but the last.
type hiddenUpdate struct {
	process *process
	// lastWriteTime is no later than the gateway's own time of the last write.
	lastWriteTime time.Duration
	isComplete    bool
	// wasInterrupted is set if the writer has failed, or has been idle for maxHiddenIdleTime.
	wasInterrupted bool
}

// isHidden reports whether the intermediate states must still be hidden. u may be nil.
func (u *hiddenUpdate) isHidden(now time.Duration) bool {
	if u == nil || u.wasInterrupted {
		return false
	}
	return u.isComplete || !u.process.isDead && !u.process.isReplaced && now-u.lastWriteTime < maxHiddenIdleTime
}

// updateExclusively rewrites a file in several flushed steps, as a database or a write-through copy does.
func (c *client) updateExclusively() error {
	name, usesLock := drawElement(c.simulation, sharedNames...), c.drawChance(0.5)
	return c.write(func(s *session) error {
		update := &hiddenUpdate{process: s.process}
		err := s.withHandle(name, vfs.OpenOptions{}, func(handle vfs.Handle) (err error) {
			defer func() { update.wasInterrupted = update.wasInterrupted || err != nil }()
			loaded, err := s.loadForWriting(handle, vfs.DataOptions{Write: true, DeniesReaders: !usesLock})
			if err != nil {
				return err
			}
			s.process.deniedName = name
			if !usesLock {
				return s.writeSteps(handle, loaded, update)
			}
			handle.LockRange(0, math.MaxInt64)
			if err := s.writeSteps(handle, loaded, update); err != nil {
				return err
			}
			handle.UnlockRange(s.ctx, 0, math.MaxInt64)
			s.pauseBetweenSteps()
			return nil
		})
		s.process.deniedName = ""
		update.isComplete = err == nil && update.isHidden(s.scheduler.Now())
		update.wasInterrupted = !update.isComplete
		if update.isComplete {
			s.result.HiddenUpdateCount++
		}
		return err
	})
}

// writeSteps flushes a few intermediate contents, and writes a last one. A colleague may tag the half-written file.
func (s *session) writeSteps(handle vfs.Handle, previous *content, update *hiddenUpdate) error {
	update.lastWriteTime = s.scheduler.Now()
	colleague := *s
	colleague.client = s.newClient(readerNumber)
	s.beforeCommit = func() {
		if s.drawChance(0.2) {
			_ = colleague.writeTag(handle.Path()) // Its failure does not concern the writer.
		}
	}
	for remainingCount := 1 + s.random.IntN(3); ; remainingCount-- {
		step, start := s.newContent(previous), s.scheduler.Now()
		if remainingCount == 0 {
			return s.rewrite(handle, step, s.drawChance(0.5))
		}
		step.update = update
		if err := s.rewrite(handle, step, true); err != nil {
			return err
		}
		update.wasInterrupted = !update.isHidden(s.scheduler.Now())
		update.lastWriteTime = start
		s.scheduler.Sleep(s.drawDuration(0, drawElement(s.simulation, 100*time.Millisecond, 3*time.Second, 6*time.Second, 25*time.Second)))
		previous = step
	}
}

package scheduler

import "time"

// Timer is an action that runs at a simulated time.
type Timer struct {
	// index is the timer's index in the heap, or -1 once it has fired or been canceled.
	index   int
	handler timerHandler
}

type timerHandler interface{ handleTimer() }

type timerFunc func()

func (f timerFunc) handleTimer() { f() }

// After calls fire, which must not block, after delay.
func (s *Scheduler) After(delay time.Duration, fire func()) *Timer {
	timer := &Timer{handler: timerFunc(fire)}
	s.startTimer(timer, delay)
	return timer
}

func (s *Scheduler) startTimer(timer *Timer, delay time.Duration) {
	s.timerCount++
	entry := timerEntry{deadline: s.now + max(delay, 0), number: s.timerCount, timer: timer}
	s.timers = append(s.timers, entry)
	s.timers.siftUp(len(s.timers)-1, entry)
}

// Cancel stops timer unless it has fired.
func (s *Scheduler) Cancel(timer *Timer) {
	if timer.index >= 0 {
		s.timers.removeEntry(timer.index)
	}
}

type timerEntry struct {
	deadline time.Duration
	number   uint64
	timer    *Timer
}

func (e timerEntry) isBefore(other timerEntry) bool {
	return e.deadline < other.deadline || e.deadline == other.deadline && e.number < other.number
}

// timerHeap is a binary min-heap. Unlike container/heap, it compares entries without an interface
// call or a pointer dereference.
type timerHeap []timerEntry

func (h *timerHeap) removeEntry(index int) timerEntry {
	entries, last := *h, len(*h)-1
	removed := entries[index]
	if index < last {
		for child := 2*index + 1; child < last; index, child = child, 2*child+1 {
			if child+1 < last && entries[child+1].isBefore(entries[child]) {
				child++
			}
			entries.setEntry(index, entries[child])
		}
		entries.siftUp(index, entries[last])
	}
	removed.timer.index, *h = -1, entries[:last]
	return removed
}

// siftUp stores entry at index, which is vacant, or at the ancestor that keeps the heap ordered.
func (h timerHeap) siftUp(index int, entry timerEntry) {
	for ; index > 0 && entry.isBefore(h[(index-1)/2]); index = (index - 1) / 2 {
		h.setEntry(index, h[(index-1)/2])
	}
	h.setEntry(index, entry)
}

func (h timerHeap) setEntry(index int, entry timerEntry) {
	h[index], entry.timer.index = entry, index
}

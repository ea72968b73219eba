package uploader

import (
	"maps"
	"time"

	"sitefs/internal/platform/priority"
)

const (
	// recentAge is how long after its acknowledgement a change does not count as backlog.
	recentAge = 5 * time.Second
	// A burst is one author's changes with gaps of less than burstGap, such as a save or a copy of a tree.
	burstGap = time.Second
	// maxInteractiveBytes is the most other work in a burst that is not bulk traffic.
	maxInteractiveBytes = 4 << 20
	// minTaskCostBytes lets 2,048 small files upload at once. The feed's commit window admits fewer if they only queue.
	minTaskCostBytes = 16 << 10
	// burstPruneInterval is the number of bursts after which the ended ones are forgotten.
	burstPruneInterval = 1024
)

// urgency says why a job must not wait behind its author's backlog.
type urgency int

const (
	urgencyNone urgency = iota
	// urgencyAwaited means that other changes or outcomes may wait for the job.
	urgencyAwaited
	// urgencyRacing means that the job's changes hide another site's version.
	urgencyRacing
)

// fairQueue shares the link between authors. An author has three shares: one for its backlog, and two
// for bursts. So a save overtakes the author's own backlog, and a copy that the author made before it.
type fairQueue struct {
	priority.Queue[*task]
	// racing has a capacity of its own, so that its tasks never wait for an upload to end.
	racing     priority.Queue[*task]
	bursts     map[string]burst
	burstCount int
}

func newFairQueue() fairQueue {
	return fairQueue{Queue: priority.Queue[*task]{MinCostBytes: minTaskCostBytes}, bursts: map[string]burst{}}
}

type burst struct {
	owner          string
	lastAcceptTime time.Time
}

func isRecent(job job, now time.Time) bool { return now.Sub(job.acceptTime) < recentAge }

func (q *fairQueue) add(added *task, now time.Time) {
	added.isRecent = added.urgency != urgencyNone || isRecent(added.job, now)
	var owner string
	switch {
	case added.urgency != urgencyNone:
		owner = "urgent " + added.formatAuthor()
	case added.isRecent:
		owner = q.extendBurst(added.job, now)
	default:
		owner = "backlog " + added.formatAuthor()
	}
	added.turn = q.selectQueue(added).Add(owner, added.sizeBytes, added.acceptTime, added)
}

func (q *fairQueue) remove(removed *task) { q.selectQueue(removed).Remove(removed.turn) }

// startNext returns the next job that may run, or nil.
func (q *fairQueue) startNext() *priority.Job[*task] {
	if turn := q.racing.Start(); turn != nil {
		return turn
	}
	return q.Start()
}

func (q *fairQueue) selectQueue(queued *task) *priority.Queue[*task] {
	if queued.urgency == urgencyRacing {
		return &q.racing
	}
	return &q.Queue
}

// extendBurst returns the share of the burst that job belongs to.
func (q *fairQueue) extendBurst(job job, now time.Time) (owner string) {
	author := job.formatAuthor()
	current := q.bursts[author]
	if job.acceptTime.Sub(current.lastAcceptTime) >= burstGap {
		current.owner = "first " + author
		if other := "second " + author; q.GetWorkBytes(other) < q.GetWorkBytes(current.owner) {
			current.owner = other
		}
		if q.burstCount++; q.burstCount%burstPruneInterval == 0 {
			maps.DeleteFunc(q.bursts, func(_ string, ended burst) bool { return now.Sub(ended.lastAcceptTime) > recentAge })
		}
	}
	if job.acceptTime.After(current.lastAcceptTime) {
		current.lastAcceptTime = job.acceptTime
	}
	q.bursts[author] = current
	return current.owner
}

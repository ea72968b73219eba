package priority

import (
	"cmp"
	"context"
	"math/bits"
	"slices"
	"time"

	"github.com/google/btree"
)

const (
	// Work lets later work overtake it for a time that grows with its size, up to maxSlack.
	slackBytesPerSecond = 4 << 20
	maxSlack            = 20 * time.Second

	// A running job counts for its size, within these bounds. The transfer windows bound a large one's bytes.
	minCostBytes, maxCostBytes = 64 << 10, 2 << 20
	// defaultCapacityBytes covers the bandwidth-delay product of 500 Mbit/s at 500 ms.
	defaultCapacityBytes = 32 << 20
	// An owner that runs less than the capacity divided by guaranteeDivisor may use a reserve as large as
	// the capacity, so that its job does not wait for those of a bulk copy to end.
	guaranteeDivisor = 8
	// magnitudeBits is the binary logarithm of the factor between two magnitudes of work.
	magnitudeBits = 3
)

// getMagnitude returns the order of magnitude of workBytes.
func getMagnitude(workBytes int64) int { return bits.Len64(uint64(workBytes)) / magnitudeBits }

// getSlack returns for how long later work may overtake workBytes. That is shortest first, with ageing.
func getSlack(workBytes int64) time.Duration {
	return time.Duration(min(float64(workBytes)/slackBytesPerSecond, maxSlack.Seconds()) * float64(time.Second))
}

// Queue decides which transfers in one direction run. It is fair between owners, and serves each owner's
// jobs shortest first with ageing. The zero value is empty. It is not safe for concurrent use.
type Queue[T any] struct {
	// CapacityBytes, if set, replaces the default bound on the cost of the running jobs.
	CapacityBytes int64
	// MinCostBytes, if set, replaces the least cost of a running job, which bounds the number of small ones.
	MinCostBytes int64

	owners map[string]*owner[T]
	// waiting has the owners with queued jobs, in the order of their turns.
	waiting      []*owner[T]
	runningBytes int64
	// runningBytesUpTo[m] is the cost of the running jobs whose magnitude is at most m.
	runningBytesUpTo [64/magnitudeBits + 1]int64
	jobCount         uint64
}

type owner[T any] struct {
	name   string
	queued *btree.BTreeG[*Job[T]]
	// workBytes is the size of the owner's queued and running jobs, and runningBytes the cost of the latter.
	workBytes, runningBytes int64
}

// Job is a queued or running transfer.
type Job[T any] struct {
	Value T
	// OtherWorkBytes is what its owner had besides it when it started.
	OtherWorkBytes int64
	IsRunning      bool

	owner     *owner[T]
	sizeBytes int64
	costBytes int64
	deadline  time.Time
	number    uint64
}

// NewContext returns a context whose requests have the priority of the running job.
func (j *Job[T]) NewContext(ctx context.Context) context.Context {
	return context.WithValue(AddWork(ctx, j.OtherWorkBytes), deadlineKey{}, j.deadline.UnixNano())
}

// Add queues a transfer of sizeBytes that has been due since dueTime.
func (q *Queue[T]) Add(ownerName string, sizeBytes int64, dueTime time.Time, value T) *Job[T] {
	o := q.owners[ownerName]
	if o == nil {
		o = &owner[T]{name: ownerName, queued: btree.NewWithFreeListG(16, func(a, b *Job[T]) bool {
			return cmp.Or(a.deadline.Compare(b.deadline), cmp.Compare(a.number, b.number)) < 0
		}, btree.NewFreeListG[*Job[T]](0))}
		if q.owners == nil {
			q.owners = map[string]*owner[T]{}
		}
		q.owners[ownerName] = o
	}
	if o.queued.Len() == 0 {
		q.waiting = append(q.waiting, o)
	}
	q.jobCount++
	job := &Job[T]{Value: value, owner: o, sizeBytes: max(sizeBytes, minCostBytes), deadline: dueTime.Add(getSlack(sizeBytes)), number: q.jobCount}
	job.costBytes = min(max(sizeBytes, cmp.Or(q.MinCostBytes, minCostBytes)), maxCostBytes)
	o.queued.ReplaceOrInsert(job)
	o.workBytes += job.sizeBytes
	return job
}

// GetWorkBytes returns the size of an owner's queued and running jobs.
func (q *Queue[T]) GetWorkBytes(ownerName string) int64 {
	if o := q.owners[ownerName]; o != nil {
		return o.workBytes
	}
	return 0
}

// Start returns the next job that may run, or nil. It is that of the owner with the least running.
func (q *Queue[T]) Start() *Job[T] {
	var o *owner[T]
	for _, candidate := range q.waiting {
		if (o == nil || candidate.runningBytes < o.runningBytes) && q.mayStart(candidate) {
			o = candidate
		}
	}
	if o == nil {
		return nil
	}
	job, _ := o.queued.DeleteMin()
	if q.removeWaiting(o); o.queued.Len() > 0 {
		q.waiting = append(q.waiting, o)
	}
	job.IsRunning, job.OtherWorkBytes = true, o.workBytes-job.sizeBytes
	q.addRunningBytes(job, job.costBytes)
	return job
}

func (q *Queue[T]) mayStart(o *owner[T]) bool {
	capacityBytes := max(cmp.Or(q.CapacityBytes, defaultCapacityBytes), minCostBytes)
	isBelowGuarantee := o.runningBytes < capacityBytes/guaranteeDivisor
	// The large transfers of many owners can hold the whole reserve for minutes, so they do not count
	// against work of a smaller magnitude.
	hasReserve := q.runningBytes < 2*capacityBytes || q.runningBytesUpTo[getMagnitude(o.workBytes)] < capacityBytes/2
	return q.runningBytes < capacityBytes || isBelowGuarantee && hasReserve
}

func (q *Queue[T]) addRunningBytes(job *Job[T], costBytes int64) {
	job.owner.runningBytes += costBytes
	q.runningBytes += costBytes
	for magnitude := getMagnitude(job.OtherWorkBytes + job.sizeBytes); magnitude < len(q.runningBytesUpTo); magnitude++ {
		q.runningBytesUpTo[magnitude] += costBytes
	}
}

// Remove ends a queued or running job.
func (q *Queue[T]) Remove(job *Job[T]) {
	o := job.owner
	if job.IsRunning {
		q.addRunningBytes(job, -job.costBytes)
	} else if o.queued.Delete(job); o.queued.Len() == 0 {
		q.removeWaiting(o)
	}
	if o.workBytes -= job.sizeBytes; o.workBytes == 0 {
		delete(q.owners, o.name)
	}
}

func (q *Queue[T]) removeWaiting(o *owner[T]) {
	index := slices.Index(q.waiting, o)
	q.waiting = slices.Delete(q.waiting, index, index+1)
}

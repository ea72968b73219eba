package uploader

import (
	"container/list"
	"context"
	"time"

	"github.com/google/btree"

	"sitefs/internal/namespace"
	"sitefs/internal/platform"
	"sitefs/internal/record"
	"sitefs/internal/replica"
)

const (
	// smallFileBytes separates the small lanes from the large ones.
	smallFileBytes = 1 << 20
	// minimumCostBytes is what a task costs a lane, however little content it has.
	minimumCostBytes = 64 << 10
	// recentAge is how long after its acknowledgement a change may overtake the backlog.
	recentAge = 5 * time.Second
	// maxRecentTasksPerDirectory keeps a tree copy from filling the lanes for recent changes.
	maxRecentTasksPerDirectory = 16
)

// target is a file name or, if changeID is nonzero, one directory operation or report.
type target struct {
	key      namespace.Key
	changeID uint64
}

// job is a target with what the scheduler needs to choose its lane.
type job struct {
	target
	sizeBytes  int64
	acceptTime time.Time
}

func newJob(change *record.Change) job {
	result := job{target: target{changeID: change.Id}, acceptTime: time.Unix(0, change.AcceptTime)}
	if file := change.GetFile(); file != nil {
		result.target = target{key: replica.GetKey(file)}
		if content := file.Version.Content; content.GetLocalId() != 0 || content.GetSize() <= smallFileBytes {
			result.sizeBytes = content.GetSize()
		}
	}
	return result
}

func (j job) getCostBytes() int64 { return min(max(j.sizeBytes, minimumCostBytes), smallFileBytes) }

// lane bounds the cost of the tasks that run in it.
type lane struct {
	freeBytes int64
	isBacklog bool
	queue     list.List
}

// task is a job that is queued or running.
type task struct {
	job
	lane *lane
	// element is the task's position in the queue of its lane, or nil while it runs.
	element *list.Element
	// rerun is the job to schedule when the task ends, if its target changed since its last plan.
	rerun      *job
	cancelStep context.CancelFunc
}

// isBacklog reports whether throughput matters more to the task than latency.
func (t *task) isBacklog() bool { return t.lane.isBacklog }

type timer struct {
	deadline time.Time
	number   uint64
	job      job
}

// taskPlanner makes the first plan of a task without blocking. It returns the rest of the task, or nil.
type taskPlanner func(context.Context, *task) (run func())

// scheduler decides which targets have a task. A recent change overtakes the backlog only while a lane
// for recent changes has capacity. Otherwise it waits behind the whole backlog. It implements replica.Observer.
type scheduler struct {
	runtime                     platform.Runtime
	planTask                    taskPlanner
	group                       *platform.Group
	timersChanged, tasksStarted *platform.Signal

	mu                                                             platform.Mutex
	ctx                                                            context.Context
	tasks                                                          map[target]*task
	recentSmall, recentLarge, backlogSmall, backlogLarge, feedOnly lane
	recentTaskCounts                                               map[uint64]int
	// unplanned holds the started tasks that await their first plan.
	unplanned []*task
	waitState
	timers     *btree.BTreeG[timer]
	timerCount uint64
}

func newScheduler(runtime platform.Runtime, planTask taskPlanner) *scheduler {
	return &scheduler{
		runtime: runtime, planTask: planTask, group: platform.NewGroup(runtime), timersChanged: platform.NewSignal(runtime),
		tasks: map[target]*task{}, recentTaskCounts: map[uint64]int{},
		tasksStarted: platform.NewSignal(runtime), waitState: newWaitState(),
		// The small backlog lane covers the bandwidth-delay product of 500 Mbit/s at 500 ms.
		recentSmall:  lane{freeBytes: 16 << 20},
		recentLarge:  lane{freeBytes: 8 * smallFileBytes},
		backlogSmall: lane{freeBytes: 32 << 20, isBacklog: true},
		backlogLarge: lane{freeBytes: 16 * smallFileBytes, isBacklog: true},
		feedOnly:     lane{freeBytes: 2048 * minimumCostBytes, isBacklog: true},
		timers: btree.NewG(16, func(a, b timer) bool {
			return a.deadline.Before(b.deadline) || a.deadline.Equal(b.deadline) && a.number < b.number
		}),
	}
}

// run calls start, fires timers until ctx ends, and waits for the running tasks.
func (s *scheduler) run(ctx context.Context, start func()) {
	s.mu.Lock()
	s.ctx = ctx
	s.mu.Unlock()
	start()
	s.group.Go(func() error { return s.planTasks(ctx) })
	for ctx.Err() == nil {
		changed := s.timersChanged.Next()
		platform.WaitTimeout(ctx, s.runtime, changed, s.fireTimers())
	}
	_ = s.group.Wait()
}

// planTasks makes every first plan. Most end their task, which then has cost no goroutine.
func (s *scheduler) planTasks(ctx context.Context) error {
	var tasks []*task
	takeTasks := func() bool {
		s.mu.Lock()
		defer s.mu.Unlock()
		tasks, s.unplanned = s.unplanned, nil
		return len(tasks) > 0
	}
	for ctx.Err() == nil && s.tasksStarted.WaitUntil(ctx, takeTasks) == nil {
		for _, task := range tasks {
			run := s.planTask(ctx, task)
			if run == nil {
				s.finish(task)
				continue
			}
			s.group.Go(func() error {
				run()
				s.finish(task)
				return nil
			})
		}
	}
	return nil
}

// fireTimers schedules the jobs that are due and returns the time until the next one.
func (s *scheduler) fireTimers() time.Duration {
	s.mu.Lock()
	defer s.mu.Unlock()
	for now := s.runtime.Now(); s.timers.Len() > 0; s.timers.DeleteMin() {
		first, _ := s.timers.Min()
		if first.deadline.After(now) {
			return first.deadline.Sub(now)
		}
		s.schedule(first.job, false)
	}
	return time.Hour
}

// wakeAfter schedules job again after delay.
func (s *scheduler) wakeAfter(job job, delay time.Duration) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.timerCount++
	s.timers.ReplaceOrInsert(timer{s.runtime.Now().Add(delay), s.timerCount, job})
	if first, _ := s.timers.Min(); first.number == s.timerCount {
		s.timersChanged.Broadcast()
	}
}

// prioritize moves the queued tasks of keys to the front.
func (s *scheduler) prioritize(keys []namespace.Key) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, key := range keys {
		if task := s.tasks[target{key: key}]; task != nil && task.element != nil {
			s.schedule(job{target: task.target}, true)
		}
	}
}

// newStepContext starts a plan of task, which sees every change reported so far.
func (s *scheduler) newStepContext(ctx context.Context, task *task) (context.Context, context.CancelFunc) {
	s.mu.Lock()
	defer s.mu.Unlock()
	ctx, task.cancelStep = s.runtime.WithCancel(ctx)
	task.rerun = nil
	return ctx, task.cancelStep
}

func (s *scheduler) schedule(job job, isUrgent bool) {
	if s.ctx.Err() != nil {
		return
	}
	isRecent := isUrgent || s.runtime.Now().Sub(job.acceptTime) < recentAge
	recent, backlog := &s.recentSmall, &s.backlogSmall
	if job.changeID != 0 {
		isRecent, backlog = false, &s.feedOnly
	} else if job.sizeBytes > smallFileBytes {
		recent, backlog = &s.recentLarge, &s.backlogLarge
	}
	canOvertake := isRecent && recent.freeBytes >= job.getCostBytes() && (isUrgent || s.recentTaskCounts[job.key.DirectoryID] < maxRecentTasksPerDirectory)
	if existing := s.tasks[job.target]; existing != nil {
		if existing.element == nil {
			existing.rerun = &job
			return
		}
		if !canOvertake && !isUrgent {
			return
		}
		existing.lane.queue.Remove(existing.element)
	}
	added := &task{job: job, lane: backlog}
	s.tasks[job.target] = added
	switch {
	case canOvertake:
		added.lane = recent
		s.recentTaskCounts[job.key.DirectoryID]++
		s.start(added)
	case isUrgent:
		added.element = backlog.queue.PushFront(added)
	default:
		added.element = backlog.queue.PushBack(added)
	}
	s.startQueued(backlog)
}

func (s *scheduler) startQueued(lane *lane) {
	for lane.queue.Len() > 0 && lane.freeBytes > 0 && s.ctx.Err() == nil {
		next := lane.queue.Remove(lane.queue.Front()).(*task)
		next.element = nil
		s.start(next)
	}
}

func (s *scheduler) start(task *task) {
	task.lane.freeBytes -= task.getCostBytes()
	s.unplanned = append(s.unplanned, task)
	s.tasksStarted.Broadcast()
}

func (s *scheduler) finish(task *task) {
	s.mu.Lock()
	defer s.mu.Unlock()
	delete(s.tasks, task.target)
	task.lane.freeBytes += task.getCostBytes()
	if directoryID := task.key.DirectoryID; !task.lane.isBacklog {
		if s.recentTaskCounts[directoryID]--; s.recentTaskCounts[directoryID] == 0 {
			delete(s.recentTaskCounts, directoryID)
		}
	}
	if task.rerun != nil {
		s.schedule(*task.rerun, false)
	}
	s.startQueued(task.lane)
}

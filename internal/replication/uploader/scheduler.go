package uploader

import (
	"context"
	"encoding/binary"
	"time"

	"github.com/google/btree"

	"sitefs/internal/filesystem/namespace"
	"sitefs/internal/platform"
	"sitefs/internal/platform/priority"
	"sitefs/internal/replication/replica"
	"sitefs/internal/storage/cache"
	"sitefs/internal/storage/record"
)

// smallFileBytes is the largest content that an entry object holds itself.
const smallFileBytes = cache.DefaultInlineBytes

// target is a file name or, if changeID is nonzero, one directory operation or report.
type target struct {
	key      namespace.Key
	changeID uint64
}

// job is a target with what the scheduler needs to give it its turn.
type job struct {
	target
	// user and clientID identify the user and the device that made the change.
	user       string
	clientID   uint64
	sizeBytes  int64
	acceptTime time.Time
	// awaitsRetirementOnly marks a dependent that has no use for the progress of its prerequisite.
	awaitsRetirementOnly bool
}

func newJob(change *record.Change) job {
	result := job{target: target{changeID: change.Id}, user: change.GetDirectoryOperation().GetUser(), acceptTime: time.Unix(0, change.AcceptTime)}
	if file := change.GetFile(); file != nil {
		result.target = target{key: replica.GetKey(file)}
		result.user = file.Version.User
		result.clientID = file.ClientId
		if content := file.Version.Content; content.GetLocalId() != 0 || content.GetSize() <= smallFileBytes {
			result.sizeBytes = content.GetSize()
		}
	}
	return result
}

func (j job) formatAuthor() string {
	return j.user + string(binary.BigEndian.AppendUint64(nil, j.clientID))
}

// task is a job that is queued or running.
type task struct {
	job
	turn    *priority.Job[*task]
	urgency urgency
	// startTime is when the task got its turn.
	startTime time.Time
	// isRecent is set if the change was urgent, or younger than recentAge, when it was queued.
	isRecent bool
	// rerun is the job to schedule when the task ends, if its target changed since its last plan.
	rerun        *job
	rerunUrgency urgency
	cancelStep   context.CancelFunc
}

// isBacklog reports whether throughput matters more to the task than latency.
func (t *task) isBacklog() bool { return !t.isRecent || t.turn.OtherWorkBytes > maxInteractiveBytes }

type timer struct {
	deadline time.Time
	number   uint64
	job      job
}

// taskPlanner makes the first plan of a task without blocking. It returns the rest of the task, or nil.
type taskPlanner func(context.Context, *task) (run func())

// scheduler decides which targets have a task, fairly between authors. It implements replica.Observer.
type scheduler struct {
	runtime       platform.Runtime
	planTask      taskPlanner
	group         *platform.Group
	timersChanged *platform.Signal

	mu    platform.Mutex
	ctx   context.Context
	tasks map[target]*task
	queue fairQueue
	// unplanned holds the started tasks that await their first plan, by directory. It has a key while planTasks
	// runs for that directory.
	unplanned map[uint64][]*task
	waitState
	timers     *btree.BTreeG[timer]
	timerCount uint64
}

func newScheduler(runtime platform.Runtime, planTask taskPlanner) *scheduler {
	return &scheduler{
		runtime: runtime, planTask: planTask, group: platform.NewGroup(runtime), timersChanged: platform.NewSignal(runtime),
		tasks: map[target]*task{}, queue: newFairQueue(),
		unplanned: map[uint64][]*task{}, waitState: newWaitState(),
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
	for ctx.Err() == nil {
		changed := s.timersChanged.Next()
		platform.WaitTimeout(ctx, s.runtime, changed, s.fireTimers())
	}
	s.mu.Lock() // Whoever has not seen the end of ctx has added its planner to the group by then.
	clear(s.unplanned)
	s.mu.Unlock()
	_ = s.group.Wait()
}

// planTasks makes the first plans in one directory, until none is left. Most end their task, which then has cost no goroutine.
func (s *scheduler) planTasks(ctx context.Context, directoryID uint64) error {
	platform.GrowStack()
	for tasks := s.takeUnplanned(directoryID); len(tasks) > 0; tasks = s.takeUnplanned(directoryID) {
		for _, task := range tasks {
			run := func() {
				if rest := s.planTask(ctx, task); rest != nil {
					rest()
				}
			}
			// Behind busy clients, concurrent plans share one turn at the directory's lock.
			if isDelayed := s.runtime.Now().Sub(task.startTime) > maxPlanDelay; !isDelayed {
				run = s.planTask(ctx, task)
			}
			if run == nil {
				s.finish(task)
				continue
			}
			s.group.Go(func() error {
				platform.GrowStack()
				run()
				s.finish(task)
				return nil
			})
		}
	}
	return nil
}

func (s *scheduler) takeUnplanned(directoryID uint64) []*task {
	s.mu.Lock()
	defer s.mu.Unlock()
	tasks := s.unplanned[directoryID]
	if s.unplanned[directoryID] = nil; len(tasks) == 0 {
		delete(s.unplanned, directoryID)
	}
	return tasks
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
		s.schedule(first.job, urgencyNone)
	}
	return time.Hour
}

// wakeAfter schedules job again after delay.
func (s *scheduler) wakeAfter(job job, delay time.Duration) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.addTimer(job, s.runtime.Now().Add(delay))
}

// addTimer needs s.mu. deadline must derive from Runtime.Now, so that a step of the wall clock does not move it.
func (s *scheduler) addTimer(job job, deadline time.Time) {
	s.timerCount++
	s.timers.ReplaceOrInsert(timer{deadline, s.timerCount, job})
	if first, _ := s.timers.Min(); first.number == s.timerCount {
		s.timersChanged.Broadcast()
	}
}

// prioritize moves the queued tasks of keys to the front.
func (s *scheduler) prioritize(keys []namespace.Key) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, key := range keys {
		if task := s.tasks[target{key: key}]; task != nil && !task.turn.IsRunning {
			s.schedule(job{target: task.target}, urgencyRacing)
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

func (s *scheduler) schedule(job job, level urgency) {
	if s.ctx.Err() != nil {
		return
	}
	if existing := s.tasks[job.target]; existing != nil {
		if existing.turn.IsRunning {
			existing.rerun = &job
			existing.rerunUrgency = max(existing.rerunUrgency, level)
			return
		}
		// A new save takes its name out of the backlog, but repeating it does not cost the name its turn.
		if isNewSave := !existing.isRecent && isRecent(job, s.runtime.Now()); level <= existing.urgency && !isNewSave {
			return
		}
		s.queue.remove(existing)
	}
	added := &task{job: job, urgency: level}
	s.tasks[job.target] = added
	s.queue.add(added, s.runtime.Now())
	s.startQueued()
}

func (s *scheduler) startQueued() {
	if s.ctx.Err() != nil {
		return
	}
	for turn := s.queue.startNext(); turn != nil; turn = s.queue.startNext() {
		turn.Value.startTime = s.runtime.Now()
		ctx, directoryID := s.ctx, turn.Value.key.DirectoryID
		tasks, hasPlanner := s.unplanned[directoryID]
		if s.unplanned[directoryID] = append(tasks, turn.Value); !hasPlanner {
			s.group.Go(func() error { return s.planTasks(ctx, directoryID) })
		}
	}
}

func (s *scheduler) finish(task *task) {
	s.mu.Lock()
	defer s.mu.Unlock()
	delete(s.tasks, task.target)
	s.queue.remove(task)
	if task.rerun != nil {
		s.schedule(*task.rerun, task.rerunUrgency)
	}
	s.startQueued()
}

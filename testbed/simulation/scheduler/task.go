package scheduler

import (
	"iter"
	"sync"
)

// task is a coroutine that runs one body after another.
type task struct {
	process *Process
	// body is nil while the task is idle.
	body   func()
	resume func() (struct{}, bool)
	stop   func()
	yield  func(struct{}) bool
	// waitNumber identifies the current wait, so that a second cause cannot wake the task again.
	waitNumber uint64
}

// taskPool holds the idle tasks of closed schedulers. It is not a sync.Pool, which would drop
// coroutines without stopping them.
var taskPool struct {
	sync.Mutex
	tasks []*task
}

// acquireTask returns an idle task from taskPool, or a new one.
func acquireTask() (acquired *task) {
	taskPool.Lock()
	defer taskPool.Unlock()
	if last := len(taskPool.tasks) - 1; last >= 0 {
		acquired, taskPool.tasks = taskPool.tasks[last], taskPool.tasks[:last]
		return acquired
	}
	return newTask()
}

func newTask() *task {
	created := &task{}
	created.resume, created.stop = iter.Pull(func(yield func(struct{}) bool) {
		for created.yield = yield; created.process.scheduler.runBody(created) && yield(struct{}{}); {
		}
	})
	return created
}

// releaseTasks adds idle tasks to taskPool.
func releaseTasks(idle []*task) {
	for _, released := range idle {
		released.process = nil
	}
	taskPool.Lock()
	defer taskPool.Unlock()
	taskPool.tasks = append(taskPool.tasks, idle...)
}

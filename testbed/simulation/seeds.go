package simulation

import (
	"context"
	"fmt"
	"runtime/debug"
	"sync"
	"sync/atomic"
	"syscall"
	"time"
)

const (
	// seedTimeout has to pass both in real time and in the processor time of the process, which a busy machine can
	// starve. A seed usually takes a tenth of a second.
	seedTimeout = 2 * time.Minute
	// blockedSeedTimeout is in real time. It ends a seed that uses no processor time.
	blockedSeedTimeout = 15 * time.Minute
)

// RunSeeds simulates seedCount seeds from first.Seed on workerCount goroutines, until ctx ends. It
// calls report for each seed, one call at a time.
func RunSeeds(ctx context.Context, first Options, seedCount uint64, workerCount int, report func(Result, error)) {
	var startedCount atomic.Uint64
	var mu sync.Mutex
	var workers sync.WaitGroup
	for range workerCount {
		workers.Go(func() {
			for number := startedCount.Add(1); number <= seedCount && ctx.Err() == nil; number = startedCount.Add(1) {
				options := first
				options.Seed, options.Trace = first.Seed+number-1, nil
				result, err := runWithWatchdog(options)
				mu.Lock()
				report(result, err)
				mu.Unlock()
			}
		})
	}
	workers.Wait()
}

// runWithWatchdog ends the program if a task loops without yielding, which the scheduler cannot interrupt.
func runWithWatchdog(options Options) (Result, error) {
	var isFinished atomic.Bool
	defer isFinished.Store(true)
	startTime, startProcessorTime := time.Now(), getProcessorTime()
	watchdog := time.AfterFunc(seedTimeout, func() {
		for ; !isFinished.Load(); time.Sleep(time.Second) {
			if getProcessorTime()-startProcessorTime >= seedTimeout || time.Since(startTime) >= blockedSeedTimeout {
				debug.SetTraceback("all")
				panic(fmt.Sprintf("seed %d is still running after %v", options.Seed, time.Since(startTime).Round(time.Second)))
			}
		}
	})
	defer watchdog.Stop()
	return Run(options)
}

func getProcessorTime() time.Duration {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // It fails only for invalid arguments.
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

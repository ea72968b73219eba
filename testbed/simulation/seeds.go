package simulation

import (
	"context"
	"fmt"
	"runtime/debug"
	"sync"
	"sync/atomic"
	"time"
)

// seedTimeout is in real time. A seed usually takes a tenth of a second.
const seedTimeout = 2 * time.Minute

// RunSeeds simulates seedCount seeds from first.Seed on workerCount goroutines, until ctx ends. It
// calls report for each seed, one call at a time.
func RunSeeds(ctx context.Context, first Options, seedCount uint64, workerCount int, report func(Result, error)) {
	var startedCount atomic.Uint64
	var mu sync.Mutex
	var workers sync.WaitGroup
	for range workerCount {
		workers.Go(func() {
			for number := startedCount.Add(1); number <= seedCount && ctx.Err() == nil; number = startedCount.Add(1) {
				result, err := runWithWatchdog(Options{Seed: first.Seed + number - 1, HasPairs: first.HasPairs, HasSMBClients: first.HasSMBClients})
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
	watchdog := time.AfterFunc(seedTimeout, func() {
		debug.SetTraceback("all")
		panic(fmt.Sprintf("seed %d is still running after %v", options.Seed, seedTimeout))
	})
	defer watchdog.Stop()
	return Run(options)
}

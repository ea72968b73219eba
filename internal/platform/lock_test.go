package platform

import (
	"runtime"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
)

func TestCombinerRunsEachActionOnceAndAlone(t *testing.T) {
	const goroutineCount, writeCount = 16, 2000
	var lock Combiner
	var first, second int
	var group sync.WaitGroup
	for range goroutineCount {
		group.Go(func() {
			for range writeCount {
				var written int
				lock.RunExclusive(func() {
					if first++; first%100 == 0 {
						time.Sleep(200 * time.Microsecond) // Waiters stop spinning.
					}
					second++
					written = second
				})
				var isConsistent bool
				lock.RunExclusive(func() { isConsistent = first == second && written > 0 && second >= written })
				assert.True(t, isConsistent)
			}
		})
	}
	group.Wait()
	assert.Equal(t, goroutineCount*writeCount, first)
}

func TestCombinerGivesAPanicToItsCallerOnly(t *testing.T) {
	var lock Combiner
	var group sync.WaitGroup
	for range 64 {
		group.Go(func() { assert.Panics(t, func() { lock.RunExclusive(func() { panic("injected") }) }) })
		group.Go(func() { assert.NotPanics(t, func() { lock.RunExclusive(func() {}) }) })
	}
	group.Wait()
}

func TestRWMutexExcludesReadersAndWriters(t *testing.T) {
	const goroutineCount, writeCount = 16, 500
	var lock RWMutex
	var first, second int
	var group sync.WaitGroup
	for range goroutineCount {
		group.Go(func() {
			for range writeCount {
				lock.Lock()
				first++
				runtime.Gosched()
				second++
				lock.Unlock()
				lock.RLock()
				assert.Equal(t, first, second)
				lock.RUnlock()
			}
		})
	}
	group.Wait()
	assert.Equal(t, goroutineCount*writeCount, first)
}

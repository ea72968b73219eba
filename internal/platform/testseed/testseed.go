// Package testseed gives tests random faults that can be drawn again.
package testseed

import (
	"flag"
	"math/rand/v2"
	"sync"
	"testing"
)

var fixedSeed = flag.Uint64("fault-seed", 0, "the seed of a test's faults, or 0 for a new one")

// lockedSource is safe for concurrent use.
type lockedSource struct {
	mu     sync.Mutex
	source rand.Source
}

func (s *lockedSource) Uint64() uint64 {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.source.Uint64()
}

// NewRand returns a generator that is safe for concurrent use, and logs its seed if t fails.
func NewRand(t testing.TB) *rand.Rand {
	seed := *fixedSeed
	if seed == 0 {
		seed = rand.Uint64()
	}
	t.Cleanup(func() {
		if t.Failed() {
			t.Logf("-fault-seed %d draws the same numbers; the order of goroutines can still differ", seed)
		}
	})
	return rand.New(&lockedSource{source: rand.NewPCG(seed, 0)})
}

package bandwidth

import (
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"golang.org/x/time/rate"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

const bytesPerSecond = 1 << 20

// measureTransfer returns the simulated seconds that one sender takes for sizeBytes.
func measureTransfer(limiter *rate.Limiter, hasPriority bool, sizeBytes int) float64 {
	startTime := time.Now()
	for range sizeBytes / QuantumBytes {
		if delay := Consume(limiter, QuantumBytes); !hasPriority {
			time.Sleep(delay)
		}
	}
	return time.Since(startTime).Seconds()
}

func TestSendersShareOneLimit(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		limits := NewLimits(bytesPerSecond, 0)
		require.Zero(t, measureTransfer(limits.Download, false, bytesPerSecond))
		var transfers sync.WaitGroup
		for range 2 {
			transfers.Go(func() { assert.InDelta(t, 4, measureTransfer(limits.Upload, false, 2*bytesPerSecond), 0.1) })
		}
		transfers.Wait()
	})
}

func TestPriorityTrafficDelaysTheRestByABoundedTime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		limiter := NewLimits(bytesPerSecond, 0).Upload
		measureTransfer(limiter, true, 10*bytesPerSecond)
		require.InDelta(t, 1+maxPriorityDebt.Seconds(), measureTransfer(limiter, false, bytesPerSecond), 0.1)
	})
}

package scheduler

import (
	"cmp"
	"context"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestTimersFireByDeadlineThenCreationOrder(t *testing.T) {
	const timerCount = 1000
	s := New(1)
	var expected, actual []int
	delays, timers := make([]time.Duration, timerCount), make([]*Timer, timerCount)
	for index := range timers {
		delays[index] = time.Duration(s.Random.IntN(100))
		timers[index] = s.After(delays[index], func() { actual = append(actual, index) })
	}
	for index, timer := range timers {
		if index%3 == 0 {
			s.Cancel(timer)
			s.Cancel(timer)
		} else {
			expected = append(expected, index)
		}
	}
	slices.SortStableFunc(expected, func(a, b int) int { return cmp.Compare(delays[a], delays[b]) })
	require.NoError(t, s.Run(func() bool { return len(s.timers) == 0 }))
	require.Equal(t, expected, actual)
}

func TestCloseReusesOnlyFinishedTasks(t *testing.T) {
	for range 3 {
		s := New(1)
		process, isFinished, isUnwound := s.NewProcess(0), false, false
		process.Go(func() { isFinished = true })
		process.Go(func() {
			defer process.Go(func() { t.Error("a task that was started during Close ran") })
			defer func() { isUnwound = true }()
			_ = s.NewEvent().Wait(context.Background())
		})
		require.ErrorContains(t, s.Run(func() bool { return false }), "deadlock")
		s.Close()
		require.True(t, isFinished)
		require.True(t, isUnwound)
		require.Len(t, taskPool.tasks, 1)
	}
}

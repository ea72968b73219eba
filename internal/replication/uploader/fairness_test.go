package uploader

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestSavesOvertakeACopyAndABacklog(t *testing.T) {
	q, now := newFairQueue(), time.Unix(1e9, 0)
	add := func(author string, age time.Duration) *task {
		added := &task{job: job{user: author, sizeBytes: 700_000, acceptTime: now.Add(-age)}}
		for q.add(added, now); q.Start() != nil; {
		}
		return added
	}
	for range 1000 {
		now = now.Add(10 * time.Millisecond)
		add("ana", time.Hour)
		add("ana", 0)
	}
	require.False(t, add("ana", 0).turn.IsRunning, "the copy overtook itself")
	colleague := add("ben", 0)
	now = now.Add(burstGap)
	for _, save := range []*task{colleague, add("ana", 0)} {
		require.True(t, save.turn.IsRunning)
		require.False(t, save.isBacklog())
	}
}

func TestNumberOfRunningUploadsFollowsTheirSize(t *testing.T) {
	for sizeBytes, expectedCount := range map[int64]int{0: 2048, 32 << 10: 1024, 64 << 10: 512, 1 << 20: 32} {
		q, now, runningCount := newFairQueue(), time.Unix(1e9, 0), 0
		for range 3000 {
			q.add(&task{job: job{user: "ana", sizeBytes: sizeBytes}}, now)
		}
		for q.Start() != nil {
			runningCount++
		}
		require.Equal(t, expectedCount, runningCount, "size %d", sizeBytes)
	}
}

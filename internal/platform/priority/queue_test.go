package priority

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func startAll[T any](q *Queue[T]) (jobs []*Job[T]) {
	for job := q.Start(); job != nil; job = q.Start() {
		jobs = append(jobs, job)
	}
	return jobs
}

func TestSaveDoesNotWaitForAnotherOwnersCopy(t *testing.T) {
	for _, sizeBytes := range []int64{1, 1 << 20, 1 << 30} {
		var q Queue[string]
		for range 2000 {
			q.Add("ana", sizeBytes, time.Unix(0, 0), "copy")
		}
		copies := startAll(&q)
		require.EqualValues(t, defaultCapacityBytes, int64(len(copies))*copies[0].costBytes)
		require.Greater(t, copies[0].OtherWorkBytes, int64(defaultCapacityBytes))
		save := q.Add("ben", 50<<20, time.Unix(1000, 0), "save")
		require.Equal(t, []*Job[string]{save}, startAll(&q))
		require.Zero(t, save.OtherWorkBytes)
	}
}

func TestSaveDoesNotWaitForTheBacklogsOfManyOwners(t *testing.T) {
	for _, sizeBytes := range []int64{1, 6 << 20} {
		var q Queue[string]
		for index := range 150 {
			q.Add(fmt.Sprint(index), 200<<20, time.Unix(0, 0), "backlog")
		}
		startAll(&q)
		save := q.Add("ben", sizeBytes, time.Unix(1000, 0), "save")
		require.Equal(t, []*Job[string]{save}, startAll(&q))
	}
}

func TestOwnersShareTheCapacity(t *testing.T) {
	var q Queue[string]
	var running []*Job[string]
	for _, name := range []string{"ana", "ben"} {
		for range 1000 {
			q.Add(name, 1<<20, time.Time{}, name)
		}
		running = append(running, startAll(&q)...)
	}
	for range 100 {
		q.Remove(running[0])
		running = append(running[1:], startAll(&q)...)
	}
	require.Equal(t, q.owners["ana"].runningBytes, q.owners["ben"].runningBytes)
}

func TestManyOwnersAreBounded(t *testing.T) {
	var q Queue[int]
	for index := range 1000 {
		q.Add(fmt.Sprint(index), maxCostBytes, time.Time{}, index)
	}
	require.Len(t, startAll(&q), 2*defaultCapacityBytes/maxCostBytes)
}

func TestOneOwnersJobsGoShortestFirstWithAgeing(t *testing.T) {
	var q Queue[string]
	now := time.Unix(1000, 0)
	q.Add("ana", 1<<30, now, "large")
	q.Remove(q.Add("ana", 1, now, "removed"))
	q.Add("ana", 1, now.Add(time.Second), "small")
	q.Add("ana", 1<<30, now.Add(-maxSlack), "aged")
	var order []string
	for _, job := range startAll(&q) {
		order = append(order, job.Value)
		q.Remove(job)
	}
	require.Equal(t, []string{"aged", "small", "large"}, order)
	require.Empty(t, q.owners)
}

package history

import (
	"log/slog"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"sitefs/internal/filesystem/namespace"
	"sitefs/internal/platform"
	"sitefs/internal/storage/index"
	"sitefs/internal/storage/kv"
	"sitefs/internal/storage/record"
)

// advancingClock advances by more than searchTimeout whenever it is read.
type advancingClock struct {
	platform.System
	now time.Time
}

func (c *advancingClock) Now() time.Time {
	c.now = c.now.Add(searchTimeout + time.Second)
	return c.now
}

func TestIncompleteSearchOffersATimeShortlyBeforeAnyChange(t *testing.T) {
	state, err := index.Open(index.Config{Runtime: platform.System{}, KV: kv.NewMemory()})
	require.NoError(t, err)
	submission := &record.Submission{}
	for number := range uint64(minVisitedNameCount) {
		submission.Records = append(submission.Records, &record.Record{Kind: &record.Record_DirectoryOperation{DirectoryOperation: &record.DirectoryOperation{
			Kind: record.DirectoryOperation_KIND_MAKE, DirectoryId: namespace.RootID + 1 + number, ParentId: namespace.RootID, Name: strconv.FormatUint(number, 10),
		}}})
	}
	update, err := state.Prepare([]*record.Batch{{Sequence: 1, Submissions: []*record.Submission{submission}}}, nil)
	require.NoError(t, err)
	update.Publish()

	var log strings.Builder
	clock := &advancingClock{now: time.Date(2027, 3, 4, 15, 59, 0, 0, time.UTC)}
	reader := NewReader(Config{Runtime: clock, Index: state, Logger: slog.New(slog.NewTextHandler(&log, nil))})
	times, err := reader.ListVersionTimes(t.Context(), "")
	require.NoError(t, err)
	require.Contains(t, log.String(), "incomplete")
	require.LessOrEqual(t, len(times), 2*maxFileTimeCount)
	for age, maxDistance := range map[time.Duration]time.Duration{5 * time.Minute: time.Minute, 3 * time.Hour: 10 * time.Minute, 390 * day: 7 * day} {
		changeTime := clock.now.Add(-age)
		require.True(t, slices.ContainsFunc(times, func(offered time.Time) bool {
			return offered.Before(changeTime) && changeTime.Sub(offered) <= maxDistance
		}), age)
	}
}

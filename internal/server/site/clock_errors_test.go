package site

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"sitefs/internal/storage/record"
)

func TestOnlyAProvenClockErrorStartsAPeriod(t *testing.T) {
	var log clockErrorLog
	storeTime := time.Unix(1_800_000_000, 0)
	compare := func(sendOffset, receiveOffset time.Duration) bool {
		storeTime = storeTime.Add(time.Minute)
		return log.compareClocks(storeTime.Add(sendOffset), storeTime, storeTime.Add(receiveOffset))
	}
	require.False(t, compare(-time.Minute, time.Minute), "a slow request proves nothing")
	require.True(t, compare(-241*time.Second, -240*time.Second))
	require.False(t, compare(-243*time.Second, -242*time.Second))
	require.True(t, compare(30*time.Second, 31*time.Second))
	require.False(t, compare(0, 0))
	require.True(t, compare(30*time.Second, 31*time.Second))

	earlier := &record.ClockError{StartTime: 1}
	periods := log.listPeriods([]*record.ClockError{earlier, {StartTime: log.periods[0].StartTime}})
	require.Len(t, periods, 4)
	require.Same(t, earlier, periods[0])
	require.EqualValues(t, -240*time.Second, periods[1].OffsetNanoseconds)
	require.EqualValues(t, time.Minute, periods[1].EndTime-periods[1].StartTime)

	for index := range 2 * maxClockErrorCount {
		compare(time.Duration(index+1)*time.Minute, time.Hour)
	}
	require.Len(t, log.listPeriods(periods), maxClockErrorCount)
}

package uploader

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
)

// throttleLoad is one device that saves as fast as it may, and one that creates three files every five seconds.
type throttleLoad struct {
	throttle
	now, heavyReadyTime time.Time
	lightDelay          time.Duration
}

// runSeconds returns the saves per second of the heavy device. getPlanDelay receives its saves in the last second.
func (l *throttleLoad) runSeconds(seconds int, oldestPendingAge time.Duration, getPlanDelay func(saveCount int) time.Duration) int {
	var saveTimes []time.Time
	firstRecentIndex := 0
	for step := range seconds * 1000 {
		l.now = l.now.Add(time.Millisecond)
		if !l.now.Before(l.heavyReadyTime) {
			l.heavyReadyTime, saveTimes = l.now.Add(l.reserveSave(l.now, [16]byte{1})), append(saveTimes, l.now)
		}
		if step%5000 < 3 {
			l.lightDelay += l.reserveSave(l.now, [16]byte{2})
		}
		for firstRecentIndex < len(saveTimes) && l.now.Sub(saveTimes[firstRecentIndex]) > time.Second {
			firstRecentIndex++
		}
		if l.recordPlan(l.now, getPlanDelay(len(saveTimes)-firstRecentIndex)) {
			l.adjustInterval(l.now, oldestPendingAge)
		}
	}
	return len(saveTimes) / seconds
}

func getStarvedDelay(int) time.Duration { return time.Second }

func getIdleDelay(int) time.Duration { return time.Millisecond }

func TestThrottleIgnoresABacklogThatTheProcessorDoesNotCause(t *testing.T) {
	load := throttleLoad{now: time.Unix(1e9, 0)}
	assert.Equal(t, 1000, load.runSeconds(30, time.Hour, getIdleDelay), "behind a slow link")
	assert.Equal(t, 1000, load.runSeconds(30, time.Second, getStarvedDelay), "while uploads keep up")
}

func TestThrottleFindsTheRateThatUploadsSustain(t *testing.T) {
	const sustainedRate = 100
	load := throttleLoad{now: time.Unix(1e9, 0)}
	getPlanDelay := func(saveCount int) time.Duration { return maxPlanDelay * time.Duration(saveCount) / sustainedRate }
	load.runSeconds(10, time.Minute, getPlanDelay)
	assert.InDelta(t, sustainedRate, load.runSeconds(60, time.Minute, getPlanDelay), sustainedRate/4)
}

func TestThrottleSparesLightWritersAndEndsWithItsCause(t *testing.T) {
	load := throttleLoad{now: time.Unix(1e9, 0)}
	load.runSeconds(20, time.Minute, getStarvedDelay)
	assert.Equal(t, 1, load.runSeconds(30, time.Minute, getStarvedDelay))
	assert.Zero(t, load.lightDelay)
	load.runSeconds(5, time.Minute, getIdleDelay)
	assert.Zero(t, load.getStatistics(load.now).SaveInterval)

	load.runSeconds(20, time.Minute, getStarvedDelay)
	assert.Zero(t, load.getStatistics(load.now.Add(time.Minute)).SaveInterval, "once no plans are made")
}

package openfile

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
)

func TestShouldPublish(t *testing.T) {
	const backlog = maxQueuedVersionCount
	type decisions struct{ timer, boundary, laterChange, close bool }
	for name, test := range map[string]struct {
		state    DraftState
		expected decisions
	}{
		"just flushed":               {DraftState{}, decisions{false, true, true, true}},
		"idle":                       {DraftState{IdleTime: IdleInterval}, decisions{true, true, true, true}},
		"never idle":                 {DraftState{Age: MaxDraftAge}, decisions{true, true, true, true}},
		"never idle, backlogged":     {DraftState{Age: time.Hour, QueuedVersionCount: backlog}, decisions{false, false, true, true}},
		"idle, backlogged":           {DraftState{IdleTime: IdleInterval, QueuedVersionCount: backlog}, decisions{true, false, true, true}},
		"rate limited":               {DraftState{IsRateLimited: true}, decisions{false, false, true, true}},
		"later writes":               {DraftState{HasLaterWrites: true, Age: MaxDraftAge, IdleTime: IdleInterval}, decisions{false, true, true, true}},
		"later writes for long":      {DraftState{HasLaterWrites: true, Age: HiddenTimeout}, decisions{true, true, true, true}},
		"new file with later writes": {DraftState{IsNewFile: true, HasLaterWrites: true}, decisions{false, true, true, false}},
		"continued overwrite":        {DraftState{HasLaterWrites: true, IsOverwriteContinued: true, Age: time.Hour}, decisions{}},
		"stalled overwrite":          {DraftState{HasLaterWrites: true, IsOverwriteContinued: true, Age: time.Hour, IdleTime: HiddenTimeout}, decisions{true, true, true, true}},
		"busy log":                   {DraftState{IsAppendLimited: true, Age: time.Hour, IdleTime: IdleInterval}, decisions{false, false, true, false}},
		"open lock file":             {DraftState{IsLockFile: true, IsExcluded: true}, decisions{true, false, false, false}},
		"excluded":                   {DraftState{IsExcluded: true, Age: time.Hour, IdleTime: IdleInterval}, decisions{}},
		"rollback journal":           {DraftState{IsJournal: true, Age: time.Hour, IdleTime: time.Hour}, decisions{}},
		"database in a transaction":  {DraftState{IsDatabase: true, Age: time.Hour, IdleTime: IdleInterval}, decisions{}},
		"database, journal kept":     {DraftState{IsDatabase: true, IdleTime: HiddenTimeout}, decisions{true, true, true, true}},
	} {
		assert.Equal(t, test.expected, decisions{
			ShouldPublish(TriggerTimer, test.state), ShouldPublish(TriggerUpdateBoundary, test.state),
			ShouldPublish(TriggerLaterChange, test.state), ShouldPublish(TriggerClose, test.state),
		}, name)
	}
}

func TestRateLimiterAdmitsABurstAndThenOneEventPerInterval(t *testing.T) {
	var limiter RateLimiter
	eventCount, startTime := 0, time.Now()
	for elapsed := time.Duration(0); elapsed <= 100*IdleInterval; elapsed += time.Millisecond {
		if now := startTime.Add(elapsed); !limiter.IsExhausted(now) {
			limiter.RecordEvent(now)
			eventCount++
		}
	}
	assert.Equal(t, publicationBurst+100, eventCount)
}

package vfs

import (
	"math"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
)

func TestShouldPublish(t *testing.T) {
	const backlog = maxQueuedVersionCount
	type decisions struct{ timer, boundary, laterChange, close bool }
	for name, test := range map[string]struct {
		state    draftState
		expected decisions
	}{
		"just flushed":               {draftState{}, decisions{false, true, true, true}},
		"idle":                       {draftState{idleTime: idleInterval}, decisions{true, true, true, true}},
		"never idle":                 {draftState{age: maxDraftAge}, decisions{true, true, true, true}},
		"never idle, backlogged":     {draftState{age: time.Hour, queuedVersionCount: backlog}, decisions{false, false, true, true}},
		"idle, backlogged":           {draftState{idleTime: idleInterval, queuedVersionCount: backlog}, decisions{true, false, true, true}},
		"rate limited":               {draftState{isRateLimited: true}, decisions{false, false, true, true}},
		"later writes":               {draftState{hasLaterWrites: true, age: maxDraftAge, idleTime: idleInterval}, decisions{false, true, true, true}},
		"later writes for long":      {draftState{hasLaterWrites: true, age: hiddenTimeout}, decisions{true, true, true, true}},
		"new file with later writes": {draftState{isNewFile: true, hasLaterWrites: true}, decisions{false, true, true, false}},
		"excluded":                   {draftState{isExcluded: true, age: time.Hour, idleTime: idleInterval}, decisions{}},
		"rollback journal":           {draftState{isJournal: true, age: time.Hour, idleTime: time.Hour}, decisions{}},
		"database in a transaction":  {draftState{isDatabase: true, age: time.Hour, idleTime: idleInterval}, decisions{}},
		"database, journal kept":     {draftState{isDatabase: true, idleTime: hiddenTimeout}, decisions{true, true, true, true}},
	} {
		assert.Equal(t, test.expected, decisions{
			shouldPublish(triggerTimer, test.state), shouldPublish(triggerUpdateBoundary, test.state),
			shouldPublish(triggerLaterChange, test.state), shouldPublish(triggerClose, test.state),
		}, name)
	}
}

func TestExclusionGuardsWrite(t *testing.T) {
	const start, end = 10, 20
	now := time.Now()
	old := now.Add(-hiddenTimeout)
	for name, test := range map[string]struct {
		exclusion            exclusion
		isByHolder, expected bool
	}{
		"old share mode":              {exclusion{isShareMode: true, useTime: old}, false, true},
		"recent lock elsewhere":       {exclusion{offset: 1 << 30, length: 1, useTime: now}, true, true},
		"another client's lock":       {exclusion{offset: 1 << 30, length: 1, useTime: now}, false, false},
		"old lock before the write":   {exclusion{length: start, useTime: old}, true, false},
		"old lock after the write":    {exclusion{offset: end, length: 1, useTime: old}, true, false},
		"old lock on the last byte":   {exclusion{offset: end - 1, length: 1, useTime: old}, true, true},
		"old lock to the last offset": {exclusion{offset: 1, length: math.MaxUint64, useTime: old}, true, true},
	} {
		assert.Equal(t, test.expected, test.exclusion.guardsWrite(start, end, test.isByHolder, now), name)
	}
}

func TestRateLimiterAdmitsABurstAndThenOneEventPerInterval(t *testing.T) {
	var limiter rateLimiter
	eventCount, startTime := 0, time.Now()
	for elapsed := time.Duration(0); elapsed <= 100*idleInterval; elapsed += time.Millisecond {
		if now := startTime.Add(elapsed); !limiter.isExhausted(now) {
			limiter.recordEvent(now)
			eventCount++
		}
	}
	assert.Equal(t, publicationBurst+100, eventCount)
}

package fallback

import (
	"maps"
	"sync"
	"time"
)

// The listings of a directory wait for downloads for maxListingWait in each listingBudgetPeriod.
const (
	maxListingWait      = maxAwaitedAttempts * outageFetchTimeout
	listingBudgetPeriod = time.Minute
)

// listingBudgets has a budget for each directory whose listings have waited in the last period. Its zero value is empty.
type listingBudgets struct {
	mu            sync.Mutex
	byDirectoryID map[uint64]*listingBudget
}

type listingBudget struct {
	// lastEndTime keeps concurrent waits from counting twice.
	periodStartTime, lastEndTime time.Time
	usedTime                     time.Duration
}

// addUse records a wait in a directory, and returns the total of the period.
func (l *listingBudgets) addUse(directoryID uint64, startTime, endTime time.Time) time.Duration {
	l.mu.Lock()
	defer l.mu.Unlock()
	maps.DeleteFunc(l.byDirectoryID, func(_ uint64, budget *listingBudget) bool {
		return startTime.Sub(budget.periodStartTime) > listingBudgetPeriod
	})
	if l.byDirectoryID == nil {
		l.byDirectoryID = map[uint64]*listingBudget{}
	}
	if l.byDirectoryID[directoryID] == nil {
		l.byDirectoryID[directoryID] = &listingBudget{periodStartTime: startTime, lastEndTime: startTime}
	}
	budget := l.byDirectoryID[directoryID]
	if addedTime := min(endTime.Sub(startTime), endTime.Sub(budget.lastEndTime)); addedTime > 0 {
		budget.usedTime, budget.lastEndTime = budget.usedTime+addedTime, endTime
	}
	return budget.usedTime
}

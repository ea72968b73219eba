package main

import (
	"slices"
	"time"
)

const (
	wholeStore      = "store"
	actionPartition = "partition"
	actionSnapshot  = "snapshot-disk"
	actionOldDisk   = "old-disk"
	// faultMargin widens each logged fault, for clock differences and for requests that were in flight.
	faultMargin = time.Second
	// storeDelay is how long a connected site may take to store a save before a lost disk takes it along.
	storeDelay = 5 * time.Second
)

type faultLog []fault

func (log faultLog) hasFault(start, end time.Time, matches func(fault) bool) bool {
	return slices.ContainsFunc(log, func(each fault) bool {
		return matches(each) && each.Start.Add(-faultMargin).Before(end) && each.End.Add(faultMargin).After(start)
	})
}

// wasDisconnected reports whether the site was stopped or without the store at some time in the interval.
// Faults of sequencers, of single store nodes and of other sites excuse nothing.
func (log faultLog) wasDisconnected(site string, start, end time.Time) bool {
	return log.hasFault(start, end, func(each fault) bool { return each.Node == site || each.Node == wholeStore })
}

func (log faultLog) wasStopped(site string, start, end time.Time) bool {
	return log.hasFault(start, end, func(each fault) bool { return each.Node == site && each.Action != actionPartition })
}

// getDiskLosses returns the faults after which the site ran on an old or empty disk.
func (log faultLog) getDiskLosses(site string) faultLog {
	return slices.DeleteFunc(slices.Clone(log), func(each fault) bool {
		return each.Node != site || (each.Action != actionOldDisk && each.Action != "empty-disk")
	})
}

func (log faultLog) lostDisk(site string, start, end time.Time) bool {
	return log.getDiskLosses(site).hasFault(start, end, func(fault) bool { return true })
}

// getStoreDeadline returns the end of the first interval after start in which the site was connected for delay.
func (log faultLog) getStoreDeadline(site string, start time.Time, delay time.Duration) time.Time {
	for log.wasDisconnected(site, start, start.Add(delay)) {
		start = start.Add(faultMargin)
	}
	return start.Add(delay)
}

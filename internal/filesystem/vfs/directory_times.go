package vfs

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"sitefs/internal/filesystem/localstate"
	"sitefs/internal/filesystem/namespace"
	"sitefs/internal/replication/replica"
)

// A directory's times merge those that the index derives from the feed with a local record, which covers
// this site's unstored changes and those that are never stored. See journal/directory-times.md.

const (
	// A change that is minLateness older than its directory's time advances that by lateArrivalStep, but
	// not into the future. Some programs compare times to 2 seconds.
	minLateness     = time.Millisecond
	lateArrivalStep = 2 * time.Second
	fileTimeUnit    = 100 * time.Nanosecond
)

// getDirectoryTimes returns the merged times, and whether the local record has the last entry change.
func getDirectoryTimes(view *replica.View, id uint64) (times namespace.DirectoryTimes, isLocalLast bool, err error) {
	encoded, err := view.GetLocal(localstate.MakeKey(localstate.TimeTable, id))
	if err != nil {
		return times, false, err
	}
	local := namespace.DecodeDirectoryTimes(encoded)
	stored, err := view.GetStoredDirectoryTimes(id)
	return local.Merge(stored), local.GetShownEntryTime() >= stored.LastEntryTime, err
}

// addDirectoryTimes replaces the stored times in the description of a directory by the derived ones.
func addDirectoryTimes(view *replica.View, info *Info) error {
	times, _, err := getDirectoryTimes(view, info.FileID)
	info.CreationTime = cmp.Or(info.CreationTime, times.FirstEntryTime)
	info.WriteTime = times.DeriveTime(info.WriteTime)
	info.AccessTime = times.DeriveTime(info.AccessTime)
	info.ChangeTime = max(info.ChangeTime, times.DeriveTime(info.ChangeTime)) // Any change of metadata stores one.
	return err
}

// addTimeChange has writeDirectoryTimes record added for a directory.
func (t *transaction) addTimeChange(id uint64, added namespace.DirectoryTimes) {
	if added == (namespace.DirectoryTimes{}) {
		return
	}
	if t.timeChanges == nil {
		t.timeChanges = map[uint64]namespace.DirectoryTimes{}
	}
	t.timeChanges[id] = t.timeChanges[id].Merge(added)
}

// writeDirectoryTimes dates the transaction's changes after all that the site shows, whatever the clocks say.
func (t *transaction) writeDirectoryTimes() error {
	if err := t.VisitTimeChanges(t.addTimeChange); err != nil || t.timeChanges == nil {
		return err
	}
	for _, id := range slices.Sorted(maps.Keys(t.timeChanges)) {
		times, _, err := getDirectoryTimes(t.View, id)
		if err != nil {
			return err
		}
		switch added := t.timeChanges[id]; {
		case added.LateArrivalTime != 0:
			times.LateArrivalTime = max(added.LateArrivalTime, times.GetShownEntryTime()+1)
		case added.SetTime != 0:
			times.SetTime = max(added.SetTime, times.LastEntryTime)
		default:
			times.AddEntryChange(max(added.LastEntryTime, times.SetTime+1, times.LateArrivalTime+1))
		}
		t.PutLocal(localstate.MakeKey(localstate.TimeTable, id), times.Encode())
	}
	return nil
}

// advanceTimesForLateArrivals makes a directory's time change noticeably when the changes that arrive are
// older than it, as after another site's outage. Otherwise a program that compares it would miss them.
func (v *Volume) advanceTimesForLateArrivals(events []replica.Event) {
	now := toFileTime(v.now())
	arrivalTimes := listArrivalTimes(events, now)
	for _, id := range slices.Sorted(maps.Keys(arrivalTimes)) {
		var times namespace.DirectoryTimes
		var isLocalLast bool
		v.preloadDirectoryTimes(id)
		err := v.read(func(view *replica.View) (err error) {
			times, isLocalLast, err = getDirectoryTimes(view, id)
			return err
		})
		isLate := isLocalLast || times.LastEntryTime-arrivalTimes[id] > int64(minLateness/fileTimeUnit)
		if err == nil && isLate {
			v.updateRecordsIn(id, func(t *transaction) error {
				t.addTimeChange(id, namespace.DirectoryTimes{LateArrivalTime: min(now, times.LastEntryTime+int64(lateArrivalStep/fileTimeUnit))})
				return nil
			})
		}
	}
}

// listArrivalTimes returns the time of the last entry change in each directory that events change. That
// of a subdirectory is not known, and counts as now.
func listArrivalTimes(events []replica.Event, now int64) map[uint64]int64 {
	times := map[uint64]int64{}
	for _, event := range events {
		if fileTime := namespace.GetEntryChangeTime(event.OldVersion, event.Version); fileTime != 0 {
			times[event.Key.DirectoryID] = max(times[event.Key.DirectoryID], fileTime)
		}
		before, after := event.OldDirectory, event.Directory
		if before.GetParentId() != after.GetParentId() || before.GetName() != after.GetName() {
			times[before.GetParentId()] = now
			times[after.GetParentId()] = now
		}
	}
	delete(times, 0)
	return times
}

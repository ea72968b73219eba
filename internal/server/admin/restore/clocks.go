package restore

import (
	"context"
	"fmt"
	"slices"
	"time"

	"sitefs/internal/filesystem/history"
	"sitefs/internal/storage/record"
)

// A save time is on the clock of the saving gateway, and later than that of the version before it.

// MinClockOffset exceeds the error of an estimate of another site's clock.
const MinClockOffset = 10 * time.Second

// getEarliestSaveTime returns the save time up to which no version can have been made after the time of the request.
func (j *Job) getEarliestSaveTime() time.Time {
	var minOffset time.Duration
	for _, offset := range j.ClockOffsets {
		minOffset = min(minOffset, offset)
	}
	for _, periods := range j.ClockErrors {
		for _, period := range periods {
			minOffset = min(minOffset, time.Duration(period.OffsetNanoseconds))
		}
	}
	return j.Request.At.Add(minOffset)
}

// listClockOffsets returns the errors that the clock may have had when version was saved. previous precedes that, and may be nil.
func (j *Job) listClockOffsets(version, previous *record.Version) []time.Duration {
	offsets := []time.Duration{j.ClockOffsets[version.Site]}
	isRaised := time.Duration(version.SaveTime-previous.GetSaveTime()) < time.Microsecond
	for _, period := range j.ClockErrors[version.Site] {
		storeTime := version.SaveTime - period.OffsetNanoseconds
		if storeTime >= period.StartTime && (storeTime <= period.EndTime || isRaised && version.SaveTime <= period.EndTime) {
			offsets = append(offsets, time.Duration(period.OffsetNanoseconds))
		}
	}
	return offsets
}

// checkClocks fails if a wrong clock has put a version of the file of t on the other side of the time of the request.
func (j *Job) checkClocks(ctx context.Context, t task) error {
	if len(j.ClockOffsets)+len(j.ClockErrors) == 0 || j.Request.VersionID != "" {
		return nil
	}
	if j.followsRenames(t) { // A listed time selects its version whatever the clocks are.
		if isListed, err := j.History.HasListedTime(ctx, t.child, j.Request.At); isListed || err != nil {
			return err
		}
	}
	for _, file := range t.child.Files {
		if err := j.checkEntryClocks(ctx, file.Entry); err != nil {
			return err
		}
	}
	return nil
}

// checkEntryClocks is checkClocks for the versions of one name. entry may be nil.
func (j *Job) checkEntryClocks(ctx context.Context, entry *record.Entry) error {
	if len(j.ClockOffsets)+len(j.ClockErrors) == 0 || entry == nil {
		return nil
	}
	timeline, err := j.History.ReadTimeline(ctx, entry, j.getEarliestSaveTime())
	if err != nil {
		return err
	}
	var previous *record.Version
	for _, version := range slices.Backward(timeline.Versions) {
		for _, offset := range j.listClockOffsets(version.Version, previous) {
			if history.IsAfter(version.Version, j.Request.At) != history.IsAfter(version.Version, j.Request.At.Add(offset)) {
				return skipError(fmt.Sprintf("the clock of site %s differs by %v, which misdates a change near that time; choose an earlier time, or a version in the dashboard",
					version.Site, offset.Round(time.Second)))
			}
		}
		previous = version.Version
	}
	return nil
}

package history

import (
	"slices"
	"time"

	"sitefs/internal/filesystem/merge"
	"sitefs/internal/filesystem/namespace"
	"sitefs/internal/replication/retention"
	"sitefs/internal/storage/record"
)

// Version is a save or delete. It is located, and has the last metadata that it had.
type Version struct {
	*record.Version
	DirectoryID uint64
	// Time selects this version in Timeline.Find. It is the save time, unless a version that follows it has an earlier one.
	Time time.Time
	// SnapshotTime is the whole second that selects it in Timeline.FindSnapshot. It is zero if a newer version
	// has that second, except that a retained version then takes an earlier one.
	SnapshotTime time.Time
	// IsRetained marks a handoff version, which outlives the ordinary retention period.
	IsRetained, IsPossiblyOverwritten bool
	// IsExpired means that the collector has condemned or deleted it.
	IsExpired bool
	// HasUnstoredSource is set only by FindOrigin.
	HasUnstoredSource bool
	// precedesGap means that its successor is unknown, and so is how long it was current.
	precedesGap bool
}

func newVersion(directoryID uint64, version *record.Version) Version {
	return Version{Version: version, DirectoryID: directoryID, Time: getShownTime(version)}
}

// getShownTime returns when the share began to show version, which may be nil.
func getShownTime(version *record.Version) time.Time {
	return time.Unix(0, namespace.GetShownTime(version))
}

func (v Version) getKey() namespace.Key { return namespace.NewKey(v.DirectoryID, v.Name) }

// CheckCurrent returns ErrExpired unless the version is readable and was current until the next known one.
func (v Version) CheckCurrent() error {
	if v.IsExpired || v.precedesGap {
		return ErrExpired
	}
	return nil
}

// Timeline is the known versions of one name, newest first.
type Timeline struct {
	Versions []Version
	// IsComplete means that the name had no earlier version.
	IsComplete bool
}

// Find returns the save or delete that was current at instant, or the zero value if the name was first used later.
func (t Timeline) Find(instant time.Time) (Version, error) {
	index := slices.IndexFunc(t.Versions, func(version Version) bool { return !version.Time.After(instant) })
	switch {
	case index >= 0 && t.Versions[index].CheckCurrent() == nil:
		return t.Versions[index], nil
	case index < 0 && t.IsComplete:
		return Version{}, nil
	}
	return Version{}, ErrExpired
}

// FindSnapshot is Find for an SMB client, which names a version by its SnapshotTime. It returns a readable
// save or the zero value.
func (t Timeline) FindSnapshot(instant time.Time) Version {
	found, _ := t.Find(instant)
	if index := slices.IndexFunc(t.Versions, func(version Version) bool { return version.SnapshotTime.Equal(instant) }); index >= 0 {
		found = t.Versions[index]
	}
	if found.GetIsTombstone() {
		return Version{}
	}
	return found
}

// timelineBuilder joins the mentions of each version. A fence repeats a version, and so does the object
// that replaces it.
type timelineBuilder struct {
	directoryID uint64
	mentions    []*mention
	byIdentity  map[identity]*mention
}

type identity struct {
	saveID      uint64
	isTombstone bool
	// saveTime is set only for an import. An object version that is imported again has the same save ID.
	saveTime int64
}

// newIdentity accepts nil.
func newIdentity(version *record.Version) identity {
	id := identity{saveID: version.GetSaveId(), isTombstone: version.GetIsTombstone()}
	if version.GetContent().GetLocation().GetIsAdopted() && version.User == "" {
		id.saveTime = version.SaveTime
	}
	return id
}

// isAdoption reports whether version, which may be nil, was imported to an unused name and so has no predecessor. A later
// import has the document ID of an earlier one, or the importer's time in nanoseconds in place of the object's LastModified.
func isAdoption(version *record.Version) bool {
	if !version.GetContent().GetLocation().GetIsAdopted() || merge.GetDocumentID(version.Metadata) != version.SaveId {
		return false
	}
	return version.ShownTime != 0 || time.Duration(version.SaveTime)%time.Millisecond == 0
}

type mention struct {
	Version
	// isRecent means that the version was replaced after the collector's cutoff, and isStored that an
	// object with its content was read.
	isRecent, isStored bool
}

// add takes mentions newest first. The newest has the last metadata.
func (b *timelineBuilder) add(version *record.Version, isRecent bool) *mention {
	id := newIdentity(version)
	item := b.byIdentity[id]
	if item == nil {
		item = &mention{Version: newVersion(b.directoryID, version)}
		b.byIdentity[id] = item
		// A tombstone without a time is the fence of a name that had no file.
		if namespace.IsLive(version) || version.GetSaveTime() != 0 {
			b.mentions = append(b.mentions, item)
		}
	} else if item.GetAuthor() == nil && version.GetAuthor() != nil { // A format 1 row lacks what the object has.
		item.Version.Version = namespace.CopyVersion(item.Version.Version)
		item.Author, item.MovedFrom, item.MovedTo = version.Author, version.MovedFrom, version.MovedTo
	}
	if len(item.GetReplacedDescriptor()) == 0 && len(version.GetReplacedDescriptor()) > 0 { // No row has it.
		item.Version.Version = namespace.CopyVersion(item.Version.Version)
		item.ReplacedDescriptor = version.ReplacedDescriptor
	}
	item.isRecent = item.isRecent || isRecent
	return item
}

// buildTimeline describes entry and the newest of its objects. Versions that were replaced before cutoff
// are condemned unless they are in retained.
func buildTimeline(entry *record.Entry, list objectList, cutoff time.Time, retained map[uint64]retention.Handoff) Timeline {
	b := timelineBuilder{directoryID: entry.DirectoryId, byIdentity: map[identity]*mention{}}
	head := namespace.LocateVersion(entry)
	b.add(head, true).isStored = true
	b.add(head.Replaced, true)
	timeline := Timeline{IsComplete: entry.Generation == 0}
	isRecent := true
	var newer *record.EntryHeader
	for _, object := range list.objects {
		header := object.Header
		// A rebuilt fence names no parent.
		precedesGap := !object.isSuccessorOmitted && newer.GetParentSaveId() != 0 && header.Head.SaveId != newer.ParentSaveId && header.Head.SaveId != newer.Head.SaveId
		isRecent = isRecent && !precedesGap
		for _, version := range slices.Backward(retention.ListVersions(header)) {
			item := b.add(namespace.LocateVersion(&record.Entry{DirectoryId: header.DirectoryId, Version: version, VersionId: object.VersionID}), isRecent)
			item.isStored = true
			if headTime := getShownTime(header.Head); item.Time.After(headTime) {
				item.Time = headTime // It lost a race to an earlier save, so it was never current after that.
			}
			item.precedesGap = item.precedesGap || precedesGap && version == header.Head
		}
		isRecent = isRecent && !object.LastModified.Before(cutoff)
		b.add(header.Parent, isRecent)
		timeline.IsComplete = list.hasAllObjects && (header.ParentSaveId == 0 || isAdoption(header.Parent))
		newer = header
	}
	for _, item := range b.mentions {
		handoff, isRetained := retained[item.SaveId]
		isReadable := item.isStored && (item.isRecent || isRetained) || !list.hasAllObjects && item.isRecent
		item.IsExpired, item.IsRetained, item.IsPossiblyOverwritten = !isReadable, isRetained, handoff.IsPossiblyOverwritten
		timeline.Versions = append(timeline.Versions, item.Version)
	}
	assignTimes(timeline.Versions)
	return timeline
}

// assignTimes sorts the versions after the head and makes their times distinct. Save times are not in the
// order of storing: a save that lost a race, or a conflict copy, can be older than what it follows.
func assignTimes(versions []Version) {
	if len(versions) > 1 {
		slices.SortStableFunc(versions[1:], func(a, b Version) int { return b.Time.Compare(a.Time) })
	}
	var lastSecond time.Time
	for index := range versions {
		version := &versions[index]
		if index > 0 && !version.Time.Before(versions[index-1].Time) {
			version.Time = versions[index-1].Time.Add(-time.Nanosecond)
		}
		switch second := roundUp(version.Time, time.Second); {
		case version.IsExpired:
			continue
		case lastSecond.IsZero() || second.Before(lastSecond):
			lastSecond = second
		case version.IsRetained:
			lastSecond = lastSecond.Add(-time.Second)
		default:
			continue
		}
		version.SnapshotTime = lastSecond
	}
}

func roundUp(instant time.Time, unit time.Duration) time.Time {
	return instant.Add(unit - 1).Truncate(unit)
}

package history

import (
	"context"
	"slices"
	"time"

	"sitefs/internal/filesystem/merge"
	"sitefs/internal/filesystem/namespace"
	"sitefs/internal/storage/record"
)

// This file follows a file backwards through its renames.

// ContinuesHistory reports whether version was renamed from a name whose versions are its own earlier ones.
// Those of a document do not belong to its backup.
func ContinuesHistory(version *record.Version) bool {
	source := namespace.FoldName(version.MovedFrom.GetName())
	return source != "" && !namespace.IsBackupName(namespace.FoldName(version.Name), source)
}

// listFormerVersions returns the saves of a file of child under the name that it left with the rename arrival.
func (r *Reader) listFormerVersions(ctx context.Context, child *Child, arrival Version, since time.Time) ([]Version, error) {
	timeline, err := r.readFormerTimeline(ctx, child, namespace.GetNameKey(arrival.MovedFrom), since)
	return listSavesOfFile(timeline.Versions[timeline.findRenamed(arrival):]), err
}

// findRenamed returns the index of the version that arrival was renamed from, or the number of versions.
func (t Timeline) findRenamed(arrival Version) int {
	// The content or the tombstone identifies the renamed version if its site's clock was ahead.
	result := len(t.Versions)
	for index, version := range t.Versions {
		switch isEarlier := !version.Time.After(arrival.Time); {
		case version.IsTombstone && namespace.GetNameKey(version.MovedTo) == arrival.getKey():
			result = index + 1
		case version.IsTombstone:
		case namespace.HaveSameContent(version.Version, arrival.Version), isEarlier && result == len(t.Versions):
			result = index
		}
		if !version.IsTombstone && !version.Time.After(arrival.Time) {
			break
		}
	}
	return result
}

// listSavesOfFile returns the saves among versions, newest first, that belong to the file of the first one.
func listSavesOfFile(versions []Version) (saves []Version) {
	for _, version := range versions {
		if !version.IsTombstone {
			saves = append(saves, version)
		} else if len(saves) == 0 || !isGapInSave(version.Version, saves[len(saves)-1].Version) {
			break
		}
	}
	return saves
}

// omitDeletedBy returns versions, newest first, without those that a delete had ended by instant. A new file at the name
// continues the deleted document, but only its own user's next step can be the rest of one save.
func omitDeletedBy(versions []Version, instant time.Time) []Version {
	for index := 1; index < len(versions); index++ {
		tombstone, next := versions[index], versions[index-1]
		isDelete := tombstone.IsTombstone && !tombstone.IsRenamed && !tombstone.Time.After(instant) && next.Time.After(instant)
		if isDelete && (tombstone.User != next.User || next.Time.Sub(tombstone.Time) > maxSaveDuration) {
			return versions[:index]
		}
	}
	return versions
}

// isGapInSave reports whether next, the version after tombstone, finishes the save that left tombstone.
func isGapInSave(tombstone, next *record.Version) bool {
	return namespace.IsBackupTombstone(tombstone) || merge.IsSameDocument(tombstone.Replaced.GetMetadata(), next.Metadata)
}

// maxUnstoredLifetime is the uploader's limit for a new file that is renamed and stored only at its destination.
const maxUnstoredLifetime = 2 * time.Second

// mayPredateRename reports whether the content of arrival, whose source was never stored, existed at instant.
func mayPredateRename(arrival Version, instant time.Time) bool {
	wasCreated := arrival.Metadata.GetCreationTime() <= namespace.ConvertToFileTime(instant.UnixNano())
	return wasCreated && arrival.Time.Sub(instant) < maxUnstoredLifetime && !arrival.IsExpired
}

// FindOrigin follows the file of entry back through the renames after since, and returns its newest version
// under an earlier name that isSelected accepts, or the zero value. isSelected has to accept every version that
// was saved by since. The error is ErrExpired if such a version may have been collected. If it was never
// stored under that name, the result is the rename, with HasUnstoredSource.
func (r *Reader) FindOrigin(ctx context.Context, entry *record.Entry, since time.Time, isSelected func(Version) bool) (Version, error) {
	collection, err := r.config.Index.GetCollection()
	if err != nil {
		return Version{}, err
	}
	timeline, err := r.ReadTimeline(ctx, entry, since)
	if err != nil {
		return Version{}, err
	}
	isFollowed := map[uint64]bool{}
	// A rename may have replaced another file, so the search is depth first and starts with the newest of saves.
	var followArrivals func(saves []Version) (Version, error)
	followArrivals = func(saves []Version) (Version, error) {
		for _, arrival := range saves {
			if arrival.MovedFrom == nil || !arrival.Time.After(since) || isFollowed[arrival.SaveId] {
				continue
			}
			isFollowed[arrival.SaveId] = true
			timeline, err := r.readNameTimeline(ctx, namespace.GetNameKey(arrival.MovedFrom), since)
			if err != nil {
				return Version{}, err
			}
			former := listSavesOfFile(omitDeletedBy(timeline.Versions[timeline.findRenamed(arrival):], since))
			if index := slices.IndexFunc(former, isSelected); index >= 0 {
				if origin, err := followArrivals(former[:index]); err != nil || origin.Version != nil && !origin.HasUnstoredSource {
					return origin, err
				}
				return former[index], former[index].CheckCurrent()
			}
			// A name that was never stored looks like one whose row was collected.
			mayBeCollected := len(former) == 0 && since.Before(time.Unix(0, collection.GetCutoffTime()))
			if _, err := timeline.Find(since); err != nil || mayBeCollected {
				return Version{}, ErrExpired
			}
			if len(former) == 0 && mayPredateRename(arrival, since) {
				arrival.HasUnstoredSource = true
				return arrival, nil
			}
			if origin, err := followArrivals(former); err != nil || origin.Version != nil {
				return origin, err
			}
		}
		return Version{}, nil
	}
	return followArrivals(listSavesOfFile(omitDeletedBy(timeline.Versions, since)))
}

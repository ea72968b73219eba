package history

import (
	"context"
	"errors"
	"slices"
	"time"

	"sitefs/internal/filesystem/namespace"
	"sitefs/internal/storage/record"
)

// FileVersion is a version in the history of a path.
type FileVersion struct {
	Version
	// RestoreTime selects the version in FindFileVersion. It is GetListedTime, rounded up to a millisecond if that
	// cannot select another version.
	RestoreTime time.Time
	// HasFormerName means that it was saved before the file was renamed or moved to the path.
	HasFormerName bool
	IsPending     bool
}

// ListFileVersions returns the readable saves and deletes of the files that have had the path of child,
// with their versions under earlier names, newest first.
func (r *Reader) ListFileVersions(ctx context.Context, child *Child) ([]FileVersion, error) {
	return r.listFileVersions(ctx, child, time.Time{})
}

// listFileVersions may omit the versions that were replaced before since.
func (r *Reader) listFileVersions(ctx context.Context, child *Child, since time.Time) (versions []FileVersion, err error) {
	isListed := map[identity]bool{}
	add := func(added []Version, hasFormerName bool) {
		for _, version := range added {
			if id := newIdentity(version.Version); !isListed[id] {
				isListed[id], versions = true, append(versions, FileVersion{Version: version, HasFormerName: hasFormerName})
			}
		}
	}
	for _, file := range child.Files {
		timeline, err := r.readTimeline(ctx, file, since, false)
		if err != nil {
			return nil, err
		}
		if file.isFormerName {
			add(listSavesOfFile(timeline.Versions), true)
			continue
		}
		add(slices.DeleteFunc(timeline.Versions, func(version Version) bool {
			return file.Parent.HasLeftPath && !file.Parent.endsAfter(version.Time)
		}), false)
	}
	for index, followedCount := 0, 0; index < len(versions) && followedCount < maxFollowedNameCount; index++ {
		if arrival := versions[index].Version; ContinuesHistory(arrival.Version) && arrival.Time.After(since) {
			former, err := r.listFormerVersions(ctx, child, arrival, since)
			if err != nil {
				return nil, err
			}
			add(former, true)
			followedCount++
		}
	}
	versions = slices.DeleteFunc(versions, func(version FileVersion) bool { return version.IsExpired })
	slices.SortStableFunc(versions, func(a, b FileVersion) int { return b.Time.Compare(a.Time) })
	assignRestoreTimes(versions)
	return versions, nil
}

// AddPendingVersions returns the unstored saves and deletes in queue, newest first, followed by stored.
func AddPendingVersions(stored []FileVersion, queue []*record.Change) []FileVersion {
	versions, indexes := slices.Clone(stored), map[uint64]int{}
	slices.Reverse(versions)
	for index, version := range versions {
		indexes[version.SaveId] = index
	}
	for _, change := range queue {
		file := change.GetFile()
		if _, isListed := indexes[file.Version.SaveId]; isListed || file.IsMetadataOnly {
			continue
		}
		if index, isListed := indexes[file.BaseSaveId]; isListed && namespace.IsRetainedHandoff(versions[index].Version.Version, file.Version) {
			versions[index].IsRetained = true
		}
		if index, isListed := indexes[file.Version.PossiblyOverwrittenSaveId]; isListed {
			versions[index].IsPossiblyOverwritten = true
		}
		indexes[file.Version.SaveId] = len(versions)
		versions = append(versions, FileVersion{Version: newVersion(file.DirectoryId, file.Version), IsPending: true})
	}
	slices.Reverse(versions)
	assignRestoreTimes(versions)
	return versions
}

func assignRestoreTimes(versions []FileVersion) {
	for index := range versions {
		version := &versions[index]
		version.RestoreTime = roundUp(version.Time, time.Millisecond)
		selectsNewerVersion := index > 0 && !version.RestoreTime.Before(versions[index-1].Time)
		if listedTime := version.GetListedTime(); selectsNewerVersion || !listedTime.Equal(version.Time) {
			version.RestoreTime = listedTime
		}
	}
}

// GetListedTime returns when the user saved v. That precedes v.Time if v got its name through a race.
func (v FileVersion) GetListedTime() time.Time {
	if isDatedCopy := v.ConflictOf != "" && v.ShownTime != 0 && v.User != ""; isDatedCopy || v.AcceptTime != 0 {
		return time.Unix(0, namespace.GetAcceptTime(v.Version.Version))
	}
	return v.Time
}

// findListedIndex returns the index of the newest of versions that is listed with instant, or -1.
func findListedIndex(versions []FileVersion, instant time.Time) int {
	return slices.IndexFunc(versions, func(version FileVersion) bool {
		return version.RestoreTime.Equal(instant) || version.Time.Equal(instant)
	})
}

// HasListedTime reports whether FindFileVersion selects a version of child because it is listed with instant.
func (r *Reader) HasListedTime(ctx context.Context, child *Child, instant time.Time) (bool, error) {
	versions, err := r.listFileVersions(ctx, child, instant)
	return err == nil && findListedIndex(versions, instant) >= 0, err
}

// FindFileVersion returns the version of the file at the path of child that is listed with instant, or else
// the one that it had then, under any name. The result is the zero value if there was no such file.
func (r *Reader) FindFileVersion(ctx context.Context, parent *Directory, child *Child, instant time.Time) (Version, error) {
	own, ownErr := r.FindVersion(ctx, child.GetEntry(parent), instant)
	if ownErr != nil && !errors.Is(ownErr, ErrExpired) {
		return own, ownErr
	}
	versions, err := r.listFileVersions(ctx, child, instant)
	if err != nil {
		return Version{}, err
	}
	if index := findListedIndex(versions, instant); index >= 0 {
		return versions[index].Version, nil
	}
	index := slices.IndexFunc(versions, func(version FileVersion) bool { return !version.Time.After(instant) })
	if index < 0 {
		return own, ownErr
	}
	found := versions[index]
	if hadNoFile := ownErr == nil && !namespace.IsLive(own.Version); hadNoFile && found.HasFormerName {
		// The list omits expired versions, so only the timeline tells whether found was still current.
		timeline, err := r.readFormerTimeline(ctx, child, found.getKey(), instant)
		if err != nil {
			return Version{}, err
		}
		return timeline.Find(instant)
	}
	return own, ownErr
}

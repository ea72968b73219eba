package history

import (
	"context"
	"slices"
	"time"

	"sitefs/internal/filesystem/namespace"
	"sitefs/internal/filesystem/vfs"
	"sitefs/internal/platform"
	"sitefs/internal/replication/replica"
	"sitefs/internal/storage/record"
)

// This file implements what SMB clients see as Previous Versions.

const (
	// maxFileTimeCount bounds the times that a file offers, for retained and for other versions.
	maxFileTimeCount = 250
	// maxChangeTimeCount bounds those of a directory, for the last changes and for the starts of deletions.
	maxChangeTimeCount = 32
	// The search of a subtree for changes ends once it has passed both minVisitedNameCount and searchTimeout.
	minVisitedNameCount = 50_000
	searchTimeout       = 3 * time.Second
	// maxSearchCount bounds the searches that run at once. One that waits for searchTimeout is skipped.
	maxSearchCount = 2
	// deletionInterval separates two deletions, each of which may remove any number of files.
	deletionInterval = time.Minute

	requestTimeout      = 20 * time.Second
	parallelLookupCount = 256
)

// timeSeries is the last count multiples of interval.
type timeSeries struct {
	interval time.Duration
	count    int
}

const day = 24 * time.Hour

var (
	// Every directory offers regularTimes.
	regularTimes = []timeSeries{{time.Hour, 24}, {day, 30}}
	// fallbackTimes replace the changes that an incomplete search has missed, for as long as versions are retained.
	fallbackTimes = []timeSeries{{time.Minute, 60}, {10 * time.Minute, 72}, {7 * day, 58}}
)

// ListVersionTimes implements vfs.History. It returns a whole second for each past version of a file.
// For a directory it returns the moments before the last changes beneath it, and regular times.
func (r *Reader) ListVersionTimes(ctx context.Context, path string) (times []time.Time, err error) {
	components, err := r.ResolvePath(path)
	if err != nil {
		return nil, err
	}
	if child := components[len(components)-1]; child.Directories.GetLive() != nil || len(child.Files) == 0 {
		times, err = r.listDirectoryTimes(ctx, path, child.Directories)
	} else {
		times, err = r.listFileTimes(ctx, components[len(components)-2].Directories, child)
	}
	return sortTimes(times), err
}

func sortTimes(times []time.Time) []time.Time {
	slices.SortFunc(times, func(a, b time.Time) int { return b.Compare(a) })
	return slices.CompactFunc(times, time.Time.Equal)
}

func (r *Reader) listFileTimes(ctx context.Context, parents Lineage, child *Child) (times []time.Time, err error) {
	ctx, cancel := r.config.Runtime.WithTimeout(ctx, requestTimeout)
	defer cancel()
	versions, err := r.ListFileVersions(ctx, child)
	current := child.GetEntry(parents.GetLive()).GetVersion()
	countByRetention := map[bool]int{}
	for _, version := range versions {
		isPastSave := !version.IsTombstone && version.SaveId != current.GetSaveId()
		if isPastSave && !version.SnapshotTime.IsZero() && countByRetention[version.IsRetained] < maxFileTimeCount {
			countByRetention[version.IsRetained]++
			times = append(times, version.SnapshotTime)
		}
	}
	return times, err
}

func (r *Reader) listDirectoryTimes(ctx context.Context, path string, lineage Lineage) (times []time.Time, err error) {
	changeTimes, deletionTimes, isComplete, err := r.listChangeTimes(ctx, lineage)
	if err != nil {
		return nil, err
	}
	for index, instant := range deletionTimes {
		isStart := index == len(deletionTimes)-1 || instant.Sub(deletionTimes[index+1]) > deletionInterval
		if isStart && len(times) < maxChangeTimeCount {
			times = append(times, instant)
		}
	}
	times = append(times, changeTimes[:min(len(changeTimes), maxChangeTimeCount)]...)
	offered, now := regularTimes, r.config.Runtime.Now()
	if !isComplete {
		r.config.Logger.Info("the search for changes is incomplete; Previous Versions offers regular times", "path", path)
		offered = slices.Concat(regularTimes, fallbackTimes)
	}
	for _, series := range offered {
		for count := range time.Duration(series.count) {
			times = append(times, now.Truncate(series.interval).Add(-count*series.interval))
		}
	}
	return slices.DeleteFunc(times, func(instant time.Time) bool {
		directory := lineage.GetAt(instant)
		return directory == nil || directory.WasCreatedAfter(instant)
	}), nil
}

// listChangeTimes returns, newest first, the whole seconds before the last change of each name in a subtree,
// which it searches breadth first. deletionTimes are those of the deletes and directory moves among them.
func (r *Reader) listChangeTimes(ctx context.Context, root Lineage) (changeTimes, deletionTimes []time.Time, isComplete bool, err error) {
	ctx, cancel := r.config.Runtime.WithTimeout(ctx, searchTimeout)
	defer cancel()
	if r.searchPermits.Acquire(ctx) != nil {
		return nil, nil, false, nil
	}
	defer r.searchPermits.Release()
	addChange := func(changeTime int64, isDeletion bool) {
		second := time.Unix(0, changeTime-1).Truncate(time.Second)
		if changeTimes = append(changeTimes, second); isDeletion {
			deletionTimes = append(deletionTimes, second)
		}
	}
	deadline := r.config.Runtime.Now().Add(searchTimeout)
	for queue, visitedCount := []Lineage{root}, 0; len(queue) > 0; queue = queue[1:] {
		if visitedCount >= minVisitedNameCount && r.config.Runtime.Now().After(deadline) {
			return sortTimes(changeTimes), sortTimes(deletionTimes), false, nil
		}
		children, err := r.ListChildren(queue[0])
		if err != nil {
			return nil, nil, false, err
		}
		visitedCount += len(children)
		for _, child := range children {
			for _, file := range child.Files {
				if !isSaveStep(file.Version) && file.Parent.endsAfter(time.Unix(0, file.Version.SaveTime)) {
					addChange(getShownTime(file.Version).UnixNano(), file.Version.IsTombstone)
				}
			}
			for _, directory := range child.Directories {
				if !directory.IsLive() {
					addChange(directory.endTime, true)
				}
			}
			if len(child.Directories) > 0 {
				queue = append(queue, child.Directories)
			}
		}
	}
	return sortTimes(changeTimes), sortTimes(deletionTimes), true, nil
}

// openSnapshot completes h with what its path held at asOf.
func (r *Reader) openSnapshot(ctx context.Context, h *handle, asOf time.Time) error {
	components, err := r.ResolvePath(h.path)
	if err != nil {
		return err
	}
	var ancestors []*record.Directory
	var parent *Directory
	for _, component := range components[:len(components)-1] {
		if parent = component.Directories.GetChildAt(parent, asOf); parent == nil {
			return vfs.ErrNotFound
		}
		ancestors = append(ancestors, parent.Directory)
	}
	child := components[len(components)-1]
	version, directory, err := r.findSnapshotNode(ctx, parent, child, asOf)
	if err == nil && version.Version == nil && directory == nil {
		version, err = r.findFormerSnapshot(ctx, child, asOf)
	}
	switch {
	case err != nil:
		return err
	case version.Version != nil:
		return r.openVersion(ctx, h, version, ancestors)
	case directory == nil || directory.isFromOtherPath():
		return vfs.ErrNotFound
	}
	h.list = func(ctx context.Context) ([]vfs.Info, error) { return r.listSnapshot(ctx, directory, asOf) }
	h.node = replica.Node{Directory: namespace.CopyDirectory(directory.Directory)}
	if directory.HasLeftPath {
		h.node.Directory.Streams = nil // They are the current ones, which belong to another path.
	}
	h.info = vfs.DescribeNode(h.node)
	// Explorer shows one previous version for each distinct write time.
	h.info.WriteTime = namespace.ConvertToFileTime(asOf.UnixNano())
	if h.currentDescriptors, err = r.ListDirectoryLimits(directory.Id); err == nil {
		h.info.SecurityDescriptor = h.currentDescriptors[0]
	}
	return err
}

// findSnapshotNode returns the live file or the directory of child at asOf, or neither. parent is nil for the root.
func (r *Reader) findSnapshotNode(ctx context.Context, parent *Directory, child *Child, asOf time.Time) (Version, *Directory, error) {
	timeline, err := r.ReadTimeline(ctx, child.GetEntry(parent), asOf)
	if err != nil {
		return Version{}, nil, err
	}
	if version := timeline.FindSnapshot(asOf); version.Version != nil {
		return version, nil, nil
	}
	return Version{}, child.Directories.GetChildAt(parent, asOf), nil
}

// findFormerSnapshot returns the version that listFileTimes offers for asOf, when the path held no file.
func (r *Reader) findFormerSnapshot(ctx context.Context, child *Child, asOf time.Time) (Version, error) {
	versions, err := r.listFileVersions(ctx, child, asOf)
	index := slices.IndexFunc(versions, func(version FileVersion) bool {
		return version.SnapshotTime.Equal(asOf) || !version.Time.After(asOf)
	})
	if err != nil || index < 0 || !versions[index].HasFormerName {
		return Version{}, err
	}
	timeline, err := r.readFormerTimeline(ctx, child, versions[index].getKey(), asOf)
	return timeline.FindSnapshot(asOf), err
}

// listSnapshot returns the files and subdirectories of directory at asOf.
func (r *Reader) listSnapshot(ctx context.Context, directory *Directory, asOf time.Time) ([]vfs.Info, error) {
	children, err := r.ListChildren(Lineage{directory})
	if err != nil {
		return nil, err
	}
	infos := make([]vfs.Info, len(children))
	err = platform.ForEach(ctx, r.config.Runtime, len(children), parallelLookupCount, func(ctx context.Context, index int) error {
		if children[index].IsDisposable() {
			return nil
		}
		version, subdirectory, err := r.findSnapshotNode(ctx, directory, children[index], asOf)
		if version.Version != nil {
			infos[index] = vfs.DescribeNode(replica.Node{Version: version.Version})
		} else if subdirectory != nil && !subdirectory.WasCreatedAfter(asOf) && !subdirectory.ArrivedAfter(asOf) {
			infos[index] = vfs.DescribeNode(replica.Node{Directory: subdirectory.Directory})
		}
		return err
	})
	return slices.DeleteFunc(infos, func(info vfs.Info) bool { return info.Name == "" }), err
}

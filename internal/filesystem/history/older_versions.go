package history

import (
	"context"
	"slices"
	"time"

	"sitefs/internal/filesystem/namespace"
	"sitefs/internal/replication/retention"
)

// olderDirectoryName is a subdirectory in the versions of a file whose listing omits some. It lists the next
// recentObjectCount in full, and may have such a subdirectory itself.
const olderDirectoryName = "older"

// versionPage is the listing of one directory with the versions of a file.
type versionPage struct {
	// child has, after the first page, the last entries that the previous page listed in full.
	child    *Child
	versions []FileVersion
	// next is the child of the next page, or nil.
	next *Child
	// nextSaveIDs are the saves in the objects of the entries of next.
	nextSaveIDs []uint64
}

// readVersionPage returns the page that is pageIndex subdirectories deep, or nil if there is none.
func (r *Reader) readVersionPage(ctx context.Context, child *Child, pageIndex int) (_ *versionPage, err error) {
	page, listedSaveIDs := &versionPage{child: child}, []uint64(nil)
	for ; ; pageIndex-- {
		if page.versions, err = r.ListFileVersions(ctx, page.child); err != nil {
			return nil, err
		}
		if err := r.findNextPage(ctx, page); err != nil || pageIndex > 0 && page.next == nil {
			return nil, err
		}
		if pageIndex == 0 {
			break
		}
		page, listedSaveIDs = &versionPage{child: page.next}, page.nextSaveIDs
	}
	// A timeline takes its first object for the current one, so only the previous page knows whether that has expired.
	page.versions = slices.DeleteFunc(page.versions, func(version FileVersion) bool { return slices.Contains(listedSaveIDs, version.SaveId) })
	return page, nil
}

func (r *Reader) findNextPage(ctx context.Context, page *versionPage) error {
	for _, file := range page.child.Files {
		var saves []Version
		if file.isFormerName {
			timeline, err := r.readTimeline(ctx, file, time.Time{}, false)
			if err != nil {
				return err
			}
			saves = listSavesOfFile(timeline.Versions)
		}
		if err := r.addOmittedObjects(ctx, page, file, saves); err != nil {
			return err
		}
	}
	followedCount := 0
	for _, arrival := range page.versions {
		if !ContinuesHistory(arrival.Version.Version) || followedCount == maxFollowedNameCount {
			continue
		}
		followedCount++
		saves, err := r.listFormerVersions(ctx, page.child, arrival.Version, time.Time{})
		if err != nil {
			return err
		}
		entry, err := r.config.Index.GetEntry(namespace.GetNameKey(arrival.MovedFrom))
		if err == nil && len(saves) > 0 {
			err = r.addOmittedObjects(ctx, page, File{Entry: entry, isFormerName: true}, saves)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// addOmittedObjects continues file on the next page if its list omits objects. Under a former name, only saves are its own.
func (r *Reader) addOmittedObjects(ctx context.Context, page *versionPage, file File, saves []Version) error {
	collection, err := r.config.Index.GetCollection()
	if err != nil {
		return err
	}
	list, err := r.getObjects(ctx, file.newQuery(collection, time.Time{}))
	if err != nil || !list.isLong() {
		return err
	}
	objects, hasAllObjects := list.objects[recentObjectCount-1:], list.hasAllObjects
	if file.isFormerName {
		isOwn := map[uint64]bool{}
		for _, save := range saves {
			isOwn[save.SaveId] = true
		}
		hasAllObjects = hasAllObjects || !isOwn[list.getOldest().Header.Head.SaveId]
		objects = slices.DeleteFunc(slices.Clone(objects), func(object listedObject) bool { return !isOwn[object.Header.Head.SaveId] })
	}
	if len(objects) == 0 || hasAllObjects && !slices.ContainsFunc(objects, func(object listedObject) bool { return object.isSuccessorOmitted }) {
		return nil
	}
	last := objects[0]
	if page.next == nil {
		page.next = &Child{FoldedName: page.child.FoldedName}
	}
	file.Entry, file.isPastEntry = namespace.NewEntry(last.Header, last.ETag, last.VersionID), true
	page.next.Files = append(page.next.Files, file)
	for _, version := range retention.ListVersions(last.Header) {
		page.nextSaveIDs = append(page.nextSaveIDs, version.SaveId)
	}
	return nil
}

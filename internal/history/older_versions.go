package history

import (
	"context"
	"slices"
	"time"

	"sitefs/internal/namespace"
	"sitefs/internal/retention"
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
func (r *Reader) readVersionPage(ctx context.Context, child *Child, pageIndex int) (*versionPage, error) {
	page, listedSaveIDs := &versionPage{child: child}, []uint64(nil)
	for ; ; pageIndex-- {
		if err := r.findNextPage(ctx, page); err != nil || pageIndex > 0 && page.next == nil {
			return nil, err
		}
		if pageIndex == 0 {
			break
		}
		page, listedSaveIDs = &versionPage{child: page.next}, page.nextSaveIDs
	}
	versions, err := r.ListFileVersions(ctx, page.child)
	// A timeline takes its first object for the current one, so only the previous page knows whether that has expired.
	page.versions = slices.DeleteFunc(versions, func(version FileVersion) bool { return slices.Contains(listedSaveIDs, version.SaveId) })
	return page, err
}

func (r *Reader) findNextPage(ctx context.Context, page *versionPage) error {
	collection, err := r.config.Index.GetCollection()
	if err != nil {
		return err
	}
	for _, file := range page.child.Files {
		list, err := r.getObjects(ctx, file.newQuery(collection, time.Time{}))
		if err != nil {
			return err
		}
		if list.hasAllObjects && !slices.ContainsFunc(list.objects, func(object listedObject) bool { return object.isSuccessorOmitted }) || !list.isLong() {
			continue
		}
		last := list.objects[recentObjectCount-1]
		if page.next == nil {
			page.next = &Child{FoldedName: page.child.FoldedName}
		}
		page.next.Files = append(page.next.Files, File{Entry: namespace.NewEntry(last.Header, last.ETag, last.VersionID), Parent: file.Parent, isPastEntry: true})
		for _, version := range retention.ListVersions(last.Header) {
			page.nextSaveIDs = append(page.nextSaveIDs, version.SaveId)
		}
	}
	return nil
}

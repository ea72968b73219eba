package history

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"hash/fnv"
	"path"
	"slices"
	"strings"
	"time"

	"sitefs/internal/filesystem/namespace"
	"sitefs/internal/filesystem/vfs"
	"sitefs/internal/replication/replica"
	"sitefs/internal/storage/record"
)

// This file implements vfs.VersionsDirectoryName, for clients that have no Previous Versions. In each directory
// it holds a subdirectory for every name that has a history there. That of a file holds its past versions, and
// that of a directory continues in the same way.

// openVersionsPath completes h, whose path contains vfs.VersionsDirectoryName.
func (r *Reader) openVersionsPath(ctx context.Context, h *handle) error {
	directory, rest, isFound := vfs.CutVersionsPath(h.path)
	if !isFound {
		return vfs.ErrNotFound
	}
	components, err := r.ResolvePath(path.Join(directory, rest))
	if err != nil {
		return err
	}
	last := components[len(components)-1]
	if omitOtherPaths(last).Exists() {
		return r.openNameDirectory(ctx, h, last, 0)
	}
	// The path continues from a file with any number of olderDirectoryName, and then perhaps a version.
	fileIndex := len(components) - 2
	for fileIndex > 0 && !omitOtherPaths(components[fileIndex]).Exists() && isOlderDirectory(components[fileIndex]) {
		fileIndex--
	}
	child, pageIndex := components[fileIndex], len(components)-2-fileIndex
	page, err := r.readVersionPage(ctx, child, pageIndex)
	switch {
	case page == nil || err != nil:
		return cmp.Or(err, vfs.ErrNotFound)
	case isOlderDirectory(last) && page.next != nil:
		return r.openNameDirectory(ctx, h, child, pageIndex+1)
	}
	versions := page.versions
	for index, name := range nameVersions(child, versions) {
		if namespace.FoldName(name) == last.FoldedName {
			ancestors, err := r.ListAncestors(versions[index].DirectoryID)
			if err == nil {
				err = r.openVersion(ctx, h, versions[index].Version, ancestors)
			}
			h.info.Name, h.info.FileID = name, deriveFileID(h.path)
			return err
		}
	}
	return vfs.ErrNotFound
}

func isOlderDirectory(child *Child) bool {
	return child.FoldedName == namespace.FoldName(olderDirectoryName)
}

// omitOtherPaths removes the directories that never had the path of child, and returns child.
func omitOtherPaths(child *Child) *Child {
	child.Directories = slices.DeleteFunc(child.Directories, (*Directory).isFromOtherPath)
	return child
}

// nameVersions returns a distinct file name for each past save in versions, and "" for the others.
func nameVersions(child *Child, versions []FileVersion) []string {
	names, counts := make([]string, len(versions)), map[string]int{}
	isCurrent := func(version FileVersion) bool {
		return child.Files[0].Parent.IsLive() && version.SaveId == child.Files[0].Version.SaveId
	}
	versions, isRepeated := mergeRenames(versions, isCurrent)
	for index, version := range slices.Backward(versions) {
		if version.IsTombstone || isRepeated[index] || isCurrent(version) {
			continue
		}
		user := strings.Map(func(character rune) rune {
			if namespace.IsIllegalCharacter(character) {
				return '_'
			}
			return character
		}, namespace.GetAuthor(version.Version.Version).User)
		label := strings.TrimSpace(fmt.Sprintf("%s %.64s", version.Time.UTC().Format("2006-01-02 15h04m05s UTC"), user))
		if counts[namespace.FoldName(label)]++; counts[namespace.FoldName(label)] > 1 {
			label += fmt.Sprint(" ", counts[namespace.FoldName(label)])
		}
		if version.IsPossiblyOverwritten {
			label += ", possibly overwritten"
		}
		names[index] = namespace.InsertSuffix(version.Name, " ("+label+")")
	}
	return names
}

// mergeRenames marks each save in versions, newest first, that a rename in its directory has repeated with the same descriptor,
// and gives that rename the time of the save. The rename is the one to keep: its successors are among the save's, so whoever
// may read the save may read it. The current version is not listed, so it cannot stand for a save.
func mergeRenames(versions []FileVersion, isCurrent func(FileVersion) bool) (merged []FileVersion, isRepeated []bool) {
	merged, isRepeated = slices.Clone(versions), make([]bool, len(versions))
	saveIndex := -1
	for index, version := range slices.Backward(versions) {
		if version.IsTombstone || isCurrent(version) {
			continue
		}
		if saveIndex >= 0 && repeatsSave(version.Version, merged[saveIndex].Version) {
			isRepeated[saveIndex], merged[index].Time = true, merged[saveIndex].Time
			merged[index].IsPossiblyOverwritten = version.IsPossiblyOverwritten || merged[saveIndex].IsPossiblyOverwritten
		}
		saveIndex = index
	}
	return merged, isRepeated
}

func repeatsSave(rename, save Version) bool {
	isFromSaveName := ContinuesHistory(rename.Version) && namespace.GetNameKey(rename.MovedFrom) == save.getKey() && rename.DirectoryID == save.DirectoryID
	return isFromSaveName && namespace.HaveSameContent(rename.Version, save.Version) &&
		bytes.Equal(rename.Metadata.GetSecurityDescriptor(), save.Metadata.GetSecurityDescriptor())
}

// deriveFileID keeps clients that cache by file ID from taking one version for another.
func deriveFileID(virtualPath string) uint64 {
	hash := fnv.New64a()
	_, _ = hash.Write([]byte(namespace.FoldName(virtualPath)))
	return hash.Sum64() | 1<<32
}

func (r *Reader) describeNameDirectory(virtualPath string) vfs.Info {
	// The current time makes clients list the directory again.
	now := namespace.ConvertToFileTime(r.config.Runtime.Now().UnixNano())
	return vfs.Info{
		Name: path.Base(virtualPath), FileID: deriveFileID(virtualPath), IsDirectory: true,
		CreationTime: namespace.ConvertToFileTime(0), AccessTime: now, WriteTime: now, ChangeTime: now,
	}
}

// openNameDirectory needs access to everything that its listing reveals.
func (r *Reader) openNameDirectory(ctx context.Context, h *handle, child *Child, pageIndex int) (err error) {
	var successors []Successor
	for _, file := range child.Files {
		head := newVersion(file.DirectoryId, file.Version)
		if namespace.GetLastLive(file.Version) == nil {
			head.Time = time.Time{} // A collector has stripped the tombstone, so only older objects have an ACL.
		}
		added, err := r.ListSuccessors(ctx, head)
		if err != nil {
			return err
		}
		successors = append(successors, added...)
	}
	if h.currentDescriptors, err = r.listAccessLimits(successors); err != nil {
		return err
	}
	for _, directory := range child.Directories {
		descriptors, err := r.ListDirectoryLimits(directory.Id)
		if err != nil {
			return err
		}
		h.currentDescriptors = append(h.currentDescriptors, descriptors...)
	}
	h.info = r.describeNameDirectory(h.path)
	h.list = func(ctx context.Context) ([]vfs.Info, error) {
		return r.listNameDirectory(ctx, h.path, child, pageIndex)
	}
	return nil
}

func (r *Reader) listNameDirectory(ctx context.Context, virtualPath string, child *Child, pageIndex int) (infos []vfs.Info, err error) {
	page, err := r.readVersionPage(ctx, child, pageIndex)
	if page == nil || err != nil {
		return nil, err
	}
	versions := page.versions
	for index, name := range nameVersions(child, versions) {
		if name != "" {
			info := vfs.DescribeNode(replica.Node{Version: versions[index].Version.Version})
			info.Name, info.FileID = name, deriveFileID(path.Join(virtualPath, name))
			infos = append(infos, info)
		}
	}
	if page.next != nil {
		infos = append(infos, r.describeNameDirectory(path.Join(virtualPath, olderDirectoryName)))
	}
	children, err := r.ListChildren(page.child.Directories)
	for _, child := range children {
		if name := getListedName(omitOtherPaths(child)); name != "" {
			infos = append(infos, r.describeNameDirectory(path.Join(virtualPath, name)))
		}
	}
	return infos, err
}

// getListedName returns "" for a name that has held only lock files, or temporary files that were renamed by their author.
func getListedName(child *Child) string {
	if len(child.Directories) > 0 {
		return child.Directories[0].Name
	}
	for _, file := range child.Files {
		creationTime := namespace.ConvertFromFileTime(namespace.GetLastLive(file.Version).GetMetadata().GetCreationTime())
		isFromOtherPath := file.Parent.HasLeftPath && !file.Parent.endsAfter(creationTime)
		isFence := file.Version.SaveTime == 0
		if !isFromOtherPath && !isFence && !isSaveStep(file.Version) {
			return file.Version.Name
		}
	}
	return ""
}

func isSaveStep(version *record.Version) bool {
	isRenamedTemporary := version.IsRenamed && namespace.IsTemporary(version.Name) && version.User == version.Replaced.GetUser()
	return isRenamedTemporary || namespace.IsDisposable(version.Name, version)
}

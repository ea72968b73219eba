package scale

import (
	"context"
	"fmt"
	"maps"
	"path"
	"slices"
	"sync"
	"time"

	"github.com/cloudsoda/go-smb2"

	"sitefs/testbed/smbclient"
	"sitefs/testbed/workload"
)

const (
	statusDirectoryNotEmpty uint32 = 0xC0000101
	// recentArrivalWindow is the time within which a delete keeps content that its client has not read.
	recentArrivalWindow = 30 * time.Second
)

// deleteEditedTree deletes the files that the tree held at the start, and then the directories that are empty.
func (t *treeRun) deleteEditedTree(ctx context.Context) error {
	root, paths := formatTreePath(t.renameCount), slices.Sorted(maps.Keys(t.expected))
	var deletedAt sync.Map
	removePath := func(filePath string, ctx context.Context, client *smbclient.Client) error {
		err := client.Run(ctx, operationTimeout, func(share *smb2.Share) error { return share.Remove(path.Join(root, filePath)) })
		if err == nil {
			deletedAt.Store(filePath, time.Now())
		} else if !smbclient.IsNotFound(err) && !smbclient.HasStatus(err, statusDirectoryNotEmpty) {
			return err
		}
		return nil
	}
	var start time.Time
	edits, err := t.runWithEditors(ctx, false, func(ctx context.Context, waitForEdits func()) error {
		waitForEdits()
		start = time.Now()
		if err := visitItems(ctx, t.deployment, ownerSite, treeClientCount, paths[:len(paths)/2], removePath); err != nil {
			return err
		}
		if err := t.restartOwner(ctx, waitForEdits); err != nil {
			return err
		}
		if err := visitItems(ctx, t.deployment, ownerSite, treeClientCount, paths[len(paths)/2:], removePath); err != nil {
			return err
		}
		directories := slices.Clone(t.directories)
		slices.Reverse(directories)
		err := visitItems(ctx, t.deployment, ownerSite, 1, directories, removePath)
		t.report.add("delete: acknowledged, restart included", time.Since(start).Seconds(), "s")
		return err
	})
	if err != nil {
		return err
	}
	// A connected site's save that the owner deleted long after its arrival was deleted on purpose.
	edits = slices.DeleteFunc(edits, func(edit treeEdit) bool {
		at, isDeleted := deletedAt.Load(edit.path)
		return isDeleted && edit.siteIndex != partitionedTreeSite && at.(time.Time).Sub(edit.startedAt) > recentArrivalWindow
	})
	return t.checkSurvivors(ctx, start, edits)
}

// checkSurvivors waits until all sites list the same files, with every one of edits in its
// directory, under its name or as a conflict copy, and no file that was only copied in.
func (t *treeRun) checkSurvivors(ctx context.Context, start time.Time, edits []treeEdit) error {
	var survivors map[string]int64
	err := workload.WaitUntil(ctx, convergenceTimeout, func() (err error) {
		if survivors, err = t.listCommonFiles(ctx); err != nil {
			return err
		}
		for _, filePath := range t.paths {
			if _, exists := survivors[filePath]; exists && !t.isReserved[filePath] {
				return fmt.Errorf("%s is listed, expected it to be deleted", filePath)
			}
		}
		return nil
	})
	if err != nil {
		return err
	}
	t.report.add("delete: applied at every site", time.Since(start).Seconds(), "s")
	for siteIndex := range treeSiteCount {
		err := workload.WaitUntil(ctx, 2*workload.VisibilityTimeout, func() (err error) {
			if survivors, err = t.listCommonFiles(ctx); err != nil {
				return err
			}
			return t.findEdits(ctx, siteIndex, slices.Collect(maps.Keys(survivors)), edits)
		})
		if err != nil {
			return err
		}
	}
	t.report.add("delete: files left", float64(len(survivors)), "files")
	t.report.add("delete: saves read inside the tree at every site", float64(len(edits)), "files")
	return nil
}

// listCommonFiles returns the sizes of the tree's files, or an error if two sites differ.
func (t *treeRun) listCommonFiles(ctx context.Context) (common map[string]int64, err error) {
	for siteIndex, client := range t.clients {
		sizes := map[string]int64{}
		renameCount, err := readRenameCount(ctx, client)
		if err == nil {
			err = listSizes(ctx, client, formatTreePath(renameCount), ".", sizes)
		}
		if err != nil {
			return nil, err
		}
		if renameCount != t.renameCount || siteIndex > 0 && !maps.Equal(sizes, common) {
			return nil, fmt.Errorf("site %d lists %d files after rename %d, expected the %d of site 1 after rename %d", siteIndex+1, len(sizes), renameCount, len(common), t.renameCount)
		}
		common = sizes
	}
	return common, nil
}

func (t *treeRun) findEdits(ctx context.Context, siteIndex int, paths []string, edits []treeEdit) error {
	var directoryByVersion sync.Map
	err := visitItems(ctx, t.deployment, siteIndex, 128, paths, func(filePath string, ctx context.Context, client *smbclient.Client) error {
		version, err := workload.ReadVersion(ctx, client, path.Join(formatTreePath(t.renameCount), filePath))
		directoryByVersion.Store(version, path.Dir(filePath))
		return err
	})
	for _, edit := range edits {
		if directory, _ := directoryByVersion.Load(edit.version); err == nil && directory != path.Dir(edit.path) {
			err = fmt.Errorf("site %d does not hold the save of %s at site %d in its directory", siteIndex+1, edit.path, edit.siteIndex+1)
		}
	}
	return err
}

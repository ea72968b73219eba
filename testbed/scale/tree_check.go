package scale

import (
	"context"
	"fmt"
	"maps"
	"path"
	"slices"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"sitefs/testbed/smbclient"
	"sitefs/testbed/workload"
)

const (
	convergenceTimeout = 10 * time.Minute
	observeInterval    = 20 * time.Millisecond
)

// readRenameCount returns the number of renames that a site shows. It fails unless the tree has exactly one name.
func readRenameCount(ctx context.Context, client *smbclient.Client) (renameCount int, err error) {
	entries, err := workload.List(ctx, client, treeParent)
	if err != nil {
		return 0, err
	}
	var names []string
	for _, entry := range entries {
		names = append(names, entry.Name())
	}
	if len(names) != 1 {
		return 0, fmt.Errorf("%s lists %q, expected one name", treeParent, names)
	}
	_, err = fmt.Sscanf(names[0], "tower%d", &renameCount)
	if err == nil && path.Join(treeParent, names[0]) != formatTreePath(renameCount) {
		err = fmt.Errorf("%s lists %q, expected a name that the tree was given", treeParent, names[0])
	}
	return renameCount, err
}

// listSizes adds every file under directory to sizes, by its path relative to root.
func listSizes(ctx context.Context, client *smbclient.Client, root, directory string, sizes map[string]int64) error {
	entries, err := workload.List(ctx, client, path.Join(root, directory))
	for _, entry := range entries {
		if entryPath := path.Join(directory, entry.Name()); !entry.IsDir() {
			sizes[entryPath] = entry.Size()
		} else if err := listSizes(ctx, client, root, entryPath, sizes); err != nil {
			return err
		}
	}
	return err
}

// waitForExpectedTree waits until every site lists exactly the expected files. No editor may be running.
func (t *treeRun) waitForExpectedTree(ctx context.Context) error {
	sites, ctx := errgroup.WithContext(ctx)
	for siteIndex, client := range t.clients {
		sites.Go(func() error {
			return workload.WaitUntil(ctx, convergenceTimeout, func() error {
				sizes := map[string]int64{}
				if err := listSizes(ctx, client, formatTreePath(t.renameCount), ".", sizes); err != nil {
					return err
				}
				var differences []string
				for filePath, version := range t.expected {
					if size, exists := sizes[filePath]; !exists || size != version.SizeBytes {
						differences = append(differences, filePath)
					}
					delete(sizes, filePath)
				}
				if len(differences) > 0 || len(sizes) > 0 {
					return fmt.Errorf("site %d lacks or has another size for %d expected files (%.500s), and lists %d unexpected ones (%.500s)",
						siteIndex+1, len(differences), strings.Join(differences, ", "), len(sizes), strings.Join(slices.Sorted(maps.Keys(sizes)), ", "))
				}
				return nil
			})
		})
	}
	return sites.Wait()
}

// verifyFiles compares every byte of those of paths that should exist.
func (t *treeRun) verifyFiles(ctx context.Context, siteIndex int, paths []string) error {
	return visitItems(ctx, t.deployment, siteIndex, 128, paths, func(filePath string, ctx context.Context, client *smbclient.Client) error {
		expected, exists := t.expected[filePath]
		if !exists {
			return nil
		}
		version, err := workload.ReadVersion(ctx, client, path.Join(formatTreePath(t.renameCount), filePath))
		if err == nil && version != expected {
			err = fmt.Errorf("%s at site %d has version %v, expected %v", filePath, siteIndex+1, version, expected)
		}
		return err
	})
}

// observeSite checks, until isDone, that a site shows the tree under one name that never goes
// backwards, and that each leaf directory in turn holds all of its unedited files under that name.
func (t *treeRun) observeSite(ctx context.Context, siteIndex int, isDone func() bool) (checkCount int, err error) {
	client := t.Description().NewClient(siteIndex)
	defer client.Close()
	leaves, lastRenameCount := slices.Collect(slices.Chunk(t.paths, filesPerLeaf)), 0
	for !isDone() && workload.Sleep(ctx, observeInterval) {
		err := runInsideTree(ctx, client, func(renameCount int) error {
			if renameCount < lastRenameCount {
				return fmt.Errorf("rename %d is shown after rename %d", renameCount, lastRenameCount)
			}
			if lastRenameCount = renameCount; siteIndex == ownerSite {
				t.ownerMu.Lock()
				defer t.ownerMu.Unlock()
			}
			return t.checkLeaf(ctx, client, formatTreePath(renameCount), workload.PickRandom(leaves))
		})
		if err == nil {
			checkCount++
		} else if siteIndex != ownerSite || !smbclient.IsConnectionError(err) {
			return 0, fmt.Errorf("observe site %d: %w", siteIndex+1, err)
		}
	}
	return checkCount, nil
}

func (t *treeRun) checkLeaf(ctx context.Context, client *smbclient.Client, root string, paths []string) error {
	sizes := map[string]int64{}
	if err := listSizes(ctx, client, root, path.Dir(paths[0]), sizes); err != nil {
		return err
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	for _, filePath := range paths {
		if expected := t.expected[filePath].SizeBytes; !t.isReserved[filePath] && sizes[filePath] != expected {
			return fmt.Errorf("%s/%s is listed with %d bytes, expected %d", root, filePath, sizes[filePath], expected)
		}
	}
	return nil
}

// runInsideTree calls operation with the site's current name of the tree. Like a user, it repeats
// an operation that did not find its path, but only if the tree was renamed meanwhile.
func runInsideTree(ctx context.Context, client *smbclient.Client, operation func(renameCount int) error) error {
	var lastError error
	for lastRenameCount := -1; ; {
		renameCount, err := readRenameCount(ctx, client)
		if err != nil {
			return err
		}
		if renameCount == lastRenameCount {
			return lastError
		}
		if lastRenameCount, lastError = renameCount, operation(renameCount); !smbclient.IsNotFound(lastError) {
			return lastError
		}
	}
}

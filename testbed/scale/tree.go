package scale

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"path"
	"sync"
	"time"

	"github.com/cloudsoda/go-smb2"
	"golang.org/x/sync/errgroup"

	"sitefs/testbed/cluster"
	"sitefs/testbed/smbclient"
	"sitefs/testbed/workload"
)

const (
	// The four sites are 10, 40, 80 and 250 ms from the store. The last copies, renames and deletes
	// the tree, and the others edit inside it.
	treeSiteCount       = 4
	partitionedTreeSite = 1
	ownerSite           = 3

	treeParent           = "projects"
	filesPerLeaf         = 100
	leavesPerDirectory   = 20
	treeFileMeanBytes    = 16 << 10
	treeClientCount      = 8
	renamesPerPhaseCount = 3
)

// TreeOptions configures MeasureTree.
type TreeOptions struct {
	Cluster   cluster.Options
	FileCount int
}

// treeRun is one execution of MeasureTree. Its paths are relative to the tree, whose name changes.
type treeRun struct {
	// ownerMu keeps the owner's observer from holding a directory open during a rename, which SMB would refuse.
	ownerMu sync.Mutex

	*deployment
	report *Report
	// directories lists parents before their children.
	directories, paths []string
	renameCount        int
	// reservedCount is the number of paths that editors have reserved. No path is edited twice.
	reservedCount int
	editOrder     []int

	mu       sync.Mutex
	expected map[string]workload.Version
	// isReserved holds every path that an editor may change or has created.
	isReserved map[string]bool
}

// MeasureTree copies a tree in, renames it and deletes it, while other sites edit inside it, one of
// them partitioned, and the owner's gateway is killed.
func MeasureTree(ctx context.Context, options TreeOptions) (report *Report, err error) {
	t := &treeRun{
		report: &Report{logger: options.Cluster.Logger}, editOrder: rand.Perm(options.FileCount),
		expected: map[string]workload.Version{}, isReserved: map[string]bool{},
	}
	t.planFiles(options.FileCount)
	if t.deployment, err = launchDeployment(ctx, options.Cluster, "tree", treeSiteCount); err != nil {
		return nil, err
	}
	defer t.stop(&err)
	for _, step := range []func(context.Context) error{
		t.withProbes("idle", func(context.Context) error { return nil }),
		t.withProbes("copy", t.copyTree),
		t.renameIdleTree,
		t.withProbes("rename", t.renameEditedTree),
		t.withProbes("delete", t.deleteEditedTree),
	} {
		if err := step(ctx); err != nil {
			return nil, err
		}
	}
	return t.report, nil
}

func (t *treeRun) planFiles(fileCount int) {
	t.directories = []string{"."}
	for index := range fileCount {
		leafIndex := index / filesPerLeaf
		leaf := fmt.Sprintf("building%03d/level%02d", leafIndex/leavesPerDirectory, leafIndex%leavesPerDirectory)
		if index%(filesPerLeaf*leavesPerDirectory) == 0 {
			t.directories = append(t.directories, path.Dir(leaf))
		}
		if index%filesPerLeaf == 0 {
			t.directories = append(t.directories, leaf)
		}
		t.paths = append(t.paths, fmt.Sprintf("%s/sheet%06d.pln", leaf, index))
		t.expected[t.paths[index]] = newTreeVersion()
	}
}

func newTreeVersion() workload.Version {
	return workload.NewVersion(rand.Int64N(2 * treeFileMeanBytes))
}

// formatTreePath returns the path of the tree after renameCount renames.
func formatTreePath(renameCount int) string {
	return fmt.Sprintf("%s/tower%d", treeParent, renameCount)
}

// withProbes returns step with a measurement of small saves outside the tree, between two other sites.
func (t *treeRun) withProbes(phase string, step func(context.Context) error) func(context.Context) error {
	return func(ctx context.Context) error {
		tasks, ctx := errgroup.WithContext(ctx)
		stepContext, finishStep := context.WithCancel(ctx)
		defer finishStep()
		tasks.Go(func() error {
			defer finishStep()
			if err := step(ctx); err != nil {
				return fmt.Errorf("%s: %w", phase, err)
			}
			return nil
		})
		var latencies []time.Duration
		tasks.Go(func() (err error) {
			probeCount := 0
			latencies, err = t.probeSaves(ctx, 2, 0, func() bool { probeCount++; return probeCount > idleProbeCount && stepContext.Err() != nil })
			return err
		})
		err := tasks.Wait()
		t.report.addLatencies(phase+": other sites' save-to-open", latencies)
		return err
	}
}

func (t *treeRun) copyTree(ctx context.Context) error {
	root, start := formatTreePath(0), time.Now()
	meter := workload.StartUsageMeter(ctx, t.Description())
	directories := []string{treeParent}
	for _, directory := range t.directories {
		directories = append(directories, path.Join(root, directory))
	}
	if err := workload.CreateDirectories(ctx, t.clients[ownerSite], directories...); err != nil {
		return err
	}
	err := visitItems(ctx, t.deployment, ownerSite, treeClientCount, t.paths, func(filePath string, ctx context.Context, client *smbclient.Client) error {
		return workload.Write(ctx, client, path.Join(root, filePath), workload.StyleInPlace, t.expected[filePath].GenerateContent())
	})
	if err != nil {
		return err
	}
	t.report.add("copy: acknowledged", time.Since(start).Seconds(), "s")
	if err := t.waitForExpectedTree(ctx); err != nil {
		return err
	}
	t.report.add("copy: listed at every site", time.Since(start).Seconds(), "s")
	t.report.add("copy: puts per file", float64(meter.Finish(ctx).CountStoreRequests("put"))/float64(len(t.paths)), "")
	return nil
}

// renameTree renames the tree at the owner and returns the time of the acknowledgement.
func (t *treeRun) renameTree(ctx context.Context, name string) (time.Time, error) {
	t.ownerMu.Lock()
	defer t.ownerMu.Unlock()
	t.renameCount++
	var duration time.Duration
	err := t.clients[ownerSite].Run(ctx, operationTimeout, func(share *smb2.Share) error {
		start := time.Now()
		defer func() { duration = time.Since(start) }()
		return share.Rename(formatTreePath(t.renameCount-1), formatTreePath(t.renameCount))
	})
	t.report.add(name+": acknowledgement", duration.Seconds()*1000, "ms")
	return time.Now(), err
}

func (t *treeRun) measureRename(ctx context.Context, name string, siteIndexes ...int) error {
	acknowledgedAt, err := t.renameTree(ctx, name)
	if err == nil {
		err = t.waitForName(ctx, siteIndexes...)
	}
	t.report.add(name+": visible at every connected site", time.Since(acknowledgedAt).Seconds()*1000, "ms")
	return err
}

func (t *treeRun) waitForName(ctx context.Context, siteIndexes ...int) (err error) {
	for _, siteIndex := range siteIndexes {
		err = errors.Join(err, workload.WaitUntil(ctx, workload.VisibilityTimeout, func() error {
			renameCount, err := readRenameCount(ctx, t.clients[siteIndex])
			if err == nil && renameCount != t.renameCount {
				err = fmt.Errorf("site %d shows rename %d, expected %d", siteIndex+1, renameCount, t.renameCount)
			}
			return err
		}))
	}
	return err
}

// renameIdleTree runs without other saves, so that every put belongs to the rename.
func (t *treeRun) renameIdleTree(ctx context.Context) error {
	for round := 1; round <= renamesPerPhaseCount; round++ {
		name, meter := fmt.Sprintf("idle rename %d", round), workload.StartUsageMeter(ctx, t.Description())
		if err := errors.Join(t.measureRename(ctx, name, 0, 1, 2), t.waitForExpectedTree(ctx)); err != nil {
			return err
		}
		t.report.addRequests(name, meter.Finish(ctx))
	}
	return nil
}

func (t *treeRun) renameEditedTree(ctx context.Context) error {
	edits, err := t.runWithEditors(ctx, true, func(ctx context.Context, waitForEdits func()) error {
		for round := 1; round <= renamesPerPhaseCount; round++ {
			waitForEdits()
			if err := t.measureRename(ctx, fmt.Sprintf("rename %d under edits", round), 0, 2); err != nil {
				return err
			}
		}
		// The kill comes within the 125 ms that the rename needs to reach the sequencer.
		if _, err := t.renameTree(ctx, "rename before the kill"); err != nil {
			return err
		}
		return errors.Join(t.restartOwner(ctx, waitForEdits), t.waitForName(ctx, 0, 2, ownerSite))
	})
	if err != nil {
		return err
	}
	if err := t.waitForExpectedTree(ctx); err != nil {
		return err
	}
	var editedPaths []string
	for _, edit := range edits {
		editedPaths = append(editedPaths, edit.path)
	}
	for siteIndex := range treeSiteCount {
		if err := t.verifyFiles(ctx, siteIndex, editedPaths); err != nil {
			return err
		}
	}
	t.report.add("rename: saves read inside the tree at every site", float64(len(edits)), "files")
	if err := t.verifyFiles(ctx, 0, t.paths); err != nil {
		return err
	}
	t.report.add("rename: whole tree read at one other site", float64(len(t.expected)), "files")
	return nil
}

func (t *treeRun) restartOwner(ctx context.Context, waitWhileDown func()) error {
	name := cluster.FormatSiteName(ownerSite)
	if err := t.ApplyFault(ctx, cluster.Kill, name); err != nil {
		return err
	}
	t.clients[ownerSite].Close()
	waitWhileDown()
	return t.ApplyFault(ctx, cluster.Start, name)
}

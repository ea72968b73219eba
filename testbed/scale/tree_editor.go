package scale

import (
	"context"
	"errors"
	"fmt"
	"path"
	"slices"
	"sync/atomic"
	"time"

	"github.com/cloudsoda/go-smb2"
	"golang.org/x/sync/errgroup"

	"sitefs/testbed/cluster"
	"sitefs/testbed/smbclient"
	"sitefs/testbed/workload"
)

const (
	editRoundInterval = 100 * time.Millisecond
	// editRoundsPerStep rounds of each editor separate the owner's steps.
	editRoundsPerStep = 3
	maxReservedCount  = 1000
)

// treeEdit is an acknowledged save.
type treeEdit struct {
	path      string
	version   workload.Version
	siteIndex int
	startedAt time.Time
}

// treeEditor is one workstation that creates, saves and deletes a file in each round.
type treeEditor struct {
	*treeRun
	siteIndex int
	client    *smbclient.Client
	// loaded holds the existing files that it has read and not yet changed.
	loaded     []string
	roundCount atomic.Int64
	edits      []treeEdit
}

// newEditor loads the files that the editor will change, because a partitioned site cannot fetch them later.
func (t *treeRun) newEditor(ctx context.Context, siteIndex int) (*treeEditor, error) {
	editor := &treeEditor{treeRun: t, siteIndex: siteIndex, client: t.Description().NewClient(siteIndex)}
	for range min(maxReservedCount, len(t.paths)/8) {
		filePath := t.paths[t.editOrder[t.reservedCount]]
		t.reservedCount++
		editor.loaded, t.isReserved[filePath] = append(editor.loaded, filePath), true
	}
	reads, ctx := errgroup.WithContext(ctx)
	reads.SetLimit(64)
	for _, filePath := range editor.loaded {
		reads.Go(func() error {
			_, err := workload.ReadVersion(ctx, editor.client, path.Join(formatTreePath(t.renameCount), filePath))
			return err
		})
	}
	if err := reads.Wait(); err != nil {
		editor.client.Close()
		return nil, err
	}
	return editor, nil
}

// runWithEditors calls action while three sites edit, one of them partitioned until action has returned.
// While isTreeWhole, every site is observed too. Otherwise the owner is deleting the tree.
func (t *treeRun) runWithEditors(ctx context.Context, isTreeWhole bool, action func(ctx context.Context, waitForEdits func()) error) (edits []treeEdit, err error) {
	var editors []*treeEditor
	for siteIndex := range ownerSite {
		editor, err := t.newEditor(ctx, siteIndex)
		if err != nil {
			return nil, err
		}
		defer editor.client.Close()
		editors = append(editors, editor)
	}
	if err := t.ApplyFault(ctx, cluster.Partition, cluster.FormatSiteName(partitionedTreeSite)); err != nil {
		return nil, err
	}
	tasks, ctx := errgroup.WithContext(ctx)
	var isDone atomic.Bool
	var checkCount atomic.Int64
	for _, editor := range editors {
		tasks.Go(func() error { return editor.runRounds(ctx, isTreeWhole, isDone.Load) })
	}
	for siteIndex := 0; isTreeWhole && siteIndex < treeSiteCount; siteIndex++ {
		tasks.Go(func() error {
			count, err := t.observeSite(ctx, siteIndex, isDone.Load)
			checkCount.Add(int64(count))
			return err
		})
	}
	tasks.Go(func() error {
		defer isDone.Store(true)
		waitForEdits := func() { waitForRounds(ctx, editors) }
		if err := action(ctx, waitForEdits); err != nil {
			return err
		}
		err := t.ApplyFault(ctx, cluster.Heal, cluster.FormatSiteName(partitionedTreeSite))
		if err == nil && isTreeWhole {
			err = t.waitForName(ctx, partitionedTreeSite)
		}
		waitForEdits()
		return err
	})
	err = tasks.Wait()
	for _, editor := range editors {
		edits = append(edits, editor.edits...)
	}
	if isTreeWhole {
		t.report.add("rename: observations of one name and a whole directory", float64(checkCount.Load()), "")
	}
	return edits, err
}

func waitForRounds(ctx context.Context, editors []*treeEditor) {
	var targets []int64
	for _, editor := range editors {
		targets = append(targets, editor.roundCount.Load()+editRoundsPerStep)
	}
	for index, editor := range editors {
		for editor.roundCount.Load() < targets[index] {
			if !workload.Sleep(ctx, observeInterval) {
				return
			}
		}
	}
}

func (e *treeEditor) runRounds(ctx context.Context, isTreeWhole bool, isDone func() bool) error {
	for !isDone() && workload.Sleep(ctx, editRoundInterval) {
		created := fmt.Sprintf("%s/new-%d-%d.pln", path.Dir(workload.PickRandom(e.paths)), e.siteIndex, time.Now().UnixNano())
		err := e.saveFile(ctx, created, isTreeWhole)
		if len(e.loaded) >= 2 {
			err = errors.Join(err, e.saveFile(ctx, e.loaded[0], isTreeWhole), e.deleteFile(ctx, e.loaded[1], isTreeWhole))
			e.loaded = slices.Delete(e.loaded, 0, 2)
		}
		if err != nil {
			return fmt.Errorf("edit at site %d: %w", e.siteIndex+1, err)
		}
		e.roundCount.Add(1)
	}
	return nil
}

// applyEdit runs operation on the full path of filePath. While the tree is being deleted, a path
// that is not found is no error, and the edit is not made.
func (e *treeEditor) applyEdit(ctx context.Context, filePath string, isTreeWhole bool, operation func(share *smb2.Share, fullPath string) error) (isApplied bool, err error) {
	run := func(renameCount int) error {
		return e.client.Run(ctx, operationTimeout, func(share *smb2.Share) error {
			return operation(share, path.Join(formatTreePath(renameCount), filePath))
		})
	}
	if isTreeWhole {
		err = runInsideTree(ctx, e.client, run)
	} else if err = run(e.renameCount); smbclient.IsNotFound(err) {
		return false, nil
	}
	return err == nil, err
}

func (e *treeEditor) saveFile(ctx context.Context, filePath string, isTreeWhole bool) error {
	edit := treeEdit{path: filePath, version: newTreeVersion(), siteIndex: e.siteIndex, startedAt: time.Now()}
	style := workload.PickRandom([]workload.SaveStyle{workload.StyleRename, workload.StyleInPlace})
	isApplied, err := e.applyEdit(ctx, filePath, isTreeWhole, func(share *smb2.Share, fullPath string) error {
		return workload.SaveFile(share, fullPath, style, edit.version.GenerateContent())
	})
	if isApplied {
		e.edits = append(e.edits, edit)
		e.mu.Lock()
		defer e.mu.Unlock()
		e.expected[filePath] = edit.version
	}
	return err
}

func (e *treeEditor) deleteFile(ctx context.Context, filePath string, isTreeWhole bool) error {
	_, err := e.applyEdit(ctx, filePath, isTreeWhole, (*smb2.Share).Remove)
	e.mu.Lock()
	defer e.mu.Unlock()
	delete(e.expected, filePath)
	return err
}

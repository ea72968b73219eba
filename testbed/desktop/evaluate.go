package desktop

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"math/bits"
	"os/exec"
	"path"
	"slices"
	"strings"

	"sitefs/internal/server/admin/api"
	"sitefs/testbed/smbclient"
	"sitefs/testbed/workload"
)

// expectation is what a behavior may leave behind. No behavior may lose an edit.
type expectation string

const (
	// expectNoConflict means that every edit is in a document, with no copy and no entry in `sitefs conflicts`.
	expectNoConflict expectation = "no conflict"
	// expectCopy means that every edit is in a document or a conflict copy.
	expectCopy expectation = "copy"
	// expectRetained means that an edit may be in a retained version alone, and that there is no copy and no entry.
	expectRetained expectation = "retained"
	// expectCopyOrRetained permits an edit in a retained version alone, if `sitefs conflicts` lists a possibly overwritten one.
	expectCopyOrRetained expectation = "copy or retained"
	// expectCopyIfObservable is expectCopy for an application with a handle or a lock file, and otherwise expectCopyOrRetained.
	expectCopyIfObservable expectation = "copy if observable"
)

// outcome is what a cell left behind.
type outcome struct {
	savedEdits, editsInFiles, retainedEdits, replacedEdits editSet
	// reportCount counts the entries of `sitefs conflicts` that need action and are not conflict copies, and
	// noticeCount those that need none.
	copyCount, reportCount, noticeCount int
	// unprovenCount counts the notices that only `conflicts --auxiliary` lists. They excuse no missing copy.
	unprovenCount int
	// isTagRemoved means that a colleague's tag is in no file. That is a lost edit unless it has a listed notice.
	isTagRemoved bool
}

// countFailures compares actual with expected. maxCopyCount applies if expected permits copies, and maxNoticeCount if not.
func countFailures(actual outcome, expected expectation, maxCopyCount, maxNoticeCount int) Counts {
	absentEdits := actual.savedEdits &^ actual.editsInFiles
	counts := Counts{Cells: 1, LostEdits: bits.OnesCount16(uint16(absentEdits &^ actual.retainedEdits))}
	if actual.isTagRemoved && actual.noticeCount == 0 {
		counts.LostEdits++
	} else if actual.isTagRemoved {
		maxNoticeCount++
	}
	isUnreported := expected == expectCopyOrRetained && actual.noticeCount == 0
	if needsFiles := expected == expectCopy || expected == expectNoConflict || isUnreported; needsFiles && absentEdits&^actual.replacedEdits != 0 {
		counts.MissingCopies = 1
	}
	if expected == expectNoConflict || expected == expectRetained {
		maxCopyCount = 0
		counts.Notices = min(actual.noticeCount+actual.unprovenCount, maxNoticeCount)
		counts.NeedlessReports = actual.reportCount + actual.noticeCount + actual.unprovenCount - counts.Notices
	}
	counts.NeedlessCopies = max(0, actual.copyCount-maxCopyCount)
	return counts
}

// runCommand runs sitefs with --json at a site, and decodes its output into result unless that is nil.
func (g *group) runCommand(ctx context.Context, siteIndex int, result any, arguments ...string) error {
	command := g.cluster.NewProductCommand(ctx, append(arguments, "--json", "--config", g.cluster.Description().Sites[siteIndex].ConfigFile)...)
	var diagnostics strings.Builder
	command.Stderr = &diagnostics
	output, err := command.Output()
	if err == nil && result != nil {
		err = json.Unmarshal(output, result)
	}
	if err != nil {
		return fmt.Errorf("sitefs %s: %w: %s", strings.Join(arguments, " "), err, &diagnostics)
	}
	return nil
}

// waitForConvergence drains each site, and then waits for a marker that follows its changes in the feed.
func (g *group) waitForConvergence(ctx context.Context) error {
	for siteIndex, source := range g.observers {
		marker := fmt.Sprint("drained-", siteIndex)
		err := errors.Join(g.runCommand(ctx, siteIndex, nil, "drain"), workload.Write(ctx, source, marker, workload.StyleInPlace, []byte(marker)))
		for _, observer := range g.observers {
			err = errors.Join(err, workload.WaitForContent(ctx, observer, marker, []byte(marker), workload.OperationTimeout))
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// evaluateCells sets the result of every cell.
func (g *group) evaluateCells(ctx context.Context) error {
	var conflicts, auxiliary []api.Conflict
	// The second round stores what the changes of the first one caused.
	if err := errors.Join(g.waitForConvergence(ctx), g.waitForConvergence(ctx), g.runCommand(ctx, thirdSite, &conflicts, "conflicts")); err != nil {
		return err
	}
	if err := g.runCommand(ctx, thirdSite, &auxiliary, "conflicts", "--auxiliary"); err != nil {
		return err
	}
	conflicts = append(conflicts, slices.DeleteFunc(auxiliary, func(notice api.Conflict) bool { return notice.Kind != api.KindUnprovenSave })...)
	g.executeCells(func(c *cell) {
		c.result = CellResult{Behavior: c.behavior.name, Application: c.application.name, Format: c.format.name, Expected: string(c.getExpectation())}
		if c.err == nil {
			c.evaluate(conflicts)
		}
	})
	for _, c := range g.cells {
		if c.err != nil {
			c.result.Counts = Counts{Cells: 1, Errors: 1}
			c.result.Error = c.err.Error()
		}
	}
	return ctx.Err()
}

func (c *cell) getExpectation() expectation {
	switch {
	case c.behavior.expected != expectCopyIfObservable:
		return c.behavior.expected
	case c.application.isObservable():
		return expectCopy
	default:
		return expectCopyOrRetained
	}
}

func (c *cell) evaluate(conflicts []api.Conflict) {
	actual := outcome{savedEdits: c.savedEdits &^ c.revocableEdits, replacedEdits: c.replacedEdits, isTagRemoved: c.isTagRemoved}
	files := c.waitForEqualTrees()
	for _, filePath := range slices.Sorted(maps.Keys(files)) {
		actual.editsInFiles |= files[filePath]
		c.result.Files = append(c.result.Files, fmt.Sprintf("%s: edits %b", strings.TrimPrefix(filePath, c.name+"/"), files[filePath]))
		if !c.documentPaths[filePath] {
			actual.copyCount++
		}
	}
	if actual.editsInFiles != actual.savedEdits {
		actual.retainedEdits = c.findRetainedEdits()
	}
	for _, conflict := range conflicts {
		switch {
		case conflict.Kind == api.KindConflictCopy || !api.IsWithin(conflict.Path, c.name):
		case conflict.Kind == api.KindPossiblyOverwritten && !conflict.IsRecoverable:
			actual.noticeCount++
		case conflict.Kind == api.KindUnprovenSave:
			actual.unprovenCount++
		default:
			actual.reportCount++
		}
	}
	actual.unprovenCount = max(0, actual.unprovenCount-unprovenSaveCounts[c.behavior.name])
	c.result.Counts = countFailures(actual, c.getExpectation(), max(1, c.behavior.maxCopyCount), c.getMaxNoticeCount())
}

// waitForEqualTrees returns the document in each file of the cell, once all sites agree on them.
func (c *cell) waitForEqualTrees() (files map[string]editSet) {
	c.check(workload.WaitUntil(c.ctx, workload.VisibilityTimeout, func() error {
		for siteIndex, observer := range c.group.observers {
			siteFiles := map[string]editSet{}
			if err := c.readTree(observer, c.name, siteFiles); err != nil {
				return err
			}
			if siteIndex > 0 && !maps.Equal(files, siteFiles) {
				return fmt.Errorf("the site with index %d holds %v, but the one before it %v", siteIndex, siteFiles, files)
			}
			files = siteFiles
		}
		return nil
	}))
	return files
}

// readTree adds the files beneath directory to files. It omits backups, because the next save deletes them.
func (c *cell) readTree(observer *smbclient.Client, directory string, files map[string]editSet) error {
	entries, err := workload.List(c.ctx, observer, directory)
	for _, entry := range entries {
		entryPath := path.Join(directory, entry.Name())
		switch {
		case err != nil || c.auxiliaryNames[entry.Name()]:
		case entry.IsDir():
			err = c.readTree(observer, entryPath, files)
		default:
			var content []byte
			if content, err = workload.Read(c.ctx, observer, entryPath); err == nil {
				files[entryPath], err = c.format.decode(c.name, content)
			}
		}
	}
	return err
}

// findRetainedEdits returns the edits in the versions that `sitefs versions` marks as retained.
func (c *cell) findRetainedEdits() (edits editSet) {
	const exitNotFound = 5
	for _, filePath := range slices.AppendSeq(c.historyPaths, maps.Keys(c.documentPaths)) {
		var versions []struct {
			Size       int64 `json:"size"`
			IsDeleted  bool  `json:"is_deleted"`
			IsRetained bool  `json:"is_retained"`
		}
		err := c.group.runCommand(c.ctx, thirdSite, &versions, "versions", filePath)
		if exit, hasExited := errors.AsType[*exec.ExitError](err); !hasExited || exit.ExitCode() != exitNotFound {
			c.check(err)
		}
		for _, version := range versions {
			if document, err := c.format.identifyBySize(c.name, version.Size); err == nil && version.IsRetained && !version.IsDeleted {
				edits |= document
			}
		}
	}
	return edits
}

package desktop

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"path"
	"runtime"
	"sync"
	"time"

	"sitefs/testbed/cluster"
	"sitefs/testbed/workload"
)

const (
	// recentArrivalDelay exceeds the 30 s for which gateways count a version as just arrived.
	recentArrivalDelay = 32 * time.Second
	// notificationDelay exceeds the 2 s for which gateways attribute a read to a change notification.
	notificationDelay = 3 * time.Second

	arrivalTimeout = time.Minute
	// pollInterval keeps the waiting cells from using most of the processor time.
	pollInterval = 100 * time.Millisecond
)

// cell is one behavior with one application and one format, in the directory name.
type cell struct {
	name        string
	behavior    behavior
	application application
	format      format
	// filePath is the document that the behavior is about.
	filePath string

	ctx      context.Context
	group    *group
	cleanups []func()
	err      error
	result   CellResult

	hasAppliedFaults bool
	// isTagRemoved means that a colleague's tag is in no file after a save.
	isTagRemoved bool

	// savedEdits holds every edit that was saved.
	savedEdits editSet
	// revocableEdits holds those that their own author overwrote on the same computer, which sitefs need not keep.
	revocableEdits editSet
	// replacedEdits holds those that were replaced on purpose before the collision, which need only be retained.
	replacedEdits editSet
	// documentPaths holds the paths to which documents were saved or moved, and auxiliaryNames
	// the names of lock files and backups. Any other file is a copy that a gateway made.
	documentPaths, auxiliaryNames map[string]bool
	// historyPaths lists other paths whose retained versions count.
	historyPaths []string
}

// listCells returns the whole matrix.
func listCells() (cells []*cell) {
	for _, row := range listBehaviors() {
		if row.applications == nil {
			row.applications = defaultApplications
		}
		if row.formats == nil {
			row.formats = defaultFormats
		}
		for _, program := range row.applications {
			for _, encoding := range row.formats {
				name := path.Join(row.name, program.name, encoding.name)
				cells = append(cells, &cell{
					name: name, behavior: row, application: program, format: encoding,
					filePath:      path.Join(name, "project", cmp.Or(row.stem, "facade study")+program.extension),
					documentPaths: map[string]bool{}, auxiliaryNames: map[string]bool{},
				})
			}
		}
	}
	return cells
}

// execute calls step, which may end early through FailNow, and then closes the connections that it made.
func (c *cell) execute(step func(*cell)) {
	var running sync.WaitGroup
	running.Go(func() { step(c) })
	running.Wait()
	for _, cleanup := range c.cleanups {
		cleanup()
	}
	c.cleanups = nil
}

// Errorf records an error. With FailNow it implements require.TestingT, for smbtest.
func (c *cell) Errorf(format string, arguments ...any) {
	c.err = errors.Join(c.err, fmt.Errorf(format, arguments...))
}

// FailNow ends the running step.
func (c *cell) FailNow() { runtime.Goexit() }

func (c *cell) abort(format string, arguments ...any) {
	c.Errorf(format, arguments...)
	c.FailNow()
}

// check ends the running step if any of errs is not nil.
func (c *cell) check(errs ...error) {
	if err := errors.Join(errs...); err != nil {
		c.abort("%v", err)
	}
}

func (c *cell) encode(document editSet) []byte { return c.format.encode(c.name, document) }

func (c *cell) allocateEdit() editSet {
	edit := c.savedEdits + 1
	if edit >= 1<<maxEditCount {
		c.abort("the behavior makes more than %d edits", maxEditCount)
	}
	c.savedEdits |= edit
	return edit
}

// createDocument saves a first version at filePath, from a computer that takes no further part.
func (c *cell) createDocument(filePath string) {
	author := c.connect(dave, thirdSite)
	defer author.client.Close()
	c.check(author.share.MkdirAll(path.Dir(filePath), 0o777))
	author.newEditor(notepad, filePath).saveEdit().waitForArrival()
}

// waitForContent waits until every site serves content at filePath, to a user who edits nothing.
func (c *cell) waitForContent(filePath string, content []byte) {
	for _, observer := range c.group.observers {
		c.check(workload.WaitUntil(c.ctx, arrivalTimeout, func() error {
			err := workload.WaitForContent(c.ctx, observer, filePath, content, 0)
			if err != nil {
				workload.Sleep(c.ctx, pollInterval)
			}
			return err
		}))
	}
}

// sleep lets another cell run for duration.
func (c *cell) sleep(duration time.Duration) {
	c.group.runWithoutSlot(func() { workload.Sleep(c.ctx, duration) })
}

// applyFaults applies actions to homeSite, once all cells of the group have asked for them.
func (c *cell) applyFaults(actions ...cluster.Action) {
	c.hasAppliedFaults = true
	c.check(c.group.requestFaults(actions))
}

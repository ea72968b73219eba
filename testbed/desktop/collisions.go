package desktop

import (
	"path"
	"slices"
	"strings"

	"sitefs/testbed/cluster"
	"sitefs/testbed/workload"
)

// behavior is what some users do to a document that every site already has.
type behavior struct {
	name     string
	expected expectation
	run      func(*cell)
	// maxCopyCount is the number of conflict copies that a collision may leave. It defaults to 1.
	maxCopyCount int
	// applications and formats default to defaultApplications and defaultFormats.
	applications []application
	formats      []format
	environment  environment
	// stem, if set, is the document's name without its extension.
	stem string
}

var (
	restartedGateway = environment{name: "restarted"}
	replacedGateway  = environment{name: "replaced"}
	restoredGateway  = environment{name: "restored"}
	outage           = environment{name: "outage"}
	slowDownloads    = environment{name: "slow", gatewayConfig: `store.download_limit = "8Mbit/s"`}

	// oneApplicationOfEachKind limits the behaviors with large files.
	oneApplicationOfEachKind = []application{autoCAD, archicad, photoshop}
)

func listBehaviors() []behavior {
	return slices.Concat(staleEditorBehaviors, backgroundReadBehaviors, faultBehaviors, replacementBehaviors, turnBehaviors)
}

// newStaleSave returns a behavior in which alice loads the document, bob edits it in another office,
// and alice saves over 30 s later, just after intervene.
func newStaleSave(intervene func(c *cell, stale *editor)) func(*cell) {
	return newStaleSaveAfter(func(c *cell, _ *editor) { c.connect(bob, otherSite).editDocument() }, intervene)
}

// newStaleSaveAfter is newStaleSave with change in place of bob's edit.
func newStaleSaveAfter(change, intervene func(c *cell, stale *editor)) func(*cell) {
	return func(c *cell) {
		stale := c.connect(alice, homeSite).openDocument()
		change(c, stale)
		c.sleep(recentArrivalDelay)
		intervene(c, stale)
		stale.saveEdit().close()
	}
}

func doNothing(*cell, *editor) {}

func runScanner(_ *cell, stale *editor) { stale.scanDocument() }

// renameProject renames the document's directory, and returns the document's new path.
func (d *device) renameProject() string {
	c := d.cell
	renamedPath := path.Join(c.name, "project 2026", path.Base(c.filePath))
	c.documentPaths[renamedPath] = true
	c.check(d.share.Rename(path.Dir(c.filePath), path.Dir(renamedPath)))
	return renamedPath
}

// saveAlternately makes two editors save five times each, without reloading.
func saveAlternately(editors ...*editor) {
	for range 5 {
		for _, current := range editors {
			current.saveEdit().waitForArrival()
		}
	}
	for _, current := range editors {
		current.close()
	}
}

const conflictSuffix = " (conflict site02)"

var staleEditorBehaviors = []behavior{
	{name: "stale", expected: expectCopy, run: newStaleSave(doNothing)},
	{name: "stale-at-once", expected: expectCopy, run: func(c *cell) {
		stale := c.connect(alice, homeSite).openDocument()
		c.connect(bob, otherSite).openDocument().saveEdit().close()
		stale.saveEdit().close()
	}},
	{name: "stale-saves-twice", expected: expectCopy, run: newStaleSave(func(_ *cell, stale *editor) { stale.saveEdit().waitForArrival() })},
	{name: "stale-after-own-save", expected: expectCopy, run: newStaleSaveAfter(func(c *cell, stale *editor) {
		stale.saveEdit().waitForArrival()
		c.connect(bob, otherSite).editDocument()
	}, doNothing)},
	{name: "stale-by-two-versions", expected: expectCopy, run: newStaleSave(func(c *cell, _ *editor) { c.connect(carol, homeSite).editDocument() }), applications: applicationsWithoutHandle},
	{name: "stale-after-own-tag", expected: expectCopy, run: newStaleSave(func(_ *cell, stale *editor) { stale.tagDocument() })},
	{name: "stale-after-colleague-tags", expected: expectCopy, run: newStaleSave(func(c *cell, _ *editor) { c.connect(carol, homeSite).tagDocument() })},
	{name: "stale-database-handle", expected: expectCopy, applications: []application{database}, formats: []format{formatPages, formatLog}, run: func(c *cell) {
		stale := c.connect(alice, homeSite).openRaw(c.filePath, readWriteAccess)
		stale.writeEdit(firstVersion)
		current := c.connect(bob, otherSite).openRaw(c.filePath, readWriteAccess)
		current.writeEdit(firstVersion)
		current.close()
		c.sleep(recentArrivalDelay)
		stale.close()
	}},
	{name: "travels-to-third-office", expected: expectCopy, run: newStaleSave(func(_ *cell, stale *editor) { stale.reconnectAs(stale.relocate(thirdSite)) })},
	{name: "travels-to-colleague", expected: expectCopy, run: newStaleSave(func(_ *cell, stale *editor) { stale.reconnectAs(stale.relocate(otherSite)) })},
	{name: "new-address", expected: expectCopy, run: newStaleSave(func(_ *cell, stale *editor) { stale.reconnectAs(stale.relocate(homeSite)) })},
	{name: "new-guid-and-address", expected: expectCopy, run: newStaleSave(func(c *cell, stale *editor) { stale.reconnectAs(c.connect(alice, homeSite)) })},
	{name: "new-guid-beside-old-connection", expected: expectCopy, applications: []application{inDesign},
		run: newStaleSave(func(c *cell, stale *editor) { stale.continueAs(c.connect(alice, homeSite)) })},
	{name: "new-guid-and-office", expected: expectCopy, run: newStaleSave(func(c *cell, stale *editor) { stale.reconnectAs(c.connect(alice, thirdSite)) })},
	{name: "colleague-in-same-office", expected: expectCopy, applications: applicationsWithoutHandle,
		run: newStaleSaveAfter(func(c *cell, _ *editor) { c.connect(bob, homeSite).editDocument() }, doNothing)},
	{name: "own-second-computer", expected: expectCopy, applications: applicationsWithoutHandle,
		run: newStaleSaveAfter(func(c *cell, _ *editor) { c.connect(alice, homeSite).editDocument() }, doNothing)},
	{name: "directory-renamed", expected: expectCopy, run: newStaleSaveAfter(func(c *cell, _ *editor) {
		colleague := c.connect(bob, otherSite)
		colleague.newEditor(c.application, colleague.renameProject()).load(100).saveEdit().close().waitForArrival()
	}, doNothing)},
	{name: "directory-replaced", expected: expectCopy, run: newStaleSaveAfter(func(c *cell, _ *editor) {
		colleague := c.connect(bob, otherSite)
		copier := colleague.newEditor(notepad, colleague.renameProject()).load(100)
		c.check(colleague.share.Mkdir(path.Dir(c.filePath), 0o777))
		copier.filePath = c.filePath
		copier.save()
		colleague.editDocument()
	}, doNothing)},
	{name: "file-renamed-and-back", expected: expectCopy, run: newStaleSaveAfter(func(c *cell, _ *editor) {
		colleague, checkedOutPath := c.connect(bob, otherSite), path.Join(c.name, "checked out"+c.application.extension)
		c.check(colleague.share.Rename(c.filePath, checkedOutPath))
		edited := colleague.newEditor(c.application, checkedOutPath).load(100).saveEdit().close().waitForArrival()
		c.check(colleague.share.Rename(checkedOutPath, c.filePath))
		c.waitForContent(c.filePath, c.encode(edited.document))
	}, doNothing)},
	{name: "longest-conflict-name", expected: expectCopy, run: newStaleSave(doNothing), applications: []application{autoCAD, photoshop, notepad},
		stem: strings.Repeat("n", 255-len(conflictSuffix+".ext")) + conflictSuffix},
	{name: "three-editors", expected: expectCopy, maxCopyCount: 2, run: newStaleSaveAfter(func(c *cell, _ *editor) {
		third := c.connect(carol, thirdSite).openDocument()
		c.connect(bob, otherSite).editDocument()
		third.saveEdit().close().waitForArrival()
	}, doNothing)},
	{name: "five-saves-each", expected: expectCopy, maxCopyCount: 2, run: func(c *cell) {
		saveAlternately(c.connect(alice, homeSite).openDocument(), c.connect(bob, otherSite).openDocument())
	}},
	{name: "five-saves-each-in-one-office", expected: expectCopy, maxCopyCount: 2, applications: applicationsWithoutHandle, run: func(c *cell) {
		saveAlternately(c.connect(alice, homeSite).openDocument(), c.connect(bob, homeSite).openDocument())
	}},
}

// newNotifiedScanner returns a stale save before which a scanner read bob's version on a notification.
func newNotifiedScanner(bufferBytes uint32) func(*cell) {
	return newStaleSaveAfter(func(c *cell, stale *editor) {
		colleague := c.connect(bob, otherSite).openDocument()
		stale.readOnNotification(bufferBytes, colleague)
		colleague.close().waitForArrival()
	}, doNothing)
}

// openDrawingOfSameStem creates a drawing beside the cell's document, and opens it in AutoCAD.
func (d *device) openDrawingOfSameStem() *editor {
	drawingPath := workload.ReplaceExtension(d.cell.filePath, autoCAD.extension)
	d.cell.createDocument(drawingPath)
	return d.newEditor(autoCAD, drawingPath).load(100)
}

// backgroundReadBehaviors are stale saves before which another program on alice's computer read bob's version.
var backgroundReadBehaviors = []behavior{
	{name: "scanner", expected: expectCopyIfObservable, run: newStaleSave(runScanner),
		formats: append([]format{formatUpgraded}, defaultFormats...)},
	{name: "scanner-large-file", expected: expectCopyIfObservable, run: newStaleSave(runScanner), applications: oneApplicationOfEachKind, formats: []format{formatLarge}},
	{name: "scanner-on-notification", expected: expectCopy, run: newNotifiedScanner(4096)},
	{name: "scanner-on-overflow", expected: expectCopy, run: newNotifiedScanner(32)},
	{name: "scanner-after-travel", expected: expectCopyOrRetained, run: newStaleSave(func(_ *cell, stale *editor) {
		stale.reconnectAs(stale.relocate(thirdSite))
		stale.scanDocument()
	})},
	{name: "scanner-then-colleague-tags", expected: expectCopyOrRetained, run: newStaleSave(func(c *cell, stale *editor) {
		stale.scanDocument()
		c.connect(carol, homeSite).tagDocument()
	})},
	{name: "scanner-then-colleague-saves", expected: expectCopy, applications: applicationsWithoutHandle, run: newStaleSave(func(c *cell, stale *editor) {
		stale.scanDocument()
		c.connect(carol, homeSite).editDocument()
	})},
	{name: "scanner-with-drawing-open", expected: expectCopyOrRetained, applications: applicationsWithoutHandle, run: newStaleSave(func(_ *cell, stale *editor) {
		drawing := stale.openDrawingOfSameStem()
		stale.scanDocument()
		stale.saveEdit()
		drawing.close()
	})},
	{name: "scanner-after-old-version-served", expected: expectCopy, environment: slowDownloads,
		applications: oneApplicationOfEachKind, formats: []format{formatLargeCompressed}, run: func(c *cell) {
			computer := c.connect(alice, homeSite)
			c.applyFaults() // No first version is still being downloaded after this.
			colleague := c.connect(bob, otherSite).openDocument().saveEdit().close()
			c.check(workload.WaitForSize(c.ctx, c.group.observers[homeSite], c.filePath, int64(len(c.encode(colleague.document))), workload.OperationTimeout))
			stale := computer.openDocument()
			c.sleep(recentArrivalDelay)
			colleague.waitForArrival()
			stale.scanDocument()
			stale.saveEdit().close()
		}},
	{name: "thumbnail", expected: expectCopy, run: newStaleSave(func(c *cell, stale *editor) { stale.newEditor(notepad, c.filePath).load(10) })},
	{name: "views-then-copies-back", expected: expectCopyOrRetained, run: func(c *cell) {
		local := c.connect(alice, homeSite).newEditor(notepad, c.filePath).load(100)
		c.connect(bob, otherSite).editDocument()
		c.sleep(recentArrivalDelay)
		local.openDocument().close()
		local.saveEdit()
	}},
	{name: "second-program-saves", expected: expectCopyOrRetained, applications: applicationsWithoutHandle, run: newStaleSave(func(c *cell, stale *editor) {
		second := stale.newEditor(notepad, c.filePath).load(100)
		loaded := second.document
		c.revocableEdits = second.saveEdit().waitForArrival().document &^ loaded
	})},
}

var faultBehaviors = []behavior{
	{name: "gateway-restarted", expected: expectCopy, environment: restartedGateway, run: newStaleSave(func(c *cell, stale *editor) {
		c.applyFaults(cluster.Kill, cluster.Start)
		stale.reconnectAs(stale.relocate(homeSite))
	})},
	{name: "gateway-replaced", expected: expectCopy, environment: replacedGateway, run: newStaleSave(replaceGateway)},
	{name: "gateway-replaced-then-scanner", expected: expectCopyOrRetained, environment: replacedGateway, run: newStaleSave(func(c *cell, stale *editor) {
		replaceGateway(c, stale)
		stale.scanDocument()
	})},
	{name: "gateway-restored-then-scanner", expected: expectCopyOrRetained, environment: restoredGateway, run: func(c *cell) {
		c.applyFaults(cluster.SnapshotDisk)
		newStaleSave(func(c *cell, stale *editor) {
			c.applyFaults(cluster.OldDisk)
			stale.reconnectAs(stale.relocate(homeSite))
			stale.scanDocument()
		})(c)
	}},
	{name: "outage", expected: expectCopy, environment: outage, run: func(c *cell) {
		editors := []*editor{c.connect(alice, homeSite).openDocument(), c.connect(bob, otherSite).openDocument()}
		c.applyFaults(cluster.Partition)
		for _, current := range editors {
			current.saveEdit().saveEdit().saveEdit().close()
		}
		c.applyFaults(cluster.Heal)
	}},
	{name: "outage-in-one-office", expected: expectCopyOrRetained, environment: outage, applications: applicationsWithoutHandle, run: func(c *cell) {
		stale := c.connect(alice, homeSite).openDocument()
		c.applyFaults(cluster.Partition)
		c.connect(carol, homeSite).openDocument().saveEdit().close()
		stale.scanDocument()
		stale.saveEdit().close()
		c.applyFaults(cluster.Heal)
	}},
	{name: "outage-delete-after-reading", expected: expectRetained, environment: outage, run: func(c *cell) {
		c.applyFaults(cluster.Partition)
		c.connect(carol, homeSite).openDocument().saveEdit().close()
		c.check(c.connect(alice, homeSite).openDocument().close().share.Remove(c.filePath))
		c.applyFaults(cluster.Heal)
	}},
}

func replaceGateway(c *cell, stale *editor) {
	c.applyFaults(cluster.EmptyDisk)
	stale.reconnectAs(stale.relocate(homeSite))
}

// newReplacement returns a behavior in which bob edits the document, and over 30 s later alice, who never opened it, runs replace.
func newReplacement(replace func(c *cell, computer *device)) func(*cell) {
	return func(c *cell) {
		c.connect(bob, otherSite).editDocument()
		c.sleep(recentArrivalDelay)
		replace(c, c.connect(alice, homeSite))
	}
}

// plotSheets writes three files from scratch.
func (d *device) plotSheets() {
	directory := path.Join(path.Dir(d.cell.filePath), "sheets")
	d.cell.check(workload.EnsureDirectory(d.share, directory))
	for _, name := range []string{"A101.pdf", "A101.SB-01.pdf", "20240115"} {
		d.newEditor(d.cell.application, path.Join(directory, name)).saveEdit().waitForArrival()
	}
}

var plotters = []application{notepad, photoshop, preview}

// replacementBehaviors delete or overwrite another user's version on purpose.
var replacementBehaviors = []behavior{
	{name: "saves-over-unopened", expected: expectRetained, run: newReplacement(func(c *cell, computer *device) {
		computer.newEditor(c.application, c.filePath).saveEdit().close()
	})},
	{name: "saves-over-recent", expected: expectCopy, run: func(c *cell) {
		c.connect(bob, otherSite).editDocument()
		c.connect(alice, homeSite).newEditor(c.application, c.filePath).saveEdit().close()
	}},
	{name: "moves-file-over", expected: expectRetained, run: newReplacement(func(c *cell, computer *device) {
		other := computer.newEditor(notepad, path.Join(c.name, "option B")).saveEdit().waitForArrival()
		c.check(computer.share.Rename(other.filePath, c.filePath))
	})},
	{name: "reverts-colleague", expected: expectRetained, run: newReplacement(func(_ *cell, computer *device) {
		reverting := computer.openDocument()
		reverting.document = firstVersion
		reverting.saveEdit().close()
	})},
	{name: "deletes-instead-of-saving", expected: expectCopyOrRetained, run: func(c *cell) {
		stale := c.connect(alice, homeSite).openDocument().close()
		c.connect(bob, otherSite).editDocument()
		c.sleep(recentArrivalDelay)
		c.check(stale.share.Remove(c.filePath))
	}},
	{name: "deletes-recent-unread", expected: expectCopy, run: func(c *cell) {
		stale := c.connect(alice, homeSite).openDocument().close()
		c.connect(bob, otherSite).editDocument()
		c.check(stale.share.Remove(c.filePath))
	}},
	{name: "deletes-project", expected: expectRetained, run: func(c *cell) {
		c.createDocument(path.Join(path.Dir(c.filePath), "references", "survey"+c.application.extension))
		newReplacement(func(c *cell, computer *device) { c.check(computer.share.RemoveAll(path.Dir(c.filePath))) })(c)
	}},
	{name: "deletes-conflict-copy", expected: expectRetained, applications: oneApplicationOfEachKind, run: func(c *cell) {
		stale := c.connect(alice, homeSite).openDocument()
		c.connect(bob, otherSite).editDocument()
		stale.saveEdit().close().waitForArrival()
		third, copyPath := c.connect(carol, thirdSite), workload.ReplaceExtension(c.filePath, conflictSuffix+c.application.extension)
		c.historyPaths = append(c.historyPaths, copyPath)
		c.check(workload.WaitUntil(c.ctx, workload.VisibilityTimeout, func() error { return third.share.Remove(copyPath) }))
	}},
	{name: "plots-over-colleague", expected: expectRetained, applications: plotters, run: func(c *cell) {
		c.connect(bob, otherSite).plotSheets()
		c.sleep(recentArrivalDelay)
		c.connect(alice, homeSite).plotSheets()
	}},
	// alice's computer has a record of her own older sheets, like a stale editor.
	{name: "plots-again-over-colleague", expected: expectCopy, maxCopyCount: 3, applications: plotters, run: func(c *cell) {
		computer := c.connect(alice, homeSite)
		computer.plotSheets()
		c.replacedEdits = c.savedEdits
		c.sleep(recentArrivalDelay)
		c.connect(bob, otherSite).plotSheets()
		computer.plotSheets()
	}},
}

package desktop

import (
	"path"

	"sitefs/internal/filesystem/security"
	"sitefs/testbed/cluster"
)

const (
	turnCount       = 4
	readWriteAccess = security.FileGenericRead | security.FileGenericWrite
)

// newTurns returns a behavior in which alice, and bob at the site with index siteIndex, call takeTurn alternately.
func newTurns(siteIndex int, takeTurn func(*device)) func(*cell) {
	return func(c *cell) {
		computers := []*device{c.connect(alice, homeSite), c.connect(bob, siteIndex)}
		for turn := range turnCount {
			takeTurn(computers[turn%len(computers)])
		}
	}
}

// newSoleEditor returns a behavior in which only alice edits, before and after intervene.
func newSoleEditor(intervene func(c *cell, sole *editor)) func(*cell) {
	return newStaleSaveAfter(func(_ *cell, sole *editor) { sole.saveEdit().waitForArrival() }, intervene)
}

// newRangeWriter returns a turn that opens the document, calls write with its newest version, and closes it.
func newRangeWriter(write func(rawHandle, editSet) editSet) func(*device) {
	return func(d *device) {
		c := d.cell
		handle := d.openRaw(c.filePath, readWriteAccess)
		document := write(handle, c.savedEdits)
		handle.close()
		c.waitForContent(c.filePath, c.encode(document))
	}
}

// crashBeforeColleagueEdits returns alice's editor, which ended without deleting its lock file before bob edited the document.
func (c *cell) crashBeforeColleagueEdits() *editor {
	crashed := c.connect(alice, homeSite).openDocument()
	crashed.closeHandle()
	c.connect(bob, otherSite).editDocument()
	return crashed
}

// turnBehaviors have no collision: each edit is made to the newest version.
var turnBehaviors = []behavior{
	{name: "turns", expected: expectNoConflict, run: newTurns(otherSite, (*device).editDocument), formats: append([]format{formatUpgraded}, defaultFormats...)},
	{name: "turns-in-one-office", expected: expectNoConflict, run: newTurns(homeSite, (*device).editDocument)},
	{name: "turns-large-file", expected: expectNoConflict, run: newTurns(otherSite, (*device).editDocument), applications: oneApplicationOfEachKind, formats: []format{formatLarge}},
	{name: "turns-loading-80-percent", expected: expectNoConflict, run: newTurns(otherSite, func(d *device) {
		d.newEditor(d.cell.application, d.cell.filePath).load(80).saveEdit().close().waitForArrival()
	})},
	{name: "turns-with-drawing-open", expected: expectNoConflict, applications: defaultApplications[1:], run: func(c *cell) {
		drawing := c.connect(alice, homeSite).openDrawingOfSameStem()
		drawing.editDocument()
		c.connect(bob, otherSite).editDocument()
		drawing.editDocument()
		drawing.close()
	}},
	{name: "turns-with-scanner", expected: expectNoConflict, run: func(c *cell) {
		computer := c.connect(alice, homeSite)
		computer.editDocument()
		colleague := c.connect(bob, otherSite).openDocument()
		computer.readOnNotification(4096, colleague)
		colleague.close().waitForArrival()
		c.sleep(notificationDelay)
		computer.editDocument()
	}},
	{name: "turns-reloading-on-notification", expected: expectNoConflict, applications: []application{notepad, photoshop, preview}, formats: []format{formatText}, run: func(c *cell) {
		editors := []*editor{c.connect(alice, homeSite).openDocument(), c.connect(bob, otherSite).openDocument()}
		for turn := range turnCount {
			watching := editors[turn%2]
			watching.document = watching.readOnNotification(4096, editors[1-turn%2])
		}
	}},
	{name: "turns-with-disposable-files", expected: expectNoConflict, run: newTurns(otherSite, func(d *device) {
		for _, name := range []string{".DS_Store", "Thumbs.db"} {
			d.cell.auxiliaryNames[name] = true
			d.cell.check(d.share.WriteFile(path.Join(path.Dir(d.cell.filePath), name), generateBytes(100, d.cell.savedEdits), 0o666))
		}
		d.editDocument()
	}), formats: []format{formatCompressed}},
	{name: "turns-after-crash", expected: expectNoConflict, run: func(c *cell) { c.crashBeforeColleagueEdits().close().editDocument() }},
	// A lock file that was never deleted counts as held, because running applications also rewrite theirs.
	{name: "turns-under-own-stale-lock", expected: expectCopyOrRetained, run: func(c *cell) { c.crashBeforeColleagueEdits().editDocument() }},
	{name: "turns-while-traveling", expected: expectNoConflict, run: func(c *cell) {
		laptop, colleague := c.connect(alice, homeSite), c.connect(bob, otherSite)
		for _, siteIndex := range []int{homeSite, thirdSite, homeSite} {
			laptop.relocate(siteIndex).editDocument()
			colleague.editDocument()
		}
	}},
	{name: "turns-on-two-computers", expected: expectNoConflict, run: func(c *cell) {
		computers := []*device{c.connect(alice, homeSite), c.connect(alice, thirdSite)}
		for turn := range turnCount {
			computers[turn%len(computers)].editDocument()
		}
	}},
	{name: "turns-after-gateway-replaced", expected: expectNoConflict, environment: replacedGateway, run: func(c *cell) {
		computer := c.connect(alice, homeSite)
		computer.editDocument()
		c.connect(bob, otherSite).editDocument()
		c.applyFaults(cluster.EmptyDisk)
		computer.relocate(homeSite).editDocument()
	}},
	{name: "turns-appending", expected: expectNoConflict, run: newTurns(otherSite, newRangeWriter(rawHandle.writeEdit)), applications: []application{database}, formats: []format{formatLog}},
	{name: "turns-at-database", expected: expectNoConflict, run: newTurns(otherSite, newRangeWriter(rawHandle.commitEdit)), applications: []application{database}, formats: []format{formatPages}},
	{name: "database-shared-in-one-office", expected: expectNoConflict, applications: []application{database}, formats: []format{formatPages}, run: func(c *cell) {
		var handles []rawHandle
		for _, user := range []string{alice, bob, carol} {
			handles = append(handles, c.connect(user, homeSite).openRaw(c.filePath, readWriteAccess))
		}
		for _, handle := range handles {
			c.waitForContent(c.filePath, c.encode(handle.commitEdit(c.savedEdits)))
		}
		c.sleep(recentArrivalDelay)
		for _, handle := range handles {
			handle.commitEdit(c.savedEdits)
		}
		for _, handle := range handles {
			handle.commitEdit(c.savedEdits)
			handle.close()
		}
	}},
	{name: "saves-under-new-name", expected: expectNoConflict, run: newStaleSave(func(c *cell, stale *editor) {
		stale.close().filePath = path.Join(path.Dir(c.filePath), "option B"+c.application.extension)
		c.documentPaths[stale.filePath] = true
	})},
	{name: "colleague-only-tags", expected: expectNoConflict, run: func(c *cell) {
		newSoleEditor(func(c *cell, _ *editor) { c.connect(bob, otherSite).tagDocument() })(c)
		c.isTagRemoved = !c.connect(carol, homeSite).findTag()
	}},
	{name: "colleague-only-views", expected: expectNoConflict, run: newSoleEditor(func(c *cell, _ *editor) { c.connect(bob, otherSite).openDocument().close() })},
	{name: "colleague-saves-unchanged", expected: expectNoConflict, run: newStaleSaveAfter(func(c *cell, _ *editor) { c.connect(bob, otherSite).openDocument().save().close() }, doNothing)},
	{name: "sole-editor-travels", expected: expectNoConflict, run: newSoleEditor(func(_ *cell, sole *editor) { sole.reconnectAs(sole.relocate(thirdSite)) })},
	{name: "sole-editor-travels-and-returns", expected: expectNoConflict, run: newSoleEditor(func(_ *cell, sole *editor) {
		sole.reconnectAs(sole.relocate(thirdSite))
		sole.saveEdit().waitForArrival().reconnectAs(sole.relocate(homeSite))
	})},
	{name: "sole-editor-beside-old-connection", expected: expectNoConflict, applications: []application{inDesign},
		run: newSoleEditor(func(c *cell, sole *editor) { sole.continueAs(c.connect(alice, homeSite)) })},
	{name: "sole-editor-with-new-guid", expected: expectNoConflict, run: newSoleEditor(func(c *cell, sole *editor) { sole.reconnectAs(c.connect(alice, homeSite)) })},
}

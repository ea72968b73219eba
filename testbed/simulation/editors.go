package simulation

import (
	"errors"
	"maps"
	"slices"
	"time"

	"sitefs/internal/filesystem/vfs"
)

// openDocument is what an application holds between a load and a save.
type openDocument struct {
	name string
	// loaded is nil if the name was absent.
	loaded *content
	// diskHistory is that of the editor's gateway at the load, or when the editor arrived there.
	diskHistory
	hasLockFile bool
	// isLoadReplicated is set if the office was a protected pair when it recorded a load or a save of the document.
	isLoadReplicated bool
	// hasTravelled is set once the editor has moved to another gateway, and mayLackRecord if that one
	// need not know what the editor has loaded.
	hasTravelled, mayLackRecord bool
}

func (c *client) sleepThinkTime() {
	c.scheduler.Sleep(c.drawDuration(0, drawElement(c.simulation, 100*time.Millisecond, 2*time.Second, 2*time.Second, 8*time.Second, 40*time.Second)))
}

// load reads name. The content is nil if the name is absent.
func (c *client) load(name string) (loaded *content, err error) {
	err = c.call(c, func(s *session) (err error) {
		loaded, err = s.readChecked(name)
		return err
	})
	if errors.Is(err, errGatewayDown) {
		return nil, err
	}
	return loaded, ignoreNotFound(err)
}

// open loads name for editing.
func (c *client) open(name string) (opened *openDocument, err error) {
	opened = &openDocument{name: name, diskHistory: c.diskHistory}
	opened.loaded, err = c.load(name)
	opened.isLoadReplicated = opened.loaded != nil && c.isProtectedPair()
	return opened, err
}

func (c *client) saveEdit(opened *openDocument) error {
	return c.saveEditInStyle(opened, drawElement(c.simulation, saveStyles...))
}

// saveEditInStyle saves a successor of the loaded content, and makes that the loaded content.
func (c *client) saveEditInStyle(opened *openDocument, style func(save) error) error {
	name, loaded := opened.name, opened.loaded
	saved := c.newContent(loaded)
	saved.name = name
	opened.loaded = saved
	start, earlier, splitCount := c.scheduler.Now(), c.observed[name], c.splitCount
	c.model.gapCounts[name]++
	isAheadOfGateway := false
	err := c.write(func(s *session) error {
		// An old disk or another gateway that has not caught up cannot date the save after its parent.
		mayLag := c.diskNumber != opened.diskNumber || opened.hasTravelled
		isAheadOfGateway = mayLag && loaded != nil && !slices.ContainsFunc(s.listContents(name), func(shown *content) bool {
			return shown == loaded || shown.descendsFrom(loaded)
		})
		if isAheadOfGateway { // To the sites, the two saves are a race that either may win.
			saved.parent = nil
		}
		mayLackLoad := c.splitCount != opened.splitCount && (!opened.isLoadReplicated || opened.hasTravelled)
		isBlind := loaded == nil || mayLackLoad || opened.mayLackRecord || c.undetectableRestoreCount != opened.undetectableRestoreCount
		if isBlind {
			for known := range c.isKnown {
				known.mayLookCurrent = known.mayLookCurrent || known.name == name
			}
		}
		return style(save{s, name, saved, isBlind})
	})
	opened.isLoadReplicated = opened.isLoadReplicated || err == nil && c.isProtectedPair()
	if err == nil && c.scheduler.Now()-start < maxHiddenGap {
		c.model.gapCounts[name]--
	}
	if err == nil && !isAheadOfGateway && slices.Contains(fixedNames, name) {
		c.checkOrder(name, c.dropIfSplit(earlier, splitCount), saved)
		c.observed[name] = append(c.observed[name], saved)
	}
	return err
}

// edit loads name, closes it, and saves it later, once or twice. Meanwhile a scanner may read it, and
// the user may get a new identity or move to another office.
func (c *client) edit(name string) error {
	hasLockFile := slices.Contains(sharedNames, name) && c.drawChance(c.interruptionRate) && c.createLockFile(name)
	if hasLockFile {
		defer c.removeLockFile(name)
	}
	atLock := c.diskHistory
	opened, err := c.open(name)
	opened.hasLockFile = hasLockFile && c.diskHistory == atLock
	editor := c
	for saveCount := drawElement(c.simulation, 1, 1, 2); err == nil && saveCount > 0; saveCount-- {
		editor.sleepThinkTime()
		if c.drawChance(c.interruptionRate) {
			editor = drawElement(c.simulation, interruptions...)(editor, opened)
		}
		if editor.diskHistory != opened.diskHistory && c.drawChance(0.7) { // Outlast the arrival window, which protects without a base.
			c.waitUntil(time.Minute, func() bool { return editor.site != nil })
			c.scheduler.Sleep(arrivalWindow + 3*time.Second)
		}
		err = editor.saveEdit(opened)
	}
	return err
}

func (c *client) editShared() error { return c.edit(drawElement(c.simulation, sharedNames...)) }

// editAndRemove edits removableName, deletes it or renames it away, and reads what the name shows then.
func (c *client) editAndRemove() error {
	if err := c.edit(removableName); err != nil {
		return err
	}
	err := c.write(func(s *session) error {
		if c.drawChance(0.5) {
			s.beforeRemove = func() { c.model.removalCounts[c.gatewayMachine]++ }
			return s.remove(removableName)
		}
		destination := s.drawNewPath(fileNames)
		s.beforeCommit = func() {
			delete(s.isCached, removableName)
			if s.exists(removableName) && !s.exists(destination) {
				c.model.removalCounts[c.gatewayMachine]++
			}
		}
		return s.rename(removableName, destination, false)
	})
	if err != nil {
		return err
	}
	c.sleepThinkTime()
	_, err = c.load(removableName)
	return err
}

func (c *client) readFixed() error {
	_, err := c.load(drawElement(c.simulation, fixedNames...))
	return err
}

func (c *client) editSharedWhileOpen() error {
	return c.editWhileOpen(drawElement(c.simulation, sharedNames...))
}

// editWhileOpen keeps one handle from the load to the save, as InDesign does.
func (c *client) editWhileOpen(name string) error {
	return c.write(func(s *session) error {
		var saved *content
		err := s.withHandle(name, vfs.OpenOptions{}, func(handle vfs.Handle) error {
			loaded, err := s.loadForWriting(handle, vfs.DataOptions{Write: true})
			if err != nil {
				return err
			}
			c.sleepThinkTime()
			if c.drawChance(c.interruptionRate) {
				// The open handle shows that this is not a load, unless it has ended with its process.
				if scanned := c.readInBackground(name); s.process.isDead {
					maps.Copy(c.isKnown, scanned)
				}
			}
			saved = c.newContent(loaded)
			return s.rewrite(handle, saved, c.drawChance(0.5))
		})
		if saved != nil {
			s.acknowledge(saved, err)
		}
		return err
	})
}

// loadForWriting opens the data of handle and reads it.
func (s *session) loadForWriting(handle vfs.Handle, options vfs.DataOptions) (*content, error) {
	if err := handle.OpenData(s.ctx, options); err != nil {
		return nil, err
	}
	loaded, err := s.readHandle(handle, 0)
	if errors.Is(err, errTornRead) {
		s.fail("P3: %s: %q: %w", s.name, handle.Path(), err)
	}
	return loaded, err
}

// rewrite replaces the data of an open file with saved.
func (s *session) rewrite(handle vfs.Handle, saved *content, shouldFlush bool) error {
	s.trace("%s writes %v through its open handle", s.identity.User, saved)
	s.recordOwnSave(handle.Path(), saved)
	if err := handle.Truncate(s.ctx, int64(len(saved.data))); err != nil {
		return err
	}
	return s.writeHandle(handle, saved, shouldFlush)
}

// abandonSave disconnects in the middle of a save. No site may ever show the partial bytes.
func (c *client) abandonSave() error {
	return c.write(func(s *session) error {
		handle, err := s.openHandle(drawElement(c.simulation, sharedNames...), vfs.OpenOptions{})
		if err != nil {
			return err
		}
		c.trace("%s abandons a save of %q", c.identity.User, handle.Path())
		if err = handle.OpenData(s.ctx, vfs.DataOptions{Write: true, Truncate: c.drawChance(0.5)}); err == nil {
			err = handle.WriteAt(s.ctx, []byte("partial"), 0)
		}
		return errors.Join(err, handle.Abort(s.ctx))
	})
}

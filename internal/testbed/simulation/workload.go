package simulation

import (
	"errors"
	"fmt"
	"maps"
	"path"
	"slices"
	"time"

	"sitefs/internal/platform"
	"sitefs/internal/vfs"
)

// Fixed names are in the root and are only ever saved and read, except that removableName is also deleted
// and renamed away. Everything else happens beneath workDirectory, with so few names that sites collide.
var (
	sharedNames    = []string{"plan.dwg", "spec.docx"}
	turnNames      = []string{"turn.dwg", "turn2.dwg"}
	fixedNames     = slices.Concat(sharedNames, turnNames, []string{removableName})
	fileNames      = []string{"f.txt", "F.TXT", "g.dwg", "x"}
	directoryNames = []string{"a", "A", "b", "New folder", "x"}
)

const (
	removableName = "draft.dwg"
	workDirectory = "work"
)

// client is one user, who does one thing at a time.
type client struct {
	*gatewayMachine
	identity vfs.Client
	// isKnown holds the contents that the user has read or written.
	isKnown map[*content]bool
	// loadedDirectoryID is the directory of the file that the user last loaded.
	loadedDirectoryID uint64
}

var clientOperations = []func(*client) error{
	(*client).editShared, (*client).editShared, (*client).editInTurn, (*client).readFixed, (*client).editWhileOpen, (*client).abandonSave,
	(*client).editAnyFile, (*client).createFile, (*client).createFile, (*client).renameFile, (*client).swapFiles, (*client).removePath,
	(*client).createDirectory, (*client).createDirectory, (*client).moveDirectory, (*client).removeTree, (*client).setAttributes,
	(*client).editAndRemove,
}

func (g *gatewayMachine) newClient(number int) *client {
	identity := vfs.Client{User: fmt.Sprintf("user%d", number), Address: fmt.Sprintf("192.0.2.%d", number)}
	identity.GUID[0] = byte(number)
	return &client{gatewayMachine: g, identity: identity, isKnown: map[*content]bool{}}
}

// runWorkload runs a seed's own subset of the operations, with faults, and repairs everything.
func (s *simulation) runWorkload() {
	operations := []func(*client) error{drawElement(s, clientOperations...)}
	for _, operation := range clientOperations {
		if s.drawChance(0.5) {
			operations = append(operations, operation)
		}
	}
	s.waitUntil(time.Minute, func() bool { return !s.hasGateway(func(g *gatewayMachine) bool { return g.site == nil }) })
	runtime := s.scheduler.NewProcess(0)
	runtime.Go(s.injectFaults)
	clients := platform.NewGroup(runtime)
	maxInterval := drawElement(s, 50*time.Millisecond, time.Second, 6*time.Second)
	for index, g := range s.gateways {
		for number := range 1 + s.random.IntN(2) {
			user := g.newClient(1 + 2*index + number)
			clients.Go(func() error {
				for range 4 + s.random.IntN(8) {
					s.scheduler.Sleep(s.drawDuration(0, maxInterval))
					s.waitUntil(10*time.Second, func() bool { return g.site != nil })
					if err := drawElement(s, operations...)(user); err != nil {
						g.trace("%s failed: %v", user.identity.User, err)
					}
				}
				return nil
			})
		}
	}
	_ = clients.Wait()
	s.isWorking = false
	s.waitUntil(time.Hour, func() bool {
		return !s.hasGateway(func(g *gatewayMachine) bool { return g.isFaulted }) &&
			!slices.ContainsFunc(s.sequencers, func(m *sequencerMachine) bool { return m.isFaulted })
	})
	s.requestFaultRate = 0
}

// write runs operation while no other client of the gateway writes.
func (c *client) write(operation func(*session) error) error {
	return c.call(c, func(s *session) error {
		if err := s.writeLock.Acquire(s.ctx); err != nil {
			return err
		}
		defer s.writeLock.Release()
		return operation(s)
	})
}

func (c *client) sleepThinkTime() {
	c.scheduler.Sleep(c.drawDuration(0, drawElement(c.simulation, 100*time.Millisecond, 2*time.Second, 2*time.Second, 8*time.Second, 40*time.Second)))
}

// load reads name. The content is nil if the name is absent.
func (c *client) load(name string) (loaded *content, err error) {
	err = c.call(c, func(s *session) (err error) {
		c.loadedDirectoryID = s.resolveDirectory(path.Dir(name))
		loaded, err = s.readChecked(name)
		return err
	})
	if errors.Is(err, errGatewayDown) {
		return nil, err
	}
	return loaded, ignoreNotFound(err)
}

// saveEdit saves a successor of loaded in a random style.
func (c *client) saveEdit(name string, loaded *content, atLoad diskHistory) (*content, error) {
	saved := c.newContent(loaded)
	start, earlier := c.scheduler.Now(), c.observed[name]
	c.model.gapCounts[name]++
	isAheadOfDisk := false
	err := c.write(func(s *session) error {
		// An old disk that has not caught up cannot date the save after its parent.
		isAheadOfDisk = c.diskNumber != atLoad.diskNumber && loaded != nil && !slices.ContainsFunc(s.listContents(name), func(shown *content) bool {
			return shown == loaded || shown.descendsFrom(loaded)
		})
		return drawElement(c.simulation, saveStyles...)(save{s, name, saved, loaded == nil || c.undetectableRestoreCount != atLoad.undetectableRestoreCount})
	})
	if err == nil && c.scheduler.Now()-start < maxHiddenGap {
		c.model.gapCounts[name]--
	}
	if err == nil && !isAheadOfDisk && slices.Contains(fixedNames, name) {
		c.checkOrder(name, earlier, saved)
		c.observed[name] = append(c.observed[name], saved)
	}
	return saved, err
}

// edit loads name, closes it, and saves it later, once or twice.
func (c *client) edit(name string) error {
	atLoad := c.diskHistory
	loaded, err := c.load(name)
	for saveCount := drawElement(c.simulation, 1, 1, 2); err == nil && saveCount > 0; saveCount-- {
		c.sleepThinkTime()
		if c.diskHistory != atLoad && c.drawChance(0.7) { // Outlast the arrival window, which protects without a base.
			c.waitUntil(time.Minute, func() bool { return c.site != nil })
			c.scheduler.Sleep(arrivalWindow + 3*time.Second)
		}
		loaded, err = c.saveEdit(name, loaded, atLoad)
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

func (c *client) editInTurn() error {
	name := drawElement(c.simulation, turnNames...)
	if c.model.turns[name] == nil {
		c.model.turns[name] = &turn{}
	}
	turn := c.model.turns[name]
	if turn.isTaken {
		return nil
	}
	turn.isTaken = true
	atLoad := c.diskHistory
	if loaded, err := c.load(name); err != nil || loaded != turn.latest {
		turn.isTaken = false
		return err
	}
	var err error
	for saveCount := 1 + c.random.IntN(3); err == nil && saveCount > 0; saveCount-- {
		turn.latest, err = c.saveEdit(name, turn.latest, atLoad)
	}
	turn.isTaken, turn.hasLostBase = err != nil, turn.hasLostBase || c.diskHistory != atLoad
	return err
}

func (c *client) readFixed() error {
	_, err := c.load(drawElement(c.simulation, fixedNames...))
	return err
}

// editWhileOpen keeps one handle from the load to the save, as InDesign does.
func (c *client) editWhileOpen() error {
	name := drawElement(c.simulation, sharedNames...)
	return c.write(func(s *session) error {
		var saved *content
		err := s.withHandle(name, vfs.OpenOptions{}, func(handle vfs.Handle) error {
			if err := handle.OpenData(s.ctx, vfs.DataOptions{Write: true}); err != nil {
				return err
			}
			loaded, err := s.readHandle(handle, 0)
			if errors.Is(err, errTornRead) {
				c.fail("P3: %s: %q: %w", c.name, name, err)
			}
			if err != nil {
				return err
			}
			c.sleepThinkTime()
			saved = c.newContent(loaded)
			c.trace("%s writes %v through its open handle", c.identity.User, saved)
			if err := handle.Truncate(s.ctx, int64(len(saved.data))); err != nil {
				return err
			}
			return s.writeHandle(handle, saved, c.drawChance(0.5))
		})
		if saved != nil {
			s.acknowledge(saved, err)
		}
		return err
	})
}

// abandonSave disconnects in the middle of a save. No site may ever show the partial bytes.
func (c *client) abandonSave() error {
	return c.write(func(s *session) error {
		handle, err := s.site.Volume.Open(s.ctx, c.identity, drawElement(c.simulation, sharedNames...), vfs.OpenOptions{})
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

// drawPath returns a file or a directory beneath workDirectory, or workDirectory if there is none.
func (s *session) drawPath(isDirectory bool) string {
	if _, err := s.site.Volume.Stat(s.identity, workDirectory); err != nil {
		_ = s.makeDirectory(workDirectory)
	}
	tree := map[string]vfs.Info{}
	_ = s.listTree(workDirectory, tree)
	maps.DeleteFunc(tree, func(_ string, info vfs.Info) bool { return info.IsDirectory != isDirectory })
	if len(tree) == 0 {
		return workDirectory
	}
	return drawElement(s.simulation, slices.Sorted(maps.Keys(tree))...)
}

// drawNewPath returns one of names in some directory. It may exist.
func (s *session) drawNewPath(names []string) string {
	return path.Join(drawElement(s.simulation, s.drawPath(true), workDirectory), drawElement(s.simulation, names...))
}

// changePath calls change with an existing file or directory, if there is one.
func (c *client) changePath(isDirectory bool, change func(s *session, name string) error) error {
	return c.write(func(s *session) error {
		if name := s.drawPath(isDirectory); name != workDirectory {
			return change(s, name)
		}
		return nil
	})
}

func (c *client) editAnyFile() error {
	chosenName := ""
	err := c.changePath(false, func(_ *session, name string) error {
		chosenName = name
		return nil
	})
	if err != nil || chosenName == "" {
		return err
	}
	return c.edit(chosenName)
}

func (c *client) createFile() error {
	return c.write(func(s *session) error {
		return drawElement(c.simulation, save.writeInPlace, save.renameOver)(save{s, s.drawNewPath(fileNames), c.newContent(nil), true})
	})
}

func (c *client) renameFile() error {
	return c.changePath(false, func(s *session, source string) error {
		destination := s.drawNewPath(fileNames)
		s.beforeCommit = func() {
			for _, moved := range s.listExistingContents(source) {
				save{s, destination, moved, true}.claimShown()
			}
		}
		return s.rename(source, destination, true)
	})
}

func (c *client) swapFiles() error {
	return c.changePath(false, func(s *session, first string) error {
		second, spare := s.drawPath(false), s.drawNewPath([]string{"spare", "spare.tmp"})
		for _, names := range [][2]string{{first, spare}, {second, first}, {spare, second}} {
			if isBackupRename(names[0], names[1]) {
				return nil // Only saves make backups; renaming a file to its backup name gives it up.
			}
			if err := s.rename(names[0], names[1], false); err != nil {
				return err
			}
		}
		return nil
	})
}

func (c *client) removePath() error { return c.changePath(c.drawChance(0.3), (*session).remove) }

func (c *client) createDirectory() error {
	return c.write(func(s *session) error { return s.makeDirectory(s.drawNewPath(directoryNames)) })
}

func (c *client) moveDirectory() error {
	return c.changePath(true, func(s *session, source string) error { return s.rename(source, s.drawNewPath(directoryNames), false) })
}

func (c *client) removeTree() error {
	return c.changePath(true, func(s *session, directory string) error {
		tree := map[string]vfs.Info{directory: {}}
		err := s.listTree(directory, tree)
		for _, name := range slices.Backward(slices.Sorted(maps.Keys(tree))) {
			err = errors.Join(err, s.remove(name))
		}
		return err
	})
}

func (c *client) setAttributes() error {
	return c.write(func(s *session) error {
		name := drawElement(c.simulation, s.drawPath(false), s.drawPath(true), drawElement(c.simulation, sharedNames...), drawElement(c.simulation, turnNames...))
		change := vfs.MetadataChange{Attributes: new(drawElement[uint32](c.simulation, 0x2, 0x20, 0x22))}
		if c.drawChance(0.5) {
			change = vfs.MetadataChange{SecurityDescriptor: []byte(c.identity.User)}
		}
		c.trace("%s sets the metadata of %q", c.identity.User, name)
		return s.withHandle(name, vfs.OpenOptions{}, func(handle vfs.Handle) error { return handle.SetMetadata(s.ctx, change) })
	})
}

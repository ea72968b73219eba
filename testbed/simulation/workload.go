package simulation

import (
	"errors"
	"maps"
	"path"
	"slices"
	"time"

	"sitefs/internal/filesystem/security"
	"sitefs/internal/filesystem/vfs"
	"sitefs/internal/platform"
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

var clientOperations = []func(*client) error{
	(*client).editShared, (*client).editShared, (*client).editInTurn, (*client).readFixed, (*client).editSharedWhileOpen, (*client).abandonSave,
	(*client).editAnyFile, (*client).createFile, (*client).createFile, (*client).renameFile, (*client).swapFiles, (*client).removePath,
	(*client).createDirectory, (*client).createDirectory, (*client).moveDirectory, (*client).removeTree, (*client).setAttributes,
	(*client).editAndRemove, (*client).updateExclusively,
}

// theme is a set of operations that only matter when they race each other, so a seed has all of them or none.
type theme struct {
	// setUp creates directory and the files in it.
	directory  string
	setUp      func(*session) error
	operations []func(*client) error
}

var themes = []theme{accessTheme, streamTheme, directoryOrderTheme, renameTheme}

// drawOperations returns a seed's own subset of the operations, after creating the files that they need.
func (s *simulation) drawOperations() []func(*client) error {
	operations := []func(*client) error{drawElement(s, clientOperations...)}
	share := 0.5
	if drawn := drawElement(s, themes...); s.drawChance(0.5) {
		if err := s.setUpTheme(drawn); err != nil {
			s.fail("set up %q: %w", drawn.directory, err)
		}
		operations = append(operations, drawn.operations...)
		share = drawElement(s, 0, 0.2)
	}
	if s.options.HasExtendedWorkload {
		operations = append(operations, (*client).editInTurn, (*client).editInTurn)
	}
	for _, operation := range clientOperations {
		if s.drawChance(share) {
			operations = append(operations, operation)
		}
	}
	return operations
}

// setUpTheme returns when every site has the theme's files.
func (s *simulation) setUpTheme(drawn theme) error {
	s.waitUntil(convergenceTimeout, func() bool { return s.gateways[0].site != nil })
	err := s.gateways[0].newClient(readerNumber + 3).write(func(creator *session) error {
		return errors.Join(creator.makeDirectory(drawn.directory), drawn.setUp(creator))
	})
	return errors.Join(err, s.waitForConvergence())
}

// runWorkload runs a seed's own subset of the operations, with faults, and repairs everything.
func (s *simulation) runWorkload() {
	s.waitUntil(time.Minute, func() bool { return !s.hasGateway(func(g *gatewayMachine) bool { return g.site == nil }) })
	operations := s.drawOperations()
	s.interruptionRate = drawElement(s, 0, 0.2, 0.6)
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

// drawPath returns a file or a directory beneath workDirectory, or workDirectory if there is none.
func (s *session) drawPath(isDirectory bool) string {
	if _, err := s.site.Volume.Stat(s.identity, workDirectory); err != nil {
		_ = s.makeDirectory(workDirectory)
	}
	tree := map[string]vfs.Info{}
	_ = s.listTree(workDirectory, tree)
	s.checkFileIDs(tree)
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
	return c.changePath(false, func(s *session, source string) error { return s.renameOnto(source, s.drawNewPath(fileNames)) })
}

// renameOnto renames source to destination, and replaces any file there without having loaded it.
func (s *session) renameOnto(source, destination string) error {
	s.beforeCommit = func() {
		for _, moved := range s.listExistingContents(source) {
			save{s, destination, moved, true}.claimShown()
		}
	}
	return s.rename(source, destination, true)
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
			change = vfs.MetadataChange{SecurityDescriptor: encodeDescriptor(security.DeriveUserSID(c.identity.User))}
		}
		return s.setMetadata(name, change)
	})
}

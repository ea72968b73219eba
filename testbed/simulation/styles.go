package simulation

import (
	"errors"
	"fmt"
	"path"
	"slices"
	"strings"

	"sitefs/internal/filesystem/namespace"
	"sitefs/internal/filesystem/vfs"
)

const unlistedBackupExtension = ".previous"

// save is one application's attempt to put content at a name.
type save struct {
	*session
	name    string
	content *content
	// isBlind is set if the client did not load the name, or the gateway cannot know that it lost the record of that.
	isBlind bool
}

// saveStyles holds the sequences of operations that applications use to save.
var saveStyles = []func(save) error{
	save.writeInPlace, save.renameOver, save.deleteThenRename, save.deleteThenCreate, save.keepBackup, save.renameAside, save.swapThroughDirectory,
}

// recordOwnSave records that the client puts saved at name, if it wrote that. A save without a load continues
// the machine's previous save of the name, also if that has lost a race or its conflict copy is not stored yet.
func (s *session) recordOwnSave(name string, saved *content) {
	if saved.author.user != s.identity.User || slices.Contains(saved.authorNames, foldBaseName(name)) {
		return
	}
	saved.authorNames = append(saved.authorNames, foldBaseName(name))
	if len(saved.authorNames) > 1 { // It is a rename.
		return
	}
	key := [2]string{s.identity.User, namespace.FoldName(name)}
	if previous := s.model.lastSaves[key]; previous != nil && !previous.wasMoved && saved.overwritesOwnSave(previous) {
		previous.successors = append(previous.successors, saved)
	}
	s.model.lastSaves[key] = saved
}

// claimShown records that the save is entitled to replace what its name holds now.
func (s save) claimShown() {
	s.recordOwnSave(s.name, s.content)
	contents := s.listContents(s.name)
	last := s.getLastLiveContent(s.lookUp(s.name))
	// The arrival window can end between the two renames of a blind client's save.
	if s.isBlind && last != nil && last == s.renamedAside && last.isSettled(s.scheduler.Now()) {
		contents = append(contents, last)
	}
	for _, replaced := range contents {
		if replaced == s.content {
			continue
		}
		s.recordReplacement(replaced, s.content)
		if s.mayReplace(replaced, s.isBlind) {
			replaced.successors = append(replaced.successors, s.content)
		}
		if s.descriptor != nil { // A save continues whichever file has the name.
			s.content.addDocuments(replaced.documents)
		}
	}
}

func (s save) getTemporaryName(prefix string) string {
	return path.Join(path.Dir(s.name), fmt.Sprintf("%s%d.tmp", prefix, s.content.number))
}

func (s save) writeInPlace() error {
	s.claimShown()
	s.beforeCommit = s.claimShown
	return s.writeFile(s.name, s.content)
}

// replaceWith writes the content to temporaryName, calls vacate and renames it to the name.
func (s save) replaceWith(temporaryName string, vacate func() error) error {
	if err := s.writeFile(temporaryName, s.content); err != nil {
		return err
	}
	s.beforeCommit, s.hasTemporaryFile = s.claimShown, true
	if err := ignoreNotFound(vacate()); err != nil {
		return err
	}
	return s.rename(temporaryName, s.name, true)
}

// renameOver is the POSIX atomic save.
func (s save) renameOver() error {
	return s.replaceWith(s.getTemporaryName("new"), func() error { return nil })
}

// deleteThenRename is the save of Photoshop and of older Word and Excel.
func (s save) deleteThenRename() error {
	return s.replaceWith(s.getTemporaryName("new"), func() error { return s.remove(s.name) })
}

func (s save) deleteThenCreate() error {
	if err := ignoreNotFound(s.remove(s.name)); err != nil {
		return err
	}
	return s.writeInPlace()
}

// keepBackup is the save of AutoCAD, Revit, Rhino and Archicad.
func (s save) keepBackup() error {
	backupName := strings.TrimSuffix(s.name, path.Ext(s.name)) + ".bak"
	if backupName == s.name {
		return s.renameOver()
	}
	return s.replaceWith(s.getTemporaryName("new"), func() error {
		// Deleting the last backup is not a user's decision, unless a user has put another file there.
		remove := s.discard
		if s.lookUp(backupName).Version.GetRenamedFrom() == "" {
			remove = s.remove
		}
		if err := ignoreNotFound(remove(backupName)); err != nil {
			return err
		}
		return s.rename(s.name, backupName, false)
	})
}

// keepUnlistedBackup renames the file onto its last backup, whose name no rule knows.
func (s save) keepUnlistedBackup() error {
	return s.replaceWith(s.getTemporaryName("new"), func() error {
		return s.rename(s.name, strings.TrimSuffix(s.name, path.Ext(s.name))+unlistedBackupExtension, true)
	})
}

// renameAside is the save of current Word and Excel.
func (s save) renameAside() error {
	return s.swap(s.getTemporaryName("new"), s.getTemporaryName("old"))
}

// swapThroughDirectory is the save of Office for Mac and Preview.
func (s save) swapThroughDirectory() error {
	directory := fmt.Sprintf("%s.sb-%d", s.name, s.content.number)
	if err := s.makeDirectory(directory); err != nil {
		return err
	}
	if err := s.swap(path.Join(directory, path.Base(s.name)), path.Join(directory, "old")); err != nil {
		return err
	}
	return s.remove(directory)
}

func (s save) swap(newName, oldName string) error {
	if err := s.replaceWith(newName, func() error {
		err := s.rename(s.name, oldName, false)
		if moved := s.listContents(oldName); err == nil && len(moved) == 1 {
			s.renamedAside = moved[0]
		}
		return err
	}); err != nil {
		return err
	}
	return ignoreNotFound(s.discard(oldName))
}

// discard deletes what the application believes to be old content, which excuses no loss.
func (s save) discard(name string) error {
	s.pauseBetweenSteps()
	s.trace("%s discards %q %v", s.identity.User, name, s.listContents(name))
	for _, discarded := range s.listExistingContents(name) {
		discarded.mayBeHidden = true
	}
	return s.withHandle(name, vfs.OpenOptions{}, func(handle vfs.Handle) error { return handle.Remove(s.ctx) })
}

func ignoreNotFound(err error) error {
	if errors.Is(err, vfs.ErrNotFound) {
		return nil
	}
	return err
}

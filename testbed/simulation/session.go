package simulation

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"maps"
	"path"
	"slices"
	"strings"
	"syscall"
	"time"

	"sitefs/internal/filesystem/namespace"
	"sitefs/internal/filesystem/vfs"
	"sitefs/internal/platform"
	"sitefs/internal/replication/replica"
	"sitefs/internal/server/site"
)

var errTornRead = errors.New("read content that no client saved")

// session is a client's connection to one process of its gateway.
type session struct {
	*client
	process   *process
	site      *site.Site
	ctx       context.Context
	writeLock *platform.Semaphore
	// beingRead is the content of a first read that has not returned.
	beingRead *content
	// renamedAside is what the save in progress has moved from its name to one that it will delete.
	renamedAside *content
	// hasTemporaryFile is set once the save in progress has written its content to another name.
	hasTemporaryFile bool
	// descriptor is the security descriptor of the files that the session creates.
	descriptor []byte
	// beforeCommit, if set, runs just before each rename, flush or close, after any pause.
	beforeCommit func()
	// beforeRemove, if set, runs just before the delete of an existing name, after any pause.
	beforeRemove func()
}

// withHandle opens name, calls use and closes the handle, as applications do also after an error.
func (s *session) withHandle(name string, options vfs.OpenOptions, use func(vfs.Handle) error) error {
	if s.process.isDead {
		return errGatewayDown
	}
	handle, err := s.openHandle(name, options)
	if err != nil {
		return err
	}
	return errors.Join(use(handle), handle.Close(s.ctx))
}

// readFile returns the content of name.
func (s *session) readFile(name string, pause time.Duration) (loaded *content, err error) {
	createCount := s.process.createCounts[foldBaseName(name)]
	err = s.withHandle(name, vfs.OpenOptions{}, func(handle vfs.Handle) error {
		if err := handle.OpenData(s.ctx, vfs.DataOptions{}); err != nil {
			return err
		}
		loaded, err = s.readHandle(handle, pause)
		return err
	})
	// As on any file server, clients of one site see a new file grow.
	if createCount%2 == 1 || createCount != s.process.createCounts[foldBaseName(name)] {
		return nil, errors.New("the file was being created")
	}
	if errors.Is(err, errTornRead) {
		s.fail("P3: %s: %q: %w", s.name, name, err)
	}
	return loaded, err
}

func foldBaseName(name string) string { return namespace.FoldName(path.Base(name)) }

// readHandle reads a whole file in two parts and checks that it is exactly one save.
func (s *session) readHandle(handle vfs.Handle, pause time.Duration) (*content, error) {
	info, err := handle.Info()
	if err != nil {
		return nil, err
	}
	loaded := s.model.getContent(info.Size)
	s.recordWithheldLoad(handle.Path(), loaded)
	data := make([]byte, info.Size+1)
	s.beingRead = loaded
	firstCount, err := handle.ReadAt(s.ctx, data[:info.Size/2], 0)
	s.beingRead = nil
	// The gateway counts a read whose reply is lost, but must not count one that it refused. After a
	// failed sync it cannot know whether the record of the read has reached the disk.
	if mayBeRecorded := err == nil || s.process.isDead || errors.Is(err, syscall.EIO); mayBeRecorded && loaded != nil {
		s.isKnown[loaded] = true
		s.isLoadedName[foldBaseName(handle.Path())] = true
	}
	if err != nil {
		return nil, err
	}
	s.scheduler.Sleep(pause)
	secondCount, err := handle.ReadAt(s.ctx, data[firstCount:], int64(firstCount))
	// A file that was being created may have been completed during the pause.
	if final, _ := handle.Info(); err == nil && final.Size != info.Size && s.model.getContent(final.Size) != nil {
		s.isKnown[s.model.getContent(final.Size)] = true
	}
	if err != nil || s.process.isDead {
		return nil, errors.Join(err, errGatewayDown)
	}
	if loaded == nil || !bytes.Equal(loaded.data, data[:firstCount+secondCount]) {
		return nil, fmt.Errorf("%w: %d bytes", errTornRead, firstCount+secondCount)
	}
	s.trace("%s read %v from %q", s.identity.User, loaded, handle.Path())
	s.result.ReadCount++
	return loaded, nil
}

// writeFile creates or overwrites name.
func (s *session) writeFile(name string, saved *content) error {
	s.trace("%s writes %v to %q", s.identity.User, saved, name)
	isCreating := false
	beginCreation := func() {
		if !isCreating && !s.process.isDead {
			isCreating = true
			s.process.createCounts[foldBaseName(name)]++
		}
	}
	if !s.exists(name) { // The new file is visible before Open returns.
		beginCreation()
	}
	err := s.withHandle(name, vfs.OpenOptions{Create: true, SecurityDescriptor: s.descriptor}, func(handle vfs.Handle) error {
		if handle.WasCreated() {
			beginCreation()
		}
		if err := handle.OpenData(s.ctx, vfs.DataOptions{Write: true, Truncate: true}); err != nil {
			return err
		}
		return s.writeHandle(handle, saved, s.drawChance(0.5))
	})
	if isCreating && !s.process.isDead {
		s.process.createCounts[foldBaseName(name)]++
	}
	s.acknowledge(saved, err)
	return err
}

func (s *session) writeHandle(handle vfs.Handle, saved *content, shouldFlush bool) error {
	half := len(saved.data) / 2
	if err := handle.WriteAt(s.ctx, saved.data[:half], 0); err != nil {
		return err
	}
	s.pauseBetweenSteps()
	if s.beforeCommit != nil {
		s.beforeCommit()
	}
	if err := handle.WriteAt(s.ctx, saved.data[half:], int64(half)); err != nil || !shouldFlush {
		return err
	}
	err := handle.Flush(s.ctx)
	s.acknowledge(saved, err)
	s.pauseBetweenSteps()
	return err
}

func (s *session) acknowledge(saved *content, err error) {
	if err == nil && !s.process.isDead && !saved.isAcknowledged {
		s.trace("%v acknowledged", saved)
		saved.isAcknowledged = true
		s.result.SaveCount++
	}
}

func (s *session) rename(source, destination string, replace bool) error {
	s.pauseBetweenSteps()
	if s.beforeCommit != nil {
		s.beforeCommit()
	}
	s.trace("%s renames %q %v to %q %v", s.identity.User, source, s.listContents(source), destination, s.listContents(destination))
	for _, replaced := range s.listExistingContents(destination) {
		// Old content of the renamed file is a backup, whatever its name.
		replaced.isDeleted = replaced.isDeleted || replace && slices.Contains(replaced.formerNames, foldBaseName(source))
	}
	for _, moved := range s.listExistingContents(source) {
		// A backup may be dropped, and its content be under no name until its conflict copy is stored.
		moved.mayBeHidden = moved.mayBeHidden || isBackupRename(source, destination)
		s.recordRename(moved, source, destination)
	}
	err := s.withHandle(source, vfs.OpenOptions{}, func(handle vfs.Handle) error { return handle.Rename(s.ctx, destination, replace) })
	// Another version can arrive at source while the rename waits.
	if shown := s.lookUp(destination); err == nil && shown.IsPending && namespace.IsLive(shown.Version) {
		if moved := s.getLastLiveContent(shown); moved != nil {
			s.recordRename(moved, source, destination)
		}
	}
	return err
}

func (s *session) recordRename(moved *content, source, destination string) {
	if moved.author.user == s.identity.User {
		moved.authorNames = append(moved.authorNames, foldBaseName(destination))
	}
	moved.localGateways = append(moved.localGateways, s.gatewayMachine)
	if !s.hasTemporaryFile { // The steps of a save excuse no loss.
		moved.wasMoved = moved.wasMoved || !namespace.IsTemporary(path.Base(destination))
		moved.formerNames = append(moved.formerNames, foldBaseName(source))
	}
}

func isBackupRename(source, destination string) bool {
	return namespace.IsBackupName(foldBaseName(destination), foldBaseName(source))
}

// remove deletes a file or an empty directory.
func (s *session) remove(name string) error {
	s.pauseBetweenSteps()
	s.trace("%s removes %q %v", s.identity.User, name, s.listContents(name))
	if !s.hasTemporaryFile {
		delete(s.isCached, name) // Nothing tells the first step of a save from a user's delete.
	}
	if s.exists(name) {
		for _, deleted := range s.listContents(name) {
			// Deleting a conflict copy, or the backup of a file that the user has loaded, makes no copy.
			isBackup := slices.ContainsFunc(deleted.formerNames, func(former string) bool { return s.isLoadedName[former] })
			deleted.isDeleted = deleted.isDeleted || s.mayReplace(deleted, true) || isConflictCopy(name) || isBackup
			deleted.isDeletedByAuthor = deleted.isDeletedByAuthor || deleted.author == s.getAuthor()
		}
		if s.beforeRemove != nil {
			s.beforeRemove()
		}
	}
	return s.withHandle(name, vfs.OpenOptions{}, func(handle vfs.Handle) error { return handle.Remove(s.ctx) })
}

func (s *session) makeDirectory(name string) error {
	s.trace("%s makes directory %q", s.identity.User, name)
	return s.withHandle(name, vfs.OpenOptions{Create: true, Directory: true}, func(vfs.Handle) error { return nil })
}

func (s *session) setMetadata(name string, change vfs.MetadataChange) error {
	s.trace("%s sets the metadata of %q", s.identity.User, name)
	return s.withHandle(name, vfs.OpenOptions{}, func(handle vfs.Handle) error { return handle.SetMetadata(s.ctx, change) })
}

// listTree returns every path beneath directory with its description.
func (s *session) listTree(directory string, tree map[string]vfs.Info) error {
	var children []vfs.Info
	err := s.withHandle(directory, vfs.OpenOptions{}, func(handle vfs.Handle) error {
		for afterName := ""; ; afterName = children[len(children)-1].Name {
			page, err := handle.List(afterName, 4)
			if children = append(children, page...); len(page) == 0 {
				return err
			}
		}
	})
	for _, child := range children {
		name := path.Join(directory, child.Name)
		if _, isListed := tree[name]; isListed {
			s.fail("%s listed %q twice", s.name, name)
		}
		if tree[name] = child; child.IsDirectory {
			err = errors.Join(err, s.listTree(name, tree))
		}
	}
	return err
}

// listContents returns what name holds without reading it. In an outage that can be two contents: the
// cached one that clients see, and the newer one that a change would replace.
func (s *session) listContents(name string) (contents []*content) {
	info, _ := s.site.Volume.Stat(s.identity, name)
	contents = []*content{s.model.getContent(info.Size)}
	if s.resolveDirectory(path.Dir(name)) != 0 {
		contents = append(contents, s.model.getVersionContent(s.lookUp(name).Version))
	} else { // The old path of a renamed directory may still lead to the file.
		tree := map[string]vfs.Info{}
		_ = s.listTree("", tree)
		for _, other := range slices.Sorted(maps.Keys(tree)) {
			if foldBaseName(other) == foldBaseName(name) {
				contents = append(contents, s.model.getContent(tree[other].Size))
			}
		}
	}
	return slices.Compact(slices.DeleteFunc(contents, func(c *content) bool { return c == nil }))
}

func (s *session) exists(name string) bool {
	_, err := s.site.Volume.Stat(s.identity, name)
	return !errors.Is(err, vfs.ErrNotFound) && !errors.Is(err, vfs.ErrPathNotFound)
}

// listExistingContents is listContents for an operation that cannot create name, and so fails if it is absent.
func (s *session) listExistingContents(name string) []*content {
	if !s.exists(name) {
		return nil
	}
	return s.listContents(name)
}

func (s *session) lookUp(name string) replica.Node { return lookUpPath(s.site, name) }

// lookUpPath returns what the local view has at name, or nothing once the journal has failed.
func lookUpPath(opened *site.Site, name string) (node replica.Node) {
	_ = opened.Replica.Read(func(view *replica.View) (err error) {
		directoryID := namespace.RootID
		for component := range strings.SplitSeq(name, "/") {
			node, err = view.Lookup(namespace.NewKey(directoryID, component))
			directoryID = node.Directory.GetId()
		}
		return err
	})
	return node
}

// resolveDirectory returns the ID of the directory at name, or 0.
func (s *session) resolveDirectory(name string) uint64 {
	if name == "." {
		return namespace.RootID
	}
	return s.lookUp(name).Directory.GetId()
}

func (s *session) getLastLiveContent(node replica.Node) *content {
	return s.model.getVersionContent(namespace.GetLastLive(node.Version))
}

// mayReplace reports whether the promises let this client replace shown without a conflict copy. A blind
// client, which has not loaded the file, may also replace what has not just arrived.
func (s *session) mayReplace(shown *content, isBlind bool) bool {
	isLocal := slices.Contains(shown.localGateways, s.gatewayMachine)
	if s.isKnown[shown] {
		return true
	}
	return isBlind && (isLocal || s.isScanned[shown] || shown.isSettled(s.scheduler.Now()))
}

func isConflictCopy(name string) bool { return strings.Contains(path.Base(name), conflictMarker) }

func (s *session) pauseBetweenSteps() {
	if s.drawChance(0.1) {
		s.scheduler.Sleep(s.drawDuration(0, drawElement(s.simulation, 20*time.Millisecond, 500*time.Millisecond, 3*time.Second)))
	}
}

// overwrite replaces the bytes of the handle's stream.
func (s *session) overwrite(handle vfs.Handle, data []byte) error {
	if err := handle.OpenData(s.ctx, vfs.DataOptions{Write: true, Truncate: true}); err != nil {
		return err
	}
	return handle.WriteAt(s.ctx, data, 0)
}

package simulation

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"sitefs/internal/filesystem/security"
	"sitefs/internal/filesystem/vfs"
)

// These probes build races of three or more operations, which random seeds rarely have.

const (
	renamedProbeName = probeDirectory + "/renamed.dwg"
	otherProbeName   = probeDirectory + "/other.dwg"
	// multiplePutSaveCount saves do not fit one entry object.
	multiplePutSaveCount = 258
)

// runWhileCutOff runs operation at c's gateway, and then other, before that gateway reaches the store again.
func (c *client) runWhileCutOff(operation func(*session) error, other func() error) error {
	c.isFaulted = true
	c.partition()
	defer c.reconnect()
	if err := c.write(operation); err != nil {
		return err
	}
	return other()
}

// writeAndStore runs operation, and waits until c's gateway has stored its changes.
func (c *client) writeAndStore(operation func(*session) error) error {
	return errors.Join(c.write(operation), c.waitUntilStored())
}

func (g *gatewayMachine) waitUntilStored() error {
	if !g.waitUntil(freshnessBound, func() bool { return g.site.GetBacklog().PendingCount == 0 }) {
		return fmt.Errorf("%s has not stored its changes within %v", g.name, freshnessBound)
	}
	return nil
}

// probeReturningFile renames a file at a site that is cut off, while another revokes access to it and replaces it.
func probeReturningFile(renamer, owner *client) error {
	opened, err := owner.open(probedName)
	if err != nil {
		return err
	}
	principals := opened.loaded.documents[0].principals
	err = renamer.runWhileCutOff((*session).renameProbedFile, func() error {
		return owner.writeAndStore(func(s *session) error { return s.revokeAndReplace(principals[0]) })
	})
	return errors.Join(err, owner.checkRenamedFileAccess(principals))
}

func (c *client) checkRenamedFileAccess(principals []security.SID) error {
	if err := c.waitForConvergence(); err != nil {
		return err
	}
	info, err := c.site.Volume.Stat(c.identity, renamedProbeName)
	return errors.Join(err, checkOnlyOwnerReads(info, principals))
}

// probeReducedRevocation is probeReturningFile with the other site cut off, so that one put stores all of its changes.
func probeReducedRevocation(owner, renamer *client) error {
	opened, err := owner.open(probedName)
	if err != nil {
		return err
	}
	principals := opened.loaded.documents[0].principals
	err = owner.runWhileCutOff(func(s *session) error { // The revocation waits behind the put of the save.
		return errors.Join(save{s, probedName, s.newContent(opened.loaded), false}.writeInPlace(), s.revokeAndReplace(principals[0]))
	}, func() error { return renamer.writeAndStore((*session).renameProbedFile) })
	return errors.Join(err, owner.checkRenamedFileAccess(principals))
}

func (s *session) revokeAndReplace(owner security.SID) error {
	return errors.Join(s.setMetadata(probedName, vfs.MetadataChange{SecurityDescriptor: encodeDescriptor(owner)}), s.remove(probedName), s.createDocument(probedName))
}

func (s *session) renameProbedFile() error { return s.rename(probedName, renamedProbeName, false) }

// probePendingRename has a save arrive at the source of a rename that is not stored yet.
func probePendingRename(renamer, editor *client) error {
	opened, err := editor.open(probedName)
	if err != nil {
		return err
	}
	err = renamer.runWhileCutOff((*session).renameProbedFile, func() error {
		return errors.Join(editor.saveEditInStyle(opened, save.writeInPlace), editor.waitUntilStored())
	})
	return errors.Join(err, renamer.checkUntilStored(func() error {
		tree := map[string]vfs.Info{}
		err := renamer.call(renamer, func(s *session) error { return s.listTree(probeDirectory, tree) })
		renamer.checkFileIDs(tree)
		return err
	}))
}

// checkUntilStored calls check repeatedly while the gateway has pending changes, and returns its first error.
func (g *gatewayMachine) checkUntilStored(check func() error) (err error) {
	for deadline := g.scheduler.Now() + freshnessBound; err == nil && g.site.GetBacklog().PendingCount > 0 && g.scheduler.Now() < deadline; {
		g.scheduler.Sleep(5 * time.Millisecond)
		err = check()
	}
	return err
}

// saveRepeatedly saves multiplePutSaveCount successive edits of last at probedName.
func (s *session) saveRepeatedly(last *content) (err error) {
	for number := 0; number < multiplePutSaveCount && err == nil; number++ {
		last = s.newContent(last)
		err = save{s, probedName, last, false}.writeInPlace()
	}
	return err
}

// probeLongQueue has a tag race more saves than one put stores. The tag must never vanish.
func probeLongQueue(editor, tagger *client) error {
	opened, err := editor.open(probedName)
	if err != nil {
		return err
	}
	err = editor.runWhileCutOff(func(s *session) error { return s.saveRepeatedly(opened.loaded) }, func() error {
		return tagger.writeAndStore(func(s *session) error { return s.writeTag(probedName) })
	})
	return errors.Join(err, editor.checkUntilStored(func() error {
		info, err := tagger.site.Volume.Stat(tagger.identity, probedName)
		if err == nil && len(info.Streams) == 0 {
			return fmt.Errorf("a merged stream of %q vanished at %s", probedName, tagger.name)
		}
		return err
	}))
}

// probeCopyOfTwoFiles has a save race a long queue in which another file takes the name.
func probeCopyOfTwoFiles(first, second *client) error {
	firstDocument, firstErr := first.open(probedName)
	secondDocument, secondErr := second.open(probedName)
	if err := errors.Join(firstErr, secondErr, first.writeAndStore(func(s *session) error { return s.createDocument(otherProbeName) })); err != nil {
		return err
	}
	err := first.runWhileCutOff(func(s *session) error {
		restriction := vfs.MetadataChange{SecurityDescriptor: encodeDescriptor(firstDocument.loaded.documents[0].principals[0])}
		return errors.Join(s.setMetadata(probedName, restriction), s.saveRepeatedly(firstDocument.loaded), s.renameOnto(otherProbeName, probedName))
	}, func() error {
		return errors.Join(second.saveEditInStyle(secondDocument, save.writeInPlace), second.waitUntilStored())
	})
	copies, listErr := first.listProbeCopies()
	for _, name := range slices.Sorted(maps.Keys(copies)) {
		if _, err := first.parseOwnDescriptor(name, copies[name]); err != nil {
			return err
		}
	}
	return errors.Join(err, listErr)
}

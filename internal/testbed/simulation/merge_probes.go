package simulation

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"sitefs/internal/vfs"
)

// These probes build races of three or more operations, which random seeds rarely have.

const (
	renamedProbeName = probeDirectory + "/renamed.dwg"
	otherProbeName   = probeDirectory + "/other.dwg"
	// multiplePutSaveCount saves do not fit one entry object.
	multiplePutSaveCount = 34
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
	principals := owner.model.documents[len(owner.model.documents)-1].principals
	if _, err := owner.open(probedName); err != nil {
		return err
	}
	err := renamer.runWhileCutOff(func(s *session) error { return s.rename(probedName, renamedProbeName, false) }, func() error {
		return errors.Join(owner.restrictProbedFile(principals[0]), owner.writeAndStore(func(s *session) error {
			return errors.Join(s.remove(probedName), s.createDocument(probedName))
		}))
	})
	if err := errors.Join(err, owner.waitForConvergence()); err != nil {
		return err
	}
	info, err := owner.site.Volume.Stat(owner.identity, renamedProbeName)
	return errors.Join(err, checkOnlyOwnerReads(info, principals))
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
	for deadline := editor.scheduler.Now() + freshnessBound; err == nil && editor.site.GetBacklog().PendingCount > 0 && editor.scheduler.Now() < deadline; {
		editor.scheduler.Sleep(10 * time.Millisecond)
		var info vfs.Info
		if info, err = tagger.site.Volume.Stat(tagger.identity, probedName); err == nil && len(info.Streams) == 0 {
			return fmt.Errorf("a merged stream of %q vanished at %s", probedName, tagger.name)
		}
	}
	return err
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

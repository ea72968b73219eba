package simulation

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"sitefs/internal/filesystem/security"
	"sitefs/internal/filesystem/vfs"
	"sitefs/internal/storage/record"
)

// Some rules limit the number of conflict copies, or set a deadline, only while nothing fails. Each has a
// probe that runs in a directory of its own after the faults have ended.

const (
	probeDirectory = "probe"
	probedName     = probeDirectory + "/section.dwg"
	// flushStoreBound is the 5 s in which flushed data starts for the store, and the time to get there.
	flushStoreBound = 8 * time.Second
	flushInterval   = 500 * time.Millisecond
)

var ruleProbes = []func(first, second *client) error{
	probeLinesOfEdits, probeTravel, probeReplacedDirectory, probeLostRecords, probeRepeatedMove,
	probeCopyAccess, probeCopiedDescriptor, probeEndlessFlushes, probeIdleWriter, probeLostDraft, probeInterruptedBacklog,
	probeReturningFile, probeReducedRevocation, probePendingRename, probeLongQueue, probeCopyOfTwoFiles,
	probeReturnFromTravel, probeArrivalInMidSave, probeScanUnderOlderLock, probeRenameByColleague,
	probeFlushesInMidSave, probeSharedTemporaryName, probeDevicesBehindOneAddress,
	probeTagBesideRenames, probeUploadCycle, probeHandleAcrossRename,
}

// runRuleProbe creates probedName, and calls probe with clients of two gateways that both show it.
func (s *simulation) runRuleProbe(probe func(first, second *client) error) error {
	first, second := s.gateways[0].newClient(readerNumber+1), s.gateways[1].newClient(readerNumber+2)
	if first.hasSmallCache || second.hasSmallCache { // Its journal may refuse the probe's saves.
		return nil
	}
	err := first.write(func(s *session) error {
		return errors.Join(s.makeDirectory(probeDirectory), s.createDocument(probedName))
	})
	if err = errors.Join(err, first.waitForConvergence()); err == nil {
		err = probe(first, second)
	}
	if err != nil {
		return fmt.Errorf("probe: %w", err)
	}
	return first.waitForConvergence()
}

// listProbeCopies returns the conflict copies in probeDirectory once the sites agree.
func (c *client) listProbeCopies() (map[string]vfs.Info, error) {
	tree := map[string]vfs.Info{}
	err := errors.Join(c.waitForConvergence(), c.call(c, func(s *session) error { return s.listTree(probeDirectory, tree) }))
	maps.DeleteFunc(tree, func(name string, _ vfs.Info) bool { return !isConflictCopy(name) })
	return tree, err
}

// probeLinesOfEdits has two users save one open document several times. Each line of edits may have one
// conflict copy, and deleting a copy unread must not make another.
func probeLinesOfEdits(first, second *client) error {
	editors, documents := []*client{first, second}, make([]*openDocument, 2)
	var err error
	for index := 0; index < len(editors) && err == nil; index++ {
		documents[index], err = editors[index].open(probedName)
	}
	style := drawElement(first.simulation, save.writeInPlace, save.renameOver, save.renameAside)
	for number := 0; number < 6 && err == nil; number++ {
		// The first two saves race at the store, and each later one is stale when it is acknowledged.
		if err = editors[number%2].saveEditInStyle(documents[number%2], style); err == nil && number > 0 {
			err = first.waitForConvergence()
		}
	}
	if err != nil {
		return err
	}
	copies, err := first.listProbeCopies()
	if err != nil || len(copies) > len(editors) {
		return errors.Join(err, fmt.Errorf("two lines of edits have %d conflict copies", len(copies)))
	}
	for _, name := range slices.Sorted(maps.Keys(copies)) {
		colleague := drawElement(first.simulation, editors...).newClient(readerNumber)
		if err := colleague.write(func(s *session) error { return s.remove(name) }); err != nil {
			return err
		}
	}
	if copies, err = first.listProbeCopies(); err == nil && len(copies) > 0 {
		return errors.New("a deleted conflict copy has returned")
	}
	return err
}

// saveStaleEdit has editor and colleague load probedName, calls interrupt, and has both save. The final check
// requires a conflict copy, although the arrival window has ended. interrupt returns the editor's client.
func saveStaleEdit(editor, colleague *client, interrupt func(*openDocument) (*client, error)) error {
	edited, colleagueErr := colleague.open(probedName)
	stale, editorErr := editor.open(probedName)
	editor, err := interrupt(stale)
	if err := errors.Join(colleagueErr, editorErr, err, colleague.saveEditInStyle(edited, save.writeInPlace)); err != nil {
		return err
	}
	editor.scheduler.Sleep(arrivalWindow + flushStoreBound)
	return editor.saveEditInStyle(stale, save.renameOver)
}

func probeTravel(traveller, colleague *client) error {
	return saveStaleEdit(traveller, colleague, func(carried *openDocument) (*client, error) {
		return traveller.travelTo(colleague.gatewayMachine, carried), nil
	})
}

func probeReplacedDirectory(editor, colleague *client) error {
	return saveStaleEdit(editor, colleague, func(*openDocument) (*client, error) {
		return editor, colleague.write(func(s *session) error {
			return errors.Join(s.rename(probeDirectory, "archive", false), s.makeDirectory(probeDirectory))
		})
	})
}

func probeLostRecords(editor, colleague *client) error {
	return saveStaleEdit(editor, colleague, func(*openDocument) (*client, error) {
		editor.restartFrom(nil)
		return editor, editor.waitForConvergence()
	})
}

// restartFrom restarts the gateway with the disks of restored, or with empty ones if that is nil.
func (g *gatewayMachine) restartFrom(restored *backup) {
	g.backup = restored
	restart := g.replaceDisk()
	restart()
	g.reconnect()
}

// probeRepeatedMove has an old disk publish a directory's move again. That must not count as a second, racing move.
func probeRepeatedMove(mover, other *client) error {
	mover.isFaulted = true
	mover.partition()
	var directoryID uint64
	err := mover.write(func(s *session) error {
		directoryID = s.resolveDirectory(probeDirectory)
		return s.rename(probeDirectory, "archive", false)
	})
	mover.backUp()
	mover.reconnect()
	err = errors.Join(err, mover.waitForConvergence())
	mover.restartFrom(mover.backup)
	if err := errors.Join(err, mover.waitForConvergence()); err != nil {
		return err
	}
	reports, err := other.site.Index.ListReports()
	for _, report := range reports {
		if report.Kind == record.Report_KIND_VOID_MOVE && (report.DirectoryId == directoryID || report.Name == "archive") {
			return fmt.Errorf("a move was applied twice: %s", report.Detail)
		}
	}
	return err
}

// probeCopiedDescriptor revokes access after an application has copied the ACL for its temporary file.
func probeCopiedDescriptor(editor, owner *client) error {
	opened, err := editor.open(probedName)
	if err != nil {
		return err
	}
	principals := opened.loaded.documents[0].principals
	if err := errors.Join(owner.restrictProbedFile(principals[0]), owner.waitForConvergence()); err != nil {
		return err
	}
	return editor.saveEditInStyle(opened, func(attempt save) error {
		attempt.descriptor = encodeDescriptor(principals...)
		if err := attempt.renameAside(); err != nil {
			return err
		}
		info, err := attempt.site.Volume.Stat(editor.identity, probedName)
		return errors.Join(err, checkOnlyOwnerReads(info, principals))
	})
}

func (c *client) restrictProbedFile(owner security.SID) error {
	return c.write(func(s *session) error {
		return s.setMetadata(probedName, vfs.MetadataChange{SecurityDescriptor: encodeDescriptor(owner)})
	})
}

func checkOnlyOwnerReads(info vfs.Info, principals []security.SID) error {
	descriptor, err := security.ParseDescriptor(info.SecurityDescriptor)
	if err == nil && (canRead(descriptor, principals[1]) || !canRead(descriptor, principals[0])) {
		return fmt.Errorf("%q does not grant access to exactly its owner after a revocation", info.Name)
	}
	return err
}

// probeCopyAccess has a save race a revocation and another save. Whichever loses, the revocation must
// hold for the conflict copy.
func probeCopyAccess(first, second *client) error {
	firstDocument, firstErr := first.open(probedName)
	secondDocument, secondErr := second.open(probedName)
	if err := errors.Join(firstErr, secondErr); err != nil {
		return err
	}
	principals := firstDocument.loaded.documents[0].principals
	first.isFaulted = true
	first.partition()
	err := first.saveEditInStyle(firstDocument, save.writeInPlace)
	err = errors.Join(err, second.restrictProbedFile(principals[0]))
	err = errors.Join(err, second.saveEditInStyle(secondDocument, save.writeInPlace))
	first.waitUntil(time.Minute, func() bool { return second.site.Replica.Statistics().PendingCount == 0 })
	first.reconnect()
	copies, listErr := first.listProbeCopies()
	for _, name := range slices.Sorted(maps.Keys(copies)) {
		err = errors.Join(err, checkOnlyOwnerReads(copies[name], principals))
	}
	return errors.Join(err, listErr)
}

// probeRenameByColleague has a colleague, who has loaded both, rename one of an author's files onto another. The
// final check requires the replaced one to be retained.
func probeRenameByColleague(author, colleague *client) error {
	const source = probeDirectory + "/other.dwg"
	err := author.write(func(s *session) error { return save{s, source, s.newContent(nil), true}.writeInPlace() })
	err = errors.Join(err, author.waitForConvergence())
	_, sourceErr := colleague.load(source)
	_, destinationErr := colleague.load(probedName)
	err = errors.Join(err, sourceErr, destinationErr, colleague.writeAndStore(func(s *session) error { return s.renameOnto(source, probedName) }))
	author.scheduler.Sleep(time.Minute) // The retention period passes.
	return err
}

// flushRepeatedly flushes a new content to probedName twice a second for duration, and calls check with
// those contents while the file is still open.
func (c *client) flushRepeatedly(deniesReaders bool, duration time.Duration, check func(flushed []*content) error) error {
	// Without a sequencer a collector may be appending to the feed, and its exit is a failover.
	c.waitUntil(finalCollectionTimeout, c.areCollectorsIdle)
	c.scheduler.Sleep(freshnessBound)
	return c.write(func(s *session) error {
		return s.withHandle(probedName, vfs.OpenOptions{}, func(handle vfs.Handle) error {
			latest, err := s.loadForWriting(handle, vfs.DataOptions{Write: true, DeniesReaders: deniesReaders})
			var flushed []*content
			// A pause in the middle of a write does not count, since unflushed writes may delay a version.
			for elapsed := time.Duration(0); err == nil && elapsed < max(duration, flushInterval); elapsed += flushInterval {
				latest = c.newContent(latest)
				flushed = append(flushed, latest)
				err = s.rewrite(handle, latest, true)
				c.scheduler.Sleep(flushInterval)
			}
			if err != nil {
				return err
			}
			return check(flushed)
		})
	})
}

func checkAnyStored(flushed []*content) error {
	if !slices.ContainsFunc(flushed, func(c *content) bool { return c.isStored }) {
		return fmt.Errorf("P3: none of the flushed contents %v was stored while the file was open", flushed)
	}
	return nil
}

// probeEndlessFlushes checks that a file which is never idle is stored.
func probeEndlessFlushes(writer, _ *client) error {
	return writer.flushRepeatedly(false, flushStoreBound, checkAnyStored)
}

// probeIdleWriter checks that an application which keeps its file open all day does not hide its saves.
func probeIdleWriter(writer, _ *client) error {
	return writer.flushRepeatedly(true, 0, func(flushed []*content) error {
		writer.scheduler.Sleep(maxHiddenIdleTime + flushStoreBound)
		return checkAnyStored(flushed)
	})
}

// probeLostDraft checks that hidden data can be recovered at another site after its gateway's disk is lost.
func probeLostDraft(writer, other *client) error {
	var hidden []*content
	err := writer.flushRepeatedly(true, flushStoreBound, func(flushed []*content) error {
		hidden = flushed
		writer.restartFrom(nil)
		return nil
	})
	if hidden == nil {
		return err
	}
	var draft *record.Version
	isReported := func() bool {
		reports, _ := other.site.Index.ListReports() // The index has no faults any more.
		for _, report := range reports {
			if report.Kind == record.Report_KIND_DRAFT && slices.Contains(hidden, other.model.getVersionContent(report.Version)) {
				draft = report.Version
			}
		}
		return draft != nil
	}
	if !other.waitUntil(freshnessBound, isReported) {
		return fmt.Errorf("P1: none of the hidden contents %v is reported as a draft", hidden)
	}
	return other.call(other, func(s *session) error { return s.verifyVersion(draft) })
}

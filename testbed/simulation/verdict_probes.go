package simulation

import (
	"errors"
	"fmt"
	"slices"

	"sitefs/internal/filesystem/vfs"
)

// probeReturnFromTravel has a user load a colleague's version at a gateway that cannot store the record, and
// save at home. That save does not continue the user's earlier one, whose conflict copy the final check requires.
func probeReturnFromTravel(traveller, colleague *client) error {
	first, travellerErr := traveller.open(probedName)
	stale, colleagueErr := colleague.open(probedName)
	saveAndConverge := func(editor *client, opened *openDocument) error {
		return errors.Join(editor.saveEditInStyle(opened, save.writeInPlace), editor.waitForConvergence())
	}
	if err := errors.Join(travellerErr, colleagueErr, saveAndConverge(traveller, first), saveAndConverge(colleague, stale)); err != nil {
		return err
	}
	colleague.isFaulted = true
	colleague.partition()
	visitor := *traveller
	visitor.gatewayMachine = colleague.gatewayMachine
	carried, err := visitor.open(probedName)
	if err == nil {
		err = visitor.travelTo(traveller.gatewayMachine, carried).saveEditInStyle(carried, save.writeInPlace)
	}
	colleague.reconnect()
	return errors.Join(err, colleague.waitForConvergence(), saveAndConverge(colleague, stale))
}

// probeArrivalInMidSave has a stale editor rename a neighbor's unstored version aside. Another site's version
// then takes the name, and the final check requires conflict copies of both.
func probeArrivalInMidSave(editor, colleague *client) error {
	const asideName = probeDirectory + "/aside"
	stale, editorErr := editor.open(probedName)
	editor.isFaulted = true
	editor.partition()
	for _, writer := range []*client{editor.newClient(readerNumber + 3), colleague} {
		opened, err := writer.open(probedName)
		if err = errors.Join(editorErr, err, writer.saveEditInStyle(opened, save.writeInPlace)); err != nil {
			return err
		}
	}
	return editor.saveEditInStyle(stale, func(attempt save) error {
		err := attempt.replaceWith(attempt.getTemporaryName("new"), func() error {
			err := attempt.rename(probedName, asideName, false)
			editor.reconnect()
			return errors.Join(err, editor.waitForConvergence())
		})
		return errors.Join(err, attempt.discard(asideName))
	})
}

// probeScanUnderOlderLock has a scanner make a device's first record, of a version that arrived after its lock file.
func probeScanUnderOlderLock(colleague, editor *client) error {
	const lockName = probeDirectory + "/section.dwl"
	lockErr := editor.write(func(s *session) error {
		return s.withHandle(lockName, vfs.OpenOptions{Create: true}, func(vfs.Handle) error { return nil })
	})
	edited, err := colleague.open(probedName)
	if err = errors.Join(lockErr, err, colleague.saveEditInStyle(edited, save.writeInPlace), editor.waitForConvergence()); err != nil {
		return err
	}
	blank := &openDocument{name: probedName, diskHistory: editor.diskHistory}
	return editor.scanAfterNotification(blank).saveEditInStyle(blank, func(attempt save) error {
		err := errors.Join(attempt.renameOver(), attempt.remove(lockName))
		isMarked := attempt.lookUp(probedName).Version.GetPossiblyOverwrittenSaveId() != 0
		if err == nil && !isMarked && !attempt.exists(fmt.Sprintf("%s/section (conflict %s).dwg", probeDirectory, colleague.siteName)) {
			return errors.New("a version that only a scanner read has neither a mark nor a conflict copy")
		}
		return err
	})
}

// probeFlushesInMidSave has a stale editor overwrite the file in parts, each of which becomes a version.
// The final check requires a conflict copy.
func probeFlushesInMidSave(editor, colleague *client) error {
	const partCount = 3
	edited, colleagueErr := colleague.open(probedName)
	stale, editorErr := editor.open(probedName)
	if err := errors.Join(colleagueErr, editorErr, colleague.saveEditInStyle(edited, save.writeInPlace), editor.waitForConvergence()); err != nil {
		return err
	}
	return editor.saveEditInStyle(stale, func(attempt save) error {
		data := attempt.drawBytes(attempt.content.number, len(edited.loaded.data)/sizeModulus)
		attempt.content.data = data
		err := attempt.withHandle(probedName, vfs.OpenOptions{}, func(handle vfs.Handle) error {
			err := handle.OpenData(attempt.ctx, vfs.DataOptions{Write: true})
			for index := 0; index < partCount && err == nil; index++ {
				start, end := len(data)*index/partCount, len(data)*(index+1)/partCount
				err = errors.Join(handle.WriteAt(attempt.ctx, data[start:end], int64(start)), handle.Flush(attempt.ctx))
				attempt.scheduler.Sleep(flushStoreBound)
			}
			return err
		})
		attempt.acknowledge(attempt.content, err)
		return err
	})
}

// probeSharedTemporaryName has two sites save different documents through one temporary name at once.
func probeSharedTemporaryName(first, second *client) error {
	const temporaryName = probeDirectory + "/~WRD0000.tmp"
	if first.siteName == second.siteName { // A gateway recognizes its own files by their site name.
		return nil
	}
	editors, saved := []*client{first, second}, []*content{first.newContent(nil), second.newContent(nil)}
	first.isFaulted = true
	first.partition()
	var err error
	for index, editor := range editors {
		err = errors.Join(err, editor.write(func(s *session) error { return s.writeFile(temporaryName, saved[index]) }))
	}
	first.reconnect()
	err = errors.Join(err, first.waitForConvergence())
	for index := 0; index < len(editors) && err == nil; index++ {
		name := fmt.Sprintf("%s/document%d.docx", probeDirectory, index)
		err = editors[index].write(func(s *session) error {
			err := s.withHandle(temporaryName, vfs.OpenOptions{FollowsOwnTemporaryFile: true}, func(handle vfs.Handle) error { return handle.Rename(s.ctx, name, false) })
			if shown := s.listContents(name); err == nil && !slices.Contains(shown, saved[index]) {
				return fmt.Errorf("%q has %v from another site's temporary file, expected %v", name, shown, saved[index])
			}
			return err
		})
	}
	return err
}

// probeDevicesBehindOneAddress has two devices of one user make different edits, which both lose to a
// colleague's. The final check requires a conflict copy of each.
func probeDevicesBehindOneAddress(host, colleague *client) error {
	guest := host.newClient(readerNumber + 3)
	guest.identity.User, guest.identity.Address = host.identity.User, host.identity.Address
	saveAndConverge := func(editor *client, opened *openDocument) error {
		return errors.Join(editor.saveEditInStyle(opened, save.writeInPlace), editor.waitForConvergence())
	}
	atHost, err := host.open(probedName)
	if err = errors.Join(err, saveAndConverge(host, atHost)); err != nil {
		return err
	}
	atGuest, guestErr := guest.open(probedName)
	atColleague, colleagueErr := colleague.open(probedName)
	return errors.Join(guestErr, colleagueErr, saveAndConverge(host, atHost), saveAndConverge(host, atHost),
		saveAndConverge(colleague, atColleague), saveAndConverge(guest, atGuest), saveAndConverge(colleague, atColleague))
}

package simulation

import (
	"errors"
	"fmt"

	"sitefs/internal/vfs"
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

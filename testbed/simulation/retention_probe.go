package simulation

import "errors"

const markedName = probeDirectory + "/elevation.dwg"

// probeMarkedVersion has a stale editor replace a colleague's version that a scanner has read. Handoff versions expire in
// its seeds, so checkRetention finds that version only if it is marked as possibly overwritten, or has a conflict copy.
func probeMarkedVersion(editor, colleague *client) error {
	err := editor.write(func(s *session) error { return s.createDocument(markedName) })
	if err = errors.Join(err, editor.waitForConvergence()); err != nil {
		return err
	}
	stale, editorErr := editor.open(markedName)
	edited, colleagueErr := colleague.open(markedName)
	if err := errors.Join(editorErr, colleagueErr, colleague.saveEditInStyle(edited, save.writeInPlace), editor.waitForConvergence()); err != nil {
		return err
	}
	err = errors.Join(editor.scan(stale).saveEditInStyle(stale, save.writeInPlace), editor.waitForConvergence())
	editor.scheduler.Sleep(editor.collectors[0].retention)
	return err
}

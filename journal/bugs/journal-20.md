# journal-20: a Mac's editor beside a previewer gets the old version

- **Found by:** a model's reading of the journal.
- **Cause:** macOS moves the previewer to the editor's handle, so that handle must keep the previewer's version or give it a mix. See [readers beside writers](../readers-beside-writers.md).
- **Why it stays:** both programs send the same READ on one handle, as in [K26](K26.md).
- **Test:** `macos_client/macos_editor_beside_previewer_gets_old_version.py`, an expected failure.
- **Failed attempt:** The editor got the current version if the previewer had read all of the old one. The script passed, but a previewer that reads a page again then gets another version.
  `TestUpgradedHandleKeepsVersionOfItsReaders` and two more tests failed. It was undone.

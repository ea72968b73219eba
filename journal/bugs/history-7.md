# history-7: having written the bytes counted as having the version

- **Found by:** A model tester of recorded histories.
- **Symptom:** A colleague renamed a user's other file onto a document. That user's stale editor replaced it with no copy and no mark.
- **Cause:** A rename and a conflict copy carry the author, and authorship counted as a load.
- **Fix:** It counts only for a whole save to that very name (`isOwnSave`).
- **Test:** "a device does not have the version that a colleague moved into place" in `test/scenarios/testdata/kept_evidence.txt`.

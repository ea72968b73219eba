# edits1-12: turns under one working name made copies

- **Found by:** A model tester of the fixes for stale editors.
- **Symptom:** Users who renamed a file to one working name, saved and renamed it back got a copy at each turn.
- **Cause:** The rename looked like the undoing of the colleague's, and left the device's old record of the working name.
- **Fix:** A device that has the renamed version carries that to the destination.
- **Test:** "turns under one working name make no copy" in `test/scenarios/testdata/kept_evidence.txt`.

# tools2-6: `import` omits a finding for a deleted directory whose name a file has (open)

- **Found by:** a model tester of the operator's tools.
- **Symptom:** The directory returns as `name (conflict import)`, and no finding says so.
- **Cause:** `findOrMakeDirectory` checks for a file only if it makes a new directory.
- **Fix:** None tried. A removed directory returns only if a key beneath it is written, so the finding belongs there.
- **Test:** `import_omits_finding_for_deleted_directory.py`, expected to fail.

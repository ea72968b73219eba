# core6-6: a stale editor that follows a colleague's rename gets no copy or report (open)

- **Found by:** A model tester of the core.
- **Symptom:** A device has loaded `draft.psd`. A colleague edits it and renames it to `final.psd`. The device reads 512 bytes of that, as a file browser does, and its editor saves there. The colleague's edit is only in history. Without that read, it gets a copy for 30 s and then a report.
- **Cause:** `listCandidates` in `vfs/load_record.go` finds records by name, and only the device's own rename moves them. The header read is then a first record, which counts as current.
- **Fix:** None tried.
- **Test:** `test/regression/run.py core6-6`, an expected failure.

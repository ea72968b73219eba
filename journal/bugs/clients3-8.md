# clients3-8: a stale save erased a colleague's flushed append

- **Found by:** A model tester of SMB clients.
- **Symptom:** A program appended a row without reading, flushed, and kept the file open. A stale overwrite in the same office made neither copy nor report.
- **Cause:** A regression of judging a handle's flushed writes together. The working copy's record of those writes named no client, so the overwrite counted as their last part, and was judged against the version before the append.
- **Fix:** That record applies only to the device that began it, and ends when another device saves.
- **Test:** `stale_saves/overwrite_beside_appender_gets_no_copy.py`, and a scenario in `test/scenarios/testdata/kept_evidence.txt`.

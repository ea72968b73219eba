# K46: a restore that outlasted a collection saved a deleted version

- **Found by:** the model that built the collector; it was an accepted limit.
- **Symptom:** A version at the end of its retention was collected between the restore's checks and its save, which replaced the file by unreadable content.
- **Cause:** A collection waits only for the changes that a gateway accepted before it.
- **Fix:** The save is made only if no collection has arrived since the checks began. Otherwise they are repeated, and the file is skipped as expired.
- **Test:** `TestVersionThatExpiresDuringARestoreIsSkipped`.
- **Still open:** The first release's `gc` deletes handoff versions after 30 days. No change to this code can alter a released program, and the first upgraded gateway already makes it stop.
- **Expected failure:** `remaining/first_release_gc_deletes_handoff_version.py`, for that `gc`, with a retention of 1 s.

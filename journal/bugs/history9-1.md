# history9-1: a damaged save also removed the stored document

- **Found by:** a model tester of recorded histories with damage.
- **Showed as:** After a damaged save in Word's style, no office had the file.
- **Cause:** The save was dropped, but the rename aside or delete before it was stored.
- **Fix:** That removal is dropped with the save, if the save continues its document or the same client deleted the file (`findRemovalStep`).
- **Cost:** A file that was deleted on purpose, and whose name then got a damaged save, stays.
- **Remains:** If the removal was stored or attempted by itself, the earlier version is only in the history or under its backup name.
- **Tests:** `TestDamagedSaveLeavesTheStoredDocument`, and `damage/damaged_save_removes_stored_document.py`, which the tester saw fail.
- **Expected failure:** `damage/damaged_save_keeps_stored_rename_aside.py` shows what remains.

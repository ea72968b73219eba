# clients11-7: a stale whole save after an update of the header gets no copy

- **Found by:** a tester (a model), with random turns at one file. df049876 makes the copy.
- **Showed as:** a colleague's edit, which the editor's computer has never read, is only in history, with a notice.
- **Cause:** The read of the header counts as a load, since the device read no more before. The comparison then weighs the editor's own header, as a kept change of the newer version, against the block that the save undoes.
- **Fix:** If the device has patched a version of which it has read less than half, 256 bytes that only its previous version has make a save stale, whatever else that holds.
- **Cost:** Such a device gets a copy if it undoes that much of its own patch.
- **Tests:** `stale_saves/stale_whole_save_after_record_update_gets_no_copy.py` and `TestWholeSaveAfterHeaderUpdatesKeepsUnreadChange` failed before.

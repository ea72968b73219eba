# saves11-9: a scan after the editor's own partial save hid its stale save

- **Found by:** a model tester of the fixes to stale saves.
- **Showed as:** a colleague's edit was in no file and had no notice. df049876 has it too.
- **Cause:** The scan made a new load record, which no longer said that the device had written only a part of that version. So it counted as the device's own whole save.
- **Fix:** The new record keeps that fact, and the version that a save in parts began on never counts as the device's whole save. Cost: a device that patches a colleague's version, reads the result and saves again gets the notices of any turn.
- **Test:** `stale_saves/scan_after_own_append_hides_stale_save.py`, and two cases of `stale_patches.txt`.

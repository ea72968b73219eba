# operator9-5: a private backup got its directory's ACL when two saves were stored together

- **Found by:** A model that tested the operator's tools and access control.
- **Symptom:** Other users read `plan.bak` once it was stored. A regression from the fix of rights2-1.
- **Cause:** The rename of a just created `plan.dwg` onto `plan.bak` counted as a save of that backup, so it took the older backup's list of access changes. The merge then preferred the document's descriptor.
- **Fix:** A rename to a backup name that replaces a file of the same document keeps its own list. Cost: none measured.
- **Test:** `access/second_recreating_save_opens_backup.py`, which failed without the fix.

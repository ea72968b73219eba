# rights2-2: a save by delete and create locked an editor out of his own save

- **Found by:** A model that tested the fixes of access rights.
- **Symptom:** A user with an explicit entry saved in an outage, and could read neither name afterwards. A regression from the fix of rights-2.
- **Cause:** That of rights2-1: the entry that the new file lacked counted as a revocation.
- **Fix:** That of rights2-1.
- **Test:** `test/regression/access/recreating_save_locks_out_editor.py`.

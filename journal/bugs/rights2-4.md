# rights2-4: a restore undid a downgrade to read-only

- **Found by:** A model that tested the fixes of access rights.
- **Symptom:** A user whom the directory had made read-only while a file was deleted could overwrite the restored file.
- **Cause:** Whoever could list the directory kept all their rights on the file.
- **Fix:** They lose the rights other than reading that they have lost on the directory since the delete, unless a new file would get them. That also limits their explicit entries, as a full revocation does.
- **Test:** `test/regression/access/restore_undoes_downgrade_to_read_only.py`.

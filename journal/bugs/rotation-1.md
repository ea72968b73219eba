# rotation-1: a revoked user could download a deleted backup that had been rotated

- **Found by:** a model tester.
- **Symptom:** A program renames `merger.bak` to `merger.bak2`, which is deleted later. A revocation on `merger.dwg` did not close it.
- **Cause:** Only the rename to a recognized backup name records the document's name.
- **Fix:** For a deleted file that was renamed, the search follows the index backwards through its former names while they hold the same document and branch. If it reaches a backup, that document's ACL binds (`history/rotated_backup.go`). The search reads the store only as it does for that backup.
- **Test:** `rotated_backup_is_shown_to_revoked_user.py`, which also requires that an ordinary rename hides nothing.
- **Limits:** A backup that a person has renamed and then deleted unedited counts as rotated. The chain ends at a name that another file has taken, or whose tombstone `gc` has removed.

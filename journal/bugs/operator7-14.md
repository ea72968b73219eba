# operator7-14: `restore --user` succeeded although that user's ACL change locked others out

- **Found by:** A model that tested the operator's tools.
- **Symptom:** It exited with 0, and printed that no change was left to undo.
- **Cause:** It looked only at versions, and a change of an ACL named no user.
- **Fix:** From format version 5 such a change records its user. Each file or directory that may still have one of that user is skipped, with exit code 3, until a later change undoes it. The ACL is not restored, since no earlier one is stored.
  Cost: the user's name in each change. A change that df049876 made, or more than 32 since the time of the restore, counts as that user's.
- **Test:** `restore/ransomware_restore_leaves_lockout.py`, which failed before the fix.

# history5-11: a revocation reached a backup that its author's office had shown

- **Found by:** A model that checked recorded histories.
- **Symptom:** A colleague who was removed from `plan.dwg` read `plan.bak` until the upload, and not afterwards.
- **Cause:** One put carried two revocations. The earlier one preceded the backup, so it counted as one whose author had not seen that, although the backup had it. Both were then applied.
- **Fix:** From format version 5, only the revocations that a member lacks decide whether it is restricted. Cost: none measured.
- **Test:** `access/revocation_reaches_listed_backup.py`, which failed before the fix.

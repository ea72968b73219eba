# feed6-3: of three renames to one archive name, one edit is lost

- **Found by:** A model tester of the fix of [core6-7](core6-7.md), of which it is a remainder.
- **Symptom:** Three offices rename their edits to one new name. The second edit is only in history.
- **Cause:** The loser of the first race counted as an earlier use of the name, which made it a backup name.
- **Fix:** Only earlier data of the head's own site counts, and no base that a race has given to the local change.
- **Test:** `holders.txt`, `renames/third_archive_rename_loses_edit.py`.

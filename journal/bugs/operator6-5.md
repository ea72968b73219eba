# operator6-5: `restore --delete-newer` empties a restored directory after `gc`

- **Found by:** a model tester of the operator's tools.
- **Symptom:** A deleted directory was restored, and `gc` removed the names in the deleted one. The same restore with `--delete-newer` then deletes every file.
- **Cause:** Without those names, the files seem newer than the time. The fix of [operator5-6](operator5-6.md) only warns.
- **Fix:** At a time before the retention, a file is deleted only if history shows that its name was deleted then. Otherwise it is skipped.
- **Test:** `restore/restore_empties_restored_directory_after_gc.py`.
- **Cost:** A restore to such a time also skips the files that really are newer.

# feed5-2: a later key lost the name of a file that had been saved by temporary file

- **Found by:** a model tester, in a review of the fix of [feed5-1](feed5-1.md), which caused it.
- **Symptom:** A user saved an imported file by temporary file. The key's later content, and all that followed, went to `name (conflict import)`.
- **Cause:** `applyFileAccess` limited the new file by the inherited descriptor. That has another owner, so `Restrict` added an entry, and `hasMoreLimits` saw a difference.
- **Fix:** The inherited descriptor limits the result only if the file at the name grants more. The tester wrote this change.
- **Remains:** Untested in a directory with a `CREATOR OWNER` entry.
- **Test:** `import/import_after_temporary_save_loses_name.py`.

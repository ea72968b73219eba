# operator6-1: `restore --delete-newer` deletes an imported file whose first versions are gone (open)

- **Found by:** a model tester of the operator's tools.
- **Symptom:** A key was imported twice, and the file changed once more. After `gc` or a copy of the bucket, a restore to the first import deletes the file and exits with 0.
- **Cause:** `buildTimeline` takes any adopted `Parent` of the oldest object for the first version of the name. A later import or a restore is adopted too.
- **Test:** `operator6/restore_deletes_reimported_file_after_gc.py`, an expected failure.

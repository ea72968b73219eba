# saves6-9: a renamed file inherits the load record of an earlier file of its name

- **Found by:** A model tester of saves.
- **Symptom:** A device has read `scan.pdf`. A colleague renames it, creates another and renames that too. The device loads and saves the second, which is reported as possibly overwritten. It is a regression of the fix for [core6-6](core6-6.md).
- **Cause:** `findRecordBeforeRename` in `vfs/load.go` does not check that the record at the former name is about the renamed file.
- **Fix:** That of [core6-11](core6-11.md).
- **Test:** `test/regression/run.py saves6-9`.

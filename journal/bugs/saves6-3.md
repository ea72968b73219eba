# saves6-3: a stale increment after a colleague's rename gets no copy

- **Found by:** A model tester of saves.
- **Symptom:** A colleague adds an increment and renames the document. A stale editor follows the rename and overwrites the increment, with no copy or report.
- **Cause:** `judgePatch` needs the device's load record at the new name, which `findRecordBeforeRename` supplies only at a read.
- **Fix:** A write in place without a record is judged by the record at the former name, as a first read is ([core6-6](core6-6.md), whose remainder applies).
- **Test:** `test/regression/run.py saves6-3`.

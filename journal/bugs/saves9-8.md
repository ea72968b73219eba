# saves9-8: a record update reverts the live file

- **Found by:** A model tester of the fixes to stale saves and readers.
- **Symptom:** A user read a current record through one handle, and an unchanged header through another, which then updated the record. The name went back to the loaded version with that write.
- **Cause:** The fix of [saves6-8](saves6-8.md) applied the writes to the loaded version after any read of unchanged bytes. A partial read through another handle is not recorded.
- **Fix:** After a read, only writes that start at the loaded end are applied to the loaded version. Otherwise that document is a cut-off save, as at df049876.
- **Cost:** The replaced version still gets a needless copy.
- **Test:** `test/regression/run.py saves9-8` and `stale_patches.txt`.
- **Second fix:** Partial reads through other handles are recorded ([saves10-1](saves10-1.md)). Writes that lie within them go on top of the current version, and the loaded version with them is a conflict copy.
- **Its cost:** That second copy, which is needless for a record update. A stale editor whose bytes a previewer has read finds its document in it, and not under the name.
- **Its test:** `databases_and_logs/record_edit_without_read_reverts_file.py`, which failed before, and `stale_patches.txt`.

## Undone

- **Tried:** The second fix is undone: after a preview, a plain save left a mix under the name, and a later one was in no whole document ([handles5-3](handles5-3.md), saves11-4). Here the colleague's records are at least in a copy. Its script is an expected failure again.

# clients6-1: a stale Linux save gets no copy after a colleague's rename (open)

- **Found by:** a model tester of the area `clients6`.
- **Symptom:** A Linux machine has read a file, which a colleague renames. Its editor loads the new name from the page cache. Its later save replaces the colleague's newer version with no conflict copy; that version is listed as possibly overwritten.
- **Cause:** The device has no load record at the new name. `HasOutdatedBase` in `vfs/load_record.go` withholds the lease only for an older record, so no READ makes one.
- **Test:** `test/regression/run.py clients6-1`, as an expected failure.

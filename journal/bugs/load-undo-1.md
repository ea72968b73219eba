# load-undo-1: removing exactly what a colleague inserted makes a needless copy (open)

- **Found by:** `sitefs-testbed load --edits` with [very small files](../late-check.md#the-needless-copy).
- **Symptom:** A device has loaded a version and then the next. Its save removes exactly the bytes that the next one inserted. That version gets a copy by the rule `content_older`, if the insertion is most of its change or about 256 bytes more than the save keeps of it.
- **Cause:** The save has the bytes that an edit of the earlier version would have. Each edit of the load deletes as many bytes as the last one inserted, at a random offset, which is sometimes that of the insertion.
- **Not fixed.** The rule is what gives a stale editor beside a scanner its copy. The load could avoid that offset, but real users undo insertions too.
- **Test:** `test/regression/run.py load-undo-1`, an expected failure. It fails with 5c889882 too.

# clients2-13: a kill loses the ACL of a flushed overwrite

- **Found by:** a model tester of the area `clients2`.
- **Symptom:** The data was recovered with only what both ACLs grant. A regression from [access-24](access-24.md).
- **Cause:** The waiting descriptor was only in memory.
- **Fix:** The draft has it, and recovery applies it.
- **Tests:** `test/regression/run.py clients2-13`.
- **Costs and limits:** An older release ignores the two new fields of the local record.

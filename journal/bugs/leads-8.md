# leads-8: a truncation and any write clear a refusal

- **Found by:** a model tester of the area `leads`.
- **Symptom:** After `DISK_FULL`, a truncation and a header or a colleague's tag let CLOSE replace the last version.
- **Cause:** One flag for all streams took any successful write for a new start.
- **Fix:** A truncation leaves the byte at the new end missing, so only a write there, in that stream, continues the save. If it restores the size from before a failed append, any write to the stream does, as in a database's rollback.
- **Tests:** `TestRefusalOutlastsTruncationAndUnrelatedWrite`, and `test/regression/run.py leads-8`.

# bucket-9, assumptions-5: `export` disowned its own files

- **Found by:** a model tester of the bucket tools, and one of the assumptions about S3.
- **Symptom:** After a kill, or a lost response from a bucket, files were `occupied` and stayed outdated.
- **Cause:** A write was recorded only after it was known to have succeeded, and without a sync.
- **Fix:** Each write is announced durably first, with a token that the file then shows: its size and time, or an object's user metadata.
- **Tests:** `TestKilledExportKnowsItsFile`, `TestLostResponseOfAPutIsNoOccupiedPath`; `export_killed_then_occupied.py`, `export_retry_occupies_own_key.py`.
- **Cost and limits:** One sync of the work directory per written file, shared among parallel transfers.

# clients2-6: a removed stream keeps its lease

- **Found by:** a model tester of the area `clients2`.
- **Symptom:** After an overwrite of the file, a client went on reading a named stream from its cache.
- **Cause:** Only the leases of the opened stream were broken.
- **Fix:** An overwrite of the data breaks those of the named streams too.
- **Tests:** `test/regression/run.py clients2-6`.

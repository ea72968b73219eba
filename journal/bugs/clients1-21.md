# clients1-21: a replayed CREATE opens a file twice

- **Found by:** a model tester of the area `clients1`.
- **Symptom:** A handle that no client knew kept its share mode.
- **Cause:** The create GUID was registered only when the first request had finished.
- **Fix:** A request whose GUID is in progress gets `FILE_NOT_AVAILABLE`, and the client repeats it.
- **Tests:** `test/regression/run.py clients1-21`.

# clients1-20: a merge aborts an unrelated durable handle

- **Found by:** a model tester of the area `clients1`.
- **Symptom:** A reconnect failed after two directories merged.
- **Cause:** See [conflicts-12](conflicts-12.md).
- **Fix:** A merge affects only the open files that it changes.
- **Tests:** `TestPendingDeleteSurvivesChangeWithoutNewData`, and `test/regression/run.py clients1-20`.

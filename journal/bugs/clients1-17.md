# clients1-17: emptying a file is notified too early

- **Found by:** a model tester of the area `clients1`.
- **Symptom:** The only notification came while reads still gave the old content.
- **Cause:** An overwrite without writes did not count as an unreported write.
- **Fix:** It does, so FLUSH or CLOSE notifies again.
- **Tests:** `TestEmptiedFileIsNotifiedAtClose`, and `test/regression/run.py clients1-17`.

# clients2-10: a colleague's pending delete discards a closed save

- **Found by:** a model tester of the area `clients2`.
- **Symptom:** The last CLOSE succeeded, and the edit was in no version.
- **Cause:** That CLOSE removed the file before it saved.
- **Fix:** If another client asked for the delete, the CLOSE flushes first. The delete then treats the edit like any flushed one.
- **Tests:** `test/regression/run.py clients2-10`.

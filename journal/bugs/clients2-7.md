# clients2-7: a refused lock unpins a reader

- **Found by:** a model tester of the area `clients2`.
- **Symptom:** The handle then read a mix of two versions.
- **Cause:** It joined the working copy before the lock was tried.
- **Fix:** It joins once the lock is granted.
- **Tests:** `test/regression/run.py clients2-7`.

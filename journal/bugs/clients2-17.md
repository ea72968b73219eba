# clients2-17: a replayed LOCK is applied twice

- **Found by:** a model tester of the area `clients2`.
- **Symptom:** A lock stayed after its unlock, or the replay waited for its own lock.
- **Cause:** The lock sequence was recorded only after the wait.
- **Fix:** It is marked during the request, and a replay waits for the result.
- **Tests:** `test/regression/run.py clients2-17`.

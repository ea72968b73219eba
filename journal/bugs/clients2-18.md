# clients2-18: an overwrite just after a colleague's flush makes no copy

- **Found by:** a model tester of the area `clients2`.
- **Symptom:** The flushed edit was only in history, or in no version if a lock hid it.
- **Cause:** Refreshing the draft's metadata gave it a new save ID, so the overwriting handle seemed to have shared its writes. A hidden draft was replaced without being published.
- **Fix:** The handles follow the new save ID, and emptying a file first publishes another client's draft, as a delete does.
- **Tests:** `test/regression/run.py clients2-18`.

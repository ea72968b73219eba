# clients2-20: a refused stream fails a colleague's save

- **Found by:** a model tester of the area `clients2`.
- **Symptom:** A refused write to a named stream rolled back another user's save of the data.
- **Cause:** Refusals and the rollback at CLOSE covered all streams.
- **Fix:** Both cover only the streams that the handle saves.
- **Tests:** `test/regression/run.py clients2-20`.

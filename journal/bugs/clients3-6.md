# clients3-6: streams go backwards beside a writer of the data

- **Found by:** a model tester of the area `clients3`.
- **Symptom:** While the data was being written, its streams were those of when that handle was opened.
- **Cause:** Any dirty working copy stood for all streams.
- **Fix:** It stands for a stream only if it has changed it, or has the shown one.
- **Tests:** `test/regression/run.py clients3-6`.

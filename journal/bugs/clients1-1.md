# clients1-1: frequent Linux saves are never published

- **Found by:** a model tester of the area `clients1`.
- **Symptom:** A file that was saved every 10 ms stayed at its first version, also after a kill.
- **Cause:** Each write postponed the break of handle caching, so the kernel never sent CLOSE.
- **Fix:** Writes postpone it for at most 10 s.
- **Tests:** `TestContinuousWritesEndHandleCaching`, and `test/regression/run.py clients1-1`.
- **Costs and limits:** A copy that takes over 10 s loses its durable handle then.

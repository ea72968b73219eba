# clients-25: an outage does not refuse a truncation or a copy

- **Found by:** a model tester of the area `clients`.
- **Symptom:** A save went on after a refused truncation, and a server-side copy made a cached file unreadable.
- **Cause:** The refusal covered one byte, and the copy shared content that was not cached.
- **Fix:** A refused truncation covers all that it would have removed, and no longer reads streams ([clients-20](clients-20.md)). In an outage, a copy reads an uncached source, and fails if it cannot.
- **Tests:** `TestScenarios/stream_resize`, and `test/regression/run.py clients-25`.

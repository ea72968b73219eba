# clients2-9: a copy that is closed in an outage is unreadable

- **Found by:** a model tester of the area `clients2`.
- **Symptom:** A cached file was replaced by a server-side copy of an uncached one just before an outage.
- **Cause:** Nothing fetched the shared content.
- **Fix:** See [clients2-22](clients2-22.md).
- **Tests:** `test/regression/run.py clients2-9`.

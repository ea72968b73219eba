# clients1-16: a watcher misses a change before a remote rename

- **Found by:** a model tester of the area `clients1`.
- **Symptom:** No notification came if the directory was renamed in the same catch-up.
- **Cause:** The event had the directory's final path, while the watcher was still registered under the old one.
- **Fix:** An event names its open ancestors, whose watchers move to their current paths first.
- **Tests:** `test/regression/run.py clients1-16`.

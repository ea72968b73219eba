# saves1-6: a client reads an outdated handle's flush instead of its own

- **Found by:** a model tester of the area `saves1`.
- **Symptom:** A regression from [conflicts-1](conflicts-1.md), when two documents at one name both had a draft.
- **Cause:** The last opened node had the name.
- **Fix:** The last flushed one has.
- **Tests:** `TestLatestFlushHasName`, and `test/regression/run.py saves1-6`.

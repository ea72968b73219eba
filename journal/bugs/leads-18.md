# leads-18: a share refuses every path after its parent is renamed

- **Found by:** a model tester of the area `leads`.
- **Symptom:** A user who had had a file open there connected successfully, and could use nothing.
- **Cause:** The tree connect found the share's directory by its old path, which then led out of the share.
- **Fix:** An old path does not count, so the directory is created again, as for every other user.
- **Tests:** `test/regression/run.py leads-18`.

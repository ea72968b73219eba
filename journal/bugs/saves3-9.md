# saves3-9: reads of a temporary name go back to the device's own file

- **Found by:** a model tester of the area `saves3`.
- **Symptom:** After it had read the other office's file, a device got its own again. A regression from [history-2](history-2.md).
- **Cause:** Each later save of that office began another 30 s of redirection.
- **Fix:** Once a read has had the other file, reads are not redirected again.
- **Tests:** `test/regression/run.py saves3-9`.

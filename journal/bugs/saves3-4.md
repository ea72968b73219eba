# saves3-4: a temporary name is listed with the other file's size

- **Found by:** a model tester of the area `saves3`.
- **Symptom:** A listing of only that name gave the other office's size, and the read gave the device's own file. A regression from [history-2](history-2.md).
- **Cause:** Such a listing is a lookup, which was not redirected.
- **Fix:** It is redirected like an open for reading.
- **Tests:** `test/regression/run.py saves3-4`.
